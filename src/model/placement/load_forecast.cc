#include "model/placement/load_forecast.hh"

#include <algorithm>
#include <utility>

namespace skein {
namespace {

constexpr uint32_t kSamples = 24'000;

}  // namespace

std::vector<double> sending_shares(const Network& network, const Slot& slot) {
  const RunTime end =
      std::max(std::min(slot.end, RunTime{network.scenario().duration}), slot.start + Nanos{1});
  std::vector<double> shares;
  for (const Traffic& entry : network.scenario().traffic) {
    const Nanos sending = std::min(entry.stop, end) - std::max(entry.start, slot.start);
    shares.push_back(std::max(to_seconds(sending), 0.0) / to_seconds(end - slot.start));
  }
  return shares;
}

LoadForecast::LoadForecast(const Network& network, const Demand& demand)
    : network_(network), samples_(sample_flows(demand, kSamples)) {}

std::vector<double> LoadForecast::work_of_satellites(const Slot& slot, ColumnRange columns) const {
  std::vector<double> work(network_.satellites());
  std::vector<NodeId> last_satellite(samples_.size(), kNoNode);
  const std::vector<double> sending = sending_shares(network_, slot);
  walk_flows(
      network_, slot, samples_,
      [&](const FlowStep& step) {
        const StepWork done = work_of_step(network_, slot, step);
        if (done.satellite == kNoNode) return;
        const SampledFlow& sample = samples_[step.sample];
        const double packets_per_s = sample.packets_per_s * sending[sample.flow.entry];
        const uint32_t here = index_of(done.satellite);
        work[here] += packets_per_s * done.hops;
        const NodeId before = std::exchange(last_satellite[step.sample], done.satellite);
        if (before == kNoNode || slot.host_of.empty() || slot.host_of[index_of(before)] == slot.host_of[here])
          return;
        for (const uint32_t end : {index_of(before), here}) work[end] += packets_per_s * kCrossingCost;
      },
      columns);
  return work;
}

}  // namespace skein
