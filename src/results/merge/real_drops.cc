#include "results/merge/real_drops.hh"

#include <map>

namespace skein {

void RealDrops::add(std::span<const Ending> packets) {
  for (const Ending& packet : packets) add(packet);
}

void RealDrops::add(const RealDrops& more) {
  for (const auto& [node, drops] : more.nodes_) {
    NodeTotals& sum = nodes_.at(node);
    sum.no_link += drops.no_link;
    sum.queue_full += drops.queue_full;
  }
}

std::vector<NodeTotals> RealDrops::added_to(const std::vector<NodeTotals>& engine, uint32_t routers) const {
  std::map<NodeId, NodeTotals> sums;
  for (const auto& [key, drops] : nodes_)
    if (const auto [node] = key; node < NodeId{routers}) sums.emplace(node, drops);
  for (const NodeTotals& node : engine) {
    NodeTotals& sum = sums[node.node];
    sum = {node.node, node.packets, node.bytes, sum.queue_full + node.queue_full, sum.no_link + node.no_link};
  }
  std::vector<NodeTotals> all;
  all.reserve(sums.size());
  for (const auto& [node, sum] : sums) all.emplace_back(sum).node = node;
  return all;
}

}  // namespace skein
