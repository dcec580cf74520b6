#pragma once

#include <string_view>

#include "model/scenario/scenario.hh"

// Draws go by name, never by position in a list. So two scenarios with one seed draw alike for all that they
// have in common, and a sweep's arms stay paired.
namespace skein {

uint64_t key_of_name(std::string_view name);

// An endpoint's first dish goes by the endpoint's own name, so it keeps its draws when links are added. Any
// other link goes by its full name. `endpoint` is one of the scenario's, or is to be its next.
uint64_t key_of_endpoint(const Scenario& scenario, const Endpoint& endpoint);

}  // namespace skein
