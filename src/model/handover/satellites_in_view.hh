#pragma once

#include <optional>
#include <vector>

#include "model/topology/epoch.hh"

namespace skein {

// A satellite as an endpoint sees it in one epoch, and the link that it would have.
struct SatelliteInView {
  NodeId satellite{};
  double elevation_deg = 0, azimuth_deg = 0;
  Nanos delay{0};  // One way, with access_delay.
  double up_bps = 0, down_bps = 0;
  // In run time from the epoch's start. Nothing if it stays in reach for a day of orbit time, or of run time.
  std::optional<Nanos> time_left;
  bool is_serving = false;
  bool can_be_chosen = false;  // It stays in reach until terminals next choose.
  bool is_obstructed = false;
};

// Those that are in reach and not down, highest first. A server has none.
std::vector<SatelliteInView> satellites_in_view(const Network& network, const Epoch& epoch,
                                                EndpointId endpoint);

}  // namespace skein
