#pragma once

#include <set>

#include "model/topology/network.hh"

namespace skein {

// When events and tables change what synthetic packets meet, whether or not a slot starts then. Between two
// such times a slot can be taken as steady. A ramp has a few.
std::set<RunTime> times_of_change(const Network& network);

}  // namespace skein
