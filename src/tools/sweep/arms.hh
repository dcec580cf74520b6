#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "tools/sweep/run_figures.hh"
#include "tools/sweep/sweep_plan.hh"

namespace skein {

// One choice of the scenario's arms and the varied settings.
struct Arm {
  std::string name;
  std::vector<std::string> values;             // One for each axis.
  std::map<uint64_t, const RunFigures*> runs;  // Those that count, by seed.
  std::map<uint64_t, const RunFigures*> all_runs;
  std::map<std::string, size_t> outcomes;  // Of all its runs.
  std::vector<std::string> left_out;       // Such as "seed 3 (late)".
  std::span<const MeasureCheck> checks;
  std::set<std::string> absent_endpoints;  // Those that only other arms have.
};

// `figures` has one for each of the plan's runs.
std::vector<Arm> arms_of(const SweepPlan& plan, std::span<const RunFigures> figures);

}  // namespace skein
