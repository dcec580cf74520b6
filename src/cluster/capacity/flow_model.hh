#pragma once

#include <vector>

#include "cluster/capacity/bucket_load.hh"
#include "cluster/capacity/link_gaps.hh"
#include "model/placement/flow_walk.hh"
#include "model/placement/placement.hh"
#include "model/topology/epoch.hh"

namespace skein {

// Synthetic packets a second, by what becomes of them.
struct FlowTotals {
  double offered = 0, delivered = 0, queue_full = 0, no_link = 0;
  double full_at_terminals = 0;  // The part of `queue_full` that terminals' own links and cells drop.
  double hops = 0;
  // Sums over a second's delivered packets. Propagation includes fixed delays.
  double propagation_s = 0, wait_s = 0;
  double managed_wait_s = 0;  // The part of `wait_s` that is in managed queues, were they tail drop.
  double turn_s = 0;          // The time between two turns in full cells, by which `wait_s` may be off.
  double queued = 0;          // Packets in queues at any moment, with those that will be dropped further on.
  double long_queued = 0;     // The part of `queued` that terminals' LongQueues have.
  double long_entries = 0;    // How many join those in a second.
  double held = 0, long_held = 0;  // The same two for the most that outages hold, which are not in `queued`.
  double in_cells = 0;             // The most packets that cells hold, which are not in `queued`.
  double piling_in_cells = 0;      // How many more they hold each second, at first.
  double queued_s = 0;             // The sum of those packets' waits, at routers only.
  double queues = 0;               // How many of the routers' buckets have one.

  void add(const FlowTotals& other, double weight);
};

// What one satellite's worker does in a second.
struct SatelliteWorkload {
  double hops = 0;  // With its other work, as in load_forecast.hh.
  double crossings_out = 0, crossings_in = 0;
};

struct EpochLoad {
  FlowTotals totals;
  std::vector<SatelliteWorkload> workloads;
  std::vector<double> satellite_bps, link_bps;  // Offered to each bucket.
};

// Treats synthetic traffic as a fluid, to predict a run without forwarding a packet.
class FlowModel {
 public:
  // Models the traffic entries that are running at `moment`, from about `samples` flows.
  FlowModel(const Network& network, const Demand& demand, RunTime moment, uint32_t samples);

  // The buckets that each sampled flow passes in one slot. They are numbered: satellites, then links.
  struct Routes {
    struct Route {
      uint32_t first = 0, count = 0;  // In `buckets`.
      bool arrives = false;
    };
    std::vector<SampledFlow> samples;  // Each with this slot's gateway.
    std::vector<Route> of_sample;
    std::vector<uint32_t> buckets;
    std::optional<LinkGaps> gaps;
  };
  // Adds the flows that are bound for `columns`.
  void trace(const Slot& slot, ColumnRange columns, Routes& routes) const;

  // Requires that every column of the epoch's slot has been traced.
  EpochLoad load(const Epoch& epoch, const Routes& routes, const Placement& placement) const;

 private:
  class Solver;

  void split_by_packet(uint32_t most_samples);
  // The load of `packets_per_s` in flows like this one.
  BucketLoad load_of(const Flow& flow, double packets_per_s) const;
  // A terminal's link carries too few flows for a sample to tell its load, so this counts every flow.
  std::vector<BucketLoad> terminal_loads(Direction direction) const;

  const Network& network_;
  const Demand& demand_;
  std::vector<bool> is_running_;     // For each traffic entry.
  std::vector<double> packet_bits_;  // The same.
  std::vector<SampledFlow> samples_;
};

}  // namespace skein
