#include "cluster/capacity/sample_advice.hh"

#include <fmt/format.h>

#include <cmath>

#include "cluster/capacity/amounts.hh"

namespace skein {

SampleAdvice::SampleAdvice(const Network& network, const Demand& demand, double headroom) {
  const double share = share_for_sample(network, demand), present = network.scenario().background.sample;
  if (share == 0) return;
  // In units of the whole load's work.
  const double room = headroom * (share * present + 1 - share);
  const auto sample_for = [&](double work) { return (work - (1 - share)) / share; };
  const LeastSample least = least_sample(network, demand);
  if (least.rounded() >= 1) {
    obstacle = fmt::format("with any sample, {}", least.why);
  } else if (sample_for(room) < least.rounded()) {
    obstacle = fmt::format("even the least sample, {:g}, is too much", least.rounded());
  } else {
    // Nothing foresees the work of real packets, or of the applications.
    const double margin = network.scenario().apps.empty() ? 0.8 : 0.4;
    sample = std::max(least.rounded(), down_to_two_figures(std::max(sample_for(margin * room), 0.0)));
  }
}

double usual_sampled_bytes(const Scenario& scenario) {
  double sum = 0, all_bps = 0;
  for (const Traffic& traffic : scenario.traffic) {
    if (!traffic.can_be_sampled) continue;
    all_bps += traffic.rate_bps;
    for (const SizeShare& size : traffic.sizes)
      sum += traffic.rate_bps * size.share * size.bytes * size.bytes / mean_packet_bytes(traffic);
  }
  return all_bps > 0 ? sum / all_bps : 0;
}

// Lumps make an M/D/1 queue, of whose backlog the last stretch has been sent in idle time: see Lump. A bucket
// that is offered more than its rate is full either way, and none stays close to that rate for long.
double wait_for_lumps_s(double load, double packet_s, double sample) {
  constexpr double kFullest = 0.98;
  if (load <= 0 || load > 1) return 0;
  load = std::min(load, kFullest);
  const double lump_s = packet_s / sample, others_s = lump_s - packet_s, lumps_per_s = load / lump_s;
  const double spared_s = others_s - (1 - load) * std::expm1(lumps_per_s * others_s) / lumps_per_s;
  return std::max(load / (2 * (1 - load)) * others_s - spared_s, 0.0);
}

}  // namespace skein
