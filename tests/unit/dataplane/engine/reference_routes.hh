#pragma once

#include <set>

#include "model/topology/epoch.hh"
#include "record/records.hh"

namespace skein::reference {

inline uint64_t flow_of(const Network& network, const Entry& entry) {
  return key_of(network.draw_key(entry.from), network.draw_key(entry.to), entry.protocol,
                entry.fragment ? 0 : 65536U * entry.src_port + entry.dst_port);
}

// What any router does with one packet. It reads next hops from their rows, and only shortest paths from the
// table.
struct Router {
  const Network& network;
  const Slot& slot;
  NodeId to;
  uint64_t flow, packet;

  const GroundRoutes* ground_routes() const {
    if (network.pop_of(to) == nullptr) return nullptr;
    return &slot.ground_routes[slot.ground_routes_of[network.terminal_of(to)]];
  }
  NodeId last_router() const {
    const bool has_dish = !network.is_server(to) && network.terminal_of(to) < network.endpoints();
    return has_dish ? slot.routed_to[network.terminal_of(to)] : router_of(network, slot, to);
  }
  std::span<const NextHop> rows(NodeId at) const {
    if (slot.column_of[index_of(to)] == RouteTable::kUnreachable) return {};
    const auto own = rows_with_key(slot.rules.next_hops(), NextHop{at, to}.key());
    if (!own.empty() || ground_routes() != nullptr) return own;
    return rows_with_key(slot.rules.next_hops(), NextHop{at, last_router()}.key());
  }

  // From 0 to 1.
  double draw(NodeId at) const {
    const Scenario& scenario = network.scenario();
    const uint64_t own = mix((key_of(scenario.seed, Purpose::kSplit) + flow) * kGoldenStep +
                             (scenario.routing.splits_by_packet ? packet : 0));
    return static_cast<double>(mix(own + index_of(at) * kGoldenStep) >> 32) * 0x1p-32;
  }

  // Nothing for a dead next hop.
  std::optional<uint8_t> port(NodeId at) const {
    const std::span<const NextHop> given = rows(at);
    if (given.empty()) return shortest_port(at);
    double left = 0;
    for (const NextHop& row : given) left += row.share;
    left *= draw(at);
    const NodeId next =
        std::ranges::find_if(given, [&](const NextHop& row) { return (left -= row.share) < 0; })->next;
    if (next == NextHop::kNowhere) return RouteTable::kNoRoute;
    if (!network.is_router(next)) return is_joined(at) ? std::optional{RouteTable::kHere} : std::nullopt;
    const uint32_t link = slot.find_link(at, next);
    if (link == kNoSuchLink) return std::nullopt;
    return static_cast<uint8_t>(link - slot.first_link[index_of(at)]);
  }

  bool is_joined(NodeId at) const {
    if (ground_routes() == nullptr) return at == last_router();
    const uint64_t epoch = network.epoch_at(slot.start);
    if (slot.version.calendar->is_down(at, epoch, epoch)) return false;
    return std::ranges::any_of(ground_routes()->fibres,
                               [&](const Fibre& fibre) { return network.gateway_node(fibre.gateway) == at; });
  }

  std::optional<uint8_t> shortest_port(NodeId at) const {
    const uint32_t router = index_of(at), column = slot.column_of[index_of(to)];
    const Forks* const forks = slot.routes.forks;
    std::vector<uint8_t> equal;
    for (uint32_t way = 0; forks != nullptr && way < 8U * forks->router(router).tie_rows; ++way) {
      if ((forks->ties(router, way / 8)[column] >> way % 8 & 1) != 0)
        equal.push_back(static_cast<uint8_t>(way));
    }
    if (equal.empty()) return slot.routes.port(at, column);
    const double place =
        network.scenario().routing.equal_cost ? draw(at) * static_cast<double>(equal.size()) : 0;
    const uint8_t way = equal[static_cast<size_t>(place)];
    return slot.first_link[router] + way < slot.first_link[router + 1] ? std::optional{way} : std::nullopt;
  }

  bool returns_to(NodeId start) const {
    NodeId at = start;
    for (std::set<NodeId> passed; passed.insert(at).second;) {
      const uint8_t way = port(at).value_or(RouteTable::kNoRoute);
      if (way >= RouteTable::kHere) return false;
      at = slot.links[slot.first_link[index_of(at)] + way].to;
      if (ground_routes() != nullptr && rows(at).empty() && ground_routes()->last_gateway[index_of(at)] == at)
        return false;
    }
    return at == start;
  }
};

}  // namespace skein::reference
