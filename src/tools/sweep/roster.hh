#pragma once

#include <mutex>

#include "cluster/transport/cluster.hh"

namespace skein {

// The hosts that a sweep may use: those of the cluster file when it began, and any that `cluster up` has
// added since. A host keeps its position. Thread-safe, but only one thread may call follow_file().
class Roster {
 public:
  explicit Roster(Cluster cluster) : cluster_(std::move(cluster)) {}

  Cluster cluster() const;
  // Takes in the file's new hosts and new addresses, once no host can be running that has not heard of them.
  // Such a host would take their runs for deserted. Returns how many hosts there then are.
  size_t follow_file();

 private:
  mutable std::mutex mutex_;
  Cluster cluster_;
};

}  // namespace skein
