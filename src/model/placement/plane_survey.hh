#pragma once

#include <span>
#include <vector>

#include "model/traffic/demand.hh"

namespace skein {

// What a packet that changes host costs each of the two, in the hops of load_forecast.hh.
inline constexpr double kCrossingCost = 1.5;

// What is needed to deal a sky's planes out to hosts. It is the same on every host.
struct PlaneSurvey {
  // Both ways, between planes a < b, whether by a link or through a gateway.
  struct Traffic {
    uint32_t a = 0, b = 0;
    double packets_per_s = 0;
  };
  struct SlotLoad {
    std::vector<double> work;  // For each plane, in hops a second, if no packet changed host.
    std::vector<Traffic> traffic;
  };
  // The shortest link between two planes.
  struct Neighbours {
    uint32_t a = 0, b = 0;
    Nanos delay{0};
  };

  std::vector<uint32_t> plane_of;  // For each satellite.
  std::vector<uint32_t> sizes;     // For each plane.
  std::vector<SlotLoad> slots;     // None if there is no traffic.
  std::vector<Neighbours> neighbours;
};

// The first epochs of some slots, spread over the time in which there is traffic. A longer or heavier run
// repays more of them.
std::vector<uint64_t> slots_to_survey(const Network& network, const Demand& demand);

// In a sky with too few planes for `hosts`, arcs of planes stand for planes. Throws InputError if the route
// tables cannot fit in memory.
PlaneSurvey survey_planes(const Network& network, const Demand& demand, unsigned hosts,
                          std::span<const uint64_t> epochs, unsigned threads);

}  // namespace skein
