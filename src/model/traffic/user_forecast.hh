#pragma once

#include <vector>

#include "model/topology/epoch.hh"
#include "model/traffic/connections.hh"

namespace skein {

// The flows of every connection's first way, with the rates that they are likely to reach: what their
// applications ask for, as far as their terminals, cells and gateways can carry it. Only plans rest on this.
// No packet does.
std::vector<Flow> forecast_flows(const Network& network, const Connections& connections);

// What that takes for the rate of a path's slowest bucket, without knowing its route.
double narrowest_bps(const Network& network, const UserConnection& one);

// One of those flows, as it goes in a slot.
Flow with_best_gateway(const Network& network, const Slot& slot, Flow flow);

}  // namespace skein
