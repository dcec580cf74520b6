#pragma once

#include <sys/types.h>

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "base/file_descriptor.hh"

namespace skein {

// Forks at a cost that does not grow with the number of open files. A plain fork copies every descriptor, and
// exec then closes each: with 2,000 stations that was half of what a launch cost. Before Linux 5.9 this is a
// plain fork. For one thread.
class LeanFork {
 public:
  static constexpr size_t kMostFiles = 8;
  using Child = std::function<void(std::span<const int> files)>;

  // Make it while few files are open, since children get every descriptor up to those that it reserves.
  LeanFork();

  // Returns the new process, which calls `child` with its own descriptors for `files`. They close on exec,
  // and it may count on no others. `child` must not return. `make` stands for fork(2), on any thread.
  pid_t operator()(const std::vector<int>& files, const Child& child,
                   const std::function<pid_t()>& make) const;

 private:
  FileDescriptor blank_;
  std::array<FileDescriptor, kMostFiles> slots_;  // In ascending order. Each is a copy of `blank_` at rest.
};

}  // namespace skein
