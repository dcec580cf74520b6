#include "model/placement/shell_runs.hh"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace skein {
namespace {

// std::shuffle may differ between hosts' libraries.
template <typename Item>
void shuffle(std::vector<Item>& items, Random& random) {
  for (auto left = static_cast<uint32_t>(items.size()); left > 1; --left)
    std::swap(items[left - 1], items[random.below(left)]);
}

}  // namespace

ShellRuns::ShellRuns(std::span<const uint32_t> shell_of, std::span<const double> weights,
                     std::span<const double> speeds)
    : hosts_(speeds.size()), weights_(weights.begin(), weights.end()), speeds_(speeds.begin(), speeds.end()) {
  std::iota(hosts_.begin(), hosts_.end(), 0);
  std::map<uint32_t, size_t> place_of;
  for (uint32_t plane = 0; plane < shell_of.size(); ++plane) {
    const auto [place, is_new] = place_of.try_emplace(shell_of[plane], shells_.size());
    if (is_new) shells_.emplace_back();
    shells_[place->second].push_back(plane);
  }
}

std::vector<uint32_t> ShellRuns::in_order() const { return deal(shells_, hosts_, 0); }

std::vector<uint32_t> ShellRuns::shuffled(Random& random) const {
  constexpr double kMostSlack = 0.3;
  Shells shells = shells_;
  shuffle(shells, random);
  for (std::vector<uint32_t>& shell : shells)
    std::rotate(shell.begin(), shell.begin() + random.below(static_cast<uint32_t>(shell.size())),
                shell.end());
  std::vector<uint32_t> hosts = hosts_;
  shuffle(hosts, random);
  return deal(shells, hosts, kMostSlack * random.uniform());
}

// To end with a shell, a run may miss its weight by the share `slack` more than it need.
std::vector<uint32_t> ShellRuns::deal(const Shells& shells, std::span<const uint32_t> hosts,
                                      double slack) const {
  std::vector<uint32_t> row;
  std::vector<double> before{0};
  std::vector<bool> is_between_shells{true};
  for (const std::vector<uint32_t>& shell : shells) {
    for (const uint32_t plane : shell) {
      row.push_back(plane);
      before.push_back(before.back() + weights_[plane]);
      is_between_shells.push_back(plane == shell.back());
    }
  }
  std::vector<uint32_t> host_of(row.size());
  double speed_left = std::accumulate(speeds_.begin(), speeds_.end(), 0.0);
  size_t start = 0;
  for (size_t at = 0; start < row.size(); ++at) {
    const double share = (before.back() - before[start]) * speeds_[hosts[at]] / speed_left;
    const auto miss = [&](size_t end) {
      return std::abs(before[end] - before[start] - share) - (is_between_shells[end] ? slack * share : 0);
    };
    const size_t later_hosts = hosts.size() - 1 - at;
    size_t end = later_hosts == 0 ? row.size() : start + 1;
    for (size_t other = end + 1; other + later_hosts <= row.size(); ++other) {
      if (miss(other) < miss(end)) end = other;
    }
    for (; start < end; ++start) host_of[row[start]] = hosts[at];
    speed_left -= speeds_[hosts[at]];
  }
  return host_of;
}

}  // namespace skein
