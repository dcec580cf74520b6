#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/placement/load_surveyor.hh"
#include "model/placement/placement.hh"

namespace skein {

// Offline, a cut is made for about this much of the run or of the wall clock, whichever lasts longer.
inline constexpr Nanos kBetweenCuts = std::chrono::milliseconds{1500};

// When the cut that follows one at `last` should hold: at a regular slot's start, unless that is far off. The
// run goes at `rate` times the clock's pace, and nothing can move before `soonest`.
RunTime next_cut_time(const Network& network, RunTime last, RunTime soonest, double rate);

// Cuts the sky again as its load moves on. For one thread at a time.
class Recutter {
 public:
  // The placement must have a cutter.
  Recutter(const Network& network, const Demand& demand, const Placement& placement)
      : network_(network), demand_(demand), cutter_(placement.cutter.value()), slots_(placement.surveyed) {}

  // For the load in that time.
  const PlaneCutter& cutter_for(RunTime from, RunTime until);
  // As it last was.
  const PlaneCutter& cutter() const { return cutter_; }

 private:
  const Network& network_;
  const Demand& demand_;
  PlaneCutter cutter_;
  std::vector<uint64_t> slots_;  // That it is for.
  std::optional<LoadSurveyor> surveyor_;
  PlaneSurvey survey_;
};

}  // namespace skein
