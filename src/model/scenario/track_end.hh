#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// Reads `track_end`, and repeats `track` until `run_end`, a time of its own, or refuses it if it ends sooner.
void cover_run(Reading& reading, Section& section, const std::string& file_name, Nanos run_end,
               std::vector<Waypoint>& track);

}  // namespace skein
