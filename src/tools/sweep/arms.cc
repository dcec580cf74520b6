#include "tools/sweep/arms.hh"

#include <fmt/format.h>

namespace skein {

std::vector<Arm> arms_of(const SweepPlan& plan, std::span<const RunFigures> figures) {
  std::vector<Arm> arms;
  std::map<std::vector<std::string>, size_t> places;
  for (size_t at = 0; at < figures.size(); ++at) {
    const PlannedRun& run = plan.runs()[at];
    const auto [place, is_new] = places.emplace(run.values, arms.size());
    if (is_new)
      arms.push_back({.name = run.values.empty() ? "all runs" : fmt::to_string(fmt::join(run.values, ", ")),
                      .values = run.values,
                      .checks = run.study->checks,
                      .absent_endpoints = *run.absent_endpoints});
    Arm& arm = arms[place->second];
    arm.all_runs[run.seed] = &figures[at];
    ++arm.outcomes[figures[at].outcome()];
    if (figures[at].counts()) {
      arm.runs[run.seed] = &figures[at];
    } else {
      arm.left_out.push_back(fmt::format("seed {} ({})", run.seed, figures[at].outcome()));
    }
  }
  return arms;
}

}  // namespace skein
