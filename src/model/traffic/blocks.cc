#include "model/traffic/blocks.hh"

namespace skein {

// Long blocks look at each flow less often. But a worker draws a flow's block without a break, so the busiest
// flow's must stay short.
Blocks::Blocks(const Scenario& scenario, const Demand& demand, const Sources& sources)
    : epoch_(scenario.time.epoch) {
  constexpr double kLongestMs = 50;
  constexpr double kMostPacketsOfAFlow = 16'000;
  double busiest = 1;
  for (const Flow& flow : demand.flows()) busiest = std::max(busiest, sources.peak_packets_per_s(flow));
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
