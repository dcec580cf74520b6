// Highway compiles this file once for each instruction set. The sums are left for the compiler to turn into
// vector code, so that the digest is written once.
#include "dataplane/engine/deliveries.hh"

#include "dataplane/engine/demand_meter.hh"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dataplane/engine/deliveries.cc"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {

HWY_FLATTEN void deliver_all(std::span<Packet> due, RunTime window_start, const Identity* buffers,
                             Nanos slack, Fates& fates, LatenessMeter& lateness) {
  constexpr size_t kBlock = 256;
  // An Identity's two words. A loop that reads fields of two widths is not made vector code.
  using Words = std::array<uint64_t, 2>;
  static_assert(offsetof(Identity, flow) == 8 && std::endian::native == std::endian::little);
  alignas(64) std::array<Words, kBlock> identities;
  for (; !due.empty(); due = due.subspan(std::min(kBlock, due.size()))) {
    const std::span<Packet> packets = due.first(std::min(kBlock, due.size()));
#pragma GCC unroll 4
    for (size_t at = 0; at < packets.size(); ++at)
      identities[at] = std::bit_cast<Words>(buffers[packets[at].buffer()]);
    uint32_t* const offsets_ns = lateness.note(packets.size());
    uint64_t hops = 0, delay_ns = 0, digest = 0;
    for (size_t at = 0; at < packets.size(); ++at) {
      const Course& course = packets[at].course;
      const int64_t born_ns = static_cast<int64_t>(identities[at][0]);
      const int64_t end_ns = to_ns(window_start) + course.offset_ns();
      offsets_ns[at] = course.offset_ns();
      hops += course.hops();
      delay_ns += static_cast<uint64_t>(end_ns - born_ns);
      digest += digest_term(identities[at][1] & UINT32_MAX, born_ns, Fate::kDelivered, end_ns);
    }
    for (size_t at = 0; slack > Nanos{0} && at < packets.size(); ++at)
      delay_ns -= static_cast<uint64_t>(slack.count()) * std::bit_cast<Identity>(identities[at]).parkings();
    fates.deliver(packets, {hops, delay_ns, digest});
  }
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(deliver_all);

Deliveries::Deliveries(Pools& pools, Fates& fates, Nanos slack)
    : buffers_(pools.buffers),
      fates_(fates),
      slack_(slack),
      wheel_(pools.expected_per_worker, pools.capacity()) {}

void Deliveries::run(LatenessMeter& lateness) {
  const RunTime start = wheel_.now();
  wheel_.turn([&](std::span<Packet> due) {
    if (fates_.demands != nullptr) fates_.demands->deliver(due, start, buffers_);
    HWY_DYNAMIC_DISPATCH(deliver_all)(due, start, &buffers_[0], slack_, fates_, lateness);
  });
}

}  // namespace skein
#endif
