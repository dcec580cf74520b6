#pragma once

#include <span>
#include <vector>

#include "dataplane/packet/split_keys.hh"

namespace skein {

// Chooses the ways of a window's packets, for a table that has forks.
class ForkChooser {
 public:
  // Returns each packet's route entry. They hold until the next call.
  const uint8_t* choose(const RouteTable& routes, std::span<const Packet> due, const SplitKeys& keys);
  // For a synthetic packet whose way will soon be chosen by RouteTable::port().
  [[gnu::always_inline]] static void prefetch(const Forks& forks, const Packet& packet,
                                              const SplitKeys& keys) {
    __builtin_prefetch(forks.glancer().byte(packet.course.node(), packet.course.column()));
    __builtin_prefetch(&keys.buffers[packet.buffer()]);
  }

 private:
  // Fills `entries_` for the packets that have only one way, and returns the places of the others.
  std::span<const uint32_t> glance_at(const RouteTable& routes, std::span<const Packet> due);

  std::vector<uint8_t> entries_;
  std::vector<uint32_t> unsure_;
};

}  // namespace skein
