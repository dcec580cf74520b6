#pragma once

#include <atomic>
#include <cstdint>

#include "model/bucket/lump.hh"

namespace skein {

// A count that one thread adds to, and any may read.
class Counter {
 public:
  void add(uint64_t amount) { value_.store(get() + amount, std::memory_order_relaxed); }
  uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_{0};
};

// What one worker has seen of one router.
struct RouterCounts {
  // For a packet that its bucket does not count, such as one that leaves the sky at this gateway.
  void count_one(Lump lump) { packets.add(lump.packets), bytes.add(lump.bytes); }
  void count_return(Lump lump) { returned_packets.add(lump.packets), returned_bytes.add(lump.bytes); }

  Counter packets, bytes, queue_full, no_link;
  Counter returned_packets, returned_bytes;  // Among the first two, those that then came to it again.
};

}  // namespace skein
