#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "apps/launcher/applications.hh"
#include "apps/sandbox/scratch.hh"
#include "base/cores.hh"
#include "base/fence.hh"
#include "base/file_descriptor.hh"
#include "base/run_clock.hh"
#include "base/task.hh"
#include "dataplane/packet/ports.hh"
#include "model/placement/placement.hh"
#include "model/scenario/changes.hh"
#include "record/recorder.hh"

namespace skein {

class Timeline;

struct EdgeSetup {
  const Network& network;
  const Placement& placement;
  HostId host{};
  Timeline& timeline;
  RealPool& pool;
  std::function<EnginePort&()> open_engine_port;  // Called by the constructor, for each of the shares.
  Recorder& recorder;
  const RunClock& clock;  // Not read before start().
  Fence& fence;         // Once it is closed, nothing is handed to an application: such packets are host_lost.
  unsigned shares = 1;  // Of the stations. That many threads can receive at once.
  Cores cores;          // That the scheduler's threads have to themselves, if any.
  Cores app_cores;      // For applications. Empty leaves them unpinned.
  // Becomes the result's apps/: NAME.out, NAME.err, and NAME/ as SKEIN_OUT.
  std::filesystem::path apps_folder;
  std::filesystem::path working_folder;    // Where applications start, if it exists on this host.
  std::optional<FolderRules> own_scratch;  // As in RunPlan.
  std::vector<std::string> environment;    // KEY=VALUE for applications, besides SKEIN_*.
  // For the thread that serves SKEIN_API. Empty leaves it where the caller of start() may run.
  Cores api_cores;
  RequestChange request_change;
  std::filesystem::path last_entries_folder;  // For an EntryLog.
};

// One host's endpoints: their namespaces and applications, their own links, and SKEIN_API.
// The order is: construct; start; stop_apps; close_entry; wait for the pool to empty; finish.
class Edge final : public EdgePort {
 public:
  // Sets up the namespaces, if this host has endpoints. Safe in a process that already has threads.
  explicit Edge(const EdgeSetup& setup);
  ~Edge() override;

  // Tells the applications that get the notices of that host's endpoints.
  void lose(HostId peer);

  // Some thread must run these from start() on.
  std::vector<Task*> tasks();
  // Those that its endpoints are steered to, if any.
  Cores receiving_cores() const;

  // Starts each application at its time. `start_unix_ns` is run time 0.
  void start(int64_t start_unix_ns);
  // Runs a command on one of this host's endpoints. With `terminal`, `in` is a pseudo-terminal to control.
  std::unique_ptr<GuestProcess> exec(EndpointId endpoint, const std::vector<std::string>& command,
                                     const std::vector<std::string>& environment, FileDescriptor in,
                                     FileDescriptor out, FileDescriptor err, bool terminal,
                                     uint32_t device = 0);
  // Sends SIGINT, kills what is left after `grace`, and returns when all have gone. Packets still flow.
  std::vector<AppOutcome> stop_apps(Nanos grace);
  // The applications' scratch files, for the controller. Null if they have none.
  const Scratch* lend_scratch() const;
  // As Scratch::keep(), once they and the controller have gone.
  std::error_code keep_scratch() const;
  // Takes in what the endpoints have already sent, and nothing after that.
  void close_entry();
  // Ends the tasks. Packets still held are recorded as host_lost.
  void finish();
  // After that: why what happened on its endpoints may not be what the result says.
  std::vector<std::string> doubts() const;

  // Real packets' fates, and the releases of their last hops.
  Totals totals() const;

  void arrive(RealHandle packet) noexcept override;
  void drop(RealHandle packet, Fate fate, Detail detail) noexcept override;
  RealHandle expire(RealHandle packet, RunTime answered) noexcept override;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

// The edge starts its helper process by running this program again with a hidden first argument. main() calls
// this before anything else; it returns only if that argument is absent.
void run_sandbox_if_asked(int argc, char** argv);

}  // namespace skein
