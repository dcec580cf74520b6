#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/batch.hh"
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
    const uint64_t key = key_for(course);
    if (place_of(key) >> 8 != key || (place_of(key) & 255) == 0) [[unlikely]]
      walk_alone(course);
    return place_of(key) & 255;
  }

  // A new slot's routes are in no cache, and each hop of a walk would wait for memory. So a caller with many
  // courses fetches them all, asks for them all, and has the walks finished together, before hops_for().
  void prefetch(Course course) { __builtin_prefetch(&place_of(key_for(course))); }
  void ask_for(Course course) {
    if (knows_ends_ && place_of(key_for(course)) >> 8 != key_for(course)) start_walk(course);
  }
  void finish_walks();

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
  static constexpr size_t kMostWalks = 256;  // At once, so that what they fetch stays in the cache.

  struct Walk {
    NodeId from{}, at{};
    uint32_t column = 0, needed = 0;
  };

  static uint64_t key_for(NodeId router, uint32_t column) {
    return uint64_t{index_of(router)} << Course::kIndexBits | column;
  }
  static uint64_t key_for(Course course) { return key_for(course.node(), course.column()); }
  uint64_t& place_of(uint64_t key) { return known_[key * 0x9e3779b97f4a7c15 >> (64 - kPlaceBits)]; }
  void start_walk(Course course);
  void walk_alone(Course course);
  void note(const Walk& walk);

  const bool applies_;
  const Slot* slot_ = nullptr;
  std::shared_ptr<const HotBuckets> hot_;
  bool knows_ends_ = false;
  // A key, over a byte of hops, which is 0 until its walk has finished.
  std::vector<uint64_t> known_ = std::vector<uint64_t>(1 << kPlaceBits);
  Batch<Walk> walks_{kMostWalks};
};

}  // namespace skein
