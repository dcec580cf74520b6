#include "model/routing/link_weights.hh"

#include <cmath>

#include "model/routing/sweep_graph.hh"

namespace skein {

void find_lost_links(const Network& network, const Slot* before, Slot& slot) {
  slot.lost_links.clear();
  const Nanos convergence = network.scenario().routing.convergence;
  if (before == nullptr || convergence == Nanos{0}) return;
  const uint64_t epoch = network.epoch_at(slot.start);
  const Calendar& calendar = *slot.version.calendar;
  const auto is_kept_away = [&](NodeId a, NodeId b) {
    return calendar.is_severed(a, b, epoch, epoch) ||
           (network.is_satellite(std::max(a, b)) && calendar.is_setting_up(a, b, epoch));
  };
  const auto keep = [&](const LostLink& lost) {
    if (lost.known > slot.start && slot.find_link(lost.from, lost.to) == kNoSuchLink &&
        is_kept_away(lost.from, lost.to))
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

constexpr uint32_t kFinestScale = 1000;

// The number with the fewest decimals that reads as this weight is the one that was written.
uint32_t in_thousandths(float weight) {
  if (std::isinf(weight)) return SweepGraph::kFar;
  const auto steps = [&](double scale) { return std::rint(double{weight} * scale); };
  uint32_t scale = 1;
  while (scale < kFinestScale && static_cast<float>(steps(scale) / scale) != weight) scale *= 10;
  return std::max(1U, static_cast<uint32_t>(steps(scale)) * (kFinestScale / scale));
}
static_assert(double{LinkWeight::kMost} * kFinestScale < double{SweepGraph::kFar});

// Small costs are solved sooner, so they keep no more decimals than they need. Returns the cost of a weight
// of 1.
uint32_t drop_idle_decimals(std::span<uint32_t> costs) {
  uint32_t step = kFinestScale;
  for (const uint32_t cost : costs) {
    while (cost != SweepGraph::kFar && cost % step != 0) step /= 10;
  }
  for (uint32_t& cost : costs) cost /= cost == SweepGraph::kFar ? 1 : step;
  return kFinestScale / step;
}

}  // namespace

void weigh_links(const Network& network, Slot& slot) {
  slot.route_graph.reset();
  const Scenario& scenario = network.scenario();
  const bool counts_hops = scenario.routing.metric == RoutingSettings::Metric::kHops;
  if (!counts_hops && slot.lost_links.empty() && slot.rules.weights().empty()) return;

  RouteGraph& graph = slot.route_graph.emplace(with_lost_links(slot));
  const WeightedLinks links = slot.weighted_links();
  for (uint32_t& cost : graph.cost) cost = (counts_hops ? 1 : cost) * kFinestScale;
  for (const LinkWeight& row : slot.rules.weights()) {
    if (const uint32_t link = links.find(row.from, row.to); link != kNoSuchLink)
      graph.cost[link] = in_thousandths(row.weight);
  }
  graph.measure = {drop_idle_decimals(graph.cost), counts_hops};
  graph.cost_back.reserve(graph.links.size());
  for (const Link& link : graph.links) graph.cost_back.push_back(graph.cost[links.find(link.to, link.from)]);
}

bool is_known_down(const Network& network, const Slot& slot, NodeId gateway) {
  const uint64_t epoch = network.epoch_at(slot.start);
  return slot.version.calendar->is_down(gateway, epoch, epoch) &&
         !std::ranges::binary_search(slot.lost_links, gateway, {}, &LostLink::from);
}

}  // namespace skein
