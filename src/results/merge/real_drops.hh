#pragma once

#include <span>
#include <vector>

#include "base/tally_map.hh"
#include "record/records.hh"

namespace skein {

// The real packets that were dropped at each node. The engine counts only synthetic ones, since an endpoint's
// downlink drops its packets outside the engine.
class RealDrops {
 public:
  void add(const Ending& packet) {
    if (packet.fate == Fate::kNoLink) ++nodes_.at({packet.node}).no_link;
    if (packet.bucket_to != kNoNode) ++nodes_.at({packet.node}).queue_full;
  }
  void add(std::span<const Ending> packets);
  void add(const RealDrops& more);
  void clear() { nodes_.clear(); }

  // The engine's totals with these added, in order of node. Nodes from `routers` on are left out.
  std::vector<NodeTotals> added_to(const std::vector<NodeTotals>& engine, uint32_t routers) const;

 private:
  TallyMap<std::tuple<NodeId>, NodeTotals> nodes_;
};

}  // namespace skein
