#pragma once

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// Fills the slot's lost_links. `before` is the slot before it, if both have links.
void find_lost_links(const Network& network, const Slot* before, Slot& slot);
// Fills its route_graph. Requires those, and its rules.
void weigh_links(const Network& network, Slot& slot);

// Whether routes are chosen in the knowledge that an event has the gateway down.
bool is_known_down(const Network& network, const Slot& slot, NodeId gateway);

}  // namespace skein
