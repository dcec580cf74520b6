#pragma once

#include <vector>

#include "base/ids.hh"
#include "base/time.hh"
#include "model/bucket/lump.hh"
#include "model/topology/forks.hh"

namespace skein {

// What a bucket has taken, and what its queue has turned away.
struct LinkTally {
  uint64_t packets = 0, bytes = 0, drops = 0, dropped_bytes = 0;

  void pass(Lump lump) { packets += lump.packets, bytes += lump.bytes; }
  void drop(Lump lump) { drops += lump.packets, dropped_bytes += lump.bytes; }
  bool is_empty() const { return bytes == 0 && drops == 0; }
  bool operator==(const LinkTally&) const = default;
};

// One direction of a link between routers, in one period. A satellite's own bucket has it at both ends.
struct LinkLoad {
  NodeId from{}, to{};
  LinkTally tally;
  // At the period's end. Both are 0 if the link is gone by then.
  uint64_t rate_bps = 0;
  Nanos queue{0};

  std::pair<NodeId, NodeId> ends() const { return {from, to}; }
  bool is_idle() const { return tally.is_empty() && queue == Nanos{0}; }
  bool operator==(const LinkLoad&) const = default;
};

// What has reached its first router, of one sender's packets for one receiver. They are told apart by their
// key only where each flow keeps to one path.
struct FlowLoad {
  NodeId from{}, to{};
  uint64_t bytes = 0;
  SplitKey key;
};

// Some of one period's loads. A link that changed hands in it has several, which add up.
struct LinkLoads {
  RunTime start{}, end{};
  std::vector<LinkLoad> links;
  std::vector<FlowLoad> flows;  // Only for routing.balance. They are never stored.
};

// Leaves one for each link, in the order of their ends.
void add_up(std::vector<LinkLoad>& loads);

}  // namespace skein
