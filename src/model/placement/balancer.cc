#include "model/placement/balancer.hh"

#include <algorithm>

namespace skein {
namespace {

// Just under two of a host's reports.
constexpr Nanos kSpell = std::chrono::milliseconds{190};
// A move can put a busy run 20 ms behind. So one follows another soon only for a host that is late by its own
// fault for this much of the time.
constexpr double kLateShare = 0.25;
constexpr size_t kRestSpells = std::chrono::seconds{20} / kSpell;
// Shares of the wall time for which a host is occupied.
constexpr double kFull = 0.75;

}  // namespace

Balancer::Balancer(std::vector<double> shares, Circumstances circumstances)
    : meter_(static_cast<unsigned>(shares.size()), kSpell),
      circumstances_(circumstances),
      speeds_(shares.size()),
      shares_(std::move(shares)) {}

void Balancer::note(HostId host, const Effort& effort) {
  meter_.note(host, effort);
  if (coming_move_ && effort.progress > *coming_move_)
    meter_.start_afresh(*std::exchange(coming_move_, std::nullopt));
}

void Balancer::start_afresh(RunTime time) {
  meter_.start_afresh(RunTime{});
  coming_move_ = time;
  rest_ = kRestSpells;
}

// Only hosts' speeds against each other count, so what slows them all changes no share.
void Balancer::follow(const Pace& pace, std::span<const double> measured, HostSet working) {
  std::vector<double> scales;
  for (const HostId host : hosts_in(working)) {
    const size_t at = index_of(host);
    if (measured[at] > 0 && shares_[at] > 0) scales.push_back(measured[at] / shares_[at]);
  }
  if (scales.empty()) return;
  std::ranges::sort(scales);
  for (double& share : shares_) share *= scales[scales.size() / 2];
  for (const HostId host : hosts_in(working)) {
    const size_t at = index_of(host);
    const double doubt = 1 + pace.hosts[at].doubt;
    if (measured[at] > 0) shares_[at] = std::clamp(shares_[at], measured[at] / doubt, measured[at] * doubt);
  }
}

// Time in which it waits for a core would be no less if another host of its machine had the work.
double Balancer::occupied(const Pace& pace, HostId host) const {
  const Pace::Host& own = pace.hosts[index_of(host)];
  return own.work > 0 ? own.work * own.rate / speeds_[index_of(host)] - own.crowded : 0;
}

// A move stops every host for a moment, and gains nothing while the busiest still waits for the others.
bool Balancer::is_short_of_time(const Pace& pace, HostSet working) const {
  const auto is_short = [&](HostId host) {
    if (circumstances_.offline) return occupied(pace, host) > kFull;
    return pace.hosts[index_of(host)].late > kLateShare
               ? occupied(pace, host) > kRoomToSpare
               : occupied(pace, host) > kFull && (rest_ == 0 || !pace.is_kept());
  };
  return !circumstances_.is_light && !coming_move_ && std::ranges::any_of(hosts_in(working), is_short);
}

std::optional<Balancer::Advice> Balancer::take_advice(HostSet hosts, HostSet working) {
  const std::optional<Pace> pace = working == 0 ? std::nullopt : meter_.take(hosts, working);
  if (!pace) return std::nullopt;
  if (rest_ > 0) --rest_;
  const std::vector<double> measured = speeds_of(*pace, working);
  const double fastest = std::ranges::max(measured);
  for (const HostId host : hosts_in(working)) speeds_[index_of(host)] = measured[index_of(host)];
  follow(*pace, measured, working);

  // One that rests is called back only if the others need it.
  const bool is_short = fastest > 0 && is_short_of_time(*pace, working);
  const HostSet willing = is_short && rest_ == 0 ? hosts : working;
  Advice advice{std::vector<double>(speeds_.size())};
  for (const HostId host : hosts_in(willing)) {
    const double speed = speeds_[index_of(host)];
    advice.speeds[index_of(host)] = speed > 0 ? speed : std::max(fastest / 2, 1.0);
  }
  const std::vector<Laggard> laggards = find_laggards(*pace, willing, advice.speeds, circumstances_);
  const bool moves_freely = circumstances_.moves_freely();
  if (moves_freely) {
    advice.occupied = advice.rate = 0;
    for (const HostId host : hosts_in(working)) {
      if (shares_[index_of(host)] > 0 && fastest > 0) advice.speeds[index_of(host)] = shares_[index_of(host)];
      advice.occupied = std::max(advice.occupied, occupied(*pace, host));
      advice.rate = std::max(advice.rate, pace->hosts[index_of(host)].rate);
    }
  }
  for (const Laggard& laggard : laggards) {
    const bool works = contains(working, laggard.host);
    if (laggard.is_needed && works) continue;
    advice.speeds[index_of(laggard.host)] = 0;
    if (works) advice.relieved.push_back(laggard);
  }
  if (!moves_freely && !is_short && advice.relieved.empty()) return std::nullopt;
  // A light load says nothing of a host's speed.
  if (circumstances_.is_light)
    std::ranges::replace_if(
        advice.speeds, [](double speed) { return speed > 0; }, 1);
  return advice;
}

std::optional<std::vector<HostId>> better_placement(const PlaneCutter& cutter,
                                                    std::span<const HostId> host_of,
                                                    std::span<const double> speeds, double least_gain) {
  const auto busiest = [&](std::span<const HostId> hosts) {
    return std::ranges::max(cutter.loads(hosts, speeds));
  };
  std::vector<HostId> other = cutter.recut(host_of, speeds);
  const bool relieves =
      std::ranges::any_of(host_of, [&](HostId host) { return speeds[index_of(host)] == 0; });
  if (!relieves && busiest(host_of) < least_gain * busiest(other)) return std::nullopt;
  return other;
}

}  // namespace skein
