#pragma once

#include "dataplane/packet/packet.hh"
#include "dataplane/packet/split_keys.hh"
#include "model/routing/next_hop.hh"
#include "model/scenario/limits.hh"
#include "model/topology/network.hh"
#include "model/topology/slot.hh"

// An entry point is where a packet enters a host: a satellite, or one antenna of a gateway. It names the
// packet's next router, and lets the receiver find that router's worker without looking up a route.
// Satellites are numbered first, then antennas gateway by gateway. After them come the keepers of cells and
// users.
namespace skein {

static_assert(kMaxRouters + kMaxAntennasOnHosts + kMaxCells + kMaxUserKeepers <= 1 << 24);

inline uint32_t entry_point_count(const Network& network) {
  return network.satellites() + network.gateways() * network.scenario().gateway.antennas;
}

inline uint32_t entry_point_of_cell(const Network& network, uint32_t cell) {
  return entry_point_count(network) + cell;
}
inline bool enters_cell(const Network& network, uint32_t entry_point) {
  return entry_point >= entry_point_count(network);
}

// Here and below, `key` is as for RouteTable::port().
template <typename Key>
uint32_t entry_point_of(const Network& network, const Slot& slot, Course course, const Key& key) {
  if (network.is_satellite(course.node())) return index_of(course.node());
  const uint32_t gateway = index_of(course.node()) - network.satellites();
  return network.satellites() + gateway * network.scenario().gateway.antennas +
         slot.routes.port(course.node(), course.column(), key);
}

inline NodeId router_at(const Network& network, uint32_t entry_point) {
  if (entry_point < network.satellites()) return NodeId{entry_point};
  return network.gateway_node((entry_point - network.satellites()) / network.scenario().gateway.antennas);
}

// The satellite whose worker runs it, or kNoNode for an antenna with no link.
inline NodeId owner_at(const Network& network, const Slot& slot, uint32_t entry_point) {
  if (entry_point < network.satellites()) return NodeId{entry_point};
  const uint32_t port = (entry_point - network.satellites()) % network.scenario().gateway.antennas;
  const uint32_t gateway = index_of(router_at(network, entry_point));
  const uint32_t link = slot.first_link[gateway] + port;
  return link < slot.first_link[gateway + 1] ? slot.links[link].to : kNoNode;
}

// The satellite whose worker runs a packet at `router`: a gateway's uplink lives with the satellite that it
// reaches. kNoNode for a packet at a gateway with no way on, which uses no bucket.
template <typename Key>
[[gnu::always_inline]] inline NodeId owner_of(const Network& network, const Slot& slot, NodeId router,
                                              uint32_t column, const Key& key) {
  return network.is_satellite(router) ? router : next_router(slot, router, column, key);
}

}  // namespace skein
