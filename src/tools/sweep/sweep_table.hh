#pragma once

#include <span>

#include "tools/sweep/attempts.hh"
#include "tools/sweep/checks.hh"
#include "tools/sweep/comparison.hh"

namespace skein {

// These take one RunFigures for each of the plan's runs.
std::string table_as_csv(const SweepPlan& plan, std::span<const RunFigures> figures);
// A row for each run and measure.
std::string values_as_csv(const SweepPlan& plan, std::span<const RunFigures> figures);
// The main figures only, in aligned columns, without those that no run has.
std::string table_as_text(const SweepPlan& plan, std::span<const RunFigures> figures);

// A row for each measure and arm.
std::string means_as_csv(const SweepPlan& plan, std::span<const Arm> arms,
                         std::span<const ComparedSubject> subjects);

// A row for each try. It takes one entry for each of the plan's runs.
std::string attempts_as_csv(const SweepPlan& plan, std::span<const Attempts> attempts);

std::string checks_as_csv(const SweepPlan& plan, std::span<const Arm> arms,
                          std::span<const CheckOutcome> outcomes);
// The first few that failed, and a count. Empty if there are no outcomes.
std::string checks_as_text(std::span<const Arm> arms, std::span<const CheckOutcome> outcomes);

}  // namespace skein
