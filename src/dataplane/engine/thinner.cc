#include "dataplane/engine/thinner.hh"

#include "base/random.hh"

namespace skein {

// Which packets are past cannot be foreseen, so the usual ones are sorted without a branch.
std::span<Packet> Thinner::thin(std::span<Packet> due, RunTime window_start, const WholeFlows& whole,
                                size_t overrun) {
  if (kept_.size() < due.size() + overrun) {
    kept_.resize(2 * due.size() + overrun);
    ended_.resize(kept_.size());
  }
  const auto below = static_cast<uint64_t>(0x1p64 / demand_.sample_weight());
  const bool has_whole_entries = demand_.has_whole_entries();
  Packet *kept = kept_.data(), *ended = ended_.data();
  uint64_t hops = 0;
  for (Packet& packet : due) {
    const Course course = packet.course;
    bool is_past = course.is_oversize() & !course.is_real() & (packet.plain_bytes() != 0) & whole.is_past(course);
    if (has_whole_entries && is_past) [[unlikely]]
      is_past = demand_.is_sampled(pools_.buffers[packet.buffer()].flow);
    const uint64_t time_ns = to_ns(window_start) + course.offset_ns();
    if (is_past & (mix(time_ns * kGoldenStep + index_of(course.node())) < below)) [[unlikely]] {
      pools_.buffers[packet.buffer()].word &= ~Identity::kWhole;
      packet.course.clear_oversize();
      is_past = false;
    }
    *kept = packet.with(packet.course);
    *ended = std::move(packet);
    kept += is_past ? 0 : 1;
    ended += is_past ? 1 : 0;
    hops += is_past ? course.hops() : 0;
  }
  fates_.deliver({ended_.data(), ended}, {.hops = hops});
  return {kept_.data(), kept};
}

}  // namespace skein
