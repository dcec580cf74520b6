#include "model/routing/route_reasons.hh"

#include <fmt/format.h>

#include "model/routing/ground_routes.hh"
#include "model/routing/path.hh"
#include "model/routing/route_overrides.hh"
#include "model/routing/route_walk.hh"

namespace skein {
namespace {

std::string name_of_row(const Network& network, const Slot& slot, const NextHop& row) {
  return fmt::format(
      "{} (for {})",
      network.route_plan()
          .origin_of(row, network.epoch_at(slot.start))
          .value_or(network.scenario().control.balances ? "balancing by load" : "the controller"),
      network.name(row.destination));
}

std::string_view what_is_split(const Network& network) {
  return network.scenario().routing.splits_by_packet ? "packets" : "flows";
}

std::string what_row_takes(const Network& network, std::span<const NextHop> rows, const NextHop& row) {
  if (rows.size() == 1) return "every packet";
  double total = 0;
  for (const NextHop& each : rows) total += each.share;
  return fmt::format("{:.3g}% of {}", 100 * row.share / total, what_is_split(network));
}

std::string why_shortest(const Network& network, const Slot& slot, NodeId router, NodeId next) {
  const bool counts_hops = network.scenario().routing.metric == RoutingSettings::Metric::kHops;
  if (slot.rules.weights().empty()) return counts_hops ? "fewest hops" : "shortest distance";
  const auto given = rows_with_key(slot.rules.weights(), LinkWeight{router, next}.key());
  if (!given.empty()) return fmt::format("least total weight; this link was given {:g}", given[0].weight);
  const uint32_t link = slot.find_link(router, next);
  return fmt::format("least total weight; this link has its usual {}",
                     counts_hops || link == kNoSuchLink ? 1 : slot.length_km[link]);
}

}  // namespace

std::string why_hop(const Network& network, const Slot& slot, NodeId router, NodeId to, NodeId next) {
  const std::span<const NextHop> rows = rows_for(network, slot, router, to);
  if (const auto row = std::ranges::find(rows, next, &NextHop::next); row != rows.end()) {
    return fmt::format("{} sends {} there", name_of_row(network, slot, *row),
                       what_row_takes(network, rows, *row));
  }
  if (!network.is_router(next)) return fmt::format("it serves {}", network.name(to));
  std::string why = why_shortest(network, slot, router, next);
  if (network.scenario().routing.equal_cost) {
    if (const uint32_t ways = slot.routes.forks->count_ties(router, slot.column_of[index_of(to)]); ways > 1)
      why += fmt::format("; {} are split among {} equal ways", what_is_split(network), ways);
  }
  return slot.lost_links.empty() ? why : why + "; routes have yet to converge";
}

std::string why_no_hop(const Network& network, const Slot& slot, NodeId router, NodeId to) {
  const std::span<const NextHop> rows = rows_for(network, slot, router, to);
  std::vector<std::string> causes;
  for (const NextHop& row : rows) {
    const uint32_t port = port_of(network, slot, row);
    if (port <= RouteTable::kHere) continue;
    const std::string name = name_of_row(network, slot, row), taken = what_row_takes(network, rows, row);
    causes.push_back(port == Forks::kDead ? fmt::format("{} sends {} to {}, and there is no such link then",
                                                        name, taken, network.name(row.next))
                                          : fmt::format("{} drops {}", name, taken));
  }
  const uint32_t at = index_of(router), column = slot.column_of[index_of(to)];
  const WeightedLinks links = slot.weighted_links();
  for (const LostLink& lost : slot.lost_links) {
    const uint32_t link = rows.empty() && lost.from == router ? links.find(router, lost.to) : kNoSuchLink;
    if (link == kNoSuchLink || slot.routes.forks == nullptr) continue;
    const uint32_t port = link - links.first_link[at];
    if ((slot.routes.forks->ties(at, port / 8)[column] >> port % 8 & 1) == 0) continue;
    causes.push_back(fmt::format("its link to {} has failed, and routes converge only at {:g} s",
                                 network.name(lost.to), to_seconds(lost.known.time_since_epoch())));
  }
  if (is_dead_fibre(network, slot, to, router) && !is_relayed(network, slot, router, to))
    causes.push_back(why_fibre_is_dead(network, to));
  if (causes.empty() && slot.routes.port(router, column) == RouteTable::kNoRoute)
    return fmt::format("it has no way to {}", network.name(to));
  return fmt::format("{}", fmt::join(causes, "; "));
}

std::string why_fibre_is_dead(const Network& network, NodeId other_end) {
  return fmt::format("its link to {} has failed, and routes have yet to converge", network.name(other_end));
}

std::vector<HopReason> explain_path(const Network& network, const Epoch& epoch, NodeId from, NodeId to) {
  const Slot& slot = *epoch.slot;
  const Path path = trace_path(network, epoch, from, to);
  const NodeId first = first_router(network, slot, from, to);
  if (first == kNoNode || network.meet_on_ground(from, to))
    return {path.nodes.empty() ? HopReason{from, kNoNode, path.why_not}
                               : HopReason{from, to, "they meet on the ground"}};
  const RouteWalk walk = walk_route(network, slot, first, to);
  if (path.nodes.empty() && walk.end == RouteWalk::End::kArrived) return {{from, kNoNode, path.why_not}};

  std::vector<HopReason> hops;
  if (first != from) {
    hops.push_back({from, first,
                    network.is_ground_link(from)      ? "of all gateways, that one has the best route"
                    : network.pop_of(from) != nullptr ? "of its PoP's gateways, that one has the best route"
                    : network.is_satellite(first)     ? "its satellite"
                                                      : "its gateway"});
  }
  for (const uint32_t number : walk.links) {
    const Link& link = slot.links[number];
    hops.push_back({link.from, link.to, why_hop(network, slot, link.from, to, link.to)});
  }
  const NodeId last = walk.routers.back();
  if (path.nodes.empty()) {
    hops.push_back({last, kNoNode, path.why_not});
  } else if (last != to) {
    hops.push_back({last, to, why_hop(network, slot, last, to, to)});
  }
  return hops;
}

}  // namespace skein
