#include "results/verdict/largest_partition.hh"

#include <algorithm>
#include <array>
#include <unordered_map>

#include "results/verdict/evidence.hh"

namespace skein {
namespace {

// A maximum independent set in the graph of broken links. That is hard in general, but hosts that no broken
// link joins are settled apart, and a host with many broken links rules out many others.
class GroupSearch {
 public:
  explicit GroupSearch(std::span<const HostGroup> lost) {
    for (const HostId host : hosts_in(first_hosts(lost.size()))) {
      for (const HostId peer : hosts_in(lost[index_of(host)].to_ullong() & ~only(host))) {
        broken_[index_of(host)] |= only(peer);
        broken_[index_of(peer)] |= only(host);
      }
    }
  }

  HostSet largest_in(HostSet hosts) {
    HostSet largest = 0;
    while (hosts != 0) {
      const HostSet component = component_of(lowest_of(hosts), hosts);
      largest |= largest_in_component(component);
      hosts &= ~component;
    }
    return largest;
  }

 private:
  HostSet component_of(HostId first, HostSet hosts) const {
    HostSet seen = 0;
    for (HostSet next = only(first); next != 0; next &= hosts & ~seen) {
      seen |= only(lowest_of(next));
      next |= broken_[index_of(lowest_of(next))];
    }
    return seen;
  }

  HostSet largest_in_component(HostSet hosts) {
    if (std::has_single_bit(hosts)) return hosts;
    if (const auto known = known_.find(hosts); known != known_.end()) return known->second;
    const HostId worst = std::ranges::max(
        hosts_in(hosts), {}, [&](HostId host) { return std::popcount(broken_[index_of(host)] & hosts); });
    const HostSet rest = hosts & ~only(worst);
    const HostSet with = only(worst) | largest_in(rest & ~broken_[index_of(worst)]);
    const HostSet without = largest_in(rest);
    return known_[hosts] = outnumbers(with, without) ? with : without;
  }

  std::array<HostSet, kMaxHosts> broken_{};
  std::unordered_map<HostSet, HostSet> known_;
};

}  // namespace

Sides find_sides(const HostGroup& members, std::span<const HostGroup> lost) {
  return {members, GroupSearch(lost).largest_in(members.to_ullong())};
}

Sides find_sides(const HostGroup& members, std::span<const HostGroup> lost,
                 std::span<const HostFacts> hosts) {
  HostSet able = members.to_ullong(), outvoted = 0;
  for (const HostFacts& witness : hosts) {
    if (!members[index_of(witness.host)]) continue;
    if (witness.is_down_in_own_log()) able &= ~only(witness.host);
    outvoted |= witness.outvoted;
  }
  // Nothing may be left of that majority but hosts which are down themselves.
  return {members, GroupSearch(lost).largest_in((able & ~outvoted) != 0 ? able & ~outvoted : able)};
}

Sides find_sides(std::span<const HostFacts> hosts, const HostGroup& absent) {
  HostGroup finishers, given_up;
  HostSet outvoted = 0;
  std::array<HostGroup, kMaxHosts> lost;
  for (const HostFacts& facts : hosts) {
    const size_t host = index_of(facts.host);
    finishers[host] = facts.ended && own_failure(facts) == nullptr;
    for (const PeerLoss& loss : facts.losses) lost[host].set(index_of(loss.peer));
    if (finishers[host]) outvoted |= facts.outvoted;
  }
  for (const HostId host : hosts_in((finishers & ~absent).to_ullong() & ~outvoted))
    given_up |= lost[index_of(host)];
  return find_sides(finishers & ~(absent & given_up), lost, hosts);
}

}  // namespace skein
