#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

namespace skein {

struct GroupSize {
  size_t wanted = 1;  // Hosts that a run gets if they are up.
  size_t least = 1;   // It does not start on fewer.
};

// Shares a cluster's hosts among a sweep's jobs. A job keeps its hosts while it has all that it wants and
// they are up, so that what RunQueue learns of a job holds for its hosts. Otherwise they become spares, and
// it takes the first spares that are up, if there are enough. It does no I/O. Each job may have a thread.
class HostPool {
 public:
  using Hosts = std::vector<size_t>;  // Places in the cluster's file, in order.
  // Gives those of the hosts that are up.
  using RollCall = std::function<Hosts(const Hosts&)>;

  // It has as many jobs as the hosts are enough for, up to `most_jobs`.
  HostPool(size_t hosts, size_t most_jobs, GroupSize size);

  // The cluster now has so many hosts, which are no fewer. Returns how many jobs there then are.
  size_t grow_to(size_t hosts);

  // The hosts for the job's next run, or none. Then the last roll call was that of every spare.
  Hosts muster(size_t job, const RollCall& call_roll);

 private:
  const GroupSize size_;
  const size_t most_jobs_;
  std::mutex mutex_;  // Held while spares are called, so that two broken groups make a whole one.
  size_t hosts_ = 0;
  std::mutex groups_mutex_;  // Guards only the list. Each group is touched only by its job.
  std::deque<Hosts> groups_;
  Hosts spares_;
};

}  // namespace skein
