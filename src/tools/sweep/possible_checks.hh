#pragma once

#include "model/scenario/scenario.hh"

namespace skein {

// Throws InputError for a check that no run of the scenario could pass, as far as that shows beforehand.
void refuse_impossible_checks(const Scenario& scenario);

// For a scenario that is run as the only arm: a warning for each check that this leaves unjudged.
std::vector<std::string> warn_of_differences(const Scenario& scenario);

}  // namespace skein
