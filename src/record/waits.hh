#pragma once

#include <array>

#include "base/ids.hh"
#include "base/time.hh"

namespace skein {

// Who kept one host's engine waiting through one second of run time. The engine waits while its hindmost
// worker is more than half of kLateAfter behind the clock; offline it always does. Each such moment has one
// cause.
struct Waits {
  // A thread that is this busy on average has no slack in its worse moments.
  static constexpr double kFullLoad = 0.85;

  RunTime time{};  // The end of that second.
  Nanos span{0};   // How long the host took over it.

  Nanos for_workers{0};  // Nothing stood in the way: the host's threads had too much to do, or were not run.
  Nanos for_edge{0};
  Nanos for_link_state{0};
  std::array<Nanos, kMaxHosts> for_peer{};

  Nanos behind{0};  // How long it was more than kLateAfter behind the clock.
  // The share of `span` for which the scheduler's threads ran with work in hand. A wait for a core is no
  // load.
  double busiest_load = 0, mean_load = 0;
  double task_load = 0;  // Of `mean_load`, what went on tasks: frames, and the edge.
  Nanos stolen{0};       // By the hypervisor, summed over the host's cores. The engine leaves it 0.
  Nanos crowded{0};      // How long applications kept its threads from their cores, summed. Likewise.
  Nanos self_made{0};    // Of `for_workers`, what no absence of its threads explains. 0 if not measured.
  Nanos stolen_from_threads{0};  // Of `stolen`, the most that the scheduler's threads can have lost.
  // How long those threads were off their cores in stretches that can make a packet late, summed, and for how
  // much of that other threads had the cores. `threads` is 0 if these were not measured.
  Nanos absent{0}, queued{0};
  uint32_t threads = 0;
  // The least by which the background was ahead of the clock, if it has a lead. Negative once that is used
  // up.
  Nanos lead_left = Nanos::max();

  int64_t second() const { return to_ns(time - Nanos{1}) / std::nano::den; }
  bool has_lead() const { return lead_left != Nanos::max(); }
  bool is_full() const { return busiest_load >= kFullLoad; }
  Nanos for_itself() const { return for_workers + for_edge + for_link_state; }
  Nanos for_peers() const;
  Nanos in_all() const { return for_itself() + for_peers(); }
  // The same, with the waits shrunk alike until they add up to `behind`.
  Waits while_behind() const;
  // Loads become means over the whole span.
  Waits& operator+=(const Waits& later);
};

}  // namespace skein
