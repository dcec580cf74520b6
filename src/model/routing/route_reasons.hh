#pragma once

#include <string>

#include "model/topology/epoch.hh"

// Tells a user what a router does with the packets for `to`. The slot must have routes to that.
namespace skein {

// Why it sends some to `next`, which is a router or `to` itself.
std::string why_hop(const Network& network, const Slot& slot, NodeId router, NodeId to, NodeId next);
// Why it drops some. Empty if it drops none.
std::string why_no_hop(const Network& network, const Slot& slot, NodeId router, NodeId to);
// The same at one end of a fibre for which is_dead_fibre() holds.
std::string why_fibre_is_dead(const Network& network, NodeId other_end);

struct HopReason {
  NodeId node{}, next = kNoNode;  // With no `next`, the packet ends there.
  std::string why;

  bool operator==(const HopReason&) const = default;
};
// For each hop of trace_path(), or of as much of it as there is.
std::vector<HopReason> explain_path(const Network& network, const Epoch& epoch, NodeId from, NodeId to);

}  // namespace skein
