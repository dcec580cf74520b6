#pragma once

#include <vector>

#include "dataplane/front/hot_plan.hh"

namespace skein {

// Ends each copy after its last hot bucket, since no real packet can tell what it does from there on. A copy
// starts with only so many hops left before kMaxHops.
class HopBudget {
 public:
  // With every bucket hot, it limits nothing.
  explicit HopBudget(const Background& background) : is_exact_(background.hot == 0) {}

  void adopt(const Epoch& epoch, const HotSet& hot);
  // The course with which a copy starts that reaches its router now. One that may meet other routes keeps its
  // own.
  Course limit(Course course, RunTime now);

 private:
  struct Known {
    uint64_t key = 0;
    uint32_t edition = 0, hops = 0;
  };

  // Up to the last hot bucket, or kMaxHops if the route loops.
  uint32_t hops_from(NodeId router, uint32_t column) const;

  const bool is_exact_;
  const Slot* slot_ = nullptr;
  const HotSet* hot_ = nullptr;
  uint32_t edition_ = 0;  // Of those two.
  RunTime routes_until_{};
  std::vector<Known> known_ = std::vector<Known>(1 << 15);
};

}  // namespace skein
