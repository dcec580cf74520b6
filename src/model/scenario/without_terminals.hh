#pragma once

#include "model/scenario/scenario.hh"

namespace skein {

// With no synthetic terminals or traffic, which change no endpoint's satellite or path. The groups stay,
// empty, since events and cells name them.
inline Scenario without_terminals(Scenario scenario) {
  for (TerminalGroup& group : scenario.terminal_groups) {
    group.count = 0;
    group.places.clear();
  }
  scenario.traffic.clear();
  return scenario;
}

}  // namespace skein
