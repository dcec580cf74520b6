#include "tools/sweep/earlier_runs.hh"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/files.hh"
#include "tools/sweep/sweep_plan.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

ScenarioBundle bundle_in(const fs::path& result) {
  ScenarioBundle bundle{{"scenario.toml", read_file(result / "scenario.toml")}};
  std::error_code no_inputs;
  for (const fs::path& file : fs::directory_iterator(result / "inputs", no_inputs))
    bundle[file.lexically_relative(result)] = read_file(file);
  return bundle;
}

}  // namespace

std::optional<std::string> present_name_of(const fs::path& result) {
  try {
    const bool offline = nlohmann::json::parse(read_file(result / "summary.json")).at("offline");
    const ScenarioBundle stored = bundle_in(result);
    const LoadedScenario as_run = resolve_bundle(stored);
    if (as_run.scenario.format == kScenarioFormat) return run_name(as_run, offline);
    const LoadedScenario present =
        resolve_bundle(stored, {.sets = {fmt::format("format={}", kScenarioFormat)}});
    // Since format 2, an earlier format warns wherever it reads a file differently.
    if (as_run.scenario.format < 2 || as_run.scenario.warnings != present.scenario.warnings)
      return std::nullopt;
    return run_name(present, offline);
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

}  // namespace skein
