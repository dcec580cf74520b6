#include "tools/sweep/earlier_runs.hh"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "model/scenario/migration.hh"
#include "results/merge/change_log.hh"
#include "results/report/report_data.hh"
#include "results/report/result_scenario.hh"
#include "tools/sweep/sweep_plan.hh"

namespace skein {

std::vector<std::string> present_names_of(const std::filesystem::path& result) {
  std::vector<std::string> names;
  try {
    const bool offline = read_summary(result).at("offline");
    ScenarioBundle stored = bundle_of_result(result);
    std::string& text = stored.at("scenario.toml");
    text.resize(std::min(text.find(kChangesHeading), text.size()));
    const LoadedScenario as_run = resolve_bundle(stored);
    names.push_back(run_name(as_run, offline));
    if (!warns_of_each_difference(as_run.scenario.format)) return names;
    for (int format = as_run.scenario.format + 1; format <= kScenarioFormat; ++format) {
      const LoadedScenario later = resolve_bundle(stored, {.sets = {fmt::format("format={}", format)}});
      if (later.scenario.warnings == as_run.scenario.warnings) names.push_back(run_name(later, offline));
    }
  } catch (const std::exception& error) {
    spdlog::debug("{} has no further name: {}", result.string(), error.what());
  }
  return names;
}

}  // namespace skein
