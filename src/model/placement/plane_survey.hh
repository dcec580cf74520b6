#pragma once

#include <span>
#include <vector>

#include "model/placement/load_forecast.hh"

namespace skein {

// What is needed to deal a sky's satellites out to hosts. It is the same on every host.
struct PlaneSurvey {
  // Both ways, between satellites a < b, whether by a link or through a gateway.
  struct Traffic {
    uint32_t a = 0, b = 0;
    double packets_per_s = 0;
  };
  // A link between two satellites, at its shortest in the run.
  struct Neighbours {
    uint32_t a = 0, b = 0;
    Nanos delay{0};
    bool cross_plane = false;
  };

  std::vector<uint32_t> plane_of;  // For each satellite.
  // For each slot and each satellite, in hops a second, if no packet changed host. No slot without traffic.
  std::vector<std::vector<double>> work;
  std::vector<Traffic> traffic;        // In the mean slot.
  std::vector<Neighbours> neighbours;  // The shortest first.
};

// The first epochs of some slots, spread over the time in which there is traffic: at most `most` of it, from
// `start` on. A longer or heavier run repays more of them.
std::vector<uint64_t> slots_to_survey(const Network& network, const Demand& demand, RunTime start = {},
                                      Nanos most = Nanos::max());

// In a sky with too few planes for `hosts`, arcs of planes stand for planes. Throws InputError if the route
// tables cannot fit in memory.
PlaneSurvey survey_planes(const Network& network, const Demand& demand, unsigned hosts,
                          std::span<const uint64_t> epochs, unsigned threads);

}  // namespace skein
