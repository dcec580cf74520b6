#pragma once

#include <cmath>
#include <cstdint>

#include "model/orbit/geometry.hh"

namespace skein {

enum class EarthModel : uint8_t { kWgs84, kSphere };

// A point on the ground.
struct Site {
  Vec3 position;
  Vec3 up;  // The unit normal, from which elevation is measured.
};

// The radius over which a Walker shell's altitude is given.
inline double equator_radius_m(EarthModel earth) {
  return earth == EarthModel::kSphere ? 6'371'000 : 6'378'137;
}
// The polar radius over the equatorial one.
inline double squash(EarthModel earth) { return earth == EarthModel::kSphere ? 1 : 1 - 1 / 298.257223563; }
inline double eccentricity_squared(EarthModel earth) { return 1 - squash(earth) * squash(earth); }
// The distance along the normal from the surface to the Earth's axis.
inline double normal_length_m(EarthModel earth, double sin_lat) {
  return equator_radius_m(earth) / std::sqrt(1 - eccentricity_squared(earth) * sin_lat * sin_lat);
}

Site site_at(EarthModel earth, LatLon place);
// The site whose unit normal is `up`.
inline Site site_facing(EarthModel earth, Vec3 up) {
  Vec3 position = up * normal_length_m(earth, up.z);
  position.z *= 1 - eccentricity_squared(earth);
  return {position, up};
}
// The place directly below `position`.
LatLon place_below(EarthModel earth, Vec3 position);
// Whether the straight line from `a` to `b` stays at least `margin_m` above the ground.
bool clears_ground(EarthModel earth, Vec3 a, Vec3 b, double margin_m);

}  // namespace skein
