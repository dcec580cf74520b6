#include "model/routing/link_weights.hh"

#include <cmath>

#include "model/routing/sweep_graph.hh"

namespace skein {

void find_lost_links(const Network& network, const Slot* before, Slot& slot) {
  slot.lost_links.clear();
  const Nanos convergence = network.scenario().routing.convergence;
  if (before == nullptr || convergence == Nanos{0}) return;
  const uint64_t epoch = network.epoch_at(slot.start);
  const auto keep = [&](const LostLink& lost) {
    if (lost.known > slot.start && slot.find_link(lost.from, lost.to) == kNoSuchLink &&
        slot.version.calendar->is_severed(lost.from, lost.to, epoch, epoch))
      slot.lost_links.push_back(lost);
  };
  std::ranges::for_each(before->lost_links, keep);
  for (size_t link = 0; link < before->links.size(); ++link)
    keep({before->links[link].from, before->links[link].to, before->length_km[link],
          slot.start + convergence});
  std::ranges::stable_sort(slot.lost_links, {}, &LostLink::from);
}

namespace {

// A lost link is forgotten at once if either end has no port left for it.
RouteGraph with_lost_links(const Slot& slot) {
  const size_t routers = slot.first_link.size() - 1;
  std::vector<uint32_t> ports(routers);
  for (const Link& link : slot.links) ++ports[index_of(link.from)];
  for (const LostLink& lost : slot.lost_links) ++ports[index_of(lost.from)];

  RouteGraph graph{.first_link = {0}};
  auto lost = slot.lost_links.begin();
  for (uint32_t router = 0; router < routers; ++router) {
    for (uint32_t link = slot.first_link[router]; link < slot.first_link[router + 1]; ++link) {
      graph.links.push_back(slot.links[link]);
      graph.cost.push_back(slot.length_km[link]);
    }
    for (; lost != slot.lost_links.end() && lost->from == NodeId{router}; ++lost) {
      if (std::max(ports[router], ports[index_of(lost->to)]) > RouteTable::kHere) continue;
      graph.links.push_back({lost->from, lost->to});
      graph.cost.push_back(lost->length_km);
    }
    graph.first_link.push_back(static_cast<uint32_t>(graph.links.size()));
  }
  return graph;
}

// Costs are whole numbers, and a route of 255 links must cost less than SweepGraph::kFar. Small ones are
// solved in half the time, so there are no more decimals than the weights need.
double scale_for(std::span<const float> weights, double dearest_on_ground) {
  constexpr double kDearestHop = 4e6, kFinest = 1000;
  double dearest = 0, scale = 1;
  for (const double weight : weights) {
    if (std::isinf(weight)) continue;
    dearest = std::max(dearest, weight);
    while (scale < kFinest && std::abs(weight * scale - std::rint(weight * scale)) > 1e-7 * weight * scale)
      scale *= 10;
  }
  while (scale > 1 && (dearest + dearest_on_ground) * scale > kDearestHop) scale /= 10;
  return scale;
}

uint32_t dearest_km_on_ground(const Scenario& scenario) {
  uint32_t dearest = scenario.gateway.relay ? relay_km_of(scenario.gateway) : 0;
  for (const Pop& pop : scenario.pops) dearest = std::max(dearest, km_of(pop.fibres.back()));
  return dearest;
}

}  // namespace

void weigh_links(const Network& network, Slot& slot) {
  slot.route_graph.reset();
  const Scenario& scenario = network.scenario();
  const bool counts_hops = scenario.routing.metric == RoutingSettings::Metric::kHops;
  if (!counts_hops && slot.lost_links.empty() && slot.rules.weights().empty()) return;

  RouteGraph& graph = slot.route_graph.emplace(with_lost_links(slot));
  const WeightedLinks links = slot.weighted_links();
  std::vector<float> weights(graph.links.size(), 1);
  if (!counts_hops)
    std::ranges::transform(graph.cost, weights.begin(), [](auto km) { return static_cast<float>(km); });
  for (const LinkWeight& row : slot.rules.weights()) {
    if (const uint32_t link = links.find(row.from, row.to); link != kNoSuchLink) weights[link] = row.weight;
  }
  const double scale = scale_for(weights, counts_hops ? 1 : dearest_km_on_ground(scenario));
  graph.measure = {static_cast<uint32_t>(scale), counts_hops};
  std::ranges::transform(weights, graph.cost.begin(), [&](double weight) {
    return std::isinf(weight) ? SweepGraph::kFar
                              : static_cast<uint32_t>(std::max(1.0, std::rint(weight * scale)));
  });
  graph.cost_back.reserve(graph.links.size());
  for (const Link& link : graph.links) graph.cost_back.push_back(graph.cost[links.find(link.to, link.from)]);
}

bool is_known_down(const Network& network, const Slot& slot, NodeId gateway) {
  const uint64_t epoch = network.epoch_at(slot.start);
  return slot.version.calendar->is_down(gateway, epoch, epoch) &&
         !std::ranges::binary_search(slot.lost_links, gateway, {}, &LostLink::from);
}

}  // namespace skein
