#include "model/routing/load_balancer.hh"

#include <set>

#include "model/routing/flow_graph.hh"
#include "model/routing/ground_routes.hh"

namespace skein {
namespace {

// It goes back to shortest paths once those would have kept buckets under this share of their rates for some
// periods.
constexpr double kCalm = 0.7;
constexpr int kCalmPeriods = 4;
// Traffic moves in slices of about this share of the fullest bucket's rate, and no smaller gain is worth a
// change.
constexpr double kSlice = 0.02;
constexpr double kMostSlices = 64;
// A destination's flows come and go if new ones make more than this share of its traffic in a period.
constexpr double kTurnover = 0.05;
constexpr int kRounds = 4;
// For finding where traffic lies, and again for moving it: about 0.1 s. It is a count, so that no answer
// depends on a clock.
constexpr uint64_t kMostWork = 600'000;
// Slow buckets make no more flows than this count as large. Each takes work of its own.
constexpr size_t kMostLargeFlows = 2000;
// Of route tables. They take about half as long to solve.
constexpr size_t kMostEntries = 20'000'000;

std::vector<Commodity::Exit> exits_to(const Network& network, const Slot& slot, NodeId destination) {
  if (network.is_router(destination)) return {{index_of(destination)}};
  const GroundRoutes& routes = slot.ground_routes[slot.ground_routes_of[network.terminal_of(destination)]];
  std::vector<Commodity::Exit> exits;
  for (const Fibre& fibre : routes.fibres) {
    const uint32_t gateway = index_of(network.gateway_node(fibre.gateway));
    if (routes.ports[gateway] == RouteTable::kHere &&
        fibre_delay(network, slot, destination, NodeId{gateway}))
      exits.push_back({gateway, static_cast<double>(routes.km[gateway])});
  }
  return exits;
}

// The least rate of a flow whose draws do not even out: a slice of the slowest bucket that is in use.
double large_flow_bps(const Scenario& scenario, const NetworkView& view, std::vector<double> flows_bps) {
  const double by_settings = kSlice * std::min({scenario.satellite.rate_bps, scenario.isl.rate_bps,
                                                scenario.gateway.bucket.rate_bps});
  double bps = by_settings;
  for (const LinkLoad& load : view.loads)
    if (load.rate_bps > 0) bps = std::min(bps, kSlice * static_cast<double>(load.rate_bps));
  if (flows_bps.size() <= kMostLargeFlows) return bps;
  std::ranges::nth_element(flows_bps, flows_bps.begin() + kMostLargeFlows, std::greater{});
  return std::clamp(flows_bps[kMostLargeFlows] + 1, bps, by_settings);
}

// With terminals where they will be when the answer holds. The largest come first.
std::vector<Commodity> commodities_of(const Network& network, const NetworkView& view) {
  const Slot& slot = *view.ahead.slot;
  std::vector<FlowLoad> flows;  // Between routers.
  for (FlowLoad flow : view.flows) {
    flow.from = first_router(network, slot, flow.from, flow.to);
    if (network.pop_of(flow.to) == nullptr) flow.to = last_router(network, slot, flow.to);
    if (flow.from != kNoNode && flow.to != kNoNode) flows.push_back(flow);
  }
  const auto identity = [](const FlowLoad& flow) {
    return std::tie(flow.to, flow.from, flow.key.flow, flow.key.takes_likeliest);
  };
  std::ranges::sort(flows, {}, identity);
  const Scenario& scenario = network.scenario();
  std::vector<double> flows_bps;
  for (auto next = flows.begin(); next != flows.end();) {
    const FlowLoad flow = flows[flows_bps.size()] = *next;
    uint64_t bytes = 0;
    for (; next != flows.end() && identity(*next) == identity(flow); ++next) bytes += next->bytes;
    flows_bps.push_back(8 * static_cast<double>(bytes) / to_seconds(view.span));
  }
  flows.resize(flows_bps.size());
  const double large_bps = large_flow_bps(scenario, view, flows_bps);
  std::vector<Commodity> all;
  for (size_t at = 0; const FlowLoad& flow : flows) {
    const double bps = flows_bps[at++];
    if (all.empty() || all.back().destination != flow.to)
      all.push_back({.destination = flow.to, .exits = exits_to(network, slot, flow.to)});
    Commodity& own = all.back();
    const uint32_t router = index_of(flow.from);
    if (own.sources.empty() || own.sources.back().router != router) own.sources.push_back({router});
    own.sources.back().bps += bps;
    own.bps += bps;
    if (scenario.routing.splits_by_packet) continue;
    std::vector<Commodity::LargeFlow>& large = own.large_flows;
    if (bps >= large_bps) {
      large.push_back({{router, bps}, flow.key});
    } else if (flow.key.takes_likeliest) {
      const auto is_its = [&](const Commodity::LargeFlow& one) {
        return one.is_many && one.source.router == router;
      };
      const auto many = std::ranges::find_if(large, is_its);
      if (many == large.end()) {
        large.push_back({{router, bps}, flow.key, true});
      } else {
        many->source.bps += bps;
      }
    }
  }
  std::ranges::stable_sort(all, std::greater{}, &Commodity::bps);
  return all;
}

struct Spreads {
  std::vector<Spread> shortest, present;
};

// Of as many of the first commodities as there is time for.
Spreads spreads_of(FlowGraph& graph, ChosenRoutes& routes, const Slot& slot,
                   std::span<const Commodity> commodities) {
  std::vector<NodeId> destinations(std::min(commodities.size(), kMostEntries / slot.first_link.size()));
  std::ranges::transform(commodities.first(destinations.size()), destinations.begin(),
                         &Commodity::destination);
  Spreads spreads;
  const Slot& shortest = routes.solve(slot, destinations, ChosenRoutes::Rows::kOnlyWeights);
  for (size_t at = 0; at < destinations.size() && graph.work() <= kMostWork; ++at)
    spreads.shortest.push_back(graph.follow(commodities[at], shortest));
  spreads.present = spreads.shortest;

  std::set<NodeId> steered;
  for (const NextHop& row : slot.rules.next_hops()) steered.insert(row.destination);
  if (steered.empty()) return spreads;
  const Slot& present =
      routes.solve(slot, std::vector(steered.begin(), steered.end()), ChosenRoutes::Rows::kAll);
  for (size_t at = 0; at < spreads.present.size(); ++at) {
    if (steered.contains(destinations[at])) spreads.present[at] = graph.follow(commodities[at], present);
  }
  return spreads;
}

// Starts from the shortest paths, and routes one slice at a time again, given all the others.
class Rerouter {
 public:
  Rerouter(FlowGraph& graph, std::span<const Commodity> commodities, std::span<const Spread> shortest,
           double slice_bps)
      : graph_(graph),
        commodities_(commodities),
        shortest_(shortest),
        slice_bps_(slice_bps),
        parts_(commodities.size()) {}

  std::vector<NextHop> plan() {
    graph_.lay_only(shortest_);
    const uint64_t most_work = graph_.work() + kMostWork;
    for (int round = 0; round < kRounds; ++round) {
      for (size_t at = 0; at < commodities_.size() && graph_.work() < most_work; ++at) reroute(at);
    }
    std::vector<NextHop> rows;
    for (size_t at = 0; at < commodities_.size(); ++at) {
      Spread whole;
      FlowGraph::OwnPaths paths;
      for (const Part& part : parts_[at]) {
        if (part.flow != nullptr) paths[part.flow] = part.slices.front();
        for (const Spread& slice : part.slices) whole.insert(whole.end(), slice.begin(), slice.end());
      }
      const auto [more, taken] = graph_.rows_of(commodities_[at], whole, paths);
      if (!commodities_[at].large_flows.empty()) {
        graph_.lay(whole, -1);
        graph_.lay(taken);
      }
      if (rows.size() + more.size() <= ControllerAnswer::kMostRows)
        rows.insert(rows.end(), more.begin(), more.end());
    }
    return rows;
  }

 private:
  // Some of a commodity's traffic, which moves in so many equal slices.
  struct Part {
    Commodity traffic;
    std::vector<Spread> slices;
    const Commodity::LargeFlow* flow = nullptr;  // If it is one.
  };

  // A flow cannot be split, so one that is larger than a slice moves whole. Where flows come and go, it must
  // also be nearly all the traffic. The largest come first.
  std::vector<Part> parts_of(const Commodity& whole) const {
    const double least_bps =
        std::max(slice_bps_, whole.has_turnover ? whole.bps - slice_bps_ : whole.bps / kMostSlices);
    const Commodity none{.destination = whole.destination, .exits = whole.exits};
    std::vector<Part> parts;
    Commodity rest = none;
    rest.sources = whole.sources;
    rest.bps = whole.bps;
    for (const Commodity::LargeFlow& flow : whole.large_flows) {
      const Commodity::Source& source = flow.source;
      if (flow.is_many || source.bps <= least_bps) continue;
      Commodity& own = parts.emplace_back(Part{none, std::vector<Spread>(1), &flow}).traffic;
      own.sources = {source};
      rest.bps -= own.bps = source.bps;
      std::ranges::lower_bound(rest.sources, source.router, {}, &Commodity::Source::router)->bps -=
          source.bps;
    }
    std::ranges::stable_sort(parts, std::greater{}, [](const Part& part) { return part.traffic.bps; });
    if (!parts.empty())
      std::erase_if(rest.sources, [](const Commodity::Source& source) { return source.bps < 1; });
    if (rest.sources.empty()) return parts;
    const double count = std::clamp(std::ceil(rest.bps / slice_bps_), 1.0, kMostSlices);
    parts.push_back({std::move(rest), std::vector<Spread>(static_cast<size_t>(count))});
    return parts;
  }

  void reroute(size_t at) {
    if (parts_[at].empty() && graph_.is_crowded(shortest_[at])) {
      parts_[at] = parts_of(commodities_[at]);
      graph_.lay(shortest_[at], -1);
      for (auto& [traffic, slices, flow] : parts_[at]) {
        const auto count = static_cast<double>(slices.size());
        std::ranges::fill(slices, graph_.route(traffic, 1 / count, false));
        graph_.lay(slices.front(), count);
      }
    }
    for (auto& [traffic, slices, flow] : parts_[at]) {
      for (Spread& slice : slices) {
        if (!graph_.is_crowded(slice)) continue;
        graph_.lay(slice, -1);
        slice = graph_.route(traffic, 1 / static_cast<double>(slices.size()), true);
        graph_.lay(slice);
      }
    }
  }

  FlowGraph& graph_;
  std::span<const Commodity> commodities_;
  std::span<const Spread> shortest_;
  double slice_bps_;
  std::vector<std::vector<Part>> parts_;  // None for a commodity that keeps its shortest paths.
};

// With no rows it must still have one, to replace the others.
ControllerAnswer answer_of(std::vector<NextHop> rows, std::span<const NextHop> in_force) {
  if (rows.empty() && !in_force.empty())
    rows.push_back({in_force[0].node, in_force[0].destination, NextHop::kShortest});
  return {.routes = {.next_hops = std::move(rows)}};
}

}  // namespace

std::optional<ControllerAnswer> LoadBalancer::answer(const NetworkView& view) {
  const std::span<const NextHop> in_force = view.ahead.slot->rules.next_hops();
  const auto is_calm = [&](const LinkLoad& load) {
    const auto bits = static_cast<double>(8 * (load.tally.bytes + load.tally.dropped_bytes));
    return load.rate_bps == 0 || bits < kCalm * static_cast<double>(load.rate_bps) * to_seconds(view.span);
  };
  const std::set<uint64_t> flows_before = std::exchange(large_flows_, {});
  if (in_force.empty() && std::ranges::all_of(view.loads, is_calm)) return ControllerAnswer{};

  FlowGraph graph{network_, view.ahead};
  std::vector<Commodity> commodities = commodities_of(network_, view);
  for (Commodity& commodity : commodities) {
    double new_bps = 0;
    for (const Commodity::LargeFlow& flow : commodity.large_flows) {
      if (!flow.is_many && !flows_before.contains(flow.key.flow)) new_bps += flow.source.bps;
      large_flows_.insert(flow.key.flow);
    }
    commodity.has_turnover = !flows_before.empty() && new_bps > kTurnover * commodity.bps;
  }
  const auto [shortest, present] = spreads_of(graph, routes_, *view.ahead.slot, commodities);
  const uint64_t rules = view.epoch.slot->rules.digest();
  const bool has_steady_routes = std::exchange(last_rules_, rules) == rules;
  if (shortest.size() < commodities.size()) {
    if (!has_steady_routes) return ControllerAnswer{};
    commodities.resize(shortest.size());
    graph.lay_only(present);
    graph.set_background(view.loads, view.span);
  }
  graph.lay_only(shortest);
  calm_periods_ = graph.excess(kCalm) == 0 ? calm_periods_ + 1 : 0;
  if (calm_periods_ >= kCalmPeriods) return answer_of({}, in_force);
  const double slice_bps = kSlice * graph.rate_of_fullest();

  graph.lay_only(present);
  const double excess = graph.excess(kFull);
  const bool is_outdated = !in_force.empty() && planned_for_ != view.ahead.slot->stretch_number;
  if (excess == 0 && !is_outdated) return ControllerAnswer{};

  std::vector<NextHop> rows = Rerouter{graph, commodities, shortest, slice_bps}.plan();
  if (excess - graph.excess(kFull) < slice_bps && !is_outdated) return ControllerAnswer{};
  planned_for_ = view.ahead.slot->stretch_number;
  return answer_of(std::move(rows), in_force);
}

}  // namespace skein
