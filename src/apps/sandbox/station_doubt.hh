#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace skein {

// What skein could not follow on a station. Each makes the run degraded.
enum class StationDoubt : uint8_t {
  kCutCable,     // A cable ended with frames in it, or some went round it.
  kMarkedRoute,  // A firewall's mark decided whether a packet for its LAN was lost.
  kStaleRoute,   // A connection began before its link's table had a route's new options.
};

// For the verdict. `station` is its name in the result.
std::string reason_for(StationDoubt doubt, std::string_view station);

}  // namespace skein
