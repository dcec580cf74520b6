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
    const bool is_whole = course.is_oversize(), is_real = course.is_real(), is_noted = whole.is_past(course);
    bool is_past = is_whole & is_noted & !is_real & (packet.plain_bytes() != 0);
    if (has_whole_entries && is_past) [[unlikely]]
      is_past = demand_.is_sampled(pools_.buffers[packet.buffer()].flow);
    const uint64_t time_ns = to_ns(window_start) + course.offset_ns();
    const bool is_drawn = mix(time_ns * kGoldenStep + index_of(course.node())) < below;
    if (is_past & is_drawn) [[unlikely]] {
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
