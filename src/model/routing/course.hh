#pragma once

#include <cstdint>

#include "base/ids.hh"

namespace skein {

inline constexpr uint32_t kMaxHops = 255;

// The fields of a packet that change at each hop, packed into 64 bits.
class Course {
 public:
  Course() = default;
  constexpr Course(NodeId node, uint32_t column, uint32_t hops)
      : word_(index_of(node) | uint64_t{column} << kColumnAt | uint64_t{hops + 1} << kHopsAt) {}

  // The router that it is at, or on its way to.
  constexpr NodeId node() const { return NodeId{static_cast<uint32_t>(word_ & kMaxIndex)}; }
  // Its destination, in the route table of the slot in which it reaches node().
  constexpr uint32_t column() const { return word_ >> kColumnAt & kMaxIndex; }
  constexpr uint32_t hops() const { return (word_ >> kHopsAt & 511) - 1; }
  // While in the release area: its time, from the start of its window.
  constexpr uint32_t offset_ns() const { return word_ >> kOffsetAt; }
  constexpr bool is_real() const { return (word_ & kReal) != 0; }
  // Beside a sample, a synthetic packet that stands only for itself counts as such.
  constexpr bool is_oversize() const { return (word_ & kOversize) != 0; }
  // Synthetic, of an ordinary size and short of kMaxHops. Hops are stored plus one, so that this is one test.
  constexpr bool is_plain() const { return (word_ & kNotPlain) == 0; }

  constexpr void mark_real() { word_ |= kReal; }
  constexpr void mark_oversize() { word_ |= kOversize; }
  constexpr void clear_oversize() { word_ &= ~kOversize; }
  constexpr void count_hop() { word_ += uint64_t{1} << kHopsAt; }
  constexpr void set_hops(uint32_t count) { word_ += (uint64_t{count} - hops()) << kHopsAt; }
  constexpr void move_to(NodeId router) { word_ = (word_ & ~kMaxIndex) | index_of(router); }
  constexpr void aim_at(uint32_t new_column) {
    word_ = (word_ & ~(kMaxIndex << kColumnAt)) | uint64_t{new_column} << kColumnAt;
  }
  constexpr void set_offset_ns(uint32_t offset) {
    word_ = (word_ & ~(kMaxOffset << kOffsetAt)) | uint64_t{offset} << kOffsetAt;
  }

  // What crossing a link does to a course, worked out once for the link.
  enum class Step : uint64_t {};
  static constexpr Step step(NodeId from, NodeId to) {
    return Step{(uint64_t{1} << kHopsAt) + index_of(to) - index_of(from)};
  }
  constexpr void take(Step link) { word_ += index_of(link); }

  // The layout, for vector code. The offset is on top, so one shift gives it, or its bin in a sort.
  static constexpr int kIndexBits = 18, kHopsBits = 9, kOffsetBits = 17;
  static constexpr int kColumnAt = 18, kHopsAt = 36, kOffsetAt = 47;
  static constexpr uint64_t kMaxIndex = (1 << kIndexBits) - 1, kMaxOffset = (1 << kOffsetBits) - 1;
  static constexpr uint64_t kOversize = uint64_t{1} << 45, kReal = uint64_t{1} << 46;
  static constexpr uint64_t kNotPlain = uint64_t{kMaxHops + 1} << kHopsAt | kOversize | kReal;
  static_assert(kOffsetAt + kOffsetBits == 64 && kOversize == uint64_t{1} << (kHopsAt + kHopsBits));

 private:
  uint64_t word_ = 0;
};

}  // namespace skein
