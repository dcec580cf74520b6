#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/random.hh"
#include "model/bucket/limiter.hh"
#include "model/scenario/limits.hh"
#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// Light's time over a distance, rounded up so that no packet beats it.
inline Nanos link_delay(double length_m) {
  return std::max(kMinLinkDelay, Nanos{static_cast<int64_t>(length_m * (1e9 / kLightSpeed)) + 1});
}

// Whether a link that is no terminal's loses a packet. No two of its packets would arrive at one time.
// Its ends are routers, or else each is given by its Network::draw_key().
template <typename End>
bool link_loses(uint64_t seed, End from, End to, RunTime arrival, double loss) {
  return loss > 0 && Random{key_of(seed, Purpose::kLoss, from, to, to_ns(arrival))}.uniform() < loss;
}

// One direction of a terminal's link, for one epoch.
struct TerminalLink {
  Nanos propagation{0};  // Without access_delay.
  Limiter limiter;
};

// An endpoint's link, for one epoch, with events applied.
struct EndpointLink {
  NodeId satellite = kNoNode;  // kNoNode also for a server, and for an endpoint that is down.
  bool down = false;           // By an event; for a server, also if its gateway is.
  double elevation_deg = 0;
  Nanos propagation{0};  // Without access_delay. For a server, its ground_delay, at least kMinLinkDelay.
  Nanos added_delay{0};  // By events, and by the slot's draw.
  std::optional<double> loss;  // If an event sets it.
  BucketSpec up, down_link;    // Rates are those at this elevation, or a trace's mean over the epoch.
};

// Every link's delay and capacity for one stretch of run time. Immutable once published.
struct Epoch {
  EpochId id{};
  RunTime start{}, end{};
  std::shared_ptr<const Slot> slot;
  // Covers this epoch and its slot, except for who runs what.
  uint64_t digest = 0;

  std::vector<Vec3> positions;  // Of satellites, at `start`.
  // For each of the slot's links: propagation, rounded up and at least kMinLinkDelay, and what events add.
  std::vector<uint32_t> delay_ns;
  std::vector<double> losses;       // For each of them too. Empty if none has any.
  std::vector<Nanos> added_delays;  // Likewise: the events' part of `delay_ns`.
  std::vector<EndpointLink> endpoints;

  // Each costs a few nanoseconds, and has events applied.
  Limiter satellite_limiter(NodeId satellite) const {
    return limiters[limiter_of_satellite[index_of(satellite)]];
  }
  Limiter link_limiter(uint32_t link) const { return limiters[limiter_of_link[link]]; }
  double link_loss(uint32_t link) const { return losses.empty() ? 0 : losses[link]; }
  Nanos added_delay(uint32_t link) const { return added_delays.empty() ? Nanos{0} : added_delays[link]; }

  std::vector<Limiter> limiters;  // Most satellites share one, and most links another.
  std::vector<uint32_t> limiter_of_satellite, limiter_of_link;
};

// A terminal's satellite or kNoNode, a server's gateway, or the router itself.
inline NodeId router_of(const Network& network, const Slot& slot, NodeId node) {
  if (network.is_router(node)) return node;
  return network.is_server(node) ? network.gateway_of_server(node)
                                 : slot.satellite_of[network.terminal_of(node)];
}

// Works out a synthetic terminal's link on demand. Workers call it millions of times a second.
// It has neither events nor the slot's draws. Requires that the terminal has a satellite.
inline TerminalLink terminal_link(const Network& network, const Epoch& epoch, uint32_t terminal,
                                  Direction direction) {
  const Look look{network.terminal_site(terminal),
                  epoch.positions[index_of(epoch.slot->satellite_of[terminal])]};
  const TerminalSettings& settings = network.terminal_settings(terminal);
  const Horizon& horizon = network.terminal_horizon(terminal);
  return {link_delay(look.range_m()),
          Limiter::of(direction == Direction::kUp ? settings.up : settings.down, horizon.rate_fraction(look),
                      horizon.rate_varies() ? TickTime{epoch.end} : Limiter::kForever)};
}

}  // namespace skein
