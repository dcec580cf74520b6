#include "model/placement/load_forecast.hh"

#include <utility>

namespace skein {
namespace {

constexpr uint32_t kSamples = 24'000;

}  // namespace

LoadForecast::LoadForecast(const Network& network, const Demand& demand)
    : network_(network), samples_(sample_flows(demand, kSamples)) {}

std::vector<double> LoadForecast::work_of_satellites(const Slot& slot, ColumnRange columns) const {
  std::vector<double> work(network_.satellites());
  std::vector<NodeId> last_satellite(samples_.size(), kNoNode);
  walk_flows(
      network_, slot, samples_,
      [&](const FlowStep& step) {
        const StepWork done = work_of_step(network_, slot, step);
        if (done.satellite == kNoNode) return;
        const double packets_per_s = samples_[step.sample].packets_per_s;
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
