#pragma once

#include <span>

#include "model/scenario/scenario.hh"

namespace skein {

// Where a moving endpoint is, this much orbit time into the run. Between waypoints it follows the great
// circle at a steady speed. Before the first and after the last it stands still.
Site site_on_track(EarthModel earth, std::span<const Waypoint> track, Nanos time);

}  // namespace skein
