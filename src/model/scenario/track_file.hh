#pragma once

#include <vector>

#include "base/input_file.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// From a table, GPX or KML. Never empty, and in order of time. Throws InputError.
std::vector<Waypoint> parse_track(InputFile& file);

}  // namespace skein
