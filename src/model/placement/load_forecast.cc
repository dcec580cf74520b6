#include "model/placement/load_forecast.hh"

namespace skein {
namespace {

constexpr uint32_t kSamples = 24'000;

}  // namespace

LoadForecast::LoadForecast(const Network& network, const Demand& demand)
    : network_(network), samples_(sample_flows(demand, kSamples)) {}

std::vector<double> LoadForecast::work_of_satellites(const Slot& slot, ColumnRange columns) const {
  std::vector<double> work(network_.satellites());
  walk_flows(
      network_, slot, samples_,
      [&](const FlowStep& step) {
        const StepWork done = work_of_step(network_, slot, step);
        if (done.satellite != kNoNode)
          work[index_of(done.satellite)] += samples_[step.sample].packets_per_s * done.hops;
      },
      columns);
  return work;
}

}  // namespace skein
