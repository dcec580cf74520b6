#pragma once

#include "base/cores.hh"

namespace skein {

// Keeps every thread of this process, and those it starts, on some cores until it is destroyed.
class CoreAffinity {
 public:
  // With no cores it does nothing. Throws InputError if this machine lacks one of them.
  explicit CoreAffinity(const Cores& cores);
  CoreAffinity(const CoreAffinity&) = delete;
  ~CoreAffinity();

  // Narrows the threads that may still run on any of its cores, such as the network's and the recorder's, to
  // these. Threads with cores of their own keep them.
  void move_housekeeping(const Cores& cores);

  // Where the process could run before.
  const Cores& original() const { return original_; }

 private:
  Cores original_;
  Cores cores_;
  bool has_moved_ = false;
};

}  // namespace skein
