#pragma once

#include <array>

#include "base/ids.hh"
#include "base/time.hh"

namespace skein {

// Who kept one host's engine waiting through one second of run time. The engine waits while its hindmost
// worker is more than half of kLateAfter behind the clock; offline it always does. Each such moment has one
// cause.
struct Waits {
  RunTime time{};  // The end of that second.
  Nanos span{0};   // How long the host took over it.

  Nanos for_workers{0};  // Nothing stood in the way: the host's threads had too much to do, or were not run.
  Nanos for_edge{0};
  Nanos for_link_state{0};
  std::array<Nanos, kMaxHosts> for_peer{};

  Nanos behind{0};  // How long it was more than kLateAfter behind the clock.
  // The share of `span` for which the scheduler's threads had work.
  double busiest_load = 0, mean_load = 0;
};

}  // namespace skein
