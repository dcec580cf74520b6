#pragma once

#include <vector>

#include "model/placement/flow_walk.hh"

namespace skein {

// What a packet costs a satellite's worker besides its hops, as multiples of a hop between satellites: at its
// first router, on going down to a gateway, and on going down to a terminal.
inline constexpr double kEntryCost = 0.8, kGatewayCost = 0.7, kDeliveryCost = 2;
// What one that changes host costs each of the two: its worker, and whichever threads carry its frame.
inline constexpr double kCrossingCost = 1.5, kCarryingCost = 2;

// What one packet costs at one step of its route, and whose worker pays.
struct StepWork {
  NodeId satellite = kNoNode;
  double hops = 0;
};

// A gateway's work falls on the next satellite, if there is one.
inline StepWork work_of_step(const Network& network, const Slot& slot, const FlowStep& step) {
  const NodeId next = step.link == kNoSuchLink ? kNoNode : slot.links[step.link].to;
  const double hops = step.hop == 0 ? 1 + kEntryCost : 1;
  if (!network.is_satellite(step.at)) return {next, hops};
  return {step.at, hops + (next == kNoNode ? kDeliveryCost : network.is_satellite(next) ? 0 : kGatewayCost)};
}

// For each traffic entry, the share of the slot for which it sends. Time after the run's end does not count.
std::vector<double> sending_shares(const Network& network, const Slot& slot);

// Predicts how much work each satellite will give its worker in a slot, by walking a sample of the flows
// along their routes. It only steers the balance: no packet's fate depends on it.
class LoadForecast {
 public:
  LoadForecast(const Network& network, const Demand& demand);

  // For each satellite, in hops a second, with its other work counted as the hops that would cost as much.
  std::vector<double> work_of_satellites(const Slot& slot, ColumnRange columns = {}) const;
  // The flows whose routes it reads.
  const std::vector<SampledFlow>& samples() const { return samples_; }

 private:
  const Network& network_;
  std::vector<SampledFlow> samples_;
};

}  // namespace skein
