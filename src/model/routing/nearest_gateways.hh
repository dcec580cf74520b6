#pragma once

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// Fills the slot's nearest_gateways. Requires its links.
void find_nearest_gateways(const Network& network, Slot& slot);

}  // namespace skein
