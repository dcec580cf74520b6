#include "model/link/least_delay.hh"

#include <algorithm>

#include "model/topology/epoch.hh"

namespace skein {

Nanos least_ground_delay(const Network& network, Nanos most, double altitude_m) {
  constexpr double kFarthestM = 1e9;
  const Scenario& scenario = network.scenario();
  const double radius_m = network.constellation().least_radius_m(
      scenario.time.orbit_time(RunTime{}), scenario.time.orbit_time(RunTime{scenario.duration}));
  const double height_m = radius_m - equator_radius_m(scenario.earth) - altitude_m;
  return std::min(most, link_delay(std::clamp(height_m, 0.0, kFarthestM)));
}

Nanos least_access_delay(const Scenario& scenario) {
  Nanos least = scenario.terminal_groups.empty() ? Nanos{0} : Nanos::max();
  for (const TerminalGroup& group : scenario.terminal_groups)
    least = std::min(least, group.settings.access_delay);
  return least;
}

}  // namespace skein
