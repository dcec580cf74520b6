#pragma once

#include "base/remark.hh"
#include "model/scenario/replayed.hh"
#include "tools/cli/engine_options.hh"
#include "tools/cli/host_choice.hh"
#include "tools/cli/options.hh"
#include "tools/cli/view_options.hh"

namespace skein {

// The command line of `run`, which `check` takes too.
struct RunArguments {
  explicit RunArguments(CLI::App& app) {
    add_scenario_options(app, scenario);
    app.add_option("--out", out, "Also write the result's files there")->type_name("DIR");
    hosts.add_to(app);
    add_engine_options(app, options);
    add_strict_option(app, strict);
    app.add_flag("--unchecked", unchecked,
                 "With a sample, a lead or slack: do not check the run against the exact model");
    view.add_to(app);
    app.add_option("--packets", packets, "With --offline: a table of real packets for the endpoints to send")
        ->type_name("FILE")
        ->check(CLI::ExistingFile)
        ->needs("--offline");
  }

  // Offline with no real packets, the check against the exact model is the whole answer.
  void leave_only_the_check(LoadedScenario& loaded) const {
    if (!options.offline || !packets.empty() || unchecked || loaded.scenario.background.is_exact()) return;
    remark(
        "skein: offline and with no real packets, only the exact model runs; --unchecked keeps the sample, "
        "lead or slack\n");
    loaded = resolve_bundle(with_exact_background(std::move(loaded.bundle)));
  }

  ScenarioOptions scenario;
  std::filesystem::path out, packets;
  HostChoice hosts;
  RunOptions options;
  bool strict = false, unchecked = false;
  ViewOptions view;
};

}  // namespace skein
