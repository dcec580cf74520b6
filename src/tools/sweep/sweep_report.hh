#pragma once

#include <span>
#include <string>

#include "tools/sweep/attempts.hh"
#include "tools/sweep/checks.hh"
#include "tools/sweep/comparison.hh"

namespace skein {

// sweep.html, which compares the arms over their seeds. It takes one RunFigures for each of the plan's runs.
std::string sweep_report(const SweepPlan& plan, std::span<const RunFigures> figures,
                         std::span<const Arm> arms, std::span<const ComparedSubject> subjects,
                         std::span<const Attempts> attempts, std::span<const CheckOutcome> checks);

}  // namespace skein
