#pragma once

#include "model/scenario/reading.hh"

namespace skein {

// Reads a terminal's place or `track`, its settings, and its `trace`, which replaces some of them.
void read_place_and_link(Reading& reading, Section& section, Endpoint& endpoint);
// Once all endpoints are read.
void warn_of_traced_outages(Reading& reading);

}  // namespace skein
