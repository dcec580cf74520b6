#pragma once

#include <sys/types.h>

#include <set>
#include <vector>

#include "apps/sandbox/lean_fork.hh"

namespace skein {

// A PID namespace for each layer, so that an image's `pidof` and `killall` find only its own programs.
// Process 1 of each is a keeper, which reaps orphans. Commands are still the caller's children.
class ProcessSpaces {
 public:
  // The caller must block every signal.
  ProcessSpaces(size_t count, const LeanFork& lean_fork);

  // As fork(2), but the child is in that one, counted from 0.
  pid_t fork_into(size_t space) const;
  // The end of one kills all that is in its namespace.
  std::set<pid_t> keepers() const { return {keepers_.begin(), keepers_.end()}; }
  // Each keeper ends once it is alone.
  void close() const;

 private:
  std::vector<pid_t> keepers_;
};

}  // namespace skein
