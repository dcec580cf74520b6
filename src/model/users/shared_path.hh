#pragma once

#include "model/topology/epoch.hh"

namespace skein {

// The rate of the slowest satellite, or link between routers, on the path between two endpoints. 0 if there
// is no path. Where their packets are split over several, it is the rate that fills the first of those
// buckets.
double narrowest_shared_bps(const Network& network, const Epoch& epoch, NodeId from, NodeId to);

}  // namespace skein
