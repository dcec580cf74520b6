#pragma once

#include "model/topology/epoch.hh"

// Ways to the ground, which end at any of several gateways, and ways from it. Like all routes they are
// measured in kilometres of light's flight, so a fibre counts by its delay, unless [routing] says otherwise.
namespace skein {

// Fills the rest of `routes` from its fibres, by Dijkstra's search. Requires the slot's links. A gateway's
// port is for a packet that starts there or has been relayed. Its km and last_gateway are for one that lands
// there.
void find_ground_routes(const Network& network, const WeightedLinks& links, GroundRoutes& routes);
// By length, whatever [routing] says.
inline void find_ground_routes(const Network& network, const Slot& slot, GroundRoutes& routes) {
  find_ground_routes(network, slot.links_by_length(), routes);
}
// For one of the slot's ground_routes: the router's port, and those that are as good. None unless it is a
// link.
std::vector<uint8_t> equal_ports(const Network& network, const Slot& slot, const GroundRoutes& routes,
                                 uint32_t router);
// Whether `router` is up, and has a fibre to a server at a PoP that routes may take.
bool has_fibre(const Network& network, const Slot& slot, NodeId server, NodeId router);

// Whether routes to a server may end at one of its gateways. They still do while only the server is down, and
// until they have converged.
bool is_routed_through(const Network& network, const Slot& slot, NodeId server, NodeId gateway);
// Whether that fibre is cut, and routes have yet to learn of it.
bool is_dead_fibre(const Network& network, const Slot& slot, NodeId server, NodeId gateway);

// Fills the slot's ground_routes and ground_routes_of, for the servers that are at PoPs. Requires its links.
void route_to_pops(const Network& network, Slot& slot);

// The PoPs at which synthetic users have servers of their own, in ascending order. They have ground routes
// too.
std::vector<uint32_t> pops_of_users(const Scenario& scenario);
// For those users' packets, the position in Pop::fibres of the shortest whole path to a satellite, or from
// it. 0 if there is none. Load along a pair's path has the routes of that pair's server.
uint32_t best_fibre(const Network& network, const Slot& slot, const UserSettings& users, uint32_t pop,
                    NodeId satellite, bool is_from_pop);

// The fibres of every PoP; or, if there is none, one of no length at each gateway.
std::vector<Fibre> ways_off_the_sky(const Scenario& scenario);

// Whether a packet for `to` that lands at `router` goes back up, and does not leave the sky there.
bool is_relayed(const Network& network, const Slot& slot, NodeId router, NodeId to);

// Between a ground link and a gateway, or between two endpoints that meet on the ground.
Nanos fibre_between(const Network& network, NodeId a, NodeId b);

// Of those that a server at a PoP has left, if any.
NodeId nearest_gateway(const Network& network, const Slot& slot, NodeId server);

// The gateway from which a server at a PoP sends to `to`: that of the shortest whole path, or the nearest if
// there is no path. A ground link's is the one with the shortest way on, or kNoNode.
NodeId best_gateway(const Network& network, const Slot& slot, NodeId server, NodeId to);

// The router at which a packet from `from` to `to` starts.
inline NodeId first_router(const Network& network, const Slot& slot, NodeId from, NodeId to) {
  return network.pop_of(from) != nullptr ? best_gateway(network, slot, from, to)
                                         : router_of(network, slot, from);
}

// The router at which routes to `to` end, though `to` be down. For a server at a PoP, its nearest gateway.
inline NodeId last_router(const Network& network, const Slot& slot, NodeId to) {
  const bool has_dish = !network.is_server(to) && network.terminal_of(to) < network.endpoints();
  return has_dish ? slot.routed_to[network.terminal_of(to)] : router_of(network, slot, to);
}

// From a server at a PoP, or a ground link, to `gateway`. Nothing if the slot has no such fibre.
std::optional<Nanos> fibre_delay(const Network& network, const Slot& slot, NodeId server, NodeId gateway);

}  // namespace skein
