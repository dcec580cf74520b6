#include "model/routing/flow_graph.hh"

#include <deque>
#include <map>
#include <queue>

#include "model/routing/route_overrides.hh"
#include "model/routing/route_spread.hh"
#include "model/routing/share_fit.hh"
#include "model/routing/sweep_graph.hh"

namespace skein {
namespace {

constexpr double kUnreached = std::numeric_limits<double>::infinity();
// A bucket costs nothing up to this share of its rate, and as much as so many links once it is full. So a
// way that is ten times as long still gets its share.
constexpr double kRoomy = 0.6, kLinksWhenFull = 300;

using Arcs = std::map<uint32_t, double>;  // What each of a router's carries.

// Takes every circle out of the flows from some routers on. That leaves what enters and leaves the sky.
class Untangler {
 public:
  Untangler(const Slot& slot, std::map<uint32_t, Arcs>& arcs_of) : slot_(slot), arcs_of_(arcs_of) {}

  void untangle_from(uint32_t first) {
    for (std::vector<Step> path{{first}}; !path.empty();) {
      Step& step = path.back();
      Arcs& arcs = arcs_of_[step.router];
      step.arc = std::ranges::find_if(arcs, [this](const auto& arc) {
        return arc.second > 0 && arc.first < slot_.links.size() && !is_done_[head(arc.first)];
      });
      if (step.arc == arcs.end()) {
        if (!std::exchange(is_done_[step.router], true)) in_order_.push_front(step.router);
        path.pop_back();
        continue;
      }
      const uint32_t next = head(step.arc->first);
      const auto again = std::ranges::find(path, next, &Step::router);
      if (again == path.end()) {
        path.push_back({next});
        continue;
      }
      double least = kUnreached;
      for (auto one = again; one != path.end(); ++one) least = std::min(least, one->arc->second);
      for (auto one = again; one != path.end(); ++one) one->arc->second -= least;
      path.erase(again + 1, path.end());
    }
  }

  // Each router comes before those that it sends to.
  const std::deque<uint32_t>& in_order() const { return in_order_; }

 private:
  struct Step {
    uint32_t router = 0;
    Arcs::iterator arc;
  };

  uint32_t head(uint32_t link) const { return index_of(slot_.links[link].to); }

  const Slot& slot_;
  std::map<uint32_t, Arcs>& arcs_of_;
  std::map<uint32_t, bool> is_done_;
  std::deque<uint32_t> in_order_;
};

// A commodity's traffic at one router.
struct Passing {
  double rest_bps = 0;
  std::vector<const Commodity::LargeFlow*> large;
};

std::map<uint32_t, Passing> at_sources(const Commodity& commodity) {
  std::map<uint32_t, Passing> passing;
  for (const Commodity::Source& source : commodity.sources) passing[source.router].rest_bps = source.bps;
  for (const Commodity::LargeFlow& flow : commodity.large_flows) {
    if (flow.is_many) continue;
    Passing& own = passing[flow.source.router];
    own.rest_bps = std::max(0.0, own.rest_bps - flow.source.bps);
    own.large.push_back(&flow);
  }
  return passing;
}

// A range of a router's draws, from 0 to 1. Each starts where the one before ends.
struct Way {
  uint32_t arc = 0;
  double end = 0;
};

// A large flow whose arc has been chosen.
struct Pin {
  double draw = 0;
  uint32_t arc = 0;
};

// Ways in proportion to what the arcs are to carry, fitted to what the large flows draw.
std::vector<Way> ways_for(const Arcs& arcs, std::span<const DrawnFlow> drawn, double rest_bps) {
  double total = 0, end = 0;
  for (const auto& [arc, bps] : arcs) total += bps;
  std::vector<double> shares;
  for (const auto& [arc, bps] : arcs) shares.push_back(bps / total);
  if (!drawn.empty()) shares = fit_shares(shares, drawn, rest_bps);
  std::vector<Way> ways;
  for (size_t at = 0; const auto& [arc, bps] : arcs)
    ways.push_back({arc, end = std::min(end + shares[at++], 1.0)});
  ways.back().end = 1;
  return ways;
}

// Gives the flow's arc a narrow range round its draw. That is wide enough for a row's rounded share.
void make_way(const Pin& pin, std::vector<Way>& ways) {
  constexpr double kMargin = 1e-5;
  const double from = std::max(pin.draw - kMargin, 0.0), to = std::min(pin.draw + kMargin, 1.0);
  const auto first = std::ranges::lower_bound(ways, from, {}, &Way::end);
  const auto last = std::ranges::lower_bound(ways, to, {}, &Way::end);
  if (first == last && first->arc == pin.arc) return;
  const Way before{first->arc, from};
  ways.insert(ways.erase(first, last), {before, {pin.arc, to}});
}

// A large flow takes the arc of its own path, if that still has room for it. The other draws share what is
// left, and a little of its room, for any flow that follows it.
std::vector<Way> deal_out(const Passing& passing, const Arcs& arcs, const FlowGraph::OwnPaths& paths,
                          const auto& draw_of) {
  constexpr double kLeastTurnover = 0.05;
  Arcs left = arcs, turnover;
  std::vector<Pin> pins;
  std::vector<DrawnFlow> drawn;
  for (const Commodity::LargeFlow* flow : passing.large) {
    const auto path = paths.find(flow);
    const auto own = path == paths.end() ? std::span<const ArcFlow>{} : path->second;
    const auto step = std::ranges::find_if(
        own, [&](const ArcFlow& one) { return left.contains(one.arc) && left[one.arc] >= one.bps; });
    if (step == own.end()) {
      drawn.push_back({draw_of(flow), flow->source.bps});
    } else {
      left[step->arc] -= step->bps;
      turnover[step->arc] += step->bps * kLeastTurnover;
      pins.push_back({draw_of(flow) / double{UINT32_MAX}, step->arc});
    }
  }
  double rest_bps = passing.rest_bps;
  for (const auto& [arc, bps] : turnover) {
    left[arc] += bps;
    rest_bps += bps;
  }
  std::ranges::stable_sort(drawn, {}, &DrawnFlow::draw);
  std::vector<Way> ways = ways_for(left, drawn, rest_bps);
  for (const Pin& pin : pins) make_way(pin, ways);
  return ways;
}

}  // namespace

FlowGraph::FlowGraph(const Network& network, const Epoch& epoch)
    : network_(network), slot_(*epoch.slot), links_(static_cast<uint32_t>(slot_.links.size())) {
  const WeightedLinks weighted = slot_.weighted_links();
  const auto as_cost = [](uint32_t cost) { return cost == SweepGraph::kFar ? kUnreached : cost; };
  for (uint32_t number = 0; number < links_; ++number) {
    const Link& link = slot_.links[number];
    cost_.push_back(as_cost(weighted.cost[weighted.find(link.from, link.to)]));
    back_.push_back(slot_.find_link(link.to, link.from));
    rate_.push_back(epoch.link_limiter(number).rate_bps());
    if (cost_.back() != kUnreached) mean_cost_ += cost_.back() / links_;
  }
  for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite)
    rate_.push_back(epoch.satellite_limiter(NodeId{satellite}).rate_bps());
  rate_.resize(links_ + network.routers(), kUnreached);
  load_.resize(rate_.size());
  background_ = load_;
  relay_cost_ = as_cost(relay_cost(relay_km_of(network.scenario().gateway), weighted.measure));
}

void FlowGraph::lay(const Spread& spread, double sign) {
  for (const auto& [arc, bps] : spread) {
    if (is_link(arc)) load_[arc] += sign * bps;
    load_[links_ + tail(arc)] += sign * bps;
  }
}

void FlowGraph::lay_only(std::span<const Spread> spreads) {
  load_ = background_;
  for (const Spread& spread : spreads) lay(spread);
}

void FlowGraph::set_background(std::span<const LinkLoad> measured, Nanos span) {
  for (const LinkLoad& load : measured) {
    const uint32_t bucket =
        load.from == load.to ? links_ + index_of(load.from) : slot_.find_link(load.from, load.to);
    const double bps =
        8 * static_cast<double>(load.tally.bytes + load.tally.dropped_bytes) / to_seconds(span);
    if (bucket != kNoSuchLink) background_[bucket] = std::max(0.0, std::round(bps - load_[bucket]));
  }
}

double FlowGraph::excess(double share) const {
  double sum = 0;
  for (size_t bucket = 0; bucket < load_.size(); ++bucket)
    sum += std::max(0.0, load_[bucket] - share * rate_[bucket]);
  return sum;
}

double FlowGraph::rate_of_fullest() const {
  size_t fullest = 0;
  for (size_t bucket = 0; bucket < load_.size(); ++bucket)
    fullest = load_[bucket] / rate_[bucket] > load_[fullest] / rate_[fullest] ? bucket : fullest;
  return rate_[fullest];
}

bool FlowGraph::is_crowded(const Spread& spread) const {
  return std::ranges::any_of(spread, [this](const ArcFlow& flow) {
    return toll(flow.arc, 0) + toll(links_ + tail(flow.arc), 0) > 0;
  });
}

double FlowGraph::toll(uint32_t bucket, double more_bps) const {
  const double crowding = ((load_[bucket] + more_bps) / rate_[bucket] - kRoomy) / (1 - kRoomy);
  return crowding > 0 ? kLinksWhenFull * mean_cost_ * crowding * crowding * crowding * crowding : 0;
}

// Dijkstra's algorithm, backwards from the exits. It ends with the last source.
void FlowGraph::search(const Commodity& commodity, std::optional<double> more_bps) {
  using Reached = std::pair<double, uint32_t>;
  std::priority_queue<Reached, std::vector<Reached>, std::greater<>> queue;
  next_.assign(network_.routers(), kNoArc);
  distance_.assign(network_.routers(), kUnreached);
  settled_.clear();
  const auto offer = [&](uint32_t arc, double distance) {
    const uint32_t router = tail(arc);
    if (distance >= distance_[router]) return;
    if (more_bps) distance += toll(links_ + router, *more_bps) + (is_link(arc) ? toll(arc, *more_bps) : 0);
    if (distance >= distance_[router]) return;
    next_[router] = arc;
    queue.emplace(distance_[router] = distance, router);
  };
  for (const Commodity::Exit& exit : commodity.exits) offer(links_ + exit.router, exit.cost);
  for (size_t left = commodity.sources.size(); !queue.empty() && left > 0;) {
    const auto [distance, router] = queue.top();
    queue.pop();
    if (distance > distance_[router]) continue;
    settled_.push_back(router);
    left -= std::ranges::binary_search(commodity.sources, router, {}, &Commodity::Source::router) ? 1 : 0;
    const double relaying = router >= network_.satellites() && is_link(next_[router]) ? relay_cost_ : 0;
    for (uint32_t link = slot_.first_link[router]; link < slot_.first_link[router + 1]; ++link)
      offer(back_[link], distance + relaying + cost_[back_[link]]);
  }
  work_ += settled_.size();
}

// Rates are whole numbers, so that sums and differences of them are exact.
Spread FlowGraph::route(const Commodity& commodity, double share, bool minds_load) {
  const double largest = std::ranges::max(commodity.sources, {}, &Commodity::Source::bps).bps;
  search(commodity, minds_load ? std::optional{share * largest} : std::nullopt);
  std::vector<double>& carried = distance_;
  std::ranges::fill(carried, 0);
  for (const Commodity::Source& source : commodity.sources)
    carried[source.router] = std::ceil(share * source.bps);
  Spread spread;
  std::ranges::reverse(settled_);
  for (const uint32_t router : settled_) {
    if (carried[router] == 0) continue;
    const uint32_t arc = next_[router];
    spread.push_back({arc, carried[router]});
    if (is_link(arc)) carried[index_of(slot_.links[arc].to)] += carried[router];
  }
  return spread;
}

Spread FlowGraph::follow(const Commodity& commodity, const Slot& routed) {
  std::map<NodeId, double> starts;
  for (const Commodity::Source& source : commodity.sources) starts[NodeId{source.router}] = source.bps;
  Spread spread;
  const auto add = [&](std::map<NodeId, double> from, const Spreading& how) {
    for (const auto& [router, link, bps] :
         spread_over_routes(network_, routed, std::move(from), commodity.destination, how))
      spread.push_back({link == kNoSuchLink ? links_ + index_of(router) : link, std::ceil(bps)});
  };
  for (const auto& [source, key, is_many] : commodity.large_flows) {
    add({{NodeId{source.router}, source.bps}}, {.flow = key, .is_many = is_many});
    if ((starts[NodeId{source.router}] -= source.bps) < 1) starts.erase(NodeId{source.router});
  }
  add(std::move(starts), {});
  work_ += spread.size();
  return spread;
}

FlowGraph::Steering FlowGraph::rows_of(const Commodity& commodity, const Spread& spread,
                                       const OwnPaths& paths) const {
  std::map<uint32_t, Arcs> arcs_of;
  for (const auto& [arc, bps] : spread) arcs_of[tail(arc)][arc] += bps;
  Untangler untangler{slot_, arcs_of};
  for (const auto& [router, arcs] : arcs_of) untangler.untangle_from(router);
  Steering steering;
  const Forks::Settings forks = fork_settings(network_.scenario());
  std::map<uint32_t, Passing> passing = at_sources(commodity);
  for (const uint32_t router : untangler.in_order()) {
    Arcs& arcs = arcs_of[router];
    std::erase_if(arcs, [](const auto& arc) { return arc.second == 0; });
    if (arcs.empty()) continue;
    const Passing own = passing[router];
    const auto draw_of = [&](const Commodity::LargeFlow* flow) {
      return forks.draw(NodeId{router}, flow->key);
    };
    const std::vector<Way> ways = deal_out(own, arcs, paths, draw_of);
    const auto pass_on = [&](uint32_t arc, double bps) -> Passing* {
      steering.taken.push_back({arc, std::ceil(bps)});
      return is_link(arc) ? &passing[index_of(slot_.links[arc].to)] : nullptr;
    };
    for (double start = 0; const auto& [arc, end] : ways) {
      const double share = end - std::exchange(start, end);
      const NodeId next = is_link(arc) ? slot_.links[arc].to : commodity.destination;
      if (share > 0 && NodeId{router} != commodity.destination)
        steering.rows.push_back({NodeId{router}, commodity.destination, next, static_cast<float>(share)});
      if (Passing* const there = pass_on(arc, share * own.rest_bps)) there->rest_bps += share * own.rest_bps;
    }
    for (const Commodity::LargeFlow* flow : own.large) {
      const auto way = std::ranges::lower_bound(ways, draw_of(flow) / double{UINT32_MAX}, {}, &Way::end);
      if (Passing* const there = pass_on(way->arc, flow->source.bps)) there->large.push_back(flow);
    }
  }
  std::ranges::stable_sort(steering.rows, {}, &NextHop::node);
  return steering;
}

}  // namespace skein
