#pragma once

#include <sys/types.h>

#include <set>

#include "base/file_descriptor.hh"

struct seccomp_notif;

namespace skein {

// Keeps commands from making skein's output pipes non-blocking. A program that does so, as Node.js does with
// any pipe, drops what did not fit when it exits. As with a file, the request succeeds and changes no write.
//
// Seccomp reports each such request for descriptor 1 or 2 by a process that the constructing thread forks
// later. That thread must make none itself. Where the kernel refuses to report, every such request is
// ignored, whatever the descriptor leads to. A request by fcntl() is seen for any copy of the descriptor too.
// One by FIONBIO is not: see OutputRelay.
class BlockingOutput {
 public:
  BlockingOutput();

  // Does nothing unless it is a pipe.
  void keep(const FileDescriptor& output);
  // When this is readable, a process waits for answer(). Negative if the kernel has refused.
  int requests() const { return listener_.get(); }
  void answer() const;

 private:
  bool is_kept(const seccomp_notif& call) const;

  FileDescriptor listener_;
  std::set<ino_t> pipes_;  // Pipes and sockets take their numbers from one counter.
};

}  // namespace skein
