#pragma once

#include <optional>
#include <string_view>

#include "model/scenario/reading.hh"

namespace skein {

// The key `lead` of [background].
void read_lead(Section& section, Background& background);
// What a lead would get wrong in the scenario, if anything.
std::optional<std::string_view> why_no_lead(const Scenario& scenario);
// Refuses that. Call it once all else is read.
void check_lead(Reading& reading);

}  // namespace skein
