#include "model/placement/whole_chooser.hh"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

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
// A bucket is watched if it gives hot ones over this share of their rate.
constexpr double kMostFed = 0.1;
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

// A bucket on a pair's path, or one that feeds a hot one there.
struct WholeChooser::Watched {
  Link ends;            // For a satellite's own, both are that.
  double real_bps = 0;  // The most that any one pair can send there.
  double rate_bps = 0;  // Its least in the slot.
  bool is_hot = false;
};

// What one range of the flows offers.
struct WholeChooser::Offers {
  struct Load {
    double bps = 0, bps_variance = 0;  // Of the whole synthetic load.
    double lumps_squares = 0;  // What lumps add to the sum of the squares of a second's packets' bits.
  };

  std::span<const Flow> flows;                          // Of which the range is a part.
  std::vector<Load> loads;                              // For each watched bucket.
  std::vector<std::pair<uint32_t, uint32_t>> passages;  // One of `flows`, and what it passes.
  double hops_per_s = 0;
};

struct WholeChooser::Survey {
  bool has(const Traffic& traffic) const { return traffic.start < end && traffic.stop > start; }
  // Returns its position in `watched`.
  uint32_t watch(uint32_t bucket, Link ends) {
    uint32_t& place = place_of[bucket];
    if (place == kNotWatched) {
      place = static_cast<uint32_t>(watched.size());
      watched.push_back({ends});
    }
    has_watched[index_of(ends.from)] = 1;
    return place;
  }

  RunTime start{}, end{};
  std::vector<uint32_t> place_of;  // For each bucket of the slot, its position in `watched`.
  std::vector<Watched> watched;
  std::vector<uint8_t> has_watched;          // For each router.
  std::vector<std::vector<uint32_t>> paths;  // Of each pair, each way.
  std::vector<Offers> offers;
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

WholeFlows WholeChooser::choose(const Slot& slot, ThreadPool& pool) const {
  Survey survey{slot.start_without_moves, std::min(slot.end, RunTime{network_.scenario().duration})};
  WholeFlows whole{demand_.flows().size(), network_.routers(), slot.routes.stride};
  if (survey.end <= survey.start) return whole;
  find_paths(slot, survey);
  find_all_offers(slot, survey, pool);
  find_hot(slot, survey);
  if (watch_feeders(slot, survey)) {
    find_all_offers(slot, survey, pool);
    find_hot(slot, survey);
  }
  mark_flows(survey, whole);
  find_ends(slot, survey, whole);
  for (const Offers& offers : survey.offers) whole.all_hops_per_s += offers.hops_per_s;
  return whole;
}

// A pair may fill its sender's link at any time, or its receiver's if the sender is a server.
void WholeChooser::find_paths(const Slot& slot, Survey& survey) const {
  survey.place_of.assign(bucket_of_link(network_, static_cast<uint32_t>(slot.links.size())), kNotWatched);
  survey.has_watched.resize(network_.routers());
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
      const uint32_t place = survey.watch(bucket, ends);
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

// The numbers of those that send. Those for neighbouring columns read the same lines of the route table.
std::vector<uint32_t> WholeChooser::order_flows(const Slot& slot, const Survey& survey,
                                                std::span<const Flow> flows, size_t first, size_t end) const {
  const size_t lines = slot.routes.stride / kCacheLine + 1;
  std::vector<uint32_t> line_of(end - first), starts(lines + 2), numbers(end - first);
  for (size_t at = 0; at < line_of.size(); ++at) {
    const Flow& flow = flows[first + at];
    line_of[at] = survey.has(network_.scenario().traffic[flow.entry])
                      ? slot.column_of[index_of(flow.to)] / kCacheLine
                      : lines;
    ++starts[line_of[at] + 1];
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  const uint32_t sending = starts[lines];
  for (size_t at = 0; at < line_of.size(); ++at)
    numbers[starts[line_of[at]]++] = static_cast<uint32_t>(first + at);
  numbers.resize(sending);
  return numbers;
}

double WholeChooser::bps_of(const SampledFlow& one) const {
  return one.packets_per_s * (one.flow.is_of_acks ? 8 * kAckBytes : entries_[one.flow.entry].bits);
}

uint16_t WholeChooser::parts_of_a_flow(const Slot& slot) const {
  return slot.routes.forks != nullptr && network_.scenario().routing.splits_by_packet ? kKeys : 1;
}

// As if none were dropped on the way.
WholeChooser::Offers WholeChooser::find_offers(const Slot& slot, const Survey& survey,
                                               std::span<const Flow> flows,
                                               std::span<const uint32_t> numbers) const {
  constexpr size_t kAtOnce = 2048, kAhead = 16;
  const uint16_t parts = parts_of_a_flow(slot);
  Offers offers{flows, std::vector<Offers::Load>(survey.watched.size())};
  std::vector<SampledFlow> some;
  const auto pass = [&](const SampledFlow& one, uint32_t bucket) {
    const uint32_t place = survey.place_of[bucket];
    if (place == kNotWatched) return;
    const Entry& entry = entries_[one.flow.entry];
    const double bps = bps_of(one);
    Offers::Load& load = offers.loads[place];
    load.bps += bps;
    load.bps_variance += entry.burstiness * bps * bps * parts;
    load.lumps_squares += one.packets_per_s * entry.bits_squared * entry.lumps_noise;
    offers.passages.emplace_back(one.number, place);
  };
  const auto walk = [&] {
    walk_flows(network_, slot, some, [&](const FlowStep& step) {
      if (step.link == kNoSuchLink && entries_[some[step.sample].flow.entry].lumps_noise > 0)
        offers.hops_per_s += some[step.sample].packets_per_s * (step.hop + 1);
      if (survey.has_watched[index_of(step.at)] == 0) [[likely]]
        return;
      if (network_.is_satellite(step.at)) pass(some[step.sample], index_of(step.at));
      if (step.link != kNoSuchLink) pass(some[step.sample], bucket_of_link(network_, step.link));
    });
    some.clear();
  };
  for (size_t at = 0; at < numbers.size(); ++at) {
    if (at + kAhead < numbers.size()) __builtin_prefetch(&flows[numbers[at + kAhead]]);
    const Flow& flow = flows[numbers[at]];
    const double packets_per_s = flow.packets_per_s * entries_[flow.entry].weight / parts;
    for (uint16_t part = 0; part < parts; ++part) some.push_back({flow, packets_per_s, numbers[at], part});
    if (some.size() >= kAtOnce) walk();
  }
  walk();
  return offers;
}

void WholeChooser::find_all_offers(const Slot& slot, Survey& survey, ThreadPool& pool) const {
  // The ranges do not depend on the threads, so nor does the rounding of their sums.
  constexpr size_t kRange = 1 << 20;
  const std::vector<Flow>& flows = demand_.flows();
  survey.offers.resize(1 + (flows.size() + kRange - 1) / kRange);
  pool.run(survey.offers.size(), [&](size_t task, unsigned) {
    const std::span<const Flow> all = task == 0 ? demand_.all_flows().back() : flows;
    const size_t first = task == 0 ? 0 : (task - 1) * kRange;
    const size_t end = task == 0 ? all.size() : std::min(first + kRange, all.size());
    survey.offers[task] = find_offers(slot, survey, all, order_flows(slot, survey, all, first, end));
  });
}

void WholeChooser::find_hot(const Slot& slot, Survey& survey) const {
  const uint64_t first = network_.epoch_at(survey.start), end = network_.epoch_at(survey.end - Nanos{1}) + 1;
  std::vector<double> added_wait_s;
  for (Watched& one : survey.watched) {
    Offers::Load load;
    for (const Offers& offers : survey.offers) {
      const Offers::Load& more = offers.loads[added_wait_s.size()];
      load = {load.bps + more.bps, load.bps_variance + more.bps_variance,
              load.lumps_squares + more.lumps_squares};
    }
    const auto [rate_bps, queue_s] = least_of({network_, *slot.version.calendar}, one.ends, first, end);
    one.rate_bps = rate_bps;
    const double margin_bps = std::max({one.real_bps, (1 - network_.scenario().background.hot) * rate_bps,
                                        kSpread * std::sqrt(load.bps_variance)});
    // By Pollaczek and Khinchine's formula. One backlog in 20,000 is ten times the mean of those that wait.
    const double wait_s =
        added_wait_s.emplace_back(load.lumps_squares / (2 * rate_bps * (rate_bps - load.bps)));
    one.is_hot = load.bps + margin_bps >= rate_bps || 10 * wait_s > queue_s * load.bps / rate_bps;
  }
  for (std::vector<uint32_t> path : survey.paths) {
    std::erase_if(path, [&](uint32_t place) { return survey.watched[place].is_hot; });
    std::ranges::stable_sort(path, {}, [&](uint32_t place) { return added_wait_s[place]; });
    double sum_s = 0;
    for (const uint32_t place : path)
      survey.watched[place].is_hot = (sum_s += added_wait_s[place]) > kMostLumpWaitS;
  }
}

// Lumps at a busy bucket change how many of its whole packets go on, and their spacing. So one that gives hot
// buckets much of their load is judged as those are. False if there is none.
bool WholeChooser::watch_feeders(const Slot& slot, Survey& survey) const {
  std::vector<SampledFlow> flows;
  const uint16_t parts = parts_of_a_flow(slot);
  for (const Offers& offers : survey.offers) {
    std::vector<bool> meets_hot(offers.flows.size());
    for (const auto& [number, place] : offers.passages) {
      if (!survey.watched[place].is_hot || meets_hot[number]) continue;
      meets_hot[number] = true;
      const Flow& flow = offers.flows[number];
      for (uint16_t part = 0; part < parts; ++part)
        flows.push_back({flow, flow.packets_per_s * entries_[flow.entry].weight / parts, number, part});
    }
  }
  std::vector<std::pair<uint32_t, uint32_t>> steps;  // A position in `flows`, and a bucket.
  walk_flows(network_, slot, flows, [&](const FlowStep& step) {
    if (network_.is_satellite(step.at)) steps.emplace_back(step.sample, index_of(step.at));
    if (step.link != kNoSuchLink) steps.emplace_back(step.sample, bucket_of_link(network_, step.link));
  });
  // A flow's share is of the slowest hot bucket that lies ahead of it.
  std::vector<double> shares(flows.size()), fed(survey.place_of.size());
  for (size_t step = steps.size(); step-- > 0;) {
    const auto [at, bucket] = steps[step];
    fed[bucket] += shares[at];
    const uint32_t place = survey.place_of[bucket];
    if (place == kNotWatched || !survey.watched[place].is_hot) continue;
    const double bps = bps_of(flows[at]);
    shares[at] = std::max(shares[at], bps / survey.watched[place].rate_bps);
  }
  const size_t before = survey.watched.size();
  for (uint32_t bucket = 0; bucket < fed.size(); ++bucket) {
    if (fed[bucket] <= kMostFed) continue;
    survey.watch(bucket, bucket < network_.satellites() ? Link{NodeId{bucket}, NodeId{bucket}}
                                                        : slot.links[bucket - network_.satellites()]);
  }
  return survey.watched.size() > before;
}

// Lumps bunch the whole packets that wait behind them. So a sender's other flows run whole too, unless they
// seldom have its uplink.
void WholeChooser::mark_flows(const Survey& survey, WholeFlows& whole) const {
  constexpr double kSeldom = 0.01;
  for (const Offers& offers : survey.offers) {
    for (const auto& [number, place] : offers.passages) {
      if (survey.watched[place].is_hot && entries_[offers.flows[number].entry].lumps_noise > 0)
        whole.is_whole[number] = 1;
    }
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
  for (uint32_t number = 0; number < whole.is_whole.size(); ++number) {
    const Flow& flow = demand_.flows()[number];
    if (whole.is_whole[number] == 0 || !survey.has(network_.scenario().traffic[flow.entry])) continue;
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

ChooseWholeFlows chooser_of_whole_flows(const Network& network, const Demand& demand) {
  if (demand.whole_flows().empty()) return {};
  const Scenario& scenario = network.scenario();
  return [chooser = WholeChooser{network, demand, scenario.talking_pairs, scenario.background.sample}](
             const Slot& slot, ThreadPool& pool) {
    return std::make_shared<const WholeFlows>(chooser.choose(slot, pool));
  };
}

}  // namespace skein
