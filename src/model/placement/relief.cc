#include "model/placement/relief.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace skein {
namespace {

// Quiet guests are over 1 ms behind for up to 2.4% of the time, and with one bad machine for 12% or more.
constexpr double kOftenStalled = 0.05, kOftenStalledTogether = 0.2;
// Guests that lost 0.37 to 1.0 of a core kept the others behind for 15 to 58% of the time.
constexpr double kMuchStolen = 0.3, kStalledByACore = 0.4;
// A laggard is this many times as bad as the best host, or stalls for this much more of the time.
constexpr double kStandsOut = 4, kFarMoreStalled = 0.35;
// A frame goes after 30% of the lookahead, and its trip must fit in the rest.
constexpr double kLongTrip = 0.7;
// Of the fastest host's speed. Windows and frames cost a host the same however little it runs.
constexpr double kHopelessSpeed = 0.1;
// Measured times are noisy by about this much.
constexpr double kClearGain = 1.1;

// Frames also wait for a host that stands still, which says nothing of the network.
double trip_between(const Pace& pace, HostId a, HostId b) {
  const auto still = [&](HostId host) {
    return pace.hosts[index_of(host)].stalled + pace.hosts[index_of(host)].crowded;
  };
  const bool stalls = still(a) + still(b) > kOftenStalled;
  return stalls ? pace.between(a, b).quickest : pace.between(a, b).usual;
}

class Relief {
 public:
  Relief(const Pace& pace, HostSet hosts, std::span<const double> speeds, Circumstances circumstances)
      : pace_(pace), all_(hosts_in(hosts)), speeds_(speeds), circumstances_(circumstances) {
    for (const HostId host : all_) {
      work_ += pace.hosts[index_of(host)].work;
      for (const HostId peer : hosts_in(hosts & ~only(host)))
        best_trip_ = std::min(best_trip_, trip_between(pace, host, peer));
    }
    estimate_running();
  }

  std::optional<Laggard> worst_of(HostSet hosts) const {
    if (std::has_single_bit(hosts)) return std::nullopt;
    const std::vector<HostId> all = hosts_in(hosts);
    if (const std::optional<Laggard> found = most_robbed(all)) return found;
    if (const std::optional<Laggard> found = most_stalled(all)) return found;
    if (const std::optional<Laggard> found = farthest(all)) return found;
    return slowest(all);
  }

  bool has_room(HostSet hosts) const {
    return !circumstances_.offline && (circumstances_.is_light || working_time(hosts) < kRoomToSpare);
  }

  // For a second of the run. A host works while its frames travel, but all wait while any stalls.
  double time_for(HostSet hosts) const {
    double trip = 0;
    for (const HostId host : hosts_in(hosts)) {
      for (const HostId peer : hosts_in(hosts)) trip = std::max(trip, trip_between(pace_, host, peer));
    }
    return std::hypot(working_time(hosts), trip) / running(hosts);
  }

 private:
  double stalled(HostId host) const { return pace_.hosts[index_of(host)].stalled; }
  // Slack hides a hypervisor's short spells, and a cut by speed allows for their sum. But such a cut waits
  // for a slot's start, which is too long for a host that is far slower.
  double stolen(HostId host) const {
    const bool is_allowed_for = circumstances_.has_slack && circumstances_.moves_freely() &&
                                2 * speed(host) >= std::ranges::max(speeds_);
    return is_allowed_for ? 0 : pace_.hosts[index_of(host)].stolen_cores;
  }
  double speed(HostId host) const { return speeds_[index_of(host)]; }

  double running(HostSet hosts) const {
    double share = 1;
    for (const HostId host : hosts_in(hosts)) share *= running_[index_of(host)];
    return share;
  }

  // Stalls overlap, and short ones hide in the lookahead. So those of the hosts that have been working are
  // scaled down, until they explain no more time than the run has really lost.
  void estimate_running() {
    running_.resize(pace_.hosts.size());
    HostSet working = 0;
    double taken = 0;
    for (const HostId host : all_) {
      running_[index_of(host)] = 1 - std::min(std::max(stalled(host), kStalledByACore * stolen(host)), 0.9);
      const Pace::Host& own = pace_.hosts[index_of(host)];
      if (own.work <= 0 || own.rate <= 0) continue;
      working |= only(host);
      taken = std::max(taken, 1 / own.rate);
    }
    if (running(working) == 1) return;
    const double power =
        std::clamp(1 + std::log(time_for(working) / taken) / std::log(running(working)), 0.0, 1.0);
    for (const HostId host : hosts_in(working))
      running_[index_of(host)] = std::pow(running_[index_of(host)], power);
  }

  double working_time(HostSet hosts) const {
    double sum = 0;
    for (const HostId host : hosts_in(hosts)) sum += speed(host);
    return work_ > 0 ? work_ / sum : 0;
  }

  // Queues that every pair of hosts has would only grow with fewer.
  double own_trip(HostId a, HostId b) const {
    const double trip = trip_between(pace_, a, b);
    return all_.size() == 2 || trip > kStandsOut * best_trip_ ? trip : pace_.between(a, b).quickest;
  }

  // Of two that are about as far from the rest, the later in the list goes, unless it is much the faster.
  std::optional<Laggard> farthest(std::span<const HostId> hosts) const {
    constexpr double kAboutAsFar = 0.9, kMuchFaster = 1.5;
    if (!circumstances_.offline && pace_.is_kept()) return std::nullopt;
    std::optional<Laggard> worst;
    double most = 0;
    for (const HostId host : hosts) {
      double sum = 0, longest = 0;
      for (const HostId peer : hosts) longest = std::max(longest, own_trip(host, peer));
      for (const HostId peer : all_) sum += trip_between(pace_, host, peer);
      if (longest <= kLongTrip || sum <= kAboutAsFar * most) continue;
      if (worst && kAboutAsFar * sum < most && !circumstances_.is_light &&
          speed(host) > kMuchFaster * speed(worst->host))
        continue;
      most = std::max(most, sum);
      worst = Laggard{host, Laggard::Fault::kNetwork, longest};
    }
    return worst;
  }

  std::optional<Laggard> most_stalled(std::span<const HostId> hosts) const {
    const auto [best, worst] = std::ranges::minmax(hosts, {}, [this](HostId host) { return stalled(host); });
    const double often = circumstances_.share_a_machine ? kOftenStalledTogether : kOftenStalled;
    if (circumstances_.ignores_stalls ||
        stalled(worst) <=
            std::max(often, std::min(kStandsOut * stalled(best), stalled(best) + kFarMoreStalled)))
      return std::nullopt;
    return Laggard{worst, Laggard::Fault::kStalls, stalled(worst)};
  }

  // A hypervisor may take its time in spells too short to count as stalls, or while frames are on their way.
  std::optional<Laggard> most_robbed(std::span<const HostId> hosts) const {
    const auto [best, worst] = std::ranges::minmax(hosts, {}, [this](HostId host) { return stolen(host); });
    if (circumstances_.share_a_machine || stolen(worst) <= std::max(kMuchStolen, kStandsOut * stolen(best)))
      return std::nullopt;
    return Laggard{worst, Laggard::Fault::kTheft, stolen(worst)};
  }

  std::optional<Laggard> slowest(std::span<const HostId> hosts) const {
    const auto [worst, best] = std::ranges::minmax(hosts, {}, [this](HostId host) { return speed(host); });
    const Pace::Host& own = pace_.hosts[index_of(worst)];
    if (speed(worst) * (1 + own.doubt) >= kHopelessSpeed * speed(best) || own.working < kRoomToSpare)
      return std::nullopt;
    return Laggard{worst, Laggard::Fault::kSpeed, speed(worst) / speed(best)};
  }

  const Pace& pace_;
  std::vector<HostId> all_;
  std::span<const double> speeds_;
  Circumstances circumstances_;
  double work_ = 0, best_trip_ = INFINITY;
  std::vector<double> running_;  // The share of the time for which each host holds nobody up.
};

}  // namespace

std::string describe(const Laggard& laggard) {
  switch (laggard.fault) {
    case Laggard::Fault::kStalls:
      return fmt::format("it stood still for {:.0f}% of the time", 100 * laggard.amount);
    case Laggard::Fault::kTheft:
      return fmt::format("it lost {:.1f} cores to its hypervisor", laggard.amount);
    case Laggard::Fault::kNetwork:
      return fmt::format("its frames took {:.1f} times their lookahead to cross the network", laggard.amount);
    case Laggard::Fault::kSpeed:
      return fmt::format("it had {:.0f}% of the best host's speed", 100 * laggard.amount);
  }
  return {};
}

// The time for which frames queue grows with their bytes, and so with the host's work. If its own link is at
// fault, they queue whichever peer they are for.
std::vector<double> speeds_of(const Pace& pace, HostSet hosts) {
  std::vector<double> speeds(pace.hosts.size());
  for (const HostId host : hosts_in(hosts)) {
    double queueing = std::has_single_bit(hosts) ? 0 : INFINITY;
    for (const HostId peer : hosts_in(hosts & ~only(host)))
      queueing = std::min(queueing, trip_between(pace, host, peer) - pace.between(host, peer).quickest);
    const Pace::Host& own = pace.hosts[index_of(host)];
    if (own.working > 0) speeds[index_of(host)] = own.work / std::max(own.working, queueing);
  }
  return speeds;
}

// With two laggards nothing may be gained until both have gone, so every number of them is weighed.
std::vector<Laggard> find_laggards(const Pace& pace, HostSet hosts, std::span<const double> speeds,
                                   Circumstances circumstances) {
  const Relief relief{pace, hosts, speeds, circumstances};
  std::vector<Laggard> laggards;
  size_t relieved = 0;
  HostSet rest = hosts;
  double best = relief.time_for(hosts);
  while (const std::optional<Laggard> laggard = relief.worst_of(hosts)) {
    laggards.push_back(*laggard);
    hosts &= ~only(laggard->host);
    const double time = relief.time_for(hosts);
    if (!relief.has_room(hosts) && kClearGain * time >= best) continue;
    relieved = laggards.size();
    rest = hosts;
    best = time;
  }
  for (Laggard& laggard : std::span{laggards}.subspan(relieved)) laggard.is_needed = true;
  // All the gain may have come from a later one.
  for (Laggard& laggard : std::span{laggards}.first(relieved)) {
    laggard.is_needed = !relief.has_room(rest) &&
                        kClearGain * relief.time_for(rest) >= relief.time_for(rest | only(laggard.host));
    if (laggard.is_needed) rest |= only(laggard.host);
  }
  std::ranges::stable_sort(laggards, {}, &Laggard::is_needed);
  return laggards;
}

}  // namespace skein
