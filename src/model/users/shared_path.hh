#pragma once

#include "model/topology/epoch.hh"

namespace skein {

// The rate of the slowest satellite, or link between routers, on the path between two endpoints. 0 if there
// is no path.
double narrowest_shared_bps(const Network& network, const Epoch& epoch, NodeId from, NodeId to);

}  // namespace skein
