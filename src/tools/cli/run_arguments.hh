#pragma once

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
    view.add_to(app);
    app.add_option("--packets", packets, "With --offline: a table of real packets for the endpoints to send")
        ->type_name("FILE")
        ->check(CLI::ExistingFile)
        ->needs("--offline");
  }

  ScenarioOptions scenario;
  std::filesystem::path out, packets;
  HostChoice hosts;
  RunOptions options;
  bool strict = false;
  ViewOptions view;
};

}  // namespace skein
