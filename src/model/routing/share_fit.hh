#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace skein {

// A flow that is too large to even out, with its draw at one router: see Forks::choose().
struct DrawnFlow {
  uint32_t draw = 0;
  double bps = 0;
};

// The shares for a router's next hops that come nearest to giving each the part of the traffic that is
// `wanted`. The `flows` are in order of their draws. The rest of the traffic is in many small ones.
std::vector<double> fit_shares(std::span<const double> wanted, std::span<const DrawnFlow> flows,
                               double rest_bps);

}  // namespace skein
