#pragma once

#include "base/fate.hh"
#include "base/time.hh"
#include "model/routing/course.hh"
#include "model/scenario/limits.hh"
#include "model/traffic/identity.hh"

namespace skein {

// A birth is the creation of one synthetic packet. This holds it from when it is drawn, with its uplink's
// queueing worked out, until a worker takes it in at its first router.
//
// A flow's births in one block are copies of one pattern, each with times of its own. An ordinary birth gets
// to its first router within minutes. What sets another apart is kept in spare bits, so that an ordinary one
// is read with next to no unpacking.
class Birth {
 public:
  enum class Kind : uint8_t {
    kForRouter,  // It gets to its first router, after delay().
    kDropped,    // It does not, and fate() says why.
    kForCell,    // It has yet to cross its uplink, which a keeper books.
    kSetAside,   // A LongQueue has the packet, and this only counts it as offered.
  };

  Birth() = default;
  // A pattern: it has no times yet.
  Birth(uint32_t flow, NodeId to, Course course, uint32_t bytes)
      : flow_(flow), to_(index_of(to)), course_(course) {
    set_bytes(bytes);
  }

  // One with its birth time, from the start of its block.
  Birth(const Birth& pattern, Nanos since_block)
      : timing_(static_cast<uint64_t>(since_block.count())),
        flow_(pattern.flow_),
        to_(pattern.to_),
        course_(pattern.course_) {}

  void set_bytes(uint32_t bytes) { course_.set_offset_ns(bytes); }
  void mark_whole() { course_.mark_oversize(); }
  // One of these four at most, each for its Kind.
  void set_delay(Nanos delay) {
    const auto ns = static_cast<uint64_t>(delay.count());
    timing_ |= ns << kTimeBits;
    if (const auto laps = static_cast<uint32_t>(ns >> kDelayBits); laps != 0) [[unlikely]]
      set_oddities(Kind::kForRouter, laps);
  }
  void drop(Fate fate) { set_oddities(Kind::kDropped, index_of(fate)); }
  void leave_to_cell() { set_oddities(Kind::kForCell, 0); }
  void set_aside() { set_oddities(Kind::kSetAside, 0); }

  bool is_ordinary() const { return (flow_ | to_) >> kNameBits == 0; }
  // These three require is_ordinary().
  Identity ordinary_identity(RunTime block_start) const {
    return {block_start + since_block(), flow_, word()};
  }
  NodeId ordinary_to() const { return NodeId{to_}; }
  Nanos ordinary_delay() const { return Nanos{timing_ >> kTimeBits}; }

  Identity identity(RunTime block_start) const { return {block_start + since_block(), flow(), word()}; }
  uint32_t word() const { return course_.is_oversize() ? Identity::kWhole : 0; }
  Nanos since_block() const { return Nanos{timing_ & ((1 << kTimeBits) - 1)}; }
  Kind kind() const { return static_cast<Kind>(oddities() & ((1 << kKindBits) - 1)); }
  Nanos delay() const { return ordinary_delay() + Nanos{uint64_t{oddities() >> kKindBits} << kDelayBits}; }
  Fate fate() const { return static_cast<Fate>(oddities() >> kKindBits); }
  uint32_t flow() const { return flow_ & kMaxName; }
  NodeId to() const { return NodeId{to_ & kMaxName}; }
  uint32_t bytes() const { return course_.offset_ns(); }
  Course course() const { return course_; }

 private:
  static constexpr int kTimeBits = 26, kDelayBits = 64 - kTimeBits, kKindBits = 2;
  static constexpr int kNameBits = 25, kSpareBits = 32 - kNameBits;
  static constexpr uint32_t kMaxName = (1 << kNameBits) - 1;
  static_assert(kMaxFlows <= kMaxName && kMaxRouters + kMaxEndpoints + kMaxTerminals <= kMaxName);
  static_assert(Kind::kForRouter == Kind{});

  // Its kind, and above that the top of its delay, or its fate.
  uint32_t oddities() const { return flow_ >> kNameBits | to_ >> kNameBits << kSpareBits; }
  void set_oddities(Kind kind, uint32_t above) {
    const uint32_t bits = above << kKindBits | index_of(kind);
    flow_ |= bits << kNameBits;
    to_ |= bits >> kSpareBits << kNameBits;
  }

  uint64_t timing_ = 0;         // since_block, and above that the rest of its delay.
  uint32_t flow_ = 0, to_ = 0;  // Each has half of the oddities above it.
  Course course_;               // It has no window yet, so its offset holds its size.
};

static_assert(sizeof(Birth) == 24);

}  // namespace skein
