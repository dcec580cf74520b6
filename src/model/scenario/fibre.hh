#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.hh"
#include "model/orbit/earth.hh"
#include "model/orbit/trig.hh"

namespace skein {

// Between two places, given as unit vectors that point up from them.
inline double great_circle_m(Vec3 a, Vec3 b) {
  const Vec3 chord = a - b;
  return 2 * equator_radius_m(EarthModel::kSphere) *
         trig::asin(std::min(1.0, std::sqrt(dot(chord, chord)) / 2));
}

// The fibre is longer than the distance by the share `detour`.
inline Nanos time_in_fibre(double distance_m, double detour) {
  constexpr double kGroupIndex = 1.468;  // Of single-mode fibre at 1550 nm.
  return Nanos{std::llround(distance_m * (1 + detour) * kGroupIndex / kLightSpeed * 1e9)};
}

}  // namespace skein
