#pragma once

#include <sys/types.h>

#include <functional>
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
  // A process can have only one listener, so this one also hears of root drops, if asked to.
  explicit BlockingOutput(bool hears_root_drops);

  // Does nothing unless it is a pipe.
  void keep(const FileDescriptor& output);
  // When this is readable, a process waits for answer(). Negative if the kernel has refused.
  int requests() const { return listener_.get(); }
  // A root drop is counted if its caller poses as root, and otherwise left to the kernel.
  void answer(const std::function<bool(pid_t)>& poses_as_root) const;

 private:
  bool is_kept(const seccomp_notif& call) const;

  FileDescriptor listener_;
  std::set<ino_t> pipes_;  // Pipes and sockets take their numbers from one counter.
};

}  // namespace skein
