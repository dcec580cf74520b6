#include "model/placement/flow_walk.hh"

namespace skein {

std::vector<SampledFlow> sample_flows(const Demand& demand, uint32_t count, const std::vector<bool>& chosen) {
  const auto packets_per_s = [&](const Flow& flow) {
    return chosen.empty() || chosen[flow.entry] ? flow.packets_per_s : 0;
  };
  double total = 0;
  for (const std::span<const Flow> flows : demand.all_flows()) {
    for (const Flow& flow : flows) total += packets_per_s(flow);
  }
  std::vector<SampledFlow> samples;
  if (total == 0) return samples;
  const double step = total / count;
  double owed = step / 2;
  for (const std::span<const Flow> flows : demand.all_flows()) {
    for (const Flow& flow : flows) {
      owed += packets_per_s(flow);
      if (owed < step) continue;
      const double shares = static_cast<double>(static_cast<int64_t>(owed / step)) * step;
      SampledFlow& sample =
          samples.emplace_back(SampledFlow{flow, shares, static_cast<uint32_t>(&flow - flows.data())});
      if (flows.data() != demand.flows().data()) {
        const Connections& connections = demand.connections();
        sample.keeps_to_path =
            connections.keeps_to_path(connections.number_of({connections.first_of_entry(flow.entry)}));
      }
      owed -= shares;
    }
  }
  return samples;
}

}  // namespace skein
