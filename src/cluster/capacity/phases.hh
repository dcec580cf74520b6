#pragma once

#include <vector>

#include "model/traffic/demand.hh"

namespace skein {

inline bool is_running(const Traffic& traffic, RunTime moment) {
  return traffic.start <= moment && moment < traffic.stop;
}

// A phase lasts from when a traffic entry starts until any stops, with no start between. Every link has its
// highest load in one of them. Returns when each begins: first the one with the most packets a second, and
// then the others, most bits a second first. A run with no traffic has one.
std::vector<RunTime> phase_starts(const Scenario& scenario, const Demand& demand);

}  // namespace skein
