#pragma once

#include <chrono>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "base/time.hh"

namespace skein {

struct GroupSize {
  size_t wanted = 1;  // Hosts that a run gets if they are up.
  size_t least = 1;   // It does not start on fewer.
};

// Shares a cluster's hosts among a sweep's jobs. A job keeps its hosts while it has all that it wants and
// they can take a run, so that what RunQueue learns of a job holds for its hosts. Otherwise they become
// spares, and it takes the first spares that can, if there are enough. Hosts that could not start a run are
// in doubt for a while, and only make up a group that would be too small without them. It does no I/O. Each
// job may have a thread.
class HostPool {
 public:
  using Hosts = std::vector<size_t>;  // Places in the cluster's file, in order.
  using Moment = std::chrono::steady_clock::time_point;
  // Gives those of the hosts that can take a run.
  using RollCall = std::function<Hosts(const Hosts&)>;

  // It has as many jobs as the hosts are enough for, up to `most_jobs`.
  HostPool(size_t hosts, size_t most_jobs, GroupSize size);

  // The cluster now has so many hosts, which are no fewer. Returns how many jobs there then are.
  size_t grow_to(size_t hosts);

  // The hosts for the job's next run, or none. Then the last roll call was that of every spare. The `named`
  // are never in doubt.
  Hosts muster(size_t job, const RollCall& call_roll, Moment now = {}, const Hosts& named = {});
  // A failure does not say which of the job's hosts is at fault, so it counts against each.
  void note_start(size_t job, bool has_started, Moment now);

 private:
  struct Doubt {
    int failures = 0;  // Since it last started a run.
    Moment until{};
  };

  Hosts& group_of(size_t job);

  const GroupSize size_;
  const size_t most_jobs_;
  std::mutex mutex_;         // Held while spares are called, so that two broken groups make a whole one.
  std::mutex groups_mutex_;  // Guards only the list. Each group is touched only by its job.
  std::deque<Hosts> groups_;
  Hosts spares_;
  std::vector<Doubt> doubts_;  // For each host.
};

}  // namespace skein
