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
constexpr double kFull = 0.75, kSetsThePace = 0.9;
// Measured speeds are noisy by about this much.
constexpr double kLeastGain = 1.1;

}  // namespace

Balancer::Balancer(unsigned hosts, Circumstances circumstances)
    : meter_(hosts, kSpell), circumstances_(circumstances), speeds_(hosts) {}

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

// A move stops every host for a moment, and gains nothing while the busiest still waits for the others.
bool Balancer::is_short_of_time(const Pace& pace, HostSet working) const {
  const auto is_short = [&](HostId host) {
    const Pace::Host& own = pace.hosts[index_of(host)];
    const double occupied = own.work > 0 ? own.work * own.rate / speeds_[index_of(host)] : 0;
    if (circumstances_.offline) return occupied > (rest_ == 0 ? kFull : kSetsThePace);
    return own.late > kLateShare ? occupied > kRoomToSpare
                                 : occupied > kFull && (rest_ == 0 || !pace.is_kept());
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

  // One that rests is called back only if the others need it.
  const bool is_short = fastest > 0 && is_short_of_time(*pace, working);
  const HostSet willing = is_short && rest_ == 0 ? hosts : working;
  Advice advice{std::vector<double>(speeds_.size())};
  for (const HostId host : hosts_in(willing)) {
    const double speed = speeds_[index_of(host)];
    advice.speeds[index_of(host)] = speed > 0 ? speed : std::max(fastest / 2, 1.0);
  }
  for (const Laggard& laggard : find_laggards(*pace, willing, advice.speeds, circumstances_)) {
    const bool works = contains(working, laggard.host);
    if (laggard.is_needed && works) continue;
    advice.speeds[index_of(laggard.host)] = 0;
    if (works) advice.relieved.push_back(laggard);
  }
  if (!is_short && advice.relieved.empty()) return std::nullopt;
  // A light load says nothing of a host's speed.
  if (circumstances_.is_light)
    std::ranges::replace_if(
        advice.speeds, [](double speed) { return speed > 0; }, 1);
  return advice;
}

std::optional<std::vector<HostId>> better_placement(const PlaneCutter& cutter,
                                                    std::span<const HostId> host_of,
                                                    std::span<const double> speeds) {
  const auto busiest = [&](std::span<const HostId> hosts) {
    return std::ranges::max(cutter.loads(hosts, speeds));
  };
  std::vector<HostId> other = cutter.recut(host_of, speeds);
  const bool relieves =
      std::ranges::any_of(host_of, [&](HostId host) { return speeds[index_of(host)] == 0; });
  if (!relieves && busiest(host_of) < kLeastGain * busiest(other)) return std::nullopt;
  return other;
}

}  // namespace skein
