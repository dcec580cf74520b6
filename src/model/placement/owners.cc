#include "model/placement/owners.hh"

#include <cmath>
#include <numeric>

#include "base/random.hh"

namespace skein {
namespace {

// Cuts the lost host's groups, in their order, into a run for each of `takers`.
std::vector<HostId> deal_in_runs(const PlaneCutter& cutter, std::vector<HostId> host_of, HostId lost,
                                 std::span<const HostId> takers, std::span<const double> spare) {
  std::map<uint32_t, HostId> taker_of;
  double work = 0;
  for (uint32_t satellite = 0; satellite < host_of.size(); ++satellite) {
    const uint32_t group = cutter.group_of(satellite);
    if (host_of[satellite] == lost && taker_of.try_emplace(group).second) work += cutter.work_of(group);
  }
  const double work_per_spare = work / std::accumulate(spare.begin(), spare.end(), 0.0);
  size_t turn = 0;
  double room = spare[index_of(takers[0])] * work_per_spare;
  for (auto& [group, taker] : taker_of) {
    while (room < cutter.work_of(group) / 2 && turn + 1 < takers.size())
      room += spare[index_of(takers[++turn])] * work_per_spare;
    taker = takers[turn];
    room -= cutter.work_of(group);
  }
  for (uint32_t satellite = 0; satellite < host_of.size(); ++satellite) {
    if (host_of[satellite] == lost) host_of[satellite] = taker_of[cutter.group_of(satellite)];
  }
  return host_of;
}

// The order of the takers decides how well the runs fit, and how many packets cross between hosts. Workers
// wait meanwhile, so it tries only a few.
std::vector<HostId> share_out(const PlaneCutter& cutter, const std::vector<HostId>& host_of, HostId lost,
                              std::span<const double> spare) {
  constexpr int kOrders = 24;
  std::vector<HostId> takers;
  for (size_t host = 0; host < spare.size(); ++host) {
    if (spare[host] > 0) takers.push_back(static_cast<HostId>(host));
  }
  const std::vector<double> alike(spare.size(), 1), before = cutter.loads(host_of, alike);
  std::vector<HostId> best;
  double least = INFINITY;
  Random random{0};
  for (int order = 0; order < kOrders; ++order) {
    std::vector<HostId> dealt = deal_in_runs(cutter, host_of, lost, takers, spare);
    const std::vector<double> after = cutter.loads(dealt, alike);
    double strain = 0;
    for (const HostId taker : takers) {
      const double added = std::max(0.0, after[index_of(taker)] - before[index_of(taker)]);
      strain += added * added / spare[index_of(taker)];
    }
    if (strain < least) {
      least = strain;
      best = std::move(dealt);
    }
    for (auto left = static_cast<uint32_t>(takers.size()); left > 1; --left)
      std::swap(takers[left - 1], takers[random.below(left)]);
  }
  return best;
}

}  // namespace

std::vector<NodeId> Owners::lose(HostId host, uint64_t epoch, std::span<const double> spare) {
  const std::vector<HostId>& before = std::prev(by_epoch_.lower_bound(epoch))->second;
  std::vector<HostId> after = latest();
  std::vector<NodeId> down;
  for (uint32_t satellite = 0; satellite < after.size(); ++satellite) {
    if (before[satellite] != host && after[satellite] != host) continue;
    // One that it was to take over is down in this epoch already.
    const bool is_orphan = lost_in_[index_of(before[satellite])] <= epoch;
    if (is_orphan && !spare.empty()) continue;
    after[satellite] = before[satellite];
    if (is_orphan || before[satellite] == host) down.push_back(NodeId{satellite});
  }
  lost_in_[index_of(host)] = epoch;
  if (!spare.empty() && std::ranges::count(after, host) > 0)
    after = share_out(placement_.cutter.value(), after, host, spare);
  if (after != latest()) move(epoch, std::move(after));
  return down;
}

std::vector<Owners::Step> Owners::take_steps(uint64_t epoch) {
  std::vector<Step> steps;
  for (; by_epoch_.size() > 1; by_epoch_.erase(by_epoch_.begin())) {
    const std::vector<HostId>& before = by_epoch_.begin()->second;
    const auto& [start, after] = *std::next(by_epoch_.begin());
    if (start > epoch) break;
    for (uint32_t first = 0, end = 0; first < after.size(); first = end) {
      while (end < after.size() && before[end] == before[first] && after[end] == after[first]) ++end;
      if (before[first] == after[first]) continue;
      steps.push_back({start, NodeId{first}, end - first, before[first], after[first],
                       lost_in_[index_of(before[first])] <= start});
    }
  }
  return steps;
}

}  // namespace skein
