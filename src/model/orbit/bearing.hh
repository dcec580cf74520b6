#pragma once

#include "model/orbit/earth.hh"

namespace skein {

// Where something is in a site's sky. Azimuth runs clockwise from true north, from 0 up to 360.
struct Bearing {
  double azimuth_deg = 0, elevation_deg = 0;
};

inline Bearing bearing_of(const Site& site, Vec3 target) {
  const Vec3 way = target - site.position, up = site.up;
  // Both are short by the cosine of the latitude.
  const double east = up.x * way.y - up.y * way.x;
  const double north = (up.x * up.x + up.y * up.y) * way.z - up.z * (up.x * way.x + up.y * way.y);
  return {std::fmod(trig::degrees(trig::atan2(east, north)) + 360, 360),
          trig::degrees(trig::asin(dot(way, up) / std::sqrt(dot(way, way))))};
}

}  // namespace skein
