#include "model/placement/whole_chooser.hh"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/prefetch.hh"
#include "model/placement/bucket_forecast.hh"
#include "model/routing/ground_routes.hh"
#include "model/routing/route_walk.hh"
#include "model/topology/link_rates.hh"
#include "model/traffic/gaps.hh"

namespace skein {
namespace {

// A bucket may fill if its load comes within so many standard deviations of its rate.
constexpr double kSpread = 3;
// Where routes fork, a pair's way is that of so many flows, and a flow that is split by packet has so many
// parts.
constexpr uint32_t kKeys = 32;
constexpr uint32_t kNotWatched = UINT32_MAX;

// The least that a bucket between routers has in those epochs.
struct Least {
  double rate_bps = INFINITY, queue_s = INFINITY;
};

Least least_of(KnownNetwork known, Link link, uint64_t first, uint64_t end) {
  const Network& network = known.network;
  const auto [satellite, other] = std::minmax(link.from, link.to);
  const bool is_antenna = !network.is_satellite(other);
  double fraction = 1;
  if (is_antenna && network.gateway_horizon().rate_varies()) {
    for (const uint64_t epoch : {first, end - 1}) {
      const Look look{network.gateway_site(index_of(other) - network.satellites()),
                      network.position(epoch, satellite)};
      fraction = std::min(fraction, network.gateway_horizon().rate_fraction(look));
    }
  }
  Least least;
  for (uint64_t epoch = first; epoch < end;) {
    const BucketChanges& changes = known.calendar.changes();
    const BucketChanges::Settings settings =
        is_antenna
            ? changes.in(epoch, network.scenario().gateway.bucket, {other, kNoNode}, {satellite, other})
        : satellite == other ? changes.in(epoch, network.scenario().satellite, {satellite, kNoNode})
                             : isl_settings(known, epoch, satellite, other);
    const Limiter limiter = Limiter::of(settings.bucket, fraction);
    least = {std::min(least.rate_bps, limiter.rate_bps()),
             std::min(least.queue_s, std::chrono::duration<double>{limiter.queue}.count())};
    epoch = std::max(epoch + 1, settings.end_epoch);
  }
  return least;
}

}  // namespace

// A bucket on a pair's path.
struct WholeChooser::Watched {
  Link ends;                         // For a satellite's own, both are that.
  double real_bps = 0;               // The most that any one pair can send there.
  double bps = 0, bps_variance = 0;  // Of the whole synthetic load.
  double lumps_squares = 0;          // What lumps add to the sum of the squares of a second's packets' bits.
  bool is_hot = false;
};

struct WholeChooser::Survey {
  bool has(const Traffic& traffic) const { return traffic.start < end && traffic.stop > start; }

  RunTime start{}, end{};
  double hops_per_s = 0;
  std::vector<uint32_t> place_of;  // For each bucket of the slot, its position in `watched`.
  std::vector<Watched> watched;
  std::vector<uint8_t> is_on_path;                      // For each router.
  std::vector<uint32_t> flows;                          // Those of Demand::flows() that send.
  std::vector<std::vector<uint32_t>> paths;             // Of each pair, each way.
  std::vector<std::pair<uint32_t, uint32_t>> passages;  // A flow that can be sampled, and what it passes.
};

WholeChooser::WholeChooser(const Network& network, const Demand& demand, TalkingPairs pairs, double sample)
    : network_(network), demand_(demand), pairs_(std::move(pairs)) {
  for (const Traffic& traffic : network.scenario().traffic) {
    Entry& entry = entries_.emplace_back();
    for (const auto& [bytes, share] : traffic.sizes) {
      entry.bits += share * 8 * bytes;
      entry.bits_squared += share * 64 * bytes * bytes;
    }
    entry.weight = weight_of(network.scenario(), traffic);
    entry.lumps_noise = traffic.can_be_sampled ? 1 / sample - 1 : 0;
    entry.burstiness = OnOff::of(traffic.on, traffic.off).peak_over_mean - 1;
  }
}

WholeFlows WholeChooser::choose(const Slot& slot) const {
  Survey survey{slot.start_without_moves, std::min(slot.end, RunTime{network_.scenario().duration})};
  WholeFlows whole{demand_.flows().size(), network_.routers(), slot.routes.stride};
  if (survey.end <= survey.start) return whole;
  find_paths(slot, survey);
  order_flows(slot, survey);
  find_offers(slot, survey);
  find_hot(slot, survey);
  mark_flows(survey, whole);
  find_ends(slot, survey, whole);
  whole.all_hops_per_s = survey.hops_per_s;
  return whole;
}

// A pair may fill its sender's link at any time, or its receiver's if the sender is a server.
void WholeChooser::find_paths(const Slot& slot, Survey& survey) const {
  survey.place_of.assign(bucket_of_link(network_, static_cast<uint32_t>(slot.links.size())), kNotWatched);
  survey.is_on_path.resize(network_.routers());
  const auto add_way = [&](NodeId from, NodeId to) {
    const NodeId first = network_.meet_on_ground(from, to) ? kNoNode : first_router(network_, slot, from, to);
    if (first == kNoNode) return;
    const auto [end, direction] =
        network_.is_server(from) ? std::pair{to, Direction::kDown} : std::pair{from, Direction::kUp};
    const double real_bps =
        network_.is_server(end)
            ? INFINITY
            : network_.terminal_settings(network_.terminal_of(end)).top_rate_bps(direction);
    std::vector<uint32_t>& path = survey.paths.emplace_back();
    const auto watch = [&](uint32_t bucket, Link ends) {
      uint32_t& place = survey.place_of[bucket];
      if (place == kNotWatched) {
        place = static_cast<uint32_t>(survey.watched.size());
        survey.watched.push_back({ends});
      }
      survey.is_on_path[index_of(ends.from)] = 1;
      if (std::ranges::find(path, place) == path.end()) path.push_back(place);
      survey.watched[place].real_bps = std::max(survey.watched[place].real_bps, real_bps);
    };
    for (uint64_t key = 0; key < (slot.routes.forks == nullptr ? 1 : kKeys); ++key) {
      const RouteWalk walk = walk_route(network_, slot, first, to, SplitKey{key});
      for (const NodeId router : walk.routers) {
        if (network_.is_satellite(router)) watch(index_of(router), {router, router});
      }
      for (const uint32_t link : walk.links) watch(bucket_of_link(network_, link), slot.links[link]);
    }
  };
  for (const auto& [one, other] : pairs_) {
    add_way(network_.terminal_node(one), network_.terminal_node(other));
    add_way(network_.terminal_node(other), network_.terminal_node(one));
  }
}

// Those for neighbouring columns read the same lines of the route table.
void WholeChooser::order_flows(const Slot& slot, Survey& survey) const {
  const std::vector<Flow>& flows = demand_.flows();
  const size_t lines = slot.routes.stride / kCacheLine + 1;
  std::vector<uint32_t> line_of(flows.size()), starts(lines + 2);
  for (size_t number = 0; number < flows.size(); ++number) {
    const Flow& flow = flows[number];
    line_of[number] = survey.has(network_.scenario().traffic[flow.entry])
                          ? slot.column_of[index_of(flow.to)] / kCacheLine
                          : lines;
    ++starts[line_of[number] + 1];
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  const uint32_t sending = starts[lines];
  survey.flows.resize(flows.size());
  for (uint32_t number = 0; number < flows.size(); ++number) survey.flows[starts[line_of[number]]++] = number;
  survey.flows.resize(sending);
}

// As if none were dropped on the way.
void WholeChooser::find_offers(const Slot& slot, Survey& survey) const {
  constexpr size_t kAtOnce = 2048;
  const Scenario& scenario = network_.scenario();
  const uint16_t parts = slot.routes.forks != nullptr && scenario.routing.splits_by_packet ? kKeys : 1;
  std::vector<SampledFlow> some;
  const auto pass = [&](const SampledFlow& one, uint32_t bucket) {
    const uint32_t place = survey.place_of[bucket];
    if (place == kNotWatched) return;
    const Entry& entry = entries_[one.flow.entry];
    const double bps = one.packets_per_s * (one.flow.is_of_acks ? 8 * kAckBytes : entry.bits);
    Watched& watched = survey.watched[place];
    watched.bps += bps;
    watched.bps_variance += entry.burstiness * bps * bps * parts;
    watched.lumps_squares += one.packets_per_s * entry.bits_squared * entry.lumps_noise;
    if (entry.lumps_noise > 0) survey.passages.emplace_back(one.number, place);
  };
  const auto walk = [&] {
    walk_flows(network_, slot, some, [&](const FlowStep& step) {
      if (step.link == kNoSuchLink && entries_[some[step.sample].flow.entry].lumps_noise > 0)
        survey.hops_per_s += some[step.sample].packets_per_s * (step.hop + 1);
      if (survey.is_on_path[index_of(step.at)] == 0) [[likely]]
        return;
      if (network_.is_satellite(step.at)) pass(some[step.sample], index_of(step.at));
      if (step.link != kNoSuchLink) pass(some[step.sample], bucket_of_link(network_, step.link));
    });
    some.clear();
  };
  const auto add = [&](const Flow& flow, uint32_t number) {
    const double packets_per_s = flow.packets_per_s * entries_[flow.entry].weight / parts;
    for (uint16_t part = 0; part < parts; ++part) some.push_back({flow, packets_per_s, number, part});
    if (some.size() >= kAtOnce) walk();
  };
  for (const uint32_t number : survey.flows) add(demand_.flows()[number], number);
  const std::span<const Flow> of_users = demand_.all_flows().back();
  for (uint32_t number = 0; number < of_users.size(); ++number) {
    if (survey.has(scenario.traffic[of_users[number].entry])) add(of_users[number], number);
  }
  walk();
}

void WholeChooser::find_hot(const Slot& slot, Survey& survey) const {
  const uint64_t first = network_.epoch_at(survey.start), end = network_.epoch_at(survey.end - Nanos{1}) + 1;
  std::vector<double> added_wait_s;
  for (Watched& one : survey.watched) {
    const auto [rate_bps, queue_s] = least_of({network_, *slot.version.calendar}, one.ends, first, end);
    const double margin_bps = std::max({one.real_bps, (1 - network_.scenario().background.hot) * rate_bps,
                                        kSpread * std::sqrt(one.bps_variance)});
    // By Pollaczek and Khinchine's formula. One backlog in 20,000 is ten times the mean of those that wait.
    const double wait_s =
        added_wait_s.emplace_back(one.lumps_squares / (2 * rate_bps * (rate_bps - one.bps)));
    one.is_hot = one.bps + margin_bps >= rate_bps || 10 * wait_s > queue_s * one.bps / rate_bps;
  }
  for (std::vector<uint32_t>& path : survey.paths) {
    std::erase_if(path, [&](uint32_t place) { return survey.watched[place].is_hot; });
    std::ranges::stable_sort(path, {}, [&](uint32_t place) { return added_wait_s[place]; });
    double sum_s = 0;
    for (const uint32_t place : path)
      survey.watched[place].is_hot = (sum_s += added_wait_s[place]) > kMostLumpWaitS;
  }
}

// Lumps bunch the whole packets that wait behind them. So a sender's other flows run whole too, unless they
// seldom have its uplink.
void WholeChooser::mark_flows(const Survey& survey, WholeFlows& whole) const {
  constexpr double kSeldom = 0.01;
  for (const auto& [number, place] : survey.passages) {
    if (survey.watched[place].is_hot) whole.is_whole[number] = 1;
  }
  const std::vector<Flow>& flows = demand_.flows();
  for (size_t end = 0; end < flows.size() && !network_.is_router(flows[end].from);) {
    const size_t first = end;
    const NodeId sender = flows[first].from;
    bool has_whole = false;
    double lumps_bps = 0;
    for (; end < flows.size() && flows[end].from == sender; ++end) {
      const Entry& entry = entries_[flows[end].entry];
      has_whole |= whole.is_whole[end] != 0;
      lumps_bps += whole.is_whole[end] != 0 ? 0 : flows[end].packets_per_s * entry.weight * entry.bits;
    }
    if (has_whole &&
        lumps_bps > kSeldom * network_.terminal_settings(network_.terminal_of(sender)).up.rate_bps)
      std::fill_n(&whole.is_whole[first], end - first, 1);
  }
}

// Where routes fork, a router and a column do not tell the way on, so packets stay whole to their ends.
void WholeChooser::find_ends(const Slot& slot, const Survey& survey, WholeFlows& whole) const {
  std::vector<SampledFlow> flows;
  for (const uint32_t number : survey.flows) {
    if (whole.is_whole[number] == 0) continue;
    const Flow& flow = demand_.flows()[number];
    flows.push_back({flow, flow.packets_per_s * entries_[flow.entry].weight, number});
    whole.packets_per_s += flows.back().packets_per_s;
  }
  struct End {
    NodeId router = kNoNode;  // The first from which no bucket is hot, so far.
    uint32_t hops = 0;        // Up to there.
  };
  std::vector<End> ends(flows.size());
  const auto is_hot = [&](uint32_t bucket) {
    return survey.place_of[bucket] != kNotWatched && survey.watched[survey.place_of[bucket]].is_hot;
  };
  walk_flows(network_, slot, flows, [&](const FlowStep& step) {
    End& end = ends[step.sample];
    if (slot.routes.forks != nullptr || (network_.is_satellite(step.at) && is_hot(index_of(step.at))) ||
        (step.link != kNoSuchLink && is_hot(bucket_of_link(network_, step.link)))) {
      end = {kNoNode, step.hop + 1};
    } else if (end.router == kNoNode) {
      end.router = step.at;
    }
  });
  for (size_t at = 0; at < flows.size(); ++at) {
    whole.hops_per_s += flows[at].packets_per_s * ends[at].hops;
    const uint32_t column = slot.column_of[index_of(destination_in(network_, slot, flows[at].flow))];
    if (ends[at].router != kNoNode && column != RouteTable::kUnreachable)
      whole.note_past(ends[at].router, column);
  }
}

std::function<std::shared_ptr<const WholeFlows>(const Slot&)> chooser_of_whole_flows(const Network& network,
                                                                                     const Demand& demand) {
  if (demand.whole_flows().empty()) return {};
  const Scenario& scenario = network.scenario();
  return [chooser = WholeChooser{network, demand, scenario.talking_pairs, scenario.background.sample}](
             const Slot& slot) { return std::make_shared<const WholeFlows>(chooser.choose(slot)); };
}

}  // namespace skein
