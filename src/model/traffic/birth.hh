#pragma once

#include "base/fate.hh"
#include "base/time.hh"
#include "model/routing/course.hh"
#include "model/scenario/limits.hh"

namespace skein {

// A birth is the creation of one synthetic packet. This holds it from when it is drawn, with its uplink's
// queueing worked out, until a worker takes it in at its first router.
class Birth {
 public:
  struct Start {
    NodeId router{};
    uint32_t column = 0, bytes = 0, hops = 0;
  };

  // `since_block` is its birth time from the start of its block, and `delay` its time from then to its first
  // router.
  void set(Nanos since_block, Nanos delay, Fate fate, uint32_t flow, NodeId to, Start start) {
    const auto born_ns = static_cast<uint64_t>(since_block.count());
    timing_ = static_cast<uint64_t>(delay.count()) << 14 | (born_ns >> 14) << 2 | static_cast<uint64_t>(fate);
    naming_ = (born_ns << 50) | uint64_t{flow} << 25 | index_of(to);
    course_ = {start.router, start.column, start.hops};
    course_.set_offset_ns(start.bytes);
  }

  Nanos since_block() const { return Nanos{(timing_ >> 2 & 0xfff) << 14 | naming_ >> 50}; }
  Nanos delay() const { return Nanos{timing_ >> 14}; }
  // Fate::kDelivered if it gets to its first router.
  Fate fate() const { return static_cast<Fate>(timing_ & 3); }
  uint32_t flow() const { return naming_ >> 25 & kMask25; }
  NodeId to() const { return NodeId{static_cast<uint32_t>(naming_ & kMask25)}; }
  uint32_t bytes() const { return course_.offset_ns(); }
  Course course() const { return course_; }

 private:
  static constexpr uint32_t kMask25 = (1 << 25) - 1;
  static_assert(kMaxFlows <= kMask25 && kMaxRouters + kMaxEndpoints + kMaxTerminals <= kMask25);

  uint64_t timing_ = 0;  // delay: 50 bits, the top of since_block: 12, fate: 2.
  uint64_t naming_ = 0;  // The rest of since_block: 14 bits, flow: 25, to: 25.
  Course course_;        // It has no window yet, so its offset holds its size.
};

static_assert(sizeof(Birth) == 24);

}  // namespace skein
