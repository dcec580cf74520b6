#pragma once

#include <algorithm>

#include "model/scenario/limits.hh"

namespace skein {

// What events make of a link's own rate: a new one, a share of its own, or during a ramp some of each.
struct RateChange {
  static constexpr double kMostBps = 100e12;

  double fixed_bps = 0, share = 1;

  // A trace's gap stays one.
  double of(double own_bps) const {
    const double rate_bps = fixed_bps + share * own_bps;
    return rate_bps == 0 ? 0 : std::clamp(rate_bps, kMinLinkRateBps, kMostBps);
  }
  RateChange operator*(double factor) const { return {fixed_bps * factor, share * factor}; }
  RateChange operator+(RateChange other) const { return {fixed_bps + other.fixed_bps, share + other.share}; }
  bool operator==(const RateChange&) const = default;
};

}  // namespace skein
