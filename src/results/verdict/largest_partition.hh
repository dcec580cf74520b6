#pragma once

#include <bitset>
#include <span>

#include "base/host_set.hh"
#include "record/host_facts.hh"

namespace skein {

using HostGroup = std::bitset<kMaxHosts>;

// Whether `side` would be up, and not `other`.
constexpr bool outnumbers(HostSet side, HostSet other) {
  const int lead = std::popcount(side) - std::popcount(other);
  return lead > 0 || (lead == 0 && side != other && contains(side, lowest_of(side ^ other)));
}

// After a partition each side has lost the other.
struct Sides {
  HostGroup members;  // The hosts that are alive, or that reached the run's end.
  // The largest group of members in which no host has lost another. Of two equal groups, it is the one with
  // the earliest host that the other lacks. Hosts that a log has taken down for good are in none.
  HostGroup largest_partition;
};

// `lost` has, for each host, the peers that it has not kept.
Sides find_sides(const HostGroup& members, std::span<const HostGroup> lost);
// The same, given the members' logs. A host is down for good if its own log has taken it down, or a
// member knows that a majority's has. Later deaths bring no satellite back.
Sides find_sides(const HostGroup& members, std::span<const HostGroup> lost, std::span<const HostFacts> hosts);
// Among the hosts that reached the run's end. One that is `absent`, having died since, is left out if a host
// that is still there has lost it: that host could not tell it from any other death, and nor could `status`.
// A host that a majority has taken down has no say in that.
Sides find_sides(std::span<const HostFacts> hosts, const HostGroup& absent);

}  // namespace skein
