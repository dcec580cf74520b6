#include "dataplane/peers/handoff.hh"

#include <algorithm>
#include <cmath>

#include "dataplane/scheduler/window.hh"

namespace skein {
namespace {

constexpr int64_t kHandoffKinds = 3;

}  // namespace

Nanos handoff_time(const Network& network) {
  std::vector<Vec3> positions;
  network.positions(0, positions);
  const double ground_m = equator_radius_m(network.scenario().earth);
  Nanos least = network.scenario().time.epoch - kWindow;
  for (const Vec3 position : positions) {
    if (is_flying(position))
      least = std::min(least, link_delay(std::sqrt(dot(position, position)) - ground_m));
  }
  return least / kWindow * kWindow;
}

// A frame takes any time of birth that is before the crossing's time.
Crossing Handoff::to_crossing(RunTime due, uint32_t flow, NodeId satellite) const {
  return {due, run_time(-(value.count() * kHandoffKinds + index_of(kind))), flow, index_of(satellite), 0};
}

Handoff Handoff::from(const Crossing& crossing) {
  const int64_t both = -to_ns(crossing.born);
  return {static_cast<Kind>(both % kHandoffKinds), Nanos{both / kHandoffKinds}};
}

}  // namespace skein
