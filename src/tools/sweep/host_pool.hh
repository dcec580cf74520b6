#pragma once

#include <cstddef>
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

  // There must be hosts enough for every job.
  HostPool(size_t hosts, size_t jobs, GroupSize size);

  // The hosts for the job's next run, or none. Then the last roll call was that of every spare.
  Hosts muster(size_t job, const RollCall& call_roll);

 private:
  const GroupSize size_;
  std::vector<Hosts> groups_;  // Each is touched only by its job.
  std::mutex mutex_;           // Held while spares are called, so that two broken groups make a whole one.
  Hosts spares_;
};

}  // namespace skein
