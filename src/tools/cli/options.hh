#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

#include "model/scenario/load.hh"

// Options that several commands share.
namespace skein {

struct ScenarioOptions {
  std::filesystem::path file;
  Overrides overrides;

  LoadedScenario load() const { return load_scenario(file, overrides); }
  // Also prints the scenario's warnings on stderr.
  LoadedScenario load_and_warn() const;
};

void print_warnings(const std::vector<std::string>& warnings);

// SCENARIO, --set, --scale and --arm. With `arms`, that takes several, and they go there.
void add_scenario_options(CLI::App& app, ScenarioOptions& options, std::vector<std::string>* arms = nullptr);
// --cluster FILE. `file` stays empty without it.
CLI::Option* add_cluster_option(CLI::App& app, std::filesystem::path& file);

}  // namespace skein
