#pragma once

#include <map>
#include <vector>

#include "record/records.hh"

namespace skein {

// The real packets that were dropped at each node. The engine counts only synthetic ones, since an endpoint's
// downlink drops its packets outside the engine.
class RealDrops {
 public:
  void add(const Ending& packet) {
    if (packet.fate == Fate::kNoLink) ++nodes_[packet.node].no_link;
    if (packet.bucket_to != kNoNode) ++nodes_[packet.node].queue_full;
  }

  // The engine's totals with these added, in order of node. Nodes from `routers` on are left out.
  std::vector<NodeTotals> added_to(const std::vector<NodeTotals>& engine, uint32_t routers) const;

 private:
  std::map<NodeId, NodeTotals> nodes_;
};

}  // namespace skein
