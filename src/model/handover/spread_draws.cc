// Highway compiles this file once for each instruction set. The loops are left for the compiler to turn into
// vector code, so that the draw is written once.
#include "model/handover/spread_draws.hh"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/handover/spread_draws.cc"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {

// Returns the highest.
HWY_FLATTEN uint64_t draw_ranks(uint64_t key, const uint32_t* HWY_RESTRICT satellites, size_t count,
                                uint64_t* HWY_RESTRICT ranks) {
  constexpr uint64_t kMost = SpreadDraws::kMost;
  uint64_t top = 0;
  for (size_t at = 0; at < count; ++at) {
    const uint64_t rank = spread_draw(key, satellites[at]) * kMost | (kMost - 1 - at);
    ranks[at] = rank;
    top = rank > top ? rank : top;
  }
  return top;
}

HWY_FLATTEN uint64_t highest_rank_below(const uint64_t* ranks, size_t count, uint64_t limit) {
  // Lower ranks wrap round to above all others, and keep their order.
  uint64_t top = 0;
  for (size_t at = 0; at < count; ++at) top = ranks[at] - limit > top ? ranks[at] - limit : top;
  return top + limit;
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(draw_ranks);
HWY_EXPORT(highest_rank_below);

SpreadDraws::SpreadDraws(uint64_t terminal_key, std::span<const uint32_t> satellites)
    : count_(satellites.size()) {
  top_ = HWY_DYNAMIC_DISPATCH(draw_ranks)(terminal_key, satellites.data(), count_, ranks_.data());
}

void SpreadDraws::drop_top() { top_ = HWY_DYNAMIC_DISPATCH(highest_rank_below)(ranks_.data(), count_, top_); }

}  // namespace skein
#endif
