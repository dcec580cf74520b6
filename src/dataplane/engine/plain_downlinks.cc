// Highway compiles this file once for each instruction set.
#include "dataplane/engine/plain_downlinks.hh"

#include <cstddef>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dataplane/engine/plain_downlinks.cc"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

#include "dataplane/engine/lanes-inl.hh"

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {

// AccessLinks::pass() and LinkQueue::book_arrival(), with a packet in each lane.
size_t book_plain_downlinks(const PlainDownlinks& window, std::span<TimedPacket> packets,
                            const int64_t* links) {
  using State = AccessLinks::State;
  using Tag = hn::CappedTag<int64_t, HWY_HAVE_SCALABLE ? 1 : PlainDownlinks::kGroup>;
  constexpr size_t kLanes = hn::MaxLanes(Tag{}), kLimiterAt = offsetof(State, limiter);
  static_assert(offsetof(Limiter, queue) == 8 && offsetof(Limiter, burst) == 16 &&
                offsetof(Limiter, until) == 24);
  constexpr int kCaresAt = 8 * (offsetof(State, cares) - offsetof(State, delay_ns) - 8);
  const Tag d;
  const auto one = hn::Set(d, 1);
  const auto ties_under = hn::Set(d, window.ties_under.count());
  const auto leaves_by = hn::Set(d, window.leaves_before.time_since_epoch().count() - 1);
  const auto lands_by = hn::Set(d, to_ns(window.lands_by));
  // The time for a packet is otherwise too long for whole_product().
  const auto slowest =
      hn::Set(d, std::bit_cast<int64_t>(kWhole / (Packet::kMaxPlainBytes + 1) / window.weight));
  const bool has_lumps = window.weight != 1;
  Deliveries& deliveries = window.deliveries;

  TimedPacket* group = packets.data();
  for (TimedPacket* const end = group + packets.size() / kLanes * kLanes; group != end; group += kLanes) {
    std::array<int64_t, kLanes> handles, states;
    bool shares = false;
    for (size_t lane = 0; lane < kLanes; ++lane) {
      handles[lane] = address_of(group + lane);
      states[lane] = *links++;
      for (size_t other = 0; other < lane; ++other) shares = shares || states[other] == states[lane];
    }
    if (shares) [[unlikely]]
      break;

    hn::Vec<Tag> cargo, time, busy_until, last_arrival, ticks_per_byte, queue, burst, until, delay, rest;
    load_pairs<sizeof(Course)>(d, handles.data(), cargo, time);
    load_pairs<offsetof(State, queue)>(d, states.data(), busy_until, last_arrival);
    load_pairs<kLimiterAt>(d, states.data(), ticks_per_byte, queue);
    load_pairs<kLimiterAt + 16>(d, states.data(), burst, until);
    load_pairs<offsetof(State, delay_ns)>(d, states.data(), delay, rest);
    auto bytes = hn::And(cargo, hn::Set(d, Packet::kMaxPlainBytes));
    if (has_lumps) {
      alignas(32) std::array<int64_t, kLanes> weights;
      for (size_t lane = 0; lane < kLanes; ++lane)
        weights[lane] = std::bit_cast<int64_t>(group[lane].packet.course.is_oversize() ? 1 : window.weight);
      bytes = whole_product(d, hn::Load(d, weights.data()), as_double(d, bytes));
    }
    const auto enters = hn::ShiftLeft<kTickShift>(time);
    const auto room = hn::Sub(hn::Add(queue, enters), busy_until);
    const auto on_link = whole_product(d, ticks_per_byte, as_double(d, bytes));
    busy_until = hn::Add(hn::Max(busy_until, hn::Sub(enters, burst)), on_link);
    const auto passed = hn::Max(enters, busy_until);
    const auto leaves = shift_right<kTickShift>(d, hn::Add(passed, hn::Set(d, (1 << kTickShift) - 1)));
    const auto soonest = hn::Add(last_arrival, hn::IfThenZeroElse(hn::Lt(on_link, ties_under), one));
    const auto arrival = hn::Max(hn::Add(leaves, bits<0, 32>(d, delay)), soonest);

    // Each of these is negative where a packet needs care.
    auto trouble = hn::Or(room, hn::Sub(bytes, one));
    trouble = hn::Or(trouble, hn::Sub(slowest, ticks_per_byte));
    trouble = hn::Or(trouble, hn::Neg(hn::And(rest, hn::Set(d, int64_t{UINT8_MAX} << kCaresAt))));
    trouble = hn::Or(trouble, hn::Sub(hn::Sub(until, one), passed));
    trouble = hn::Or(trouble, hn::Or(hn::Sub(leaves_by, passed), hn::Sub(lands_by, arrival)));
    if (!hn::AllFalse(d, hn::Lt(trouble, hn::Zero(d)))) [[unlikely]]
      break;

    store_pairs<offsetof(State, queue)>(d, states.data(), busy_until, arrival);
    alignas(32) std::array<int64_t, kLanes> arrivals;
    hn::Store(arrival, d, arrivals.data());
    for (size_t lane = 0; lane < kLanes; ++lane) {
      Packet packet = std::move(group[lane].packet);
      packet.course.count_hop();
      deliveries.add_soon(std::move(packet), run_time(arrivals[lane]));
    }
  }
  return static_cast<size_t>(group - packets.data());
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(book_plain_downlinks);

size_t PlainDownlinks::book(std::span<TimedPacket> packets, const int64_t* links) const {
  return HWY_DYNAMIC_DISPATCH(book_plain_downlinks)(*this, packets, links);
}

}  // namespace skein
#endif
