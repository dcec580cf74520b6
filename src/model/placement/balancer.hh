#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/placement/plane_cut.hh"
#include "model/placement/relief.hh"

namespace skein {

// Says when the hosts' Pace calls for another cut of the planes. It does no I/O and reads no clock.
class Balancer {
 public:
  struct Advice {
    std::vector<double> speeds;     // Each host's. 0 for one that should have no satellites.
    std::vector<Laggard> relieved;  // Those of them that have some now.
  };

  Balancer(unsigned hosts, Circumstances circumstances);

  void note(HostId host, const Effort& effort);
  // For a move at this time. Until then hosts may be found slow, but their shares are not judged.
  void start_afresh(RunTime time);

  // If some host is short of time, or holds the others up. `working` are those of `hosts` with satellites.
  std::optional<Advice> take_advice(HostSet hosts, HostSet working);

 private:
  bool is_short_of_time(const Pace& pace, HostSet working) const;

  PaceMeter meter_;
  Circumstances circumstances_;
  std::vector<double> speeds_;  // As last measured, with satellites.
  std::optional<RunTime> coming_move_;
  size_t rest_ = 0;  // In spells.
};

// Another placement, if at these speeds it would clearly relieve the busiest host, or if a host with a speed
// of 0 has satellites.
std::optional<std::vector<HostId>> better_placement(const PlaneCutter& cutter,
                                                    std::span<const HostId> host_of,
                                                    std::span<const double> speeds);

}  // namespace skein
