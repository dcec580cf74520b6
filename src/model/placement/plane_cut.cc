#include "model/placement/plane_cut.hh"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "base/random.hh"
#include "model/orbit/linked_groups.hh"
#include "model/placement/shell_runs.hh"
#include "model/topology/logarithm.hh"

namespace skein {
namespace {

double sum_of(std::span<const double> values) { return std::accumulate(values.begin(), values.end(), 0.0); }

using Group = PlaneCutter::Group;

// The mean slot's total work is the unit. Every satellite weighs a little, because even an idle one is looked
// at in each slot.
std::vector<Group> make_groups(const PlaneSurvey& survey, std::span<const uint32_t> group_of) {
  constexpr double kIdleShare = 0.02;
  const size_t slots = std::max<size_t>(survey.work.size(), 1);
  double unit = 0;
  for (const std::vector<double>& work : survey.work) unit += sum_of(work) / static_cast<double>(slots);

  std::vector<Group> groups(std::ranges::max(group_of) + 1, {std::vector<double>(slots)});
  for (size_t slot = 0; slot < slots; ++slot) {
    for (size_t satellite = 0; satellite < group_of.size(); ++satellite) {
      groups[group_of[satellite]].work[slot] += kIdleShare / static_cast<double>(group_of.size()) +
                                                (unit > 0 ? survey.work[slot][satellite] / unit : 0);
    }
  }
  std::vector<std::map<uint32_t, double>> costs(groups.size());
  for (const PlaneSurvey::Traffic& pair : survey.traffic) {
    const uint32_t a = group_of[pair.a], b = group_of[pair.b];
    if (a != b) costs[b][a] = costs[a][b] += (kCrossingCost + kCarryingCost) / unit * pair.packets_per_s;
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

ShellRuns runs_of(std::span<const Group> groups, std::span<const double> speeds) {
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

double eighth_power(double value) {
  for (int squaring = 0; squaring < 3; ++squaring) value *= value;
  return value;
}

// A way to deal the groups out, and its cost: the sum, over slots and hosts, of the eighth power of the
// host's load. That follows the busiest host, but unlike the maximum it also rewards relieving the next
// busiest. Each cut between linked groups adds to all loads, since it ties two hosts closer in time than a
// gateway does. So does each group that is away from its host in `homes`, if those are given.
class Cut {
 public:
  Cut(std::span<const Group> groups, std::span<const double> speeds, std::vector<uint32_t> host_of,
      std::span<const uint32_t> homes = {})
      : groups_(groups), homes_(homes), hosts_(speeds.size()), host_of_(std::move(host_of)) {
    for (size_t host = 0; host < hosts_.size(); ++host) {
      hosts_[host] = {sum_of(speeds) / speeds[host], std::vector<double>(groups[0].work.size()),
                      std::vector<double>(groups.size())};
    }
    for (uint32_t group = 0; group < groups.size(); ++group) {
      for (const auto& [partner, cost] : groups[group].partners) parting_cost_[group] += cost;
      shift(group, hosts_[host_of_[group]], 1);
      price_ += price_of_cuts(group) / 2 + price_of_moving(group);
    }
    for (Host& host : hosts_) load_cost_ += host.cost = cost_after(host, kNone, kNone);
  }

  // Simulated annealing. A group joins the host of a neighbour or of any other group, or changes places with
  // that group.
  void improve(Random& random) {
    const auto count = static_cast<uint32_t>(groups_.size());
    const uint32_t tries = std::min(600 * count, 200'000U);
    const double hottest = 0.02 * cost() / static_cast<double>(hosts_.size());
    for (uint32_t left = tries; left > 0; --left) {
      const uint32_t group = random.below(count), kind = random.below(6);
      const std::vector<uint32_t>& linked = groups_[group].linked;
      const uint32_t other = kind < 4 && !linked.empty()
                                 ? linked[random.below(static_cast<uint32_t>(linked.size()))]
                                 : random.below(count);
      const uint32_t home = host_of_[group], away = host_of_[other];
      if (home == away) continue;
      Host &from = hosts_[home], &to = hosts_[away];
      const uint32_t back = kind == 5 || from.groups == 1 ? other : kNone;
      const double from_cost = cost_after(from, back, group), to_cost = cost_after(to, group, back);
      const double load_cost = load_cost_ + from_cost + to_cost - from.cost - to.cost;
      double price = price_ + relabel(group, away);
      price += relabel(back, home);
      const double warmth = static_cast<double>(left) / tries;
      if (cost_of(load_cost, price) - cost() >= hottest * warmth * warmth * exponential(random.bits())) {
        relabel(group, home);
        relabel(back, away);
        continue;
      }
      move(group, from, to);
      if (back != kNone) move(back, to, from);
      from.cost = from_cost;
      to.cost = to_cost;
      load_cost_ = load_cost;
      price_ = price;
    }
  }

  double cost() const { return cost_of(load_cost_, price_); }
  uint32_t host_of(uint32_t group) const { return host_of_[group]; }

  // Each host's mean work over its speed.
  std::vector<double> loads() const {
    std::vector<double> loads;
    for (const Host& host : hosts_)
      loads.push_back((sum_of(host.work) / static_cast<double>(host.work.size()) + host.crossings) *
                      host.slowness);
    return loads;
  }

  // The busiest host's, in the mean slot.
  double busiest() const {
    std::vector<double> most(groups_[0].work.size());
    for (const Host& host : hosts_) {
      for (size_t slot = 0; slot < most.size(); ++slot)
        most[slot] = std::max(most[slot], (host.work[slot] + host.crossings) * host.slowness);
    }
    return sum_of(most) / static_cast<double>(most.size());
  }

 private:
  struct Host {
    double slowness = 1;
    std::vector<double> work;  // For each slot, without crossings.
    // For each group: the part of its parting cost that is with this host's groups.
    std::vector<double> saved;
    double crossings = 0, cost = 0;
    int groups = 0;
  };

  static constexpr uint32_t kNone = UINT32_MAX;

  // As shares of the load: with as many cuts as hosts, and with every group away from home.
  static constexpr double kCutPrice = 0.07, kMovePrice = 0.1;

  static double cost_of(double load_cost, double price) { return load_cost * eighth_power(1 + price); }

  double price_of_cuts(uint32_t group) const {
    const auto is_away = [&](uint32_t other) { return host_of_[other] != host_of_[group]; };
    const auto cuts = static_cast<double>(std::ranges::count_if(groups_[group].linked, is_away));
    return kCutPrice * cuts / static_cast<double>(hosts_.size());
  }
  double price_of_moving(uint32_t group) const {
    return homes_.empty() || homes_[group] == host_of_[group] ? 0 : kMovePrice * groups_[group].mean;
  }

  // Returns what that adds to the price.
  double relabel(uint32_t group, uint32_t host) {
    if (group == kNone) return 0;
    const double before = price_of_cuts(group) + price_of_moving(group);
    host_of_[group] = host;
    return price_of_cuts(group) + price_of_moving(group) - before;
  }

  // What a group adds to a host's crossings, or takes from them by going.
  double crossings_of(uint32_t group, const Host& host) const {
    return group == kNone ? 0 : parting_cost_[group] - 2 * host.saved[group];
  }

  double cost_after(const Host& host, uint32_t comes, uint32_t goes) const {
    double crossings = host.crossings + crossings_of(comes, host) - crossings_of(goes, host);
    if (comes != kNone) {
      const auto& partners = groups_[comes].partners;
      const auto found = std::ranges::lower_bound(partners, std::pair{goes, 0.0});
      if (found != partners.end() && found->first == goes) crossings += 2 * found->second;
    }
    double sum = 0;
    for (size_t slot = 0; slot < host.work.size(); ++slot) {
      const auto work_of = [&](uint32_t group) { return group == kNone ? 0 : groups_[group].work[slot]; };
      sum += eighth_power((host.work[slot] + work_of(comes) - work_of(goes) + crossings) * host.slowness);
    }
    return sum / host.slowness;
  }

  void move(uint32_t group, Host& from, Host& to) {
    shift(group, from, -1);
    shift(group, to, 1);
  }

  // `sign` is 1 for a group that comes and -1 for one that goes.
  void shift(uint32_t group, Host& host, int sign) {
    host.crossings += sign * crossings_of(group, host);
    host.groups += sign;
    for (size_t slot = 0; slot < host.work.size(); ++slot)
      host.work[slot] += sign * groups_[group].work[slot];
    for (const auto& [partner, cost] : groups_[group].partners) host.saved[partner] += sign * cost;
  }

  std::span<const Group> groups_;
  std::span<const uint32_t> homes_;
  std::vector<double> parting_cost_ = std::vector<double>(groups_.size());  // From all its partners.
  std::vector<Host> hosts_;
  std::vector<uint32_t> host_of_;
  double load_cost_ = 0, price_ = 0;
};

void keep_better(Cut& kept, Cut other) {
  if (other.cost() < kept.cost() * (1 - 1e-9)) kept = std::move(other);
}

// Annealing seldom opens a new cut, since the first plane does not pay for it. This gives a run of the
// busiest host's groups to the less busy of two other hosts.
std::vector<uint32_t> shed_a_run(std::span<const Group> groups, std::span<const double> speeds,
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
  std::vector<uint32_t> share_out(std::span<const Group> groups, std::vector<uint32_t> host_of) const {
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

std::vector<HostId> hosts_of_satellites(const Cut& cut, std::span<const uint32_t> group_of) {
  std::vector<HostId> host_of;
  host_of.reserve(group_of.size());
  for (const uint32_t group : group_of) host_of.push_back(static_cast<HostId>(cut.host_of(group)));
  return host_of;
}

}  // namespace

PlaneCutter::PlaneCutter(const PlaneSurvey& survey, std::vector<uint32_t> group_of,
                         std::span<const double> speeds)
    : speeds_(speeds.begin(), speeds.end()),
      has_traffic_(!survey.work.empty()),
      groups_(make_groups(survey, group_of)),
      group_of_(std::move(group_of)) {}

std::vector<HostId> PlaneCutter::sketch() const {
  constexpr int kRows = 60;
  const ShellRuns runs = runs_of(groups_, speeds_);
  Cut best{groups_, speeds_, runs.in_order()};
  Random random{0};
  for (int row = 0; row < kRows && has_traffic_; ++row)
    keep_better(best, {groups_, speeds_, runs.shuffled(random)});
  return hosts_of_satellites(best, group_of_);
}

// Annealing shifts cuts but cannot move a shell, so each attempt starts from the best of many rows.
std::vector<HostId> PlaneCutter::cut() const {
  constexpr int kAttempts = 4, kRows = 400;
  const ShellRuns runs = runs_of(groups_, speeds_);
  Cut best{groups_, speeds_, runs.in_order()};
  Random random{0};
  for (int attempt = 0; attempt < kAttempts && has_traffic_; ++attempt) {
    Cut cut{groups_, speeds_, runs.shuffled(random)};
    for (int row = 1; row < kRows; ++row) keep_better(cut, {groups_, speeds_, runs.shuffled(random)});
    keep_better(best, cut);
    cut.improve(random);
    keep_better(best, std::move(cut));
  }
  return hosts_of_satellites(best, group_of_);
}

std::vector<HostId> PlaneCutter::recut(std::span<const HostId> host_of,
                                       std::span<const double> speeds) const {
  constexpr int kAttempts = 3, kRuns = 100;
  const Willing willing{speeds};
  speeds = willing.speeds;
  const std::vector<uint32_t> homes = willing.share_out(groups_, hosts_of_groups(host_of));
  Cut best{groups_, speeds, homes, homes};
  Random random{0};
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const std::vector<uint32_t> start = hosts_of_groups(hosts_of_satellites(best, group_of_));
    const std::vector<double> loads = best.loads();
    Cut cut = best;
    for (int run = 0; run < kRuns; ++run)
      keep_better(cut, {groups_, speeds, shed_a_run(groups_, speeds, loads, start, random), homes});
    keep_better(best, cut);
    cut.improve(random);
    keep_better(best, std::move(cut));
  }
  std::vector<HostId> found = hosts_of_satellites(best, group_of_);
  for (HostId& host : found) host = willing.hosts[index_of(host)];
  return found;
}

std::vector<double> PlaneCutter::loads(std::span<const HostId> host_of,
                                       std::span<const double> speeds) const {
  const Willing willing{speeds};
  const std::vector<double> found =
      Cut{groups_, willing.speeds, willing.share_out(groups_, hosts_of_groups(host_of))}.loads();
  std::vector<double> all(speeds.size());
  for (size_t at = 0; at < found.size(); ++at) all[index_of(willing.hosts[at])] = found[at];
  return all;
}

double PlaneCutter::busiest(std::span<const HostId> host_of) const {
  return Cut{groups_, speeds_, hosts_of_groups(host_of)}.busiest();
}

std::vector<uint32_t> PlaneCutter::hosts_of_groups(std::span<const HostId> host_of) const {
  std::vector<uint32_t> hosts(groups_.size());
  for (size_t satellite = 0; satellite < host_of.size(); ++satellite)
    hosts[group_of_[satellite]] = index_of(host_of[satellite]);
  return hosts;
}

}  // namespace skein
