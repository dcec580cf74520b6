#include "tools/cli/options.hh"

#include <fmt/format.h>

#include "base/remark.hh"

namespace skein {

LoadedScenario ScenarioOptions::load_and_warn() const {
  LoadedScenario loaded = load();
  print_warnings(loaded.scenario.warnings);
  return loaded;
}

void print_warnings(const std::vector<std::string>& warnings) {
  for (const std::string& warning : warnings) remark("skein: warning: {}\n", warning);
}

void add_scenario_options(CLI::App& app, ScenarioOptions& options, std::vector<std::string>* arms) {
  app.add_option("SCENARIO", options.file, "The scenario's TOML file")->required()->type_name("FILE");
  app.add_option("--set", options.overrides.sets, "Override one setting; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  app.add_option(
         "--scale", options.overrides.scale,
         "Study thinner or fatter links: multiply satellite, ISL and gateway rates, and synthetic traffic")
      ->type_name("K");
  const auto add_background = [&](const std::string& key, const char* type, const char* help) {
    app.add_option_function<std::string>(
           "--" + key,
           [&options, key](const std::string& value) { options.overrides.background[key] = value; }, help)
        ->type_name(type);
  };
  add_background("sample", "K",
                 "Run this share of the synthetic packets, each standing for 1/K, at true link rates");
  CLI::Option* const arm =
      arms != nullptr
          ? app.add_option("--arm", *arms, "Do only this one of the scenario's arms; repeatable")
          : app.add_option("--arm", options.overrides.arm, "Take the settings of one of the scenario's arms");
  arm->type_name("NAME")->allow_extra_args(false);
  arm->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
}

CLI::Option* add_cluster_option(CLI::App& app, std::filesystem::path& file) {
  return app.add_option("--cluster", file, "Use this cluster, not this machine alone")->type_name("FILE");
}

}  // namespace skein
