#pragma once

#include <cmath>

#include "base/lane_math.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// What a terminal's link draws for one regular slot. Nothing branches, so that a loop over many terminals
// becomes vector code.
struct SlotDraws {
  uint64_t seed = 0, terminal = 0, regular_slot = 0;  // `terminal` is its Network::draw_key().

  int64_t added_delay_ns(double spread_ns) const {
    const double share = first_uniform(key_of(seed, Purpose::kSlotDelay, terminal, regular_slot));
    return whole_of(std::trunc(spread_ns * share));
  }
  double added_rate_bps(Direction direction, double spread_bps) const {
    return spread_bps * first_uniform(key_of(seed, Purpose::kSlotRate, direction, terminal, regular_slot));
  }
};

}  // namespace skein
