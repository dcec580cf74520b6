#pragma once

#include <string>
#include <vector>

#include "model/scenario/traced_rates.hh"
#include "model/topology/epoch.hh"

namespace skein {

// The way that a packet would take through one epoch, if it met no queue.
struct Path {
  std::vector<NodeId> nodes;  // Both ends included. Empty if there is no way.
  std::string why_not;        // Then, the reason, for a user.
  Nanos delay{0};             // Propagation and fixed delays, or its ends' traced delays if longer.
  double rate_bps = 0;        // Of its slowest bucket. 0 if it passes none.
  // Where an end's rate follows a trace, `rate_bps` has the epoch's mean. These give it at any moment.
  struct TracedEnd {
    std::optional<TracedRates> rates;
    double cell_bps = 0;      // 0 if it is in no cell.
    int64_t burst_bytes = 0;  // Only in a cell.
  };
  std::vector<TracedEnd> traced_rates;
  double untraced_bps = 0;  // Of the slowest of the other buckets.
  // An end has no rate, or loses every packet, all through the epoch.
  bool is_silent = false;
  std::vector<StepSeries> timed_losses;  // By traces and obstructions, which may silence part of the epoch.
  // An end that is in an outage at the epoch's start has its link back at this time.
  RunTime opens{};
};

// Whether a traced loss is 100% all through that time.
bool loses_all(const StepSeries& loss, RunTime from, RunTime to);

// Each end is a gateway, an endpoint or a synthetic terminal, and they differ. The epoch must have routes to
// `to`.
Path trace_path(const Network& network, const Epoch& epoch, NodeId from, NodeId to);

}  // namespace skein
