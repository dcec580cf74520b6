#include "model/scenario/endpoint_track.hh"

#include <algorithm>
#include <cmath>

#include "model/orbit/trig.hh"

namespace skein {

Site site_on_track(EarthModel earth, std::span<const Waypoint> track, Nanos time) {
  const auto next = std::ranges::upper_bound(track, time, {}, &Waypoint::time);
  const Waypoint& from = next == track.begin() ? *next : *std::prev(next);
  const Waypoint& to = next == track.end() ? from : *next;
  const double share = &from == &to ? 0 : to_seconds(time - from.time) / to_seconds(to.time - from.time);

  const Vec3 a = site_at(earth, from.place).up, b = site_at(earth, to.place).up;
  const double angle = 2 * trig::asin(std::sqrt(dot(b - a, b - a)) / 2);
  const Vec3 up = angle > 0 ? a * trig::sin((1 - share) * angle) + b * trig::sin(share * angle) : a;
  Site site = site_facing(earth, up * (1 / std::sqrt(dot(up, up))));
  site.position = site.position + site.up * (from.altitude_m + share * (to.altitude_m - from.altitude_m));
  return site;
}

}  // namespace skein
