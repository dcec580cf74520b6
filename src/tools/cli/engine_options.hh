#pragma once

#include <CLI/CLI.hpp>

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
  app.add_option_function<std::string>(
         "--sync",
         [&options](const std::string& mode) {
           options.sync = mode == "exact" ? Sync::kExact : Sync::kLoose;
         },
         "Whether hosts always wait for each other; by default, exact unless it cannot keep pace")
      ->option_text("exact|loose")
      ->check(CLI::IsMember({"exact", "loose"}))
      ->excludes("--offline");
}

}  // namespace skein
