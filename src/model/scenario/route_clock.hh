#pragma once

#include "base/input_file.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// Dates and Hypatia's times are moments in the orbits. Sets the clock of routes that have them, and rejects
// `file` if it lacks those of the run's own moments.
void set_route_clock(RouteFile& routes, InputFile& file, const Scenario& scenario);

}  // namespace skein
