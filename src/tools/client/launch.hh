#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "tools/client/host_directory.hh"

namespace skein {

// The hosts that are about to start a run, with all that they will plan by.
struct ChosenHosts {
  std::vector<HostSpec> hosts;
  std::vector<HostReserved> reports;
  std::vector<HostForm> forms;  // If they have rehearsed.
};

struct RunOptions {
  bool offline = false;
  bool keeps_hosts = false;  // The user chose them, so none is left out for being slow.
  bool no_moves = false;     // As in RunPlan. Nor does a rehearsal leave a host out, or without satellites.
  size_t least_hosts = 1;    // If fewer are ready, launch() throws TooFewHosts.
  std::optional<ReplayPlan> replay;
  Cores cores;
  unsigned workers = 0;
  std::filesystem::path working_folder;
  std::optional<FolderRules> own_scratch;  // As in RunPlan.
  OnStall on_stall = OnStall::kWait;
  std::chrono::steady_clock::time_point asked = std::chrono::steady_clock::now();
  std::function<void(const ChosenHosts&)> on_chosen;  // It may not wait.
};

// Every host fell silent after it had been told to start.
class StartUnknown : public WireError {
 public:
  using WireError::WireError;
};

// Such as 20260314-091526-5f2c: the time in UTC, so that ids sort by age.
std::string new_run_id();

// Gives each host its share of `cores`, in RunPlan::cores and hosts_sharing_cores. Hosts with one address are
// on one machine, and split them.
std::vector<RunPlan> split_cores(const std::vector<HostSpec>& hosts, const Cores& cores,
                                 const std::filesystem::path& cpu_folder = kCpuFolder);

// Throws Unreachable if an endpoint names a host of the cluster that is not present. The others would take
// that for a mistake in the scenario.
void require_named_hosts(const Cluster& cluster, const std::vector<HostSpec>& present,
                         const ScenarioBundle& bundle);

// Starts a run on the hosts that answer, and returns once it has begun. Hosts on several machines first
// rehearse, which chooses the order and may leave some out. It names on stderr the hosts that it leaves
// out. The run needs nothing more from this process.
void launch(const HostDirectory& directory, const std::string& run, const ScenarioBundle& bundle,
            const RunOptions& options);

}  // namespace skein
