#include "model/routing/ground_routes.hh"

#include <queue>
#include <set>

#include "model/routing/link_weights.hh"
#include "model/routing/sweep_graph.hh"
#include "model/scenario/fibre.hh"

namespace skein {
namespace {

uint64_t cost_of(const Fibre& fibre, RouteMeasure measure) {
  return (measure.counts_hops ? 1 : km_of(fibre)) * uint64_t{measure.scale};
}

bool is_cut(const Network& network, const Slot& slot, NodeId server, NodeId gateway) {
  const uint64_t epoch = network.epoch_at(slot.start);
  return slot.version.calendar->is_down(server, gateway, epoch, epoch);
}

const GroundRoutes& routes_to(const Network& network, const Slot& slot, NodeId server) {
  return slot.ground_routes[slot.ground_routes_of[network.terminal_of(server)]];
}

// Null unless routes to a server at a PoP may end at that gateway.
const Fibre* routed_fibre(const Network& network, const Slot& slot, NodeId server, NodeId gateway) {
  const std::vector<Fibre>& fibres = routes_to(network, slot, server).fibres;
  const auto fibre = std::ranges::find(fibres, index_of(gateway) - network.satellites(), &Fibre::gateway);
  return fibre == fibres.end() ? nullptr : &*fibre;
}

// Of the shortest way that starts with a link. At least GroundRoutes::kNoWay if there is none.
uint64_t km_by(const WeightedLinks& links, const GroundRoutes& routes, uint32_t link) {
  return SweepGraph::widened(links.cost[link]) + routes.km[index_of(links.links[link].to)];
}

struct WayDown {
  uint64_t km = 0;
  NodeId last_gateway = kNoNode;
};

// That of a packet which starts at `router`, and so is not relayed by it.
WayDown way_from(const WeightedLinks& links, const GroundRoutes& routes, NodeId router) {
  const uint32_t at = index_of(router);
  if (routes.ports[at] >= RouteTable::kHere) return {routes.km[at], routes.last_gateway[at]};
  const uint32_t link = links.first_link[at] + routes.ports[at];
  return {km_by(links, routes, link), routes.last_gateway[index_of(links.links[link].to)]};
}

// The gateway by which the far end of those fibres best reaches `router`, or kNoNode.
NodeId gateway_towards(const Slot& slot, const GroundRoutes& routes, NodeId router) {
  if (router == kNoNode) return kNoNode;
  return way_from(slot.weighted_links().reversed(), routes.back ? *routes.back : routes, router).last_gateway;
}

// The sky may be shorter than a gateway's own fibre for a packet that starts there, though not for one that
// would have to be relayed.
void add_ways_up(const Network& network, const WeightedLinks& links, GroundRoutes& routes) {
  for (const Fibre& fibre : routes.fibres) {
    const uint32_t gateway = index_of(network.gateway_node(fibre.gateway));
    if (routes.ports[gateway] != RouteTable::kHere) continue;
    uint64_t least = routes.km[gateway];
    for (uint32_t link = links.first_link[gateway]; link < links.first_link[gateway + 1]; ++link) {
      const uint64_t km = km_by(links, routes, link);
      if (km >= least) continue;
      least = km;
      routes.ports[gateway] = static_cast<uint8_t>(link - links.first_link[gateway]);
    }
  }
}

}  // namespace

// Of equally short ways a fibre wins, and then the lowest port.
void find_ground_routes(const Network& network, const WeightedLinks& links, GroundRoutes& routes) {
  const uint32_t relay_km = relay_cost(relay_km_of(network.scenario().gateway), links.measure);
  routes.km.assign(network.routers(), GroundRoutes::kNoWay);
  routes.ports.assign(network.routers(), RouteTable::kNoRoute);
  routes.last_gateway.assign(network.routers(), kNoNode);
  using Reached = std::pair<uint64_t, uint32_t>;  // A distance and a router.
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> open;
  const auto reach = [&](uint32_t router, uint64_t km, uint8_t port, NodeId gateway) {
    if (km < routes.km[router]) open.emplace(routes.km[router] = km, router);
    routes.ports[router] = port;
    routes.last_gateway[router] = gateway;
  };
  for (const Fibre& fibre : routes.fibres) {
    const NodeId gateway = network.gateway_node(fibre.gateway);
    if (const uint32_t km = cost_of(fibre, links.measure); km < routes.km[index_of(gateway)])
      reach(index_of(gateway), km, RouteTable::kHere, gateway);
  }
  while (!open.empty()) {
    const auto [km, router] = open.top();
    open.pop();
    const bool relays = router >= network.satellites() && routes.ports[router] != RouteTable::kHere;
    if (km > routes.km[router] || (relays && relay_km == SweepGraph::kFar)) continue;
    for (uint32_t link = links.first_link[router]; link < links.first_link[router + 1]; ++link) {
      const NodeId neighbour = links.links[link].to;
      const uint32_t from = index_of(neighbour);
      const bool is_gateway = !network.is_satellite(neighbour), may_relay = relay_km != SweepGraph::kFar;
      const uint64_t total =
          km + SweepGraph::widened(links.cost_back[link]) + (is_gateway && may_relay ? relay_km : 0);
      if (total > routes.km[from] || total >= GroundRoutes::kNoWay) continue;
      if (routes.ports[from] == RouteTable::kHere && (!may_relay || total == routes.km[from])) continue;
      const auto port = static_cast<uint8_t>(links.find(neighbour, NodeId{router}) - links.first_link[from]);
      if (total < routes.km[from] || port < routes.ports[from])
        reach(from, total, port, routes.last_gateway[router]);
    }
  }
  add_ways_up(network, links, routes);
}

std::vector<uint8_t> equal_ports(const Network& network, const Slot& slot, const GroundRoutes& routes,
                                 uint32_t router) {
  if (routes.ports[router] >= RouteTable::kHere) return {};
  const WeightedLinks links = slot.weighted_links();
  const uint64_t least = way_from(links, routes, NodeId{router}).km;
  std::vector<uint8_t> ports;
  for (uint32_t link = links.first_link[router]; link < links.first_link[router + 1]; ++link) {
    const NodeId next = links.links[link].to;
    const bool goes_on = network.is_satellite(next) || network.scenario().gateway.relay ||
                         routes.last_gateway[index_of(next)] == next;
    if (goes_on && km_by(links, routes, link) == least)
      ports.push_back(static_cast<uint8_t>(link - links.first_link[router]));
  }
  return ports;
}

bool has_fibre(const Network& network, const Slot& slot, NodeId server, NodeId router) {
  if (network.is_satellite(router)) return false;
  // Until routes converge they still end at a gateway that is down.
  const uint64_t epoch = network.epoch_at(slot.start);
  if (!slot.lost_links.empty() && slot.version.calendar->is_down(router, epoch, epoch)) return false;
  return network.is_ground_link(server) || routed_fibre(network, slot, server, router) != nullptr;
}

bool is_routed_through(const Network& network, const Slot& slot, NodeId server, NodeId gateway) {
  const Calendar& calendar = *slot.version.calendar;
  const uint64_t epoch = network.epoch_at(slot.start);
  if (!routes_to_down_endpoints(network.scenario()) && calendar.is_down(server, epoch, epoch)) return false;
  if (is_known_down(network, slot, gateway)) return false;
  const uint64_t heard = network.epoch_at(slot.start - network.scenario().routing.convergence);
  for (uint64_t number = epoch; calendar.is_down(server, gateway, number, number); --number) {
    if (number == heard) return false;
  }
  return true;
}

bool is_dead_fibre(const Network& network, const Slot& slot, NodeId server, NodeId gateway) {
  if (network.scenario().routing.convergence == Nanos{0} || !network.is_server(server) ||
      !is_cut(network, slot, server, gateway))
    return false;
  return network.pop_of(server) != nullptr ? routed_fibre(network, slot, server, gateway) != nullptr
                                           : slot.column_of[index_of(server)] != RouteTable::kUnreachable;
}

// In ground_routes_of, PoPs follow the endpoints.
void route_to_pops(const Network& network, Slot& slot) {
  const std::vector<Pop>& pops = network.scenario().pops;
  slot.ground_routes.clear();
  if (pops.empty() && network.shortest_ground_link() == Nanos::max()) return;
  slot.ground_routes_of.assign(network.endpoints() + pops.size(), 0);
  const auto add = [&](uint32_t position, std::vector<Fibre> fibres, const auto& works) {
    std::erase_if(fibres, [&](const Fibre& fibre) { return !works(network.gateway_node(fibre.gateway)); });
    const auto found = std::ranges::find(slot.ground_routes, fibres, &GroundRoutes::fibres);
    slot.ground_routes_of[position] = static_cast<uint32_t>(found - slot.ground_routes.begin());
    if (found != slot.ground_routes.end()) return;
    const WeightedLinks links = slot.weighted_links();
    GroundRoutes& routes = slot.ground_routes.emplace_back(GroundRoutes{fibres});
    find_ground_routes(network, links, routes);
    if (std::ranges::equal(links.cost, links.cost_back)) return;
    GroundRoutes back{std::move(fibres)};
    find_ground_routes(network, links.reversed(), back);
    routes.back = std::make_shared<const GroundRoutes>(std::move(back));
  };
  for (uint32_t endpoint = 0; endpoint < network.endpoints(); ++endpoint) {
    const NodeId server = network.terminal_node(endpoint);
    if (const Pop* const pop = network.pop_of(server))
      add(endpoint, pop->fibres,
          [&](NodeId gateway) { return is_routed_through(network, slot, server, gateway); });
  }
  for (const uint32_t pop : pops_of_users(network.scenario())) {
    add(network.endpoints() + pop, pops[pop].fibres,
        [&](NodeId gateway) { return !is_known_down(network, slot, gateway); });
  }
}

std::vector<uint32_t> pops_of_users(const Scenario& scenario) {
  std::set<uint32_t> pops;
  for (const Traffic& traffic : scenario.traffic) {
    if (traffic.users) pops.insert(traffic.users->pops.begin(), traffic.users->pops.end());
  }
  return {pops.begin(), pops.end()};
}

uint32_t best_fibre(const Network& network, const Slot& slot, const UserSettings& users, uint32_t pop,
                    NodeId satellite, bool is_from_pop) {
  if (satellite == kNoNode) return 0;
  const auto is_at_pop = [&](uint32_t endpoint) { return network.scenario().endpoints[endpoint].pop == pop; };
  const uint32_t server =
      users.along ? *std::ranges::find_if(*users.along, is_at_pop) : network.endpoints() + pop;
  const GroundRoutes& routes = slot.ground_routes[slot.ground_routes_of[server]];
  const NodeId gateway = is_from_pop ? gateway_towards(slot, routes, satellite)
                                     : way_from(slot.weighted_links(), routes, satellite).last_gateway;
  if (gateway == kNoNode) return 0;
  const std::vector<Fibre>& fibres = network.scenario().pops[pop].fibres;
  return static_cast<uint32_t>(
      std::ranges::find(fibres, index_of(gateway) - network.satellites(), &Fibre::gateway) - fibres.begin());
}

std::vector<Fibre> ways_off_the_sky(const Scenario& scenario) {
  std::vector<Fibre> fibres;
  for (const Pop& pop : scenario.pops) fibres.insert(fibres.end(), pop.fibres.begin(), pop.fibres.end());
  for (uint32_t gateway = 0; scenario.pops.empty() && gateway < scenario.gateways.size(); ++gateway)
    fibres.push_back({gateway});
  return fibres;
}

bool is_relayed(const Network& network, const Slot& slot, NodeId router, NodeId to) {
  if (network.is_satellite(router)) return false;
  const uint32_t column = slot.column_of[index_of(to)];
  if (network.pop_of(to) != nullptr &&
      (slot.routes.forks == nullptr || slot.routes.forks->find(router, column) == nullptr))
    return routes_to(network, slot, to).last_gateway[index_of(router)] != router;
  return slot.routes.port(router, column) != RouteTable::kHere;
}

NodeId nearest_gateway(const Network& network, const Slot& slot, NodeId server) {
  const std::vector<Fibre>& fibres = routes_to(network, slot, server).fibres;
  return fibres.empty() ? network.gateway_of_server(server) : network.gateway_node(fibres.front().gateway);
}

NodeId best_gateway(const Network& network, const Slot& slot, NodeId server, NodeId to) {
  const GroundRoutes& own = routes_to(network, slot, server);
  const NodeId nearest = network.is_server(server) ? nearest_gateway(network, slot, server) : kNoNode;
  if (own.fibres.empty()) return nearest;
  if (network.pop_of(to) != nullptr) {
    const GroundRoutes& onward = routes_to(network, slot, to);
    const WeightedLinks links = slot.weighted_links();
    const auto whole_km = [&](const Fibre& fibre) {
      return cost_of(fibre, links.measure) + way_from(links, onward, network.gateway_node(fibre.gateway)).km;
    };
    return network.gateway_node(std::ranges::min(own.fibres, {}, whole_km).gateway);
  }
  const NodeId best = gateway_towards(slot, own, last_router(network, slot, to));
  return best == kNoNode ? nearest : best;
}

Nanos fibre_between(const Network& network, NodeId a, NodeId b) {
  const auto up = [&](NodeId node) {
    return network.is_router(node) ? network.gateway_site(index_of(node) - network.satellites()).up
                                   : network.terminal_up(network.terminal_of(node));
  };
  return time_in_fibre(great_circle_m(up(a), up(b)), network.scenario().fibre.detour);
}

std::optional<Nanos> fibre_delay(const Network& network, const Slot& slot, NodeId server, NodeId gateway) {
  if (!has_fibre(network, slot, server, gateway) || is_dead_fibre(network, slot, server, gateway))
    return std::nullopt;
  if (network.is_ground_link(server)) return fibre_between(network, server, gateway);
  return routed_fibre(network, slot, server, gateway)->delay;
}

}  // namespace skein
