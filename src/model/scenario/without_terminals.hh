#pragma once

#include <algorithm>

#include "model/scenario/scenario.hh"

namespace skein {

// Without the synthetic terminals and traffic that change no endpoint's satellite or path. The groups stay,
// empty, since events name them.
inline Scenario without_terminals(Scenario scenario) {
  if (scenario.handover.policy == HandoverSettings::Policy::kCapacity)
    return scenario;  // Load turns antennas.
  scenario.traffic.clear();
  // A cell's members choose their satellite together, and `spread` draws by their numbers.
  if (scenario.handover.policy == HandoverSettings::Policy::kSpread &&
      std::ranges::any_of(scenario.cells, [](const Cell& cell) { return !cell.groups.empty(); }))
    return scenario;
  for (TerminalGroup& group : scenario.terminal_groups) {
    if (group.settings.cell) continue;
    group.count = 0;
    group.places.clear();
  }
  return scenario;
}

// The least that gives every endpoint the same satellites. Paths may differ.
Scenario for_endpoints_satellites(Scenario scenario);

}  // namespace skein
