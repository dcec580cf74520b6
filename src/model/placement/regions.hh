#pragma once

#include <span>

#include "model/placement/deal.hh"

namespace skein {

// Deals many small groups out by their traffic. They are gathered into ever larger regions, the largest are
// dealt out, and the borders are refined as the regions are taken apart again. With `homes` it starts from
// those.
Deal deal_regions(std::span<const SatelliteGroup> groups, std::span<const double> speeds,
                  std::span<const uint32_t> homes = {});

}  // namespace skein
