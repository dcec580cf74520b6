#include "dataplane/front/missing_gap.hh"

#include <algorithm>

#include "model/routing/ground_routes.hh"
#include "model/routing/route_walk.hh"

namespace skein {
namespace {

// A full queue is over its limit by up to one packet. To hold back this share of one changes the chance of a
// drop by about a point at most.
constexpr double kLeastShare = 1.0 / 64;

// The mean size of the packet that a byte is in, for the entry where that is least.
double least_packet_bytes(const Scenario& scenario) {
  double least = UINT16_MAX;
  for (const Traffic& traffic : scenario.traffic) {
    double sum = 0, squares = 0;
    for (const auto& [bytes, share] : traffic.sizes) {
      sum += share * bytes;
      squares += share * bytes * bytes;
    }
    if (sum > 0) least = std::min(least, squares / sum);
  }
  return least;
}

}  // namespace

// It goes by the pair's route in this slot.
bool lacks_gap(const Network& network, const Slot& slot, const HotBuckets& hot, const Entry& entry,
               NodeId router) {
  if (network.is_router(entry.from)) return false;
  const NodeId first = first_router(network, slot, entry.from, entry.to);
  if (first == kNoNode) return false;
  float load = 0;
  for (const uint32_t link : walk_route(network, slot, first, entry.to).links) {
    if (slot.links[link].from == router) break;
    if (hot.links[link] == 0 && hot.approaches[link] == 0) load = std::max(load, hot.link_loads[link]);
    if (slot.links[link].to == router)
      return static_cast<double>(load) * entry.bytes > kLeastShare * least_packet_bytes(network.scenario());
  }
  return false;
}

}  // namespace skein
