#pragma once

#include "model/scenario/sample.hh"
#include "model/traffic/demand.hh"

namespace skein {

// By every rule. It does not depend on the sample that the scenario has.
LeastSample least_sample(const Network& network, const Demand& demand);
// Throws InputError if that is less.
void require_sound_sample(const Network& network, const Demand& demand);

// Of the whole load's packets, the share that can be sampled.
double share_for_sample(const Network& network, const Demand& demand);

}  // namespace skein
