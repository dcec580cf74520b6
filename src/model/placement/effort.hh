#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "base/time.hh"

namespace skein {

// The frames that a host has had from one peer. A frame's gap is from the sender's clock as it was made to
// the receiver's as it was taken. The clocks' offset cancels out of the two directions' sum.
struct Inflow {
  uint64_t frames = 0;
  uint64_t gaps_ns = 0;            // Their sum, which may wrap round.
  Nanos least_gap = Nanos::max();  // Since the last Effort.
  Nanos lookaheads{0};             // Their sum.
};

// What a host's engine has done since the run's start. Spans are wall time.
struct Effort {
  Nanos span{0};
  RunTime progress{};
  double work = 0;                 // In the hops of load_forecast.hh.
  Nanos busy{0};                   // For which its mean thread had work.
  Nanos holding{0};                // For which it waited for nothing but its own threads.
  Nanos stalled{0};                // For which it stood still by its own fault, in spells of over 2 ms.
  Nanos behind{0}, far_behind{0};  // For which it trailed the clock by over 1 ms, and by over 7 ms.
  Nanos longest_lag{0};
  Nanos least_lag{0};        // Since the last Effort.
  std::vector<Inflow> from;  // Each host.
  Nanos stolen{0};           // By the hypervisor, summed over the host's cores. The engine leaves it 0.
  // Where all hosts share a machine: for which some thread of its was waiting for a core. Likewise.
  Nanos crowded{0};
};

inline auto fields(Inflow& m) { return std::tie(m.frames, m.gaps_ns, m.least_gap, m.lookaheads); }
inline auto fields(Effort& m) {
  return std::tie(m.span, m.progress, m.work, m.busy, m.holding, m.stalled, m.behind, m.far_behind,
                  m.longest_lag, m.least_lag, m.from, m.stolen, m.crowded);
}

}  // namespace skein
