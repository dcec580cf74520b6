#pragma once

#include <cstdint>

#include "base/time.hh"

namespace skein {

// All that a synthetic packet's buffer holds: it has no payload. Written when it enters a host, and read when
// it leaves.
struct Identity {
  static constexpr uint32_t kMarked = 1, kHeadersOnly = 2, kCopied = 4, kWhole = 4, kParking = 8;

  // Whether a queue has marked it with ECN's CE.
  bool is_marked() const { return (word & kMarked) != 0; }
  void mark() { word |= kMarked; }
  // Such a one is as small as an acknowledgement, whatever its flow.
  bool is_headers_only() const { return (word & kHeadersOnly) != 0; }
  // With a lead, which no connection has: whether the front has a copy of it that is still on its way.
  bool is_copied() const { return (word & kCopied) != 0; }
  void set_copied(bool is) { word = (word & ~kCopied) | (is ? kCopied : 0); }
  // With a sample, which no lead has, and for a flow that can be sampled: whether it stands only for itself.
  bool is_whole() const { return (word & kWhole) != 0; }
  // With slack, which no connection has: how often it has been parked between hosts.
  uint32_t parkings() const { return word / kParking; }
  void note_parking() { word += kParking; }

  RunTime born{};
  uint32_t flow = 0;
  uint32_t word = 0;  // Above the mark, what one end of a connection tells the other.
};

}  // namespace skein
