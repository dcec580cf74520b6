#include "cluster/capacity/phases.hh"

#include <algorithm>
#include <set>

namespace skein {

std::vector<RunTime> phase_starts(const Scenario& scenario, const Demand& demand) {
  std::set<RunTime> starts, stops{kNever};
  std::vector<double> packet_bits, rates_bps;
  for (const Traffic& traffic : scenario.traffic) {
    rates_bps.push_back(traffic.rate_bps);
    packet_bits.push_back(8 * mean_lump_bytes(scenario, traffic));
    if (traffic.start >= std::min(traffic.stop, RunTime{scenario.duration})) continue;
    starts.insert(traffic.start);
    stops.insert(traffic.stop);
  }
  if (starts.empty()) return {RunTime{}};
  const std::span<const Flow> forecast = demand.all_flows().back();
  for (const Flow& flow : forecast) rates_bps[flow.entry] += flow.packets_per_s * packet_bits[flow.entry];

  struct Offer {
    RunTime start{};
    double packets_per_s = 0, bps = 0;
  };
  std::vector<Offer> offers;
  for (const RunTime start : starts) {
    const auto next = starts.upper_bound(start);
    if (next != starts.end() && *next < *stops.upper_bound(start)) continue;
    Offer& offer = offers.emplace_back(Offer{start});
    for (size_t entry = 0; entry < scenario.traffic.size(); ++entry) {
      const double bps = is_running(scenario.traffic[entry], start) ? rates_bps[entry] : 0;
      offer.packets_per_s += bps / packet_bits[entry];
      offer.bps += bps;
    }
  }
  const auto busiest = std::ranges::max_element(offers, {}, &Offer::packets_per_s);
  std::rotate(offers.begin(), busiest, busiest + 1);
  std::ranges::stable_sort(offers.begin() + 1, offers.end(), std::greater{}, &Offer::bps);
  std::vector<RunTime> times(offers.size());
  std::ranges::transform(offers, times.begin(), &Offer::start);
  return times;
}

}  // namespace skein
