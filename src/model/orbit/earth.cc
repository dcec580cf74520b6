#include "model/orbit/earth.hh"

#include <algorithm>

#include "model/orbit/trig.hh"

namespace skein {

Site site_at(EarthModel earth, LatLon place) {
  const trig::SinCos lat = trig::sincos(trig::radians(place.lat_deg));
  const trig::SinCos lon = trig::sincos(trig::radians(place.lon_deg));
  return site_facing(earth, {lat.cos * lon.cos, lat.cos * lon.sin, lat.sin});
}

LatLon place_below(EarthModel earth, Vec3 position) {
  const double from_axis = std::sqrt(position.x * position.x + position.y * position.y);
  // The height above where the normal meets the axis. Each step divides its error by 150.
  double rise = position.z;
  for (int step = 0; step < 5 && rise != 0; ++step) {
    const double sin_lat = rise / std::sqrt(rise * rise + from_axis * from_axis);
    rise = position.z + eccentricity_squared(earth) * normal_length_m(earth, sin_lat) * sin_lat;
  }
  return {trig::degrees(trig::atan2(rise, from_axis)), trig::degrees(trig::atan2(position.y, position.x))};
}

bool clears_ground(EarthModel earth, Vec3 a, Vec3 b, double margin_m) {
  // Stretching z makes the raised ellipsoid a sphere.
  const double radius = equator_radius_m(earth) + margin_m;
  const double stretch = radius / (equator_radius_m(earth) * squash(earth) + margin_m);
  a.z *= stretch;
  b.z *= stretch;
  const Vec3 along = b - a;
  const double length_squared = dot(along, along);
  const double part = length_squared > 0 ? std::clamp(-dot(a, along) / length_squared, 0.0, 1.0) : 0;
  const Vec3 lowest = a + along * part;
  return dot(lowest, lowest) >= radius * radius;
}

}  // namespace skein
