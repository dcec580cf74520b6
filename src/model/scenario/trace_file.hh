#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// Reads a terminal's place or `track` from `place`. From `section`, which may be the same, it reads the
// link's settings and its `trace`, which replaces some of them.
void read_place_and_link(Reading& reading, Section& place, Section& section,
                         const TerminalSettings& inherited, Endpoint& endpoint);
// Once all endpoints are read.
void warn_of_traced_outages(Reading& reading);

}  // namespace skein
