#include "apps/sandbox/station_doubt.hh"

#include <fmt/format.h>

namespace skein {

std::string reason_for(StationDoubt doubt, std::string_view station) {
  switch (doubt) {
    case StationDoubt::kCutCable:
      return fmt::format("`skein attach {}` was cut off or bypassed, so some frames may have no row",
                         station);
    case StationDoubt::kMarkedRoute:
      return fmt::format(
          "{}'s LAN may have lost packets that are recorded as delivered: that depended on a firewall's "
          "mark, "
          "which skein cannot see. Have its `ip rule` choose by addresses and ports instead",
          station);
    case StationDoubt::kStaleRoute:
      return fmt::format(
          "a TCP connection on {} began just as a route's options changed, and may have the old ones. Wait "
          "0.1 s after `ip route`",
          station);
  }
  return {};
}

}  // namespace skein
