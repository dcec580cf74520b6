#pragma once

#include <span>
#include <vector>

#include "model/placement/plane_cut.hh"

namespace skein {

// What holds a run's hosts back.
struct Strain {
  double busy = 0;               // The share of its time that a host needs for a fair share of the work.
  Nanos trip{0};                 // From one host's progress until another acts on it.
  Nanos slack{0};                // It adds to every lookahead.
  bool uses_every_host = false;  // However long they must then wait for each other.
};

struct ChosenCut {
  std::vector<HostId> host_of;  // For each satellite.
  PlaneCutter for_moves;
};

// No cut gives more lookahead than the way through a gateway does, which is about this.
inline constexpr Nanos kThroughGateway = std::chrono::microseconds{5500};

// The shortest link that is cut, or kThroughGateway if that is less.
Nanos lookahead_of(const PlaneSurvey& survey, std::span<const HostId> host_of);

// Hosts wait for each other by the shortest link that is cut, and to cut only long links can cost balance and
// crossings. This takes the cut at which the run should be fastest: of planes or rows, or with slack by
// traffic. Every host gets satellites, unless that is not asked for and the hosts could then never keep up
// with the clock. The sky must have a satellite.
ChosenCut choose_cut(const PlaneSurvey& survey, std::span<const double> speeds, Strain strain);

}  // namespace skein
