#pragma once

#include <CLI/CLI.hpp>

#include "base/errors.hh"
#include "tools/cli/whole_number.hh"
#include "tools/client/launch.hh"

namespace skein {

// --cores and --workers.
inline void add_core_options(CLI::App& app, RunOptions& options) {
  app.add_option_function<std::string>(
         "--cores", [&options](const std::string& list) { options.cores = parse_cores(list); },
         "Keep the emulator on these cores, and applications on the others")
      ->type_name("0-15");
  app.add_option("--workers", options.workers,
                 "Forwarding threads on each host; by default, sized to the load")
      ->type_name("N")
      ->transform(whole_number(1, 64));
}

inline void add_strict_option(CLI::App& app, bool& strict) {
  app.add_flag("--strict", strict, "Take a `usable` run for `late`");
}

// --cores, --workers, --offline, --no-moves and --sync.
inline void add_engine_options(CLI::App& app, RunOptions& options) {
  add_core_options(app, options);
  app.add_flag("--offline", options.offline, "No applications and no pacing: as fast as it goes");
  app.add_flag("--no-moves", options.no_moves,
               "Give every host satellites and leave them there, however slow");
  // Earlier releases had two orders.
  const auto take_order = [](const std::string& order) {
    if (order == "exact") return;
    throw InputError(
        "--sync: loose order is gone, and hosts always wait for each other. Leave the option out. To keep "
        "stalls from real packets, set background.lead: see docs/background.md");
  };
  app.add_option_function<std::string>("--sync", take_order)
      ->group("")
      ->check(CLI::IsMember({"exact", "loose"}))
      ->excludes("--offline");
}

}  // namespace skein
