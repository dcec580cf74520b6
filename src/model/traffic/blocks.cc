#include "model/traffic/blocks.hh"

#include "model/scenario/peak_load.hh"

namespace skein {

// Long blocks look at each flow less often. But a worker draws a flow's block without a break, so the busiest
// flow's must stay short.
Blocks::Blocks(const Scenario& scenario, const Demand& demand, const Sources& sources)
    : epoch_(scenario.time.epoch) {
  constexpr double kLongestMs = 50;
  constexpr double kMostPacketsOfAFlow = 16'000;
  double busiest = 1;
  for (const Flow& flow : sources.flows()) busiest = std::max(busiest, sources.peak_packets_per_s(flow));
  // Nor are a terminal's flows parted, and a matrix can give it thousands.
  const std::span<const Flow> flows = sources.flows();
  for (size_t at = 0; at < flows.size() && demand.is_from_terminal(flows[at]);) {
    PeakLoad load;
    for (const NodeId sender = flows[at].from; at < flows.size() && flows[at].from == sender; ++at)
      load.add(scenario.traffic[flows[at].entry], flows[at].packets_per_s);
    busiest = std::max(busiest, load.peak_of_matrices());
  }
  const double length_ms = std::clamp(1e3 * kMostPacketsOfAFlow / busiest, 1.0, kLongestMs);
  length_ = std::min<Nanos>(epoch_, std::chrono::milliseconds{static_cast<int64_t>(length_ms)});
}

Block Blocks::operator[](uint64_t number) const {
  const int64_t per_epoch = (epoch_ + length_ - Nanos{1}) / length_;
  const RunTime epoch_start{epoch_ * (static_cast<int64_t>(number) / per_epoch)};
  const RunTime start = epoch_start + length_ * (static_cast<int64_t>(number) % per_epoch);
  return {start, std::min(start + length_, epoch_start + epoch_)};
}

}  // namespace skein
