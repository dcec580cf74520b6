#pragma once

#include "model/scenario/scenario.hh"

namespace skein {

// Throws InputError for a check that no run of the scenario could pass, as far as that shows beforehand.
void refuse_impossible_checks(const Scenario& scenario);

// A warning for each of the first arm's checks of a difference that no later arm has, so that none judges it.
std::vector<std::string> warn_of_differences(const Study& first, const std::vector<const Study*>& later = {});

}  // namespace skein
