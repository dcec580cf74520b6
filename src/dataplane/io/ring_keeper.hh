#pragma once

#include <functional>

#include "base/cores.hh"
#include "dataplane/io/shared_ring.hh"

namespace skein {

class PacketRing;

// A process that keeps room in a ring. It gives the slots that have been read back to the kernel, and moves
// frames to the spill file while the reader is behind. A ring for 2 s of a link's smallest packets would take
// 114 times the link's bytes a second, whether used or not. And a thread would stand still with its host.
class RingKeeper {
 public:
  // What it does with the frames that are left if the reader's process dies. May be empty.
  using Epilogue = std::function<void(PacketRing&)>;

  // With no cores it stays where the caller may run.
  RingKeeper(int socket, int spill_file, int epilogues_file, const Cores& cores);
  RingKeeper(const RingKeeper&) = delete;
  RingKeeper& operator=(const RingKeeper&) = delete;
  ~RingKeeper();

 private:
  pid_t process_ = 0;
};

// It is this program again, with a hidden first argument. Returns only if that is absent.
void become_ring_keeper_if_asked(int argc, char** argv, RingKeeper::Epilogue (*prepare)(int epilogues_file));

}  // namespace skein
