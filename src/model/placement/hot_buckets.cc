#include "model/placement/hot_buckets.hh"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <limits>
#include <utility>

#include "model/scenario/named_pairs.hh"
#include "model/topology/link_rates.hh"

namespace skein {
namespace {

// A bucket may fill if its load comes within so many standard deviations of its rate.
constexpr double kDeviations = 3;
// A cold bucket adds no wait for synthetic packets. Those of one pair's cold buckets may add up to this.
constexpr double kMostUnseenWaitS = 100e-6;
// Beyond this, a backlog is left to the summaries.
constexpr Nanos kLongestDrain = std::chrono::seconds{2};
constexpr double kMostLoad = 0.95;
// Pairs that can take no more of a bucket than this are light there.
constexpr double kLightShare = 0.1;
// See find_mixers(). Twice as much changed a pair's loss by 1.3 points, at a link that was offered 130%.
constexpr double kMostMixing = 0.01;
// Under slack, a move or new routes give a busy bucket a burst. What it then drops is missing from the copies
// beyond, so it is hot too if it gives an overloaded one this share of its load.
constexpr double kMostFedLate = 0.1;
// At a lower load, too few real packets wait for other traffic to matter.
constexpr double kLeastShaking = 0.02;
// Within this, the front is given even the buckets that it could do without.
constexpr double kAmpleHops = kMostFrontHops / 4;

// For Poisson arrivals, by Pollaczek and Khinchine's formula. Requires that the bucket is not full.
double mean_wait_s(const Offer& offer, double real_bps, double rate_bps) {
  return offer.bits_squared / (2 * rate_bps * (rate_bps - offer.bps - real_bps));
}

// Whether its backlog passes that for over one packet in 20,000: ten times the mean wait of those that wait.
bool may_hold(std::chrono::duration<double> backlog, const Offer& offer, double real_bps, double rate_bps) {
  return 10 * mean_wait_s(offer, real_bps, rate_bps) > backlog.count() * offer.bps / rate_bps;
}

// For how long a sender's packets may go on coming once it has stopped.
Nanos longest_way_in(const Scenario& scenario) {
  Nanos longest = kLongestFlight;
  for (const TerminalGroup& group : scenario.terminal_groups) {
    const TerminalSettings& link = group.settings;
    longest = std::max(longest, std::chrono::ceil<Nanos>(Limiter::of(link.up).queue) + link.access_delay +
                                    link.delay_spread + kLongestFlight / 2);
  }
  return longest;
}

// A mark for each bucket that `rule` gives from the two.
template <typename Rule>
BucketMarks combined(BucketMarks marks, const BucketMarks& others, Rule rule) {
  std::ranges::transform(marks, others, marks.begin(), rule);
  return marks;
}
BucketMarks either(BucketMarks a, const BucketMarks& b) { return combined(std::move(a), b, std::bit_or{}); }
BucketMarks both(BucketMarks a, const BucketMarks& b) { return combined(std::move(a), b, std::bit_and{}); }
BucketMarks without(BucketMarks a, const BucketMarks& b) { return combined(std::move(a), b, std::greater{}); }

}  // namespace

// What one epoch's buckets need, whatever room the front has.
struct HotChooser::Needs {
  std::vector<float> real_bps;
  Marks on_paths;    // Those on a pair's way at which it could wait noticeably.
  Marks is_busy;     // The background alone may fill them.
  Marks may_drop;    // Of `on_paths`.
  Marks can_follow;  // On a pair's way, and summaries would tell its wait.
  Marks is_light;    // On a pair's way, and the pairs take little of it.
  Marks was_hot;     // And still are.
  CrossingFlows flows;
  std::vector<std::pair<uint32_t, uint32_t>>
      mixers{};     // An overloaded bucket, and one that mixes its packets.
  Marks shakers{};  // On a pair's way to an overloaded bucket, and with much traffic that does not go there.
  Marks heavy_shakers{};  // Of those, where the pairs are not light at that bucket.
};

// With no synthetic traffic, a hot bucket costs nothing.
HotChooser::HotChooser(const Network& network, const Demand& demand)
    : network_(network),
      is_all_hot_(network.scenario().background.hot == 0 || demand.empty()),
      longest_way_(longest_way_in(network.scenario())),
      forecast_(network, demand),
      paths_(network) {
  const bool has_list = !network.scenario().talking_pairs.empty();
  for (const auto& [a, b] :
       has_list ? network.scenario().talking_pairs : pairs_named_by_apps(network.scenario())) {
    const NodeId one = network.terminal_node(a), other = network.terminal_node(b);
    for (const TalkingPair pair : {TalkingPair{one, other}, TalkingPair{other, one}}) {
      paths_.expect(pair);
      if (has_list) paths_.list(pair);
    }
    expects_pairs_ = true;
  }
}

std::shared_ptr<const HotBuckets> HotChooser::choose(const Epoch& epoch, std::span<const PairRate> learnt) {
  for (const PairRate& seen : learnt) {
    paths_.see(seen, epoch.start);
    paths_.see({{seen.pair.to, seen.pair.from}}, epoch.start);
  }
  paths_.update(epoch);
  forecast_.update(*epoch.slot, epoch.start, epoch.end);
  carry_over(*epoch.slot);

  Needs needs = find_needs(epoch);
  if (!is_all_hot_) find_mixers(epoch, needs);
  Choice choice = is_all_hot_ ? Choice{Marks(hot_until_.size(), 1), Marks(epoch.slot->links.size()), {}}
                              : fit_front(epoch, needs);
  HotBuckets chosen;
  chosen.carries_to_ends = needs.flows.hops_through(choice.is_hot, choice.approaches, true) <= kAmpleHops;
  for (uint32_t bucket = 0; bucket < hot_until_.size(); ++bucket) {
    const Limiter limiter = limiter_of(epoch, bucket);
    // A managed queue drops by what it has met before, which no summary holds. So it cannot wait to turn hot
    // until a pair's route comes to it.
    const Offer& offer = forecast_.offers()[bucket];
    const bool may_queue = needs.is_busy[bucket] != 0 ||
                           (offer.bps > 0 && may_hold(kNoticeableWait, offer, 0, limiter.rate_bps()));
    if (choice.is_hot[bucket] != 0 || (may_queue && is_managed(epoch, bucket))) {
      if (!is_all_hot_ && hot_until_[bucket] <= last_start_) chosen.turn_hot.push_back(bucket);
      hot_until_[bucket] =
          epoch.end + longest_way_ + std::min(std::chrono::ceil<Nanos>(limiter.queue), kLongestDrain);
    }
    const bool is_satellite = bucket<network_.satellites(), is_hot = hot_until_[bucket]> epoch.start;
    (is_satellite ? chosen.satellites : chosen.links).push_back(is_hot ? 1 : 0);
    (is_satellite ? chosen.satellite_loads : chosen.link_loads)
        .push_back(static_cast<float>(std::min(offer_to(bucket).bps / limiter.rate_bps(), kMostLoad)));
    if (!is_hot && needs.can_follow[bucket] != 0) chosen.followed.push_back(bucket);
  }
  chosen.approaches = without(std::move(choice.approaches), chosen.links);
  chosen.shed = std::move(choice.shed);
  last_start_ = epoch.start;
  if (last_ == nullptr || *last_ != chosen) last_ = std::make_shared<const HotBuckets>(std::move(chosen));
  return last_;
}

Limiter HotChooser::limiter_of(const Epoch& epoch, uint32_t bucket) const {
  return bucket < network_.satellites() ? epoch.satellite_limiter(NodeId{bucket})
                                        : epoch.link_limiter(bucket - network_.satellites());
}

Offer HotChooser::offer_to(uint32_t bucket) const {
  const Offer& offer = forecast_.offers()[bucket];
  return offer.bps == 0 ? forecast_.unseen() : offer;
}

// A summary of such a queue does not tell how long it is.
bool HotChooser::is_managed(const Epoch& epoch, uint32_t bucket) const {
  const Link ends = bucket < network_.satellites() ? Link{NodeId{bucket}, NodeId{bucket}}
                                                   : epoch.slot->links[bucket - network_.satellites()];
  return !router_management(network_, epoch, ends.from, ends.to).is_tail_drop();
}

bool HotChooser::may_fill(const Offer& offer, double real_bps, const Limiter& limiter) const {
  const double bps = offer.bps + real_bps, rate_bps = limiter.rate_bps();
  if (bps >= network_.scenario().background.hot * rate_bps) return true;
  if (bps + kDeviations * std::sqrt(offer.bps_variance) >= rate_bps) return true;
  // No summary would show that a short queue drops packets.
  return may_hold(limiter.queue, offer, real_bps, rate_bps);
}

// Its backlog must change little between two summaries. Under slack it is not on time.
bool HotChooser::can_follow(const Epoch& epoch, uint32_t bucket) const {
  const Limiter limiter = limiter_of(epoch, bucket);
  const double rate_bps = limiter.rate_bps();
  Offer offer = offer_to(bucket);
  const auto kept = static_cast<float>(std::min(1.0, kMostLoad * rate_bps / offer.bps));
  offer = {kept * offer.bps, 0, kept * offer.bits_squared};
  return network_.scenario().background.slack == Nanos{0} && !network_.scenario().record_buckets &&
         !may_hold(std::min<Ticks>(kNoticeableWait, limiter.queue), offer, 0, rate_bps) &&
         !is_managed(epoch, bucket);
}

// No summary tells of a managed queue, or of one that is too short to have a noticeable wait.
HotChooser::Marks HotChooser::find_on_paths(const Epoch& epoch, std::span<const float> real_bps) const {
  Marks is_hot(hot_until_.size());
  const Offer& unseen = forecast_.unseen();
  std::vector<double> waits_s(is_hot.size());
  for (const uint32_t bucket : paths_.buckets()) {
    Offer offer = offer_to(bucket);
    offer.bps_variance += unseen.bps * unseen.bps;
    const Limiter limiter = limiter_of(epoch, bucket);
    if (network_.scenario().record_buckets || may_fill(offer, real_bps[bucket], limiter) ||
        may_hold(kNoticeableWait, offer, real_bps[bucket], limiter.rate_bps()) ||
        (offer.bps > 0 && (is_managed(epoch, bucket) || limiter.queue <= kNoticeableWait))) {
      is_hot[bucket] = 1;
    } else {
      waits_s[bucket] = mean_wait_s(offer, real_bps[bucket], limiter.rate_bps());
    }
  }
  std::vector<std::pair<double, uint32_t>> waits;
  for (const auto& [pair, way] : paths_.ways()) {
    waits.clear();
    double all_s = 0;
    for (const uint32_t bucket : way.buckets) {
      if (is_hot[bucket] == 0) all_s += waits.emplace_back(waits_s[bucket], bucket).first;
    }
    if (all_s < 0.99 * kMostUnseenWaitS) continue;  // The order of a sum changes it by far less.
    std::ranges::sort(waits);
    double sum_s = 0;
    for (const auto& [wait_s, bucket] : waits) {
      if ((sum_s += wait_s) > kMostUnseenWaitS) is_hot[bucket] = 1;
    }
  }
  return is_hot;
}

HotChooser::Marks HotChooser::find_busy(const Epoch& epoch) const {
  Marks is_busy(hot_until_.size());
  for (uint32_t bucket = 0; bucket < is_busy.size(); ++bucket) {
    const Offer& offer = forecast_.offers()[bucket];
    if (offer.bps > 0 && may_fill(offer, 0, limiter_of(epoch, bucket))) is_busy[bucket] = 1;
  }
  return is_busy;
}

// A summary knows nothing of what heavy pairs do to the background on its way there.
HotChooser::Needs HotChooser::find_needs(const Epoch& epoch) const {
  std::vector<float> real_bps = paths_.most_bps(epoch);
  Marks on_paths = find_on_paths(epoch, real_bps), is_busy = find_busy(epoch);
  Marks may_drop(on_paths.size()), is_followable = may_drop, is_light = may_drop, was_hot = may_drop;
  for (const uint32_t bucket : paths_.buckets()) {
    const Offer offer = offer_to(bucket);
    const Limiter limiter = limiter_of(epoch, bucket);
    is_light[bucket] = real_bps[bucket] <= kLightShare * limiter.rate_bps() ? 1 : 0;
    may_drop[bucket] = offer.bps > 0 && may_fill(offer, real_bps[bucket], limiter) ? 1 : 0;
    is_followable[bucket] = can_follow(epoch, bucket) ? 1 : 0;
  }
  std::ranges::transform(hot_until_, was_hot.begin(), [&](RunTime until) { return until > epoch.start; });
  CrossingFlows flows{network_, forecast_, either(either(on_paths, is_busy), was_hot)};
  is_followable = without(std::move(is_followable), flows.after(without(may_drop, is_light), is_busy));
  return {std::move(real_bps),      std::move(on_paths), std::move(is_busy), std::move(may_drop),
          std::move(is_followable), std::move(is_light), std::move(was_hot), std::move(flows)};
}

// The buckets that a pair passes before one of `ends`.
HotChooser::Marks HotChooser::find_ways_to(const Epoch& epoch, const Marks& ends) const {
  Marks is_before(ends.size());
  if (std::ranges::count(ends, 1) == 0) return is_before;
  for (const auto& [pair, way] : paths_.ways()) {
    for (const std::vector<uint32_t>& links : way.walks) {
      uint8_t is_ahead = 0;
      const auto pass = [&](uint32_t bucket) {
        is_before[bucket] |= is_ahead;
        is_ahead |= ends[bucket];
      };
      for (size_t at = links.size(); at-- > 0;) {
        const Link& link = epoch.slot->links[links[at]];
        if (network_.is_satellite(link.to)) pass(index_of(link.to));
        pass(bucket_of_link(network_, links[at]));
        if (at == 0 && network_.is_satellite(link.from)) pass(index_of(link.from));
      }
    }
  }
  return is_before;
}

// On the way to an overloaded bucket, other traffic gets between its packets. That closes a real packet's
// gap, and changes how evenly they come. It counts by its load, by how much of the overloaded bucket's
// traffic it meets, and by how long its packets take there.
//
// Traffic that only the real packets meet shakes their times. Without that, a paced pair can fall into step
// with a paced background, and lose more or less for it.
void HotChooser::find_mixers(const Epoch& epoch, Needs& needs) const {
  const Marks leads_to_drops = find_ways_to(epoch, needs.may_drop);
  const bool has_slack = network_.scenario().background.has_slack();
  Marks is_overloaded(leads_to_drops.size());
  std::vector<double> most_shared_bps(leads_to_drops.size());
  for (uint32_t end = 0; end < leads_to_drops.size(); ++end) {
    if (needs.may_drop[end] == 0) continue;
    const double end_bps = offer_to(end).bps, end_rate_bps = limiter_of(epoch, end).rate_bps();
    if (end_bps + needs.real_bps[end] < end_rate_bps) continue;
    is_overloaded[end] = 1;
    for (const auto& [bucket, shared_bps] : needs.flows.bps_on_the_way_to(end)) {
      if (has_slack && needs.is_busy[bucket] != 0 && shared_bps > kMostFedLate * end_bps) {
        needs.mixers.emplace_back(end, bucket);
        continue;
      }
      if (leads_to_drops[bucket] == 0) continue;
      most_shared_bps[bucket] = std::max(most_shared_bps[bucket], shared_bps);
      const double rate_bps = limiter_of(epoch, bucket).rate_bps();
      const double other_load = (offer_to(bucket).bps - shared_bps) / rate_bps;
      if (other_load * shared_bps / end_bps * std::min(end_rate_bps / rate_bps, 1.0) > kMostMixing)
        needs.mixers.emplace_back(end, bucket);
    }
  }
  needs.shakers = find_ways_to(epoch, is_overloaded);
  for (uint32_t bucket = 0; bucket < needs.shakers.size(); ++bucket) {
    if (needs.shakers[bucket] != 0 && offer_to(bucket).bps - most_shared_bps[bucket] <=
                                          kLeastShaking * limiter_of(epoch, bucket).rate_bps())
      needs.shakers[bucket] = 0;
  }
  needs.heavy_shakers = both(find_ways_to(epoch, without(is_overloaded, needs.is_light)), needs.shakers);
  Marks asked_about = either(either(needs.on_paths, needs.is_busy), either(needs.was_hot, needs.shakers));
  const bool has_shakers = std::ranges::count(needs.shakers, 1) != 0;
  for (const auto& [end, bucket] : needs.mixers) asked_about[bucket] = 1;
  if (has_shakers || !needs.mixers.empty()) needs.flows = CrossingFlows{network_, forecast_, asked_about};
}

// Adds the approaches, the mixers, and the busy buckets through which the front would carry copies to a
// pair's hot one.
HotChooser::Choice HotChooser::complete(const Epoch& epoch, const Needs& needs, Marks on_paths) const {
  const Marks leads_to_drops = find_ways_to(epoch, both(on_paths, needs.may_drop));
  const Marks ends = on_paths;
  for (const auto& [end, bucket] : needs.mixers) on_paths[bucket] |= ends[end];
  const Marks is_on_approach = both(leads_to_drops, needs.is_busy);
  const Marks is_copied_at = either(either(on_paths, needs.was_hot), is_on_approach);
  Marks is_passed = both(needs.flows.after(is_copied_at, needs.is_busy), needs.is_busy);
  is_passed = either(std::move(is_passed), is_on_approach);
  const Marks is_between = both(needs.flows.before(on_paths, is_passed), is_passed);
  return {either(std::move(on_paths), is_between),
          {leads_to_drops.begin() + network_.satellites(), leads_to_drops.end()},
          {}};
}

// Summaries tell a light pair its wait, unless a backlog lasts or overflows. So such a bucket stays only if
// it is on a route, and is loaded over that.
HotChooser::Marks HotChooser::leave_to_summaries(const Epoch& epoch, const Needs& needs,
                                                 double most_load) const {
  Marks on_paths = without(needs.on_paths, both(both(needs.can_follow, needs.is_light), needs.may_drop));
  for (const auto& [pair, way] : paths_.ways()) {
    for (const uint32_t bucket : std::span{way.buckets}.first(way.without_detours)) {
      if (offer_to(bucket).bps + needs.real_bps[bucket] > most_load * limiter_of(epoch, bucket).rate_bps())
        on_paths[bucket] |= needs.on_paths[bucket];
    }
  }
  return on_paths;
}

// First go light pairs' detours, and then the buckets that only real load could fill, which a cold bucket
// notices. Then go light pairs' others, from the least loaded; the approaches; and last the rest.
HotChooser::Choice HotChooser::shed_until_it_fits(const Epoch& epoch, const Needs& needs) const {
  const double room = std::max(kMostFrontHops, kMostFrontShare * forecast_.hops_per_s());
  const Marks by_itself = find_on_paths(epoch, std::vector<float>(needs.on_paths.size()));
  Marks on_paths = needs.on_paths;
  Choice choice;
  bool has_approaches = true;
  const auto fits = [&] {
    choice = complete(epoch, needs, on_paths);
    if (!has_approaches) std::ranges::fill(choice.approaches, 0);
    return needs.flows.hops_through(choice.is_hot, choice.approaches) <= room;
  };
  const auto fits_with_summaries = [&](double most_load) {
    on_paths = both(std::move(on_paths), leave_to_summaries(epoch, needs, most_load));
    return fits();
  };
  const auto fits_without_busiest = [&](const Marks& kind) {
    std::vector<std::pair<float, uint32_t>> left;
    for (uint32_t bucket = 0; bucket < kind.size(); ++bucket) {
      if (kind[bucket] != 0) left.emplace_back(forecast_.offers()[bucket].bps, bucket);
    }
    std::ranges::sort(left);
    while (!left.empty()) {
      for (const size_t kept = left.size() * 3 / 4; left.size() > kept; left.pop_back())
        on_paths[left.back().second] = 0;
      if (fits()) return true;
    }
    return false;
  };
  constexpr std::array kLoads{1.0, 1.1, 1.5, std::numeric_limits<double>::infinity()};
  if (fits() || fits_with_summaries(0) || fits_without_busiest(without(on_paths, by_itself)) ||
      std::ranges::any_of(kLoads, fits_with_summaries))
    return choice;
  has_approaches = false;
  const Marks needed = on_paths;
  if (!fits()) fits_without_busiest(needed);
  for (uint32_t bucket = 0; bucket < needed.size(); ++bucket) {
    if (needed[bucket] > choice.is_hot[bucket]) choice.shed.push_back(bucket);
  }
  return choice;
}

// Real packets change the backlog of a busy bucket behind a hot one, and new routes may bring that onto their
// way. Without a list of pairs, any busy bucket may be on a new pair's path.
HotChooser::Choice HotChooser::fit_front(const Epoch& epoch, const Needs& needs) const {
  Choice choice = shed_until_it_fits(epoch, needs);
  // Nothing could mark what the lack of these changes, so they are hot even if the front then falls behind.
  choice.is_hot = either(std::move(choice.is_hot), needs.heavy_shakers);
  choice.is_hot = either(choice.is_hot, both(needs.flows.after(choice.is_hot, needs.is_busy), needs.is_busy));
  if (!choice.shed.empty()) return choice;
  const auto add_within = [&](double room, const Marks& more) {
    Marks is_hot = either(choice.is_hot, more);
    if (needs.flows.hops_through(is_hot, choice.approaches) <= room) choice.is_hot = std::move(is_hot);
  };
  add_within(kAmpleHops, needs.shakers);
  if (network_.scenario().talking_pairs.empty())
    add_within(expects_pairs_ ? kAmpleHops : kMostFrontHops, needs.is_busy);
  return choice;
}

void HotChooser::carry_over(const Slot& slot) {
  const bool is_first = hot_until_.empty();
  if (std::exchange(slot_number_, slot.number) == slot.number) return;
  const std::vector<RunTime> before = hot_until_;
  hot_until_.resize(network_.satellites());
  for (const Link& link : slot.links) {
    const bool is_new = is_first || link.previous == kNoSuchLink;
    hot_until_.push_back(is_new ? RunTime{} : before[bucket_of_link(network_, link.previous)]);
  }
}

}  // namespace skein
