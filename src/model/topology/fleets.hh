#pragma once

#include <algorithm>
#include <span>

#include "model/topology/epoch.hh"

// A packet may be sent to a fleet's name. Until its epoch is known, its destination is a number that no node
// has.
namespace skein {

inline constexpr uint32_t kFirstFleet = 1 << 26;

inline NodeId fleet_node(size_t fleet) { return NodeId{kFirstFleet + static_cast<uint32_t>(fleet)}; }
inline bool is_fleet(NodeId node) { return node != kNoNode && index_of(node) >= kFirstFleet; }
inline const Fleet& fleet_at(const Network& network, NodeId fleet) {
  return network.scenario().fleets[index_of(fleet) - kFirstFleet];
}

inline std::optional<NodeId> find_fleet(const Network& network, std::string_view name) {
  const std::vector<Fleet>& fleets = network.scenario().fleets;
  const auto found = std::ranges::find(fleets, name, &Fleet::name);
  if (found == fleets.end()) return std::nullopt;
  return fleet_node(static_cast<size_t>(found - fleets.begin()));
}

// The fleet's endpoint on the satellite that serves or carries `sender`, or kNoNode.
inline NodeId member_for(const Network& network, const Slot& slot, NodeId fleet, NodeId sender) {
  const Fleet& spec = fleet_at(network, fleet);
  const auto members = std::span{network.scenario().endpoints}.subspan(spec.first, spec.count);
  const std::optional satellite{index_of(router_of(network, slot, sender))};
  const auto found = std::ranges::lower_bound(members, satellite, {}, &Endpoint::satellite);
  if (found == members.end() || found->satellite != satellite) return kNoNode;
  return network.terminal_node(spec.first + static_cast<uint32_t>(found - members.begin()));
}

}  // namespace skein
