#pragma once

#include "dataplane/engine/scripted_edge.hh"

namespace skein {

// What a run wrote about its real packets, in order of sending.
struct RigResult {
  Totals totals;
  std::vector<Ending> endings;
  std::vector<Hop> hops;

  RigResult(const Totals& counted, const TestCluster& cluster) : totals(counted) {
    for (const KeptRecords& records : cluster.records) {
      endings.insert(endings.end(), records.endings.begin(), records.endings.end());
      hops.insert(hops.end(), records.hops.begin(), records.hops.end());
    }
    std::ranges::sort(endings, {},
                      [](const Ending& each) { return std::pair(each.entry.sent, each.entry.id); });
  }
};

inline RigResult run_exactly(const Network& network, std::span<const Entry> entries) {
  TestCluster cluster(network, 1, 2);
  const Totals totals = run_with_entries(cluster, network, entries);
  return {totals, cluster};
}

}  // namespace skein
