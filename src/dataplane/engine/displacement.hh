#pragma once

#include <vector>

#include "model/topology/slot.hh"
#include "model/traffic/demand.hh"

namespace skein {

// Parking shifts traffic in time, which changes nothing while the traffic and its routes are steady. A packet
// is displaced if it is parked past a slot's start, or past the end of its own traffic. Each such packet can
// be lost in error, or make one other be lost or spared: journal/true-times.md.
class Displacement {
 public:
  Displacement(const Scenario& scenario, const Demand& demand);

  // For one that would reach its next router at `time`, in that slot, and has just noted its parking.
  bool is_displaced(const Identity& identity, RunTime time, const Slot& slot) const {
    if (time + slack_ >= slot.actual_end()) return true;
    const RunTime shifted = identity.born + identity.parkings() * slack_;
    if (shifted < first_end_) [[likely]]
      return false;
    const RunTime end = ends_[demand_.entry_of(identity.flow)];
    return shifted >= end && shifted - slack_ < end;
  }

 private:
  const Demand& demand_;
  Nanos slack_;
  std::vector<RunTime> ends_;  // Of each entry of traffic.
  RunTime first_end_ = kNever;
};

}  // namespace skein
