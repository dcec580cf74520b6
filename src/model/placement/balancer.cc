#include "model/placement/balancer.hh"

#include <algorithm>

namespace skein {
namespace {

constexpr size_t kSecondsKept = 2;
// A host that needs less of each second than this catches up after a stall.
constexpr double kRoomToSpare = 0.75;
// A move can put a busy run 20 ms behind. So one follows another soon only for a host that is late by its own
// fault for this much of each second.
constexpr double kLateShare = 0.25;
constexpr Nanos kRest = std::chrono::seconds{20};
// Of the median host's speed. A host that stalls seems slower the less work it has.
constexpr double kLeastSpeed = 0.125;
// Measured speeds are noisy by about this much.
constexpr double kLeastGain = 1.1;

}  // namespace

void Balancer::note(HostId host, const Labour& effort) {
  std::deque<Labour>& efforts = efforts_[index_of(host)];
  if (effort.time < from_ || (!efforts.empty() && effort.time <= efforts.back().time)) return;
  efforts.push_back(effort);
  if (efforts.size() > kSecondsKept + 1) efforts.pop_front();
}

void Balancer::start_afresh(RunTime time) {
  from_ = time;
  for (std::deque<Labour>& efforts : efforts_) efforts.clear();
}

std::optional<std::vector<double>> Balancer::take_speeds() {
  std::vector<double> speeds;
  bool is_short_of_time = offline_;
  for (const std::deque<Labour>& efforts : efforts_) {
    if (efforts.size() <= kSecondsKept) return std::nullopt;
    double speed = 0, least_share = 1, least_late = 1;
    for (size_t at = 1; at < efforts.size(); ++at) {
      const Labour &before = efforts[at - 1], &after = efforts[at];
      const double needed_s = std::max(after.busy_s - before.busy_s, after.holding_s - before.holding_s);
      if (needed_s > 0) speed = std::max(speed, (after.work - before.work) / needed_s);
      const double late_s = std::min(after.holding_s - before.holding_s, after.behind_s - before.behind_s);
      least_share = std::min(least_share, needed_s / to_seconds(after.time - before.time));
      least_late = std::min(least_late, late_s / to_seconds(after.time - before.time));
    }
    speeds.push_back(speed);
    const bool has_rested = from_ == RunTime{} || efforts.back().time >= from_ + kRest;
    is_short_of_time |= least_late > kLateShare || (has_rested && least_share > kRoomToSpare);
  }
  std::vector<double> sorted = speeds;
  std::ranges::sort(sorted);
  const double median = sorted[sorted.size() / 2];
  if (!is_short_of_time || median <= 0) return std::nullopt;
  for (double& speed : speeds) speed = std::max(speed / median, kLeastSpeed);
  for (std::deque<Labour>& efforts : efforts_) efforts.pop_front();
  return speeds;
}

std::optional<std::vector<HostId>> better_placement(const PlaneCutter& cutter,
                                                    std::span<const HostId> host_of,
                                                    std::span<const double> speeds) {
  const auto busiest = [&](std::span<const HostId> hosts) {
    return std::ranges::max(cutter.loads(hosts, speeds));
  };
  std::vector<HostId> other = cutter.recut(host_of, speeds);
  if (busiest(host_of) < kLeastGain * busiest(other)) return std::nullopt;
  return other;
}

}  // namespace skein
