#include "model/placement/pace.hh"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace skein {
namespace {

constexpr size_t kMostSpells = 24;

// The lower of two.
double median_of(std::vector<double> values) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

// Of the host's threads.
Nanos time_needed(const Effort& before, const Effort& after) {
  return std::max(after.busy - before.busy, after.holding - before.holding);
}

}  // namespace

void PaceMeter::note(HostId host, const Effort& effort) {
  Effort& latest = latest_[index_of(host)];
  if (effort.span <= latest.span) return;
  const bool is_in_spell = !moments_.empty() && moments_.back()[index_of(host)].span < latest.span;
  const Effort before = std::exchange(latest, effort);
  latest.from.resize(latest_.size());
  if (!is_in_spell) return;
  latest.least_lag = std::min(latest.least_lag, before.least_lag);
  for (size_t peer = 0; peer < latest_.size(); ++peer)
    latest.from[peer].least_gap = std::min(latest.from[peer].least_gap, before.from[peer].least_gap);
}

void PaceMeter::start_afresh(RunTime time) {
  from_ = time;
  moments_.clear();
}

// Leaves out the spells of which `measure` says nothing.
template <typename Measure>
std::vector<double> PaceMeter::each_spell(size_t latest, const Measure& measure) const {
  std::vector<double> values;
  for (size_t at = moments_.size() - latest; at < moments_.size(); ++at) {
    if (const std::optional<double> value = measure(moments_[at - 1], moments_[at])) values.push_back(*value);
  }
  return values;
}

std::optional<Pace> PaceMeter::take(HostSet hosts, HostSet pacemakers) {
  const std::vector<HostId> all = hosts_in(hosts);
  const auto has_finished = [&](HostId host) {
    const Effort& effort = latest_[index_of(host)];
    return moments_.empty() ? effort.progress > from_
                            : effort.span >= moments_.back()[index_of(host)].span + spell_;
  };
  if (!std::ranges::all_of(all, has_finished)) return std::nullopt;
  moments_.push_back(latest_);
  if (moments_.size() > kMostSpells + 1) moments_.pop_front();
  if (moments_.size() <= kFewestSpells) return std::nullopt;

  const size_t count = latest_.size();
  Pace pace{std::vector<Pace::Host>(count), std::vector<Pace::Pair>(count * count)};
  for (const HostId host : all) {
    const size_t a = index_of(host);
    pace.hosts[a] = pace_of(a);
    if (contains(pacemakers, host)) pace.drift = std::max(pace.drift, drift_of(a));
    for (const HostId peer : hosts_in(hosts & first_hosts(a))) {
      const size_t b = index_of(peer);
      pace.pairs[a * count + b] = pace.pairs[b * count + a] = pace_of(a, b);
    }
  }
  return pace;
}

std::vector<double> PaceMeter::first_speeds(HostSet hosts) const {
  if (moments_.size() > kFewestSpells || from_ > RunTime{}) return {};
  std::vector<double> speeds(latest_.size());
  for (const HostId host : hosts_in(hosts)) {
    const Effort& effort = latest_[index_of(host)];
    const Nanos needed = time_needed({}, effort);
    if (effort.span < 2 * spell_ || effort.work <= 0 || needed <= Nanos{0}) return {};
    speeds[index_of(host)] = effort.work / to_seconds(needed);
  }
  return speeds;
}

// A heavy slot does not make a host seem slow, since its time is taken for each piece of work.
Pace::Host PaceMeter::pace_of(size_t host) const {
  const auto usual = [&](const auto& measure) {
    return median_of(each_spell(kFewestSpells, [&](const Moment& before, const Moment& after) {
      const auto [part, whole] = measure(before[host], after[host]);
      return whole > 0 ? std::optional{part / whole} : std::nullopt;
    }));
  };
  const double work = usual([](const Effort& before, const Effort& after) {
    return std::pair{after.work - before.work, to_seconds(after.progress - before.progress)};
  });
  const double cost = usual([](const Effort& before, const Effort& after) {
    return std::pair{to_seconds(time_needed(before, after)), after.work - before.work};
  });
  const double late = usual([](const Effort& before, const Effort& after) {
    return std::pair{to_seconds(std::min(after.holding - before.holding, after.behind - before.behind)),
                     to_seconds(after.span - before.span)};
  });
  const double stolen_cores = usual([](const Effort& before, const Effort& after) {
    return std::pair{to_seconds(after.stolen - before.stolen), to_seconds(after.span - before.span)};
  });
  const double rate = usual([](const Effort& before, const Effort& after) {
    return std::pair{to_seconds(after.progress - before.progress), to_seconds(after.span - before.span)};
  });
  const Effort &first = moments_[moments_.size() - 1 - kFewestSpells][host], &last = moments_.back()[host];
  const double crowded = to_seconds(last.crowded - first.crowded) / to_seconds(last.span - first.span);
  return {work, work * cost, stalled_share(host), late, stolen_cores, crowded, doubt_of(host), rate};
}

// The standard error of the time for a piece of work, and all the time in which it waited for cores.
double PaceMeter::doubt_of(size_t host) const {
  Nanos needed{0}, crowded{0};
  const std::vector<double> costs = each_spell(kFewestSpells, [&](const Moment& before, const Moment& after) {
    const Nanos time = time_needed(before[host], after[host]);
    const double work = after[host].work - before[host].work;
    needed += time;
    crowded += after[host].crowded - before[host].crowded;
    return work > 0 && time > Nanos{0} ? std::optional{to_seconds(time) / work} : std::nullopt;
  });
  if (costs.size() < 2) return INFINITY;
  const auto count = static_cast<double>(costs.size());
  const double mean = std::accumulate(costs.begin(), costs.end(), 0.0) / count;
  double squares = 0;
  for (const double cost : costs) squares += (cost - mean) * (cost - mean);
  const double noise = std::sqrt(squares / (count - 1) / count) / mean;
  return needed > crowded ? (1 + noise) * to_seconds(needed) / to_seconds(needed - crowded) - 1 : INFINITY;
}

Pace::Pair PaceMeter::pace_of(size_t a, size_t b) const {
  // The mean of the two directions.
  const auto usual = [&](const auto& measure) {
    return median_of(each_spell(kFewestSpells, [&](const Moment& before, const Moment& after) {
      const Inflow &there_before = before[a].from[b], &there = after[a].from[b];
      const Inflow &back_before = before[b].from[a], &back = after[b].from[a];
      if (there.frames <= there_before.frames || back.frames <= back_before.frames ||
          std::max(there.least_gap, back.least_gap) == Nanos::max())
        return std::optional<double>{};
      return std::optional{(measure(there_before, there) + measure(back_before, back)) / 2};
    }));
  };
  const auto frames = [](const Inflow& before, const Inflow& after) { return after.frames - before.frames; };
  const double lookahead_ns = usual([&](const Inflow& before, const Inflow& after) {
    return static_cast<double>((after.lookaheads - before.lookaheads).count()) /
           static_cast<double>(frames(before, after));
  });
  if (lookahead_ns <= 0) return {};
  const double quickest_ns =
      usual([](const Inflow&, const Inflow& after) { return static_cast<double>(after.least_gap.count()); });
  const double extra_ns = usual([&](const Inflow& before, const Inflow& after) {
    const uint64_t least_ns = frames(before, after) * static_cast<uint64_t>(after.least_gap.count());
    return static_cast<double>(static_cast<int64_t>(after.gaps_ns - before.gaps_ns - least_ns)) /
           static_cast<double>(frames(before, after));
  });
  return {quickest_ns / lookahead_ns, (quickest_ns + extra_ns) / lookahead_ns,
          Nanos{static_cast<int64_t>(lookahead_ns)}};
}

// Any machine may stall once or twice. A bad one does so again and again, so the two worst spells are
// forgiven. It is the most over any stretch up to now, so that stalls which have just begun show soon.
double PaceMeter::stalled_share(size_t host) const {
  constexpr ptrdiff_t kForgiven = 2;
  std::vector<std::pair<Nanos, Nanos>> spells;  // How long it stalled in each, and how long that lasted.
  double most = 0;
  for (size_t at = moments_.size() - 1; at > 0; --at) {
    const Effort &before = moments_[at - 1][host], &after = moments_[at][host];
    const Nanos own = (after.stalled - before.stalled) - (after.crowded - before.crowded);
    spells.emplace_back(std::max(own, Nanos{0}), after.span - before.span);
    if (spells.size() < kFewestSpells) continue;
    std::ranges::sort(spells);
    Nanos stalled{0}, span{0};
    for (auto spell = spells.begin(); spell != spells.end() - kForgiven; ++spell) {
      stalled += spell->first;
      span += spell->second;
    }
    most = std::max(most, to_seconds(stalled) / to_seconds(span));
  }
  return most;
}

// A stall is made up for, so this goes by the closest that the host came to the clock in each third of the
// time. One stall cannot set both the second and the last back.
double PaceMeter::drift_of(size_t host) const {
  constexpr size_t kThird = kFewestSpells / 3;
  const std::vector<double> lags = each_spell(kFewestSpells, [&](const Moment&, const Moment& after) {
    return std::optional{to_seconds(after[host].least_lag)};
  });
  const auto closest = [&](size_t third) {
    return std::ranges::min(std::span{lags}.subspan(third * kThird, kThird));
  };
  const Nanos span = moments_.back()[host].span - moments_[moments_.size() - 1 - kFewestSpells][host].span;
  return std::max(0.0, 3 * std::min(closest(1) - closest(0), closest(2) - closest(1)) / to_seconds(span));
}

}  // namespace skein
