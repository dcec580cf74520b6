#pragma once

#include <string>
#include <vector>

#include "cluster/capacity/pair_loads.hh"
#include "model/timeline/build_ahead.hh"

namespace skein {

// Each is the share of the time in which a node has a satellite.
struct Coverage {
  std::vector<double> groups;               // The mean over each group's terminals.
  std::vector<double> gateways, endpoints;  // A server has its gateway's.
  // Not coverage, but alike: the share of the time that outages take, on average and for each endpoint.
  std::vector<double> group_outages, endpoint_outages;
};

// The first time that an endpoint has a link, but no route from the scenario's first endpoint.
struct MissingRoute {
  NodeId from = kNoNode, to = kNoNode;
  RunTime time{};
  std::string reason;
};

// What becomes of the traffic that runs from `start`.
struct Phase {
  RunTime start{};
  FlowTotals flows;
};

// What becomes of the peak's traffic while an event slows or delays it.
struct Fade {
  RunTime start{}, end{};
  FlowTotals flows;
};

// What a scenario's first slots are like, under each phase of its traffic.
struct Survey {
  // The one with the most packets.
  const Phase& peak() const { return phases.front(); }

  uint32_t slots = 0;
  RunTime end{};               // Of the last slot, or of the run.
  std::vector<Phase> phases;   // In the order of phase_starts().
  size_t phases_left_out = 0;  // The last of those, if there are too many to model.
  std::vector<Fade> fades;     // The deepest few, at any time of the run.
  Coverage coverage;
  std::vector<MissingRoute> missing_routes;  // The first few.
  // Fullest first, each at its worst.
  std::vector<HotSpot> links, satellites;
  std::vector<PairLoad> pairs;                            // None if there is no synthetic traffic.
  std::vector<std::vector<SatelliteWorkload>> workloads;  // For each slot, at the peak.
  SlotSize largest_slot;
  // Processor time that link state takes for each second of the run, as measured here.
  double link_state_cores = 0;
};

struct SurveyEffort {
  uint32_t slots = 0, samples = 0;
};
inline constexpr SurveyEffort kThoroughSurvey{8, 200'000}, kQuickSurvey{1, 20'000};

// Of every thread, since a large table is shared out.
double process_cpu_s();

// Throws InputError if the route tables cannot fit in memory, though it holds only part of one itself.
Survey survey(const Network& network, const Demand& demand, const Placement& placement, SurveyEffort effort);

}  // namespace skein
