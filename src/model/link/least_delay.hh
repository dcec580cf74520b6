#pragma once

#include "model/topology/network.hh"

namespace skein {

// The delay from the lowest satellite straight down to the ground, at any time of the run, or `most` if that
// is less.
// `altitude_m` is that of the highest terminal.
Nanos least_ground_delay(const Network& network, Nanos most, double altitude_m = 0);

// The least `access_delay` of any synthetic terminal. Events, the slots' draws and jitter only add to it.
Nanos least_access_delay(const Scenario& scenario);

}  // namespace skein
