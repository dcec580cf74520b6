#pragma once

#include "model/scenario/load.hh"
#include "support/source_folder.hh"

namespace skein {

inline Scenario halyard(std::vector<std::string> sets = {}) {
  return load_scenario(source_folder() + "/examples/halyard/halyard.toml", {std::move(sets)}).scenario;
}

// 42,000 satellites, 4 million terminals, and a gateway in each of the 3,000 largest cities.
inline Scenario grown() {
  Scenario scenario = halyard();
  for (ShellSpec& shell : scenario.shells) {
    shell.planes *= 2;
    shell.per_plane = (shell.per_plane * 7 + 2) / 4;
  }
  TerminalGroup& users = scenario.terminal_groups.front();
  users.count = 4'000'000;
  while (scenario.gateways.size() < 3000) {
    scenario.gateways.push_back({"city-" + std::to_string(scenario.gateways.size()),
                                 users.places[scenario.gateways.size() - 300].place});
  }
  return scenario;
}

}  // namespace skein
