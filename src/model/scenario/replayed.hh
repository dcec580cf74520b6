#pragma once

#include "model/scenario/load.hh"

// What a replay takes out of a run's scenario.
namespace skein {

// The same scenario, but no endpoint asks for a host. No answer depends on where endpoints are placed.
ScenarioBundle without_pins(ScenarioBundle resolved);

// The same scenario with its whole load, in lockstep: every setting of [background] is off.
ScenarioBundle with_exact_background(ScenarioBundle resolved);

}  // namespace skein
