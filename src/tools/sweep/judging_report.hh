#pragma once

#include "tools/sweep/attempts.hh"
#include "tools/sweep/checks.hh"

// The sections of sweep.html that say how its runs were judged. Each is empty if there is nothing to say.
namespace skein {

std::string checks_section(std::span<const Arm> arms, std::span<const CheckOutcome> outcomes);

// These take one entry for each of the plan's runs.
std::string attempts_section(const SweepPlan& plan, std::span<const Attempts> attempts);
// Notes for the top of the page, which lead to those sections.
std::string judging_notes(std::span<const RunFigures> figures, std::span<const Attempts> attempts,
                          std::span<const CheckOutcome> outcomes);

}  // namespace skein
