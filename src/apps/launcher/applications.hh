#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>

#include "apps/launcher/app_images.hh"
#include "apps/launcher/start_gate.hh"
#include "apps/sandbox/sandbox.hh"
#include "base/run_clock.hh"
#include "base/temporary_folder.hh"
#include "model/placement/placement.hh"
#include "record/recorder.hh"

namespace skein {

struct AppSetup {
  const Network& network;
  const Placement& placement;
  HostId host{};
  const RunClock& clock;  // Not read before start().
  Recorder& recorder;
  const AppImages& images;
  std::filesystem::path apps_folder;     // For NAME.out, NAME.err, and NAME/ as SKEIN_OUT.
  std::filesystem::path working_folder;  // Where applications start, if it exists on this host.
  std::vector<std::string> environment;  // KEY=VALUE, besides SKEIN_*.
  bool is_of_sweep = false;
};

struct AppOutcome {
  std::string name;
  EndpointId endpoint{};
  int status = 0;       // As a shell gives it.
  bool failed = false;  // It ended badly: before it was told to stop, unless its status counts.
  bool killed = false;  // Some process of it outlasted the grace time.
  bool never_started = false;
  Nanos start_late{0};  // How long past its start it waited, whether or not it then began.
  RunTime ended{};
  std::vector<FilePiece> unwritten;  // The ends of NAME.out and NAME.err, if the disk has refused them.
  std::error_code lost_output;       // The disk's error, if it refused more than that.
  bool may_be_cut = false;           // As in Harm.
  bool status_counts = false;
  std::string cause;  // Why it failed, if its status was 0.

  // Many programs give 0 when they are cut short, and so does a shell whose last command succeeds.
  void fail_if_status_counts(std::string_view why) {
    if (!status_counts || failed) return;
    failed = true;
    cause = why;
  }

  // Another host may have stopped the application's peer from that time on, before this one was told to stop.
  void excuse_exit_from(RunTime time) { failed = failed && (status_counts || ended < time); }
};

// A command started by `skein exec`.
class GuestProcess {
 public:
  virtual ~GuestProcess() = default;  // Kills it if it still runs.
  virtual void signal(int number) = 0;
  // Returns its status, as a shell gives it.
  virtual int wait() = 0;
};

// Runs one host's share of the scenario's `apps`, and the commands of `skein exec`, in its sandbox.
class Applications {
 public:
  // Makes each application's files and folder, and brings its shell to its gate.
  Applications(const AppSetup& setup, Sandbox& sandbox, const std::vector<uint32_t>& station_of_endpoint);
  ~Applications();

  // These do what Edge's functions of the same names describe.
  void start();
  std::unique_ptr<GuestProcess> exec(EndpointId endpoint, LaunchSpec spec, int in, int out, int err);
  std::vector<AppOutcome> stop(Nanos grace);

 private:
  struct Job {
    const App* app = nullptr;
    std::optional<StartGate> gate;  // These two once it is prepared.
    std::optional<SandboxProcess> process;
    std::optional<AppOutcome> outcome;  // Once its process has been waited for.
  };

  void make_alias();
  void make_out_folder(const std::string& name) const;
  LaunchSpec launch_of(const App& app) const;
  void prepare(Job& job);
  void start_in_turn();
  void look_at(std::span<Job> started);
  const AppOutcome& outcome_of(Job& job) const;
  void stop_launching();
  void place(LaunchSpec& spec, EndpointId endpoint, const std::string& out_name) const;

  const AppSetup setup_;
  Sandbox& sandbox_;
  const std::vector<uint32_t>& station_of_endpoint_;
  const std::filesystem::path folder_;
  std::optional<TemporaryFolder> alias_;
  std::filesystem::path shown_folder_;  // The name by which applications know folder_.
  FileDescriptor no_input_;
  std::vector<Job> jobs_;      // In order of start.
  const size_t most_waiting_;  // Shells at their gates.
  size_t prepared_ = 0;
  RunTime stopped_{};
  size_t failures_reported_ = 0;
  std::mutex mutex_;
  std::condition_variable stopping_;
  std::atomic<bool> is_stopping_ = false;
  std::thread launcher_;
};

}  // namespace skein
