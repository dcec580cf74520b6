#pragma once

#include <cmath>

#include "model/scenario/scenario.hh"

namespace skein {

// The share of a terminal's rate that rain leaves. It is fitted to a Starlink dish: journal/rain.md.
inline double share_in_rain(Direction direction, double rain_mm_h) {
  return 1 / (1 + (direction == Direction::kDown ? 0.312 : 0.016) * std::sqrt(rain_mm_h));
}

}  // namespace skein
