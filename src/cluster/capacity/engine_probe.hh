#pragma once

#include "base/cores.hh"
#include "base/time.hh"
#include "model/scenario/load.hh"

namespace skein {

struct EngineSpeed {
  unsigned workers = 0;
  double hop_ns = 0;  // For HostRoom.
  // The load that those workers can keep in time, with traffic like that which was timed.
  double packets_per_s = 0, hops_per_s = 0;
  bool was_disturbed = false;  // Other work had the cores, so the speed says little about the machine.
};

// A large built-in scenario, which loads one worker.
ScenarioBundle probe_bundle();

// Runs the engine unpaced on that scenario, with as many workers as a run could have on `cores`,
// or on this machine if there are none. Takes a few seconds more than `duration`.
EngineSpeed measure_engine(const Cores& cores, Nanos duration);

}  // namespace skein
