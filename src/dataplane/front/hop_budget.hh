#pragma once

#include <algorithm>
#include <vector>

#include "dataplane/front/hot_plan.hh"

namespace skein {

// Ends each copy after its last hot bucket, since no real packet can tell what it does from there on. A copy
// starts with only so many hops left before kMaxHops.
class HopBudget {
 public:
  // With every bucket hot, it limits nothing.
  explicit HopBudget(const Background& background) : applies_(background.hot != 0) {}

  void adopt(const Epoch& epoch, const HotSet& hot);
  // From its router up to its last hot bucket, or kMaxHops if it is to go to its end.
  uint32_t hops_for(Course course) {
    if (!knows_ends_) return kMaxHops;
    const uint64_t key = uint64_t{index_of(course.node())} << Course::kIndexBits | course.column();
    uint64_t& known = known_[key * 0x9e3779b97f4a7c15 >> (64 - kPlaceBits)];
    if (known >> 8 != key || known == 0) [[unlikely]]
      known = key << 8 | hops_from(course.node(), course.column());
    return known & 255;
  }

  static Course limit(Course course, uint32_t hops) {
    if (course.hops() + hops < kMaxHops) course.set_hops(kMaxHops - hops);
    return course;
  }
  // For a copy that goes on into a new slot, where its route may be another. The front then limits it afresh.
  static void lift(Course& course) {
    if (!course.is_real() && course.hops() < kMaxHops) course.set_hops(std::min(course.hops(), 1U));
  }
  static bool is_lifted(Course course) { return !course.is_real() && course.hops() < kMaxHops / 2; }

 private:
  static constexpr int kPlaceBits = 15;

  uint32_t hops_from(NodeId router, uint32_t column) const;

  const bool applies_;
  const Slot* slot_ = nullptr;
  const HotSet* hot_ = nullptr;
  bool knows_ends_ = false;
  std::vector<uint64_t> known_ = std::vector<uint64_t>(1 << kPlaceBits);  // A key, over a byte of hops.
};

}  // namespace skein
