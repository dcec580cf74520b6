#pragma once

#include <string>
#include <vector>

#include "model/scenario/reading.hh"

// An entry of `endpoints` with a `count` makes that many alike: NAME-0, NAME-1 and so on.
namespace skein {

std::string name_in_count(std::string_view entry, uint32_t index);

// Adds the entry's endpoints to the scenario. `model` has the entry's own name.
void add_counted(Reading& reading, Section& section, Names& host_names, Endpoint model);

// All of that entry's endpoints if it has a count, or else `name` itself.
std::vector<std::string> names_meant_by(const Reading& reading, const std::string& name);

}  // namespace skein
