#pragma once

#include <span>

#include "dataplane/engine/deliveries.hh"
#include "model/traffic/access_links.hh"

namespace skein {

// What is the same for a window's packets on downlinks with no noise.
struct PlainDownlinks {
  // The most that book() takes at once.
  static constexpr size_t kGroup = 4;

  // Books packets from the first on, several at once in vectors, and returns how many. It stops at a group in
  // which two share a link, or one needs care or lands after `lands_by`. `links` has the address of each
  // one's AccessLinks::State, which must be fresh.
  size_t book(std::span<TimedPacket> packets, const int64_t* links) const;

  Deliveries& deliveries;
  TickTime leaves_before;
  RunTime lands_by;
  double weight = 1;  // Of a sampled packet.
  Ticks ties_under{0};
};

}  // namespace skein
