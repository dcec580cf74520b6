#include "model/placement/flow_walk.hh"

namespace skein {

std::vector<SampledFlow> sample_flows(const Demand& demand, uint32_t count) {
  std::vector<SampledFlow> samples;
  const double step = demand.packets_per_s() / count;
  double owed = step / 2;
  for (const Flow& flow : demand.flows()) {
    owed += flow.packets_per_s;
    if (owed < step) continue;
    const double shares = static_cast<double>(static_cast<int64_t>(owed / step)) * step;
    samples.push_back({flow, shares});
    owed -= shares;
  }
  return samples;
}

}  // namespace skein
