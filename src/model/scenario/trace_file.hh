#pragma once

#include "model/scenario/file_start.hh"

namespace skein {

// Those that a trace of delays replaces.
inline Words keys_of_access_delay() {
  return {"access_delay", "access_delay_max", "access_jitter", "up_jitter", "down_jitter"};
}

// Reads a terminal's place or `track` from `place`. From `section`, which may be the same, it reads the
// link's settings and its `trace`, which replaces some of them.
void read_place_and_link(Reading& reading, Section& place, Section& section,
                         const TerminalSettings& inherited, const SharedStart& shared, Endpoint& endpoint);
// Looks at the dates of the track in `place`, and of the traces of its `links`. The endpoint is the
// scenario's next.
SharedStart find_shared_start(Reading& reading, Section& place, const std::vector<Section*>& links,
                              const Endpoint& endpoint);
// Once all endpoints are read.
void warn_of_traced_outages(Reading& reading);

// Whether its trace leaves no effect to that setting of a rate or a loss.
bool trace_hides(const Endpoint& endpoint, std::string_view key);

}  // namespace skein
