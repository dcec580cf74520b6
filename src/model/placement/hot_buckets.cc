#include "model/placement/hot_buckets.hh"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <utility>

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

// For Poisson arrivals, by Pollaczek and Khinchine's formula. Requires that the bucket is not full.
double mean_wait_s(const Offer& offer, double real_bps, double rate_bps) {
  return offer.bits_squared / (2 * rate_bps * (rate_bps - offer.bps - real_bps));
}

// Whether its backlog passes that for over one packet in 20,000: ten times the mean wait of those that wait.
bool may_hold(std::chrono::duration<double> backlog, const Offer& offer, double real_bps, double rate_bps) {
  return 10 * mean_wait_s(offer, real_bps, rate_bps) > backlog.count() * offer.bps / rate_bps;
}

// Clears the candidates that no sampled flow brings packets to from a hot bucket, even by way of other
// candidates. With the passages reversed, those from which none takes packets to one.
void keep_reached(std::span<const BucketForecast::Passage> passages, size_t samples,
                  const std::vector<uint8_t>& is_hot, std::vector<uint8_t>& is_candidate) {
  std::vector<uint8_t> is_reached = is_hot;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    std::vector<uint8_t> has_passed_one(samples);
    for (const auto& [sample, bucket, hop] : passages) {
      if (is_reached[bucket] != 0) {
        has_passed_one[sample] = 1;
      } else if (has_passed_one[sample] != 0 && is_candidate[bucket] != 0) {
        is_reached[bucket] = 1;
        has_grown = true;
      }
    }
  }
  for (size_t bucket = 0; bucket < is_candidate.size(); ++bucket) is_candidate[bucket] &= is_reached[bucket];
}

}  // namespace

// With no synthetic traffic, a hot bucket costs nothing.
HotChooser::HotChooser(const Network& network, const Demand& demand)
    : network_(network),
      is_all_hot_(network.scenario().background.hot == 0 || demand.empty()),
      forecast_(network, demand),
      paths_(network) {
  for (const auto& [a, b] : network.scenario().talking_pairs) {
    paths_.list({network.terminal_node(a), network.terminal_node(b)});
    paths_.list({network.terminal_node(b), network.terminal_node(a)});
  }
}

std::shared_ptr<const HotBuckets> HotChooser::choose(const Epoch& epoch, std::span<const PairRate> learnt) {
  for (const PairRate& seen : learnt) {
    paths_.see(seen);
    paths_.see({{seen.pair.to, seen.pair.from}});
  }
  paths_.update(epoch);
  forecast_.update(*epoch.slot, epoch.start, epoch.end);
  carry_over(*epoch.slot);

  HotBuckets chosen;
  const Marks is_hot = is_all_hot_ ? Marks(hot_until_.size(), 1) : fit_front(epoch, chosen.shed);
  for (uint32_t bucket = 0; bucket < is_hot.size(); ++bucket) {
    const Limiter limiter = limiter_of(epoch, bucket);
    if (is_hot[bucket] != 0) {
      hot_until_[bucket] =
          epoch.end + kLongestFlight + std::min(std::chrono::ceil<Nanos>(limiter.queue), kLongestDrain);
    }
    const bool is_satellite = bucket < network_.satellites();
    (is_satellite ? chosen.satellites : chosen.links).push_back(hot_until_[bucket] > epoch.start ? 1 : 0);
    (is_satellite ? chosen.satellite_loads : chosen.link_loads)
        .push_back(static_cast<float>(std::min(offer_to(bucket).bps / limiter.rate_bps(), kMostLoad)));
  }
  // A slot's planned end is used, since a change may be known to the run sooner than to its replay.
  chosen.carries_to_ends = epoch.end > epoch.slot->end - kLongestFlight &&
                           forecast_.hops_through(is_hot, true) <= kMostFrontHops / 4;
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

HotChooser::Marks HotChooser::find_on_paths(const Epoch& epoch, bool with_pairs_rates) const {
  Marks is_hot(hot_until_.size());
  const std::vector<float> real_bps =
      with_pairs_rates ? paths_.most_bps(epoch) : std::vector<float>(is_hot.size());
  const Offer& unseen = forecast_.unseen();
  std::vector<std::pair<double, uint32_t>> waits;
  for (const auto& [pair, way] : paths_.ways()) {
    waits.clear();
    for (const uint32_t bucket : way.buckets) {
      if (is_hot[bucket] != 0) continue;
      Offer offer = offer_to(bucket);
      offer.bps_variance += unseen.bps * unseen.bps;
      const Limiter limiter = limiter_of(epoch, bucket);
      if (network_.scenario().record_buckets || may_fill(offer, real_bps[bucket], limiter) ||
          may_hold(kNoticeableWait, offer, real_bps[bucket], limiter.rate_bps()) ||
          (offer.bps > 0 && is_managed(epoch, bucket))) {
        is_hot[bucket] = 1;
      } else {
        waits.emplace_back(mean_wait_s(offer, real_bps[bucket], limiter.rate_bps()), bucket);
      }
    }
    std::ranges::sort(waits);
    double sum_s = 0;
    for (const auto& [wait_s, bucket] : waits) {
      if ((sum_s += wait_s) > kMostUnseenWaitS) is_hot[bucket] = 1;
    }
  }
  return is_hot;
}

// Those that the background alone may fill.
HotChooser::Marks HotChooser::find_busy(const Epoch& epoch) const {
  Marks is_busy(hot_until_.size());
  for (uint32_t bucket = 0; bucket < is_busy.size(); ++bucket) {
    const Offer& offer = forecast_.offers()[bucket];
    if (offer.bps > 0 && may_fill(offer, 0, limiter_of(epoch, bucket))) is_busy[bucket] = 1;
  }
  return is_busy;
}

// Off the known paths, a busy bucket matters only to the packets that the front carries from one hot bucket
// to another.
HotChooser::Marks HotChooser::keep_between(const Epoch& epoch, const Marks& on_paths, Marks is_busy) const {
  Marks is_copied_at = on_paths;
  for (size_t bucket = 0; bucket < on_paths.size(); ++bucket) {
    if (hot_until_[bucket] > epoch.start) is_copied_at[bucket] = 1;
  }
  keep_reached(forecast_.passages(), forecast_.samples(), is_copied_at, is_busy);
  const std::vector backwards(forecast_.passages().rbegin(), forecast_.passages().rend());
  keep_reached(backwards, forecast_.samples(), on_paths, is_busy);
  return is_busy;
}

// Without a list of pairs, any busy bucket may be on a new pair's path. If the front has no room for all,
// those go first. Then go the ones that only real load could fill, which a cold bucket notices, and last the
// rest. Of each kind the busiest goes first.
HotChooser::Marks HotChooser::fit_front(const Epoch& epoch, std::vector<uint32_t>& shed) const {
  Marks on_paths = find_on_paths(epoch, true);
  const auto with_paths = [&](Marks others) {
    std::ranges::transform(others, on_paths, others.begin(), std::bit_or{});
    return others;
  };
  const auto fits = [&](const Marks& is_hot) { return forecast_.hops_through(is_hot) <= kMostFrontHops; };
  const Marks is_busy = find_busy(epoch);
  if (network_.scenario().talking_pairs.empty()) {
    if (Marks all = with_paths(is_busy); fits(all)) return all;
  }
  const Marks by_itself = find_on_paths(epoch, false);
  std::array<std::vector<std::pair<float, uint32_t>>, 2> kinds;
  for (uint32_t bucket = 0; bucket < on_paths.size(); ++bucket) {
    if (on_paths[bucket] != 0)
      kinds.at(by_itself[bucket]).emplace_back(forecast_.offers()[bucket].bps, bucket);
  }
  for (auto& kind : kinds) std::ranges::sort(kind);
  while (true) {
    // That search is slow, and cannot help if these alone are too many.
    if (fits(on_paths)) {
      if (Marks needed = with_paths(keep_between(epoch, on_paths, is_busy)); fits(needed)) {
        std::ranges::sort(shed);
        return needed;
      }
    }
    auto& kind = kinds[kinds[0].empty() ? 1 : 0];
    for (const size_t kept = kind.size() * 3 / 4; kind.size() > kept; kind.pop_back()) {
      const uint32_t bucket = kind.back().second;
      on_paths[bucket] = 0;
      if (by_itself[bucket] != 0) shed.push_back(bucket);
    }
  }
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
