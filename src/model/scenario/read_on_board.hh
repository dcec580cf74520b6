#pragma once

#include "model/scenario/reading.hh"
#include "model/scenario/satellite_patterns.hh"

// What a scenario puts on its satellites: endpoints, their applications, and the senders of synthetic
// traffic.
namespace skein {

// Adds the endpoints of an entry that has `satellite`. `keys` are all that any entry of endpoints may have.
void read_on_board(Reading& reading, Section& section, Words keys, SatellitePatterns& satellites,
                   Names& host_names);

struct NamedEndpoints {
  std::vector<std::string> names;
  bool is_single = true;  // Written as one endpoint's name, so no other sky would make it several.
};
// Those of `key`, where a fleet's name or a pattern stands for all of its endpoints.
NamedEndpoints read_endpoint_names(const Reading& reading, Section& section, std::string_view key);

// Reads both sides of an entry of traffic, if it is from satellites. Returns whether it is.
bool read_sides_from_satellites(Reading& reading, Section& section, SatellitePatterns& satellites,
                                Traffic& traffic);

}  // namespace skein
