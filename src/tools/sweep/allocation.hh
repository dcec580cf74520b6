#pragma once

#include <functional>
#include <optional>

#include "cluster/capacity/cost_model.hh"
#include "tools/client/client.hh"
#include "tools/client/launch.hh"
#include "tools/sweep/sweep_plan.hh"

namespace skein {

struct AllocationRequest {
  std::filesystem::path cluster;  // Empty means this machine.
  unsigned hosts = 0;             // For each run. 0 means one here, or as few as fit on a cluster.
  unsigned jobs = 0;              // How many runs at once. 0 means as many as fit.
  RunOptions options;
  std::vector<HostRoom> rooms;  // The cluster's hosts, or those of one run that has this machine to itself.
};

// The resources for one run: some of this machine's cores, or some of a cluster's hosts.
struct Allocation {
  std::optional<Cluster> group;  // The cluster, with only this allocation's hosts.
  std::optional<Cluster> whole;  // The cluster, with those hosts first.
  unsigned private_hosts = 1;    // Without a group, how many hosts each run starts here.
  Cores cores;                   // Of this machine, for the job and those hosts. Empty means any.
  RunOptions options;
  // Told whether the group could start a run that it had agreed to.
  std::function<void(bool)> note_start = [](bool /*has_started*/) {};

  // Returns at the run's end. An interrupt stops it. Call it on a thread that is pinned to `cores`.
  void run(const std::string& id, const ScenarioBundle& bundle, const FolderRules& rules) const;
  // As check_against_exact_model(), on the same hosts.
  StoredRun check(Client& client, const StoredRun& stored) const;
  // Throws Unreachable if no host of its group answers.
  size_t count_answering() const;
  // It asks the group's own hosts to make a result, since the others are in the middle of their runs.
  Client client() const { return whole ? Client(*whole) : Client(std::filesystem::path{}); }
};

// Too few hosts are ready, but enough answer: they have another run, or are repairing their stores.
class HostsAreComing : public TooFewHosts {
 public:
  using TooFewHosts::TooFewHosts;
};

// One of a sweep's parallel lines of runs.
struct Job {
  Cores cores;       // As in each of its allocations.
  size_t hosts = 0;  // Of a cluster, that it wants for a run.
  // For its next run. Throws Unreachable or Refused if too few hosts are up.
  std::function<Allocation(const PlannedRun&)> allocate;
};

struct Jobs {
  std::vector<Job> first;
  // Those that hosts which have joined the cluster since the last call make room for. It may wait for hosts.
  std::function<std::vector<Job>()> further = [] { return std::vector<Job>{}; };
  size_t regroupings = 0;  // As in RunQueue.
};

// Jobs share no core or host, unless more are asked for than there are cores. Throws InputError, also for a
// scenario that no host would accept.
Jobs make_jobs(const SweepPlan& plan, const AllocationRequest& request);

}  // namespace skein
