#include "model/placement/plane_cut.hh"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "base/random.hh"
#include "model/orbit/linked_groups.hh"
#include "model/placement/regions.hh"
#include "model/placement/shell_runs.hh"

namespace skein {
namespace {

// The mean slot's total work is the unit. Every satellite weighs a little, because even an idle one is looked
// at in each slot.
std::vector<SatelliteGroup> make_groups(const PlaneSurvey& survey, std::span<const uint32_t> group_of) {
  constexpr double kIdleShare = 0.002;
  const size_t slots = std::max<size_t>(survey.work.size(), 1);
  double unit = 0;
  for (const std::vector<double>& work : survey.work) unit += sum_of(work) / static_cast<double>(slots);

  std::vector<SatelliteGroup> groups(std::ranges::max(group_of) + 1, {std::vector<double>(slots)});
  for (size_t slot = 0; slot < slots; ++slot) {
    for (size_t satellite = 0; satellite < group_of.size(); ++satellite) {
      groups[group_of[satellite]].work[slot] += kIdleShare / static_cast<double>(group_of.size()) +
                                                (unit > 0 ? survey.work[slot][satellite] / unit : 0);
    }
  }
  std::vector<std::map<uint32_t, double>> costs(groups.size());
  for (const PlaneSurvey::Traffic& pair : survey.traffic) {
    const uint32_t a = group_of[pair.a], b = group_of[pair.b];
    if (a != b && unit > 0)
      costs[b][a] = costs[a][b] += (kCrossingCost + kCarryingCost) / unit * pair.packets_per_s;
  }
  for (size_t group = 0; group < groups.size(); ++group) {
    groups[group].mean = sum_of(groups[group].work) / static_cast<double>(slots);
    groups[group].partners.assign(costs[group].begin(), costs[group].end());
  }
  for (const PlaneSurvey::Neighbours& pair : survey.neighbours) {
    const uint32_t a = group_of[pair.a], b = group_of[pair.b];
    if (a == b || std::ranges::count(groups[a].linked, b) > 0) continue;
    groups[a].linked.push_back(b);
    groups[b].linked.push_back(a);
  }
  return groups;
}

// The survey sees only some of the flows and slots. So every link counts as carrying a little, and so does
// each pair of satellites with consecutive numbers, which keeps a cut's list short.
std::vector<SatelliteGroup> make_singles(PlaneSurvey survey, std::span<const uint32_t> each) {
  constexpr double kUnseenShare = 0.03;
  double packets_per_s = 0;
  for (const PlaneSurvey::Traffic& pair : survey.traffic) packets_per_s += pair.packets_per_s;
  const double little =
      kUnseenShare * packets_per_s / static_cast<double>(survey.neighbours.size() + each.size());
  for (const PlaneSurvey::Neighbours& link : std::exchange(survey.neighbours, {}))
    survey.traffic.push_back({link.a, link.b, little});
  for (const uint32_t satellite : each.subspan(1))
    survey.traffic.push_back({satellite - 1, satellite, little});
  return make_groups(survey, each);
}

ShellRuns runs_of(std::span<const SatelliteGroup> groups, std::span<const double> speeds) {
  LinkedGroups shells{groups.size()};
  for (uint32_t group = 0; group < groups.size(); ++group) {
    for (const uint32_t other : groups[group].linked) shells.merge(group, other);
  }
  std::vector<uint32_t> shell_of;
  std::vector<double> weights;
  for (uint32_t group = 0; group < groups.size(); ++group) {
    shell_of.push_back(shells.leader(group));
    weights.push_back(groups[group].mean);
  }
  return {shell_of, weights, speeds};
}

// Annealing seldom opens a new cut, since the first plane does not pay for it. This gives a run of the
// busiest host's groups to the less busy of two other hosts.
std::vector<uint32_t> shed_a_run(std::span<const SatelliteGroup> groups, std::span<const double> speeds,
                                 std::span<const double> loads, std::vector<uint32_t> host_of,
                                 Random& random) {
  const auto hosts = static_cast<uint32_t>(loads.size());
  const auto from = static_cast<uint32_t>(std::ranges::max_element(loads) - loads.begin());
  const uint32_t one = random.below(hosts), other = random.below(hosts),
                 to = loads[one] < loads[other] ? one : other;
  std::vector<uint32_t> own;
  for (uint32_t group = 0; group < groups.size(); ++group) {
    if (host_of[group] == from) own.push_back(group);
  }
  if (own.empty()) return host_of;
  double left =
      (loads[from] - loads[to]) / sum_of(speeds) / (1 / speeds[from] + 1 / speeds[to]) * random.uniform();
  std::rotate(own.begin(), own.begin() + random.below(static_cast<uint32_t>(own.size())), own.end());
  for (size_t at = 1; at < own.size() && left > 0; left -= groups[own[at++]].mean) host_of[own[at]] = to;
  return host_of;
}

Deal shift_planes(std::span<const SatelliteGroup> groups, std::span<const double> speeds,
                  std::span<const uint32_t> homes) {
  constexpr int kAttempts = 3, kRuns = 100;
  Deal best{groups, speeds, {homes.begin(), homes.end()}, homes};
  Random random{0};
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const std::vector<uint32_t> start = best.host_of();
    const std::vector<double> loads = best.loads();
    Deal cut = best;
    for (int run = 0; run < kRuns; ++run)
      keep_better(cut, {groups, speeds, shed_a_run(groups, speeds, loads, start, random), homes});
    keep_better(best, cut);
    cut.improve(random);
    keep_better(best, std::move(cut));
  }
  return best;
}

// The hosts whose speed is not 0, numbered afresh.
struct Willing {
  explicit Willing(std::span<const double> all) {
    for (uint32_t host = 0; host < all.size(); ++host) {
      number_of.push_back(all[host] > 0 ? static_cast<uint32_t>(speeds.size()) : kNoNumber);
      if (all[host] <= 0) continue;
      speeds.push_back(all[host]);
      hosts.push_back(static_cast<HostId>(host));
    }
  }

  // Runs of the other hosts' groups go to whichever is furthest below its share.
  std::vector<uint32_t> share_out(std::span<const SatelliteGroup> groups,
                                  std::vector<uint32_t> host_of) const {
    std::vector<double> room;
    for (const double speed : speeds) room.push_back(speed / sum_of(speeds));
    for (size_t group = 0; group < groups.size(); ++group) {
      host_of[group] = number_of[host_of[group]];
      if (host_of[group] != kNoNumber) room[host_of[group]] -= groups[group].mean;
    }
    auto taker = std::ranges::max_element(room);
    for (size_t group = 0; group < groups.size(); ++group) {
      if (host_of[group] != kNoNumber) continue;
      if (*taker < groups[group].mean / 2) taker = std::ranges::max_element(room);
      host_of[group] = static_cast<uint32_t>(taker - room.begin());
      *taker -= groups[group].mean;
    }
    return host_of;
  }

  static constexpr uint32_t kNoNumber = UINT32_MAX;
  std::vector<uint32_t> number_of;
  std::vector<double> speeds;
  std::vector<HostId> hosts;
};

std::vector<HostId> hosts_of_satellites(const Deal& cut, std::span<const uint32_t> group_of) {
  std::vector<HostId> host_of;
  host_of.reserve(group_of.size());
  for (const uint32_t group : group_of) host_of.push_back(static_cast<HostId>(cut.host_of()[group]));
  return host_of;
}

}  // namespace

PlaneCutter::PlaneCutter(const PlaneSurvey& survey, std::vector<uint32_t> group_of,
                         std::span<const double> speeds)
    : speeds_(speeds.begin(), speeds.end()),
      has_traffic_(!survey.work.empty()),
      groups_(make_groups(survey, group_of)),
      group_of_(std::move(group_of)) {}

PlaneCutter::PlaneCutter(const PlaneSurvey& survey, std::span<const double> speeds)
    : speeds_(speeds.begin(), speeds.end()),
      has_traffic_(true),
      is_by_traffic_(true),
      group_of_(survey.plane_of.size()) {
  std::iota(group_of_.begin(), group_of_.end(), 0);
  groups_ = make_singles(survey, group_of_);
}

PlaneCutter PlaneCutter::with(const PlaneSurvey& survey) const {
  return is_by_traffic_ ? PlaneCutter{survey, speeds_} : PlaneCutter{survey, group_of_, speeds_};
}

std::vector<HostId> PlaneCutter::sketch() const {
  constexpr int kRows = 60;
  const ShellRuns runs = runs_of(groups_, speeds_);
  Deal best{groups_, speeds_, runs.in_order()};
  Random random{0};
  for (int row = 0; row < kRows && has_traffic_; ++row)
    keep_better(best, {groups_, speeds_, runs.shuffled(random)});
  return hosts_of_satellites(best, group_of_);
}

// Annealing shifts cuts but cannot move a shell, so each attempt starts from the best of many rows.
std::vector<HostId> PlaneCutter::cut() const {
  constexpr int kAttempts = 4, kRows = 400;
  if (is_by_traffic_) return hosts_of_satellites(deal_regions(groups_, speeds_), group_of_);
  const ShellRuns runs = runs_of(groups_, speeds_);
  Deal best{groups_, speeds_, runs.in_order()};
  Random random{0};
  for (int attempt = 0; attempt < kAttempts && has_traffic_; ++attempt) {
    Deal cut{groups_, speeds_, runs.shuffled(random)};
    for (int row = 1; row < kRows; ++row) keep_better(cut, {groups_, speeds_, runs.shuffled(random)});
    keep_better(best, cut);
    cut.improve(random);
    keep_better(best, std::move(cut));
  }
  return hosts_of_satellites(best, group_of_);
}

std::vector<HostId> PlaneCutter::recut(std::span<const HostId> host_of,
                                       std::span<const double> speeds) const {
  const Willing willing{speeds};
  const std::vector<uint32_t> homes = willing.share_out(groups_, hosts_of_groups(host_of));
  const Deal best = is_by_traffic_ ? deal_regions(groups_, willing.speeds, homes)
                                   : shift_planes(groups_, willing.speeds, homes);
  std::vector<HostId> found = hosts_of_satellites(best, group_of_);
  for (HostId& host : found) host = willing.hosts[index_of(host)];
  return found;
}

std::vector<double> PlaneCutter::loads(std::span<const HostId> host_of,
                                       std::span<const double> speeds) const {
  const Willing willing{speeds};
  const std::vector<double> found =
      Deal{groups_, willing.speeds, willing.share_out(groups_, hosts_of_groups(host_of))}.loads();
  std::vector<double> all(speeds.size());
  for (size_t at = 0; at < found.size(); ++at) all[index_of(willing.hosts[at])] = found[at];
  return all;
}

double PlaneCutter::busiest(std::span<const HostId> host_of) const {
  return Deal{groups_, speeds_, hosts_of_groups(host_of)}.busiest();
}

std::vector<uint32_t> PlaneCutter::hosts_of_groups(std::span<const HostId> host_of) const {
  std::vector<uint32_t> hosts(groups_.size());
  for (size_t satellite = 0; satellite < host_of.size(); ++satellite)
    hosts[group_of_[satellite]] = index_of(host_of[satellite]);
  return hosts;
}

}  // namespace skein
