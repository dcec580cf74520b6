#pragma once

#include <algorithm>

#include "dataplane/scheduler/window.hh"
#include "model/topology/epoch.hh"

// A gateway's uplink feeds one satellite, and the same worker runs both. So satellites need not wait for the
// packets that may yet come to a gateway: those land an uplink's delay later. Only the gateways' own windows
// are put off, and every source's lookahead by way of a gateway is longer by that delay.
namespace skein {

inline constexpr Nanos kLongestTrail = std::chrono::microseconds{2500};

// A ground link's queue waits for gateways and for the packets that they might have had. Its delay hides
// that.
inline Nanos longest_trail(const Network& network) {
  return std::clamp(network.shortest_ground_link() / 2, kMinLinkDelay, kLongestTrail);
}

// How far gateways have surely got, when satellites have got to `progress`.
inline RunTime trailing(const Network& network, RunTime progress) {
  return std::max(progress - longest_trail(network), network.epoch_start(network.epoch_at(progress)));
}

// How far gateways may trail satellites in this epoch.
inline Nanos trail_in(const Network& network, const Epoch& epoch) {
  const Slot& slot = *epoch.slot;
  Nanos trail = longest_trail(network);
  for (uint32_t uplink = slot.first_link[network.satellites()]; uplink < slot.links.size(); ++uplink)
    trail = std::min(trail, Nanos{epoch.delay_ns[uplink]});
  return trail;
}

// The watermark for satellites, given that for gateways. Gateways catch up in the last window of each epoch,
// and of each second, whose counts are recorded.
inline RunTime past_uplinks(const Network& network, RunTime at_gateways, Nanos trail) {
  const RunTime second = std::chrono::floor<std::chrono::seconds>(at_gateways) + std::chrono::seconds{1};
  const RunTime end = std::min(second, network.epoch_start(network.epoch_at(at_gateways) + 1));
  return std::min(round_to_window(at_gateways) + trail, end - kWindow);
}

}  // namespace skein
