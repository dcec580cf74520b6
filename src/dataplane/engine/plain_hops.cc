// Highway compiles this file once for each instruction set.
#include "dataplane/engine/plain_hops.hh"

#include <bit>
#include <cstddef>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "dataplane/engine/plain_hops.cc"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include <hwy/highway.h>

#include "dataplane/engine/lanes-inl.hh"

HWY_BEFORE_NAMESPACE();
namespace skein::HWY_NAMESPACE {
namespace {

using Loop = PlainHops::Loop;
constexpr size_t kBlock = PlainHops::kBlock;
using Addresses = PlainHops::Addresses;
constexpr auto kEnded = static_cast<int64_t>(kExitCount);
static_assert(kGroup <= PlainHops::kOverrun);

// The first stage, for the block that starts with loop.due[first]. Places past the last packet get addresses
// that are harmless to read.
HWY_INLINE void find_routes(Loop& loop, size_t first, Addresses& block) {
  const Group d;
  const auto routers = hn::Set(d, address_of(loop.routers)),
             ports = hn::Set(d, address_of(loop.routes.ports));
  const auto stride = static_cast<uint32_t>(loop.routes.stride);
  const Packet* const due = loop.due.data();
  const size_t count = loop.due.size();
  for (size_t place = 0; place < kBlock; place += kGroup) {
    hn::Vec<Group> course = hn::Zero(d), cargo;
    if (first + place < count) load_packets(d, due + first + place, course, cargo);
    const auto node = bits<0, Course::kIndexBits>(d, course);
    const auto entry =
        hn::Add(times_32(d, node, stride), bits<Course::kColumnAt, Course::kIndexBits>(d, course));
    static_assert(sizeof(RouterState) == 1 << 6);
    hn::Store(hn::Add(routers, hn::ShiftLeft<6>(node)), d, &block.router[place]);
    hn::Store(hn::Add(ports, entry), d, &block.route[place]);
  }
}

HWY_INLINE void fetch_route(const Addresses& block, size_t place) {
  __builtin_prefetch(at_address<uint8_t>(block.route[place]));
  __builtin_prefetch(at_address<RouterState>(block.router[place]));
}

// The second stage.
HWY_INLINE void fetch_link(const Loop& loop, Addresses& block, size_t place) {
  const uint8_t port = *at_address<uint8_t>(block.route[place]);
  const int64_t links = address_of(at_address<RouterState>(block.router[place])->links);
  block.link[place] = (links & loop.port_mask[port]) + loop.port_offset[port];
  __builtin_prefetch(at_address<LinkState>(block.link[place]));
}

// Limiter::is_full() and charge(), for the limiter that lies `kAt` bytes into each lane's state. Returns when
// each packet leaves, and adds to `trouble` the lanes where that does not hold.
template <size_t kAt, typename D, typename V = hn::Vec<D>>
HWY_INLINE V charge(D d, const int64_t* states, V& busy_until, V arrival, V bytes, hn::Mask<D>& trouble) {
  static_assert(offsetof(Limiter, queue) == 8 && offsetof(Limiter, burst) == 16 &&
                offsetof(Limiter, until) == 24);
  V ticks_per_byte, queue, burst, until;
  load_pairs<kAt>(d, states, ticks_per_byte, queue);
  load_pairs<kAt + 16>(d, states, burst, until);
  trouble = hn::Or(trouble, hn::Gt(hn::Sub(busy_until, arrival), queue));
  busy_until = hn::Add(hn::Max(busy_until, hn::Sub(arrival, burst)), whole_product(d, ticks_per_byte, bytes));
  const V leaves = hn::Max(arrival, busy_until);
  trouble = hn::Or(trouble, hn::Gt(leaves, until));
  return leaves;
}

// The last stage: the hops of the block's packets from `place` on, one for each lane. False, with nothing
// changed, if any needs care or two are at one router.
HWY_INLINE bool hop_together(Loop& loop, const Addresses& block, size_t place) {
  using V = hn::Vec<Group>;
  const Group d;
  std::array<int64_t, kGroup> router_of, link_of;
  int64_t *const routers = router_of.data(), *const links = link_of.data();
  for (size_t lane = 0; lane < kGroup; ++lane) {
    routers[lane] = block.router[place + lane];
    links[lane] = block.link[place + lane];
    for (size_t other = 0; other < lane; ++other) {
      if (routers[other] == routers[lane]) [[unlikely]]
        return false;
    }
  }

  V course, cargo, router_busy, counts, link_busy, last_arrival, step, delay_and_exit;
  load_packets(d, loop.due.data() + place, course, cargo);
  load_pairs<offsetof(RouterState, busy_until)>(d, routers, router_busy, counts);
  load_pairs<offsetof(LinkState, queue)>(d, links, link_busy, last_arrival);
  const V bytes = hn::And(cargo, hn::Set(d, Packet::kMaxPlainBytes));
  const V size = as_double(d, bytes);
  const V reached = hn::ShiftLeft<kTickShift>(
      hn::Add(hn::Set(d, to_ns(loop.window_start)), bits<Course::kOffsetAt, Course::kOffsetBits>(d, course)));

  auto trouble =
      hn::Gt(hn::Or(shift_right<Course::kPlainBits>(d, course), shift_right<63>(d, counts)), hn::Zero(d));
  const V enters = charge<offsetof(RouterState, limiter)>(d, routers, router_busy, reached, size, trouble);
  const V passed = charge<offsetof(LinkState, limiter)>(d, links, link_busy, enters, size, trouble);
  if (!hn::AllFalse(d, trouble)) [[unlikely]]
    return false;

  load_pairs<offsetof(LinkState, step)>(d, links, step, delay_and_exit);
  const V leaves = shift_right<kTickShift>(d, hn::Add(passed, hn::Set(d, (1 << kTickShift) - 1)));
  const V arrival =
      hn::Max(hn::Add(leaves, bits<0, 32>(d, delay_and_exit)), hn::Add(last_arrival, hn::Set(d, 1)));
  counts = hn::Add(counts, hn::Add(bytes, hn::Set(d, RouterState::kOnePacket)));
  store_pairs<offsetof(RouterState, busy_until)>(d, routers, router_busy, counts);
  store_pairs<offsetof(LinkState, queue)>(d, links, link_busy, arrival);

  const V exit = shift_right<32>(d, delay_and_exit);
  const V time = hn::IfThenElse(hn::Eq(exit, hn::Set(d, index_of(Exit::kDown))), leaves, arrival);
  hn::Store(hn::Add(course, step), d, &loop.courses[place]);
  hn::Store(time, d, &loop.times[place]);
  hn::Store(exit, d, &loop.exits[place]);
  return true;
}

HWY_INLINE void note_exit(Loop& loop, size_t place, Course course, RunTime time, int64_t exit) {
  loop.courses[place] = std::bit_cast<int64_t>(course);
  loop.times[place] = to_ns(time);
  loop.exits[place] = exit;
}

// The same for one packet. A vector with one lane would take twice as long.
HWY_INLINE bool hop_alone(Loop& loop, const Addresses& block, size_t place) {
  RouterState& router = *at_address<RouterState>(block.router[place]);
  LinkState& link = *at_address<LinkState>(block.link[place]);
  Course course = loop.due[place].course;
  const uint32_t bytes = loop.due[place].plain_bytes();
  const TickTime reached = loop.window_start + Nanos{course.offset_ns()};
  TickTime router_busy = router.busy_until, link_busy = link.queue.busy_until;
  if (!course.is_plain() || router.counts >> 63 != 0 || router.limiter.until == RouterState::kNoPlainHops ||
      link.limiter.until == RouterState::kNoPlainHops || router.limiter.is_full(router_busy, reached))
    return false;
  const TickTime enters = router.limiter.charge(router_busy, reached, bytes);
  if (enters > router.limiter.until || link.limiter.is_full(link_busy, enters)) return false;
  const TickTime passed = link.limiter.charge(link_busy, enters, bytes);
  if (passed > link.limiter.until) return false;

  router.busy_until = router_busy;
  router.counts += RouterState::kOnePacket + bytes;
  link.queue.busy_until = link_busy;
  const std::array times{link.queue.book_arrival(from_ticks(passed) + Nanos{link.delay_ns}),
                         from_ticks(passed)};
  course.take(link.step);
  note_exit(loop, place, course, times[link.exit == Exit::kDown ? 1 : 0], index_of(link.exit));
  return true;
}

HWY_NOINLINE void hop_one_by_one(Loop& loop, const Addresses& block, size_t first, size_t end) {
  for (size_t place = first; place < end; ++place) {
    if (hop_alone(loop, block, place)) [[likely]]
      continue;
    Packet& packet = loop.due[place];
    const std::optional<RunTime> goes_down =
        loop.careful.careful_hop(packet, loop.window_start + Nanos{packet.course.offset_ns()});
    note_exit(loop, place, packet.course, goes_down.value_or(RunTime{}),
              goes_down ? index_of(Exit::kDown) : kEnded);
  }
}

HWY_NOINLINE void hop_block(Loop& loop, size_t count, const Addresses& block, Addresses& next,
                            const Addresses& last) {
  size_t place = 0;
  for (; place + kGroup <= count; place += kGroup) {
    for (size_t lane = place; lane < place + kGroup; ++lane) {
      fetch_link(loop, next, lane);
      fetch_route(last, lane);
    }
    if (!hop_together(loop, block, place)) [[unlikely]]
      hop_one_by_one(loop, block, place, place + kGroup);
  }
  if (place < count) hop_one_by_one(loop, block, place, count);
}

// Does the arithmetic of TimingWheel::add() for the block. Returns a bit for each packet that stays.
HWY_INLINE uint64_t find_lists(Loop& loop) {
  constexpr int kShift = 47;
  constexpr uint64_t kReciprocal = (uint64_t{1} << kShift) / TimingWheel::kWindowNs + 1;
  static_assert(kReciprocal <= UINT32_MAX && kReciprocal * TimingWheel::kWindowNs - (uint64_t{1} << kShift) <
                                                 uint64_t{1} << (kShift - 32));
  const Group d;
  const auto until = hn::Set(d, to_ns(loop.files_until)),
             lap_start = hn::Set(d, to_ns(loop.arrivals.lap_start()));
  uint64_t stay = 0;
  for (size_t place = 0; place < kBlock; place += kGroup) {
    const auto time = hn::Load(d, &loop.times[place]);
    const auto into_lap = hn::Sub(time, lap_start);
    const auto window = shift_right<kShift>(d, times_32(d, into_lap, kReciprocal));
    const auto offset = hn::Sub(into_lap, times_32(d, window, TimingWheel::kWindowNs));
    const auto course =
        hn::AndNot(hn::Set(d, Course::kMaxOffset << Course::kOffsetAt), hn::Load(d, &loop.courses[place]));
    hn::Store(hn::Or(course, hn::ShiftLeft<Course::kOffsetAt>(offset)), d, &loop.filed[place]);
    hn::Store(hn::And(window, hn::Set(d, TimingWheel::kWindows - 1)), d, &loop.lists[place]);
    const auto is_home = hn::Eq(hn::Load(d, &loop.exits[place]), hn::Set(d, index_of(Exit::kHome)));
    std::array<uint8_t, 8> stays{};
    hn::StoreMaskBits(d, hn::And(is_home, hn::Lt(time, until)), stays.data());
    stay |= uint64_t{stays[0]} << place;
  }
  return stay;
}

HWY_NOINLINE void file_block(Loop& loop, size_t count) {
  const uint64_t in_block = ~uint64_t{0} >> (kBlock - count), stay = find_lists(loop);
  TimingWheel& arrivals = loop.arrivals;
  Packet* const block = loop.due.data();
  for (uint64_t left = in_block & stay; left != 0; left &= left - 1) {
    const auto place = static_cast<size_t>(std::countr_zero(left));
    Packet& filed = arrivals.append_to(static_cast<size_t>(loop.lists[place]));
    filed = std::move(block[place]);
    filed.course = std::bit_cast<Course>(loop.filed[place]);
  }

  Leavers& leavers = loop.leavers;
  const std::array<Batch<TimedPacket>*, kExitCount> by_exit{&leavers.away, &leavers.away,
                                                            &leavers.at_gateways, &leavers.going_down};
  for (uint64_t left = in_block & ~stay; left != 0; left &= left - 1) {
    const auto place = static_cast<size_t>(std::countr_zero(left));
    if (loop.exits[place] == kEnded) [[unlikely]]
      continue;
    TimedPacket& leaver = by_exit[static_cast<size_t>(loop.exits[place])]->append();
    leaver.packet = std::move(block[place]);
    leaver.packet.course = std::bit_cast<Course>(loop.courses[place]);
    leaver.time = run_time(loop.times[place]);
  }
}

}  // namespace

void run_blocks(Loop& loop) {
  auto [block, next, last] = std::array{&loop.pipeline[0], &loop.pipeline[1], &loop.pipeline[2]};
  find_routes(loop, 0, *block);
  find_routes(loop, kBlock, *next);
  const size_t first_count = std::min(kBlock, loop.due.size());
  for (size_t place = 0; place < first_count; ++place) fetch_route(*block, place);
  for (size_t place = 0; place < first_count; ++place) fetch_route(*next, place);
  for (size_t place = 0; place < first_count; ++place) fetch_link(loop, *block, place);
  while (!loop.due.empty()) {
    const size_t count = std::min(kBlock, loop.due.size());
    find_routes(loop, 2 * kBlock, *last);
    loop.prefetcher.fetch_share((loop.due.size() - 1) / kBlock);
    hop_block(loop, count, *block, *next, *last);
    file_block(loop, count);
    loop.due = loop.due.subspan(count);
    last = std::exchange(block, std::exchange(next, last));
  }
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(run_blocks);

PlainHops::PlainHops(Buckets& buckets, TimingWheel& arrivals, Leavers& leavers, Prefetcher& prefetcher,
                     CarefulHops& careful)
    : buckets_(buckets), loop_{arrivals, leavers, prefetcher, careful} {
  for (size_t port = 0; port < RouteTable::kHere; ++port) {
    loop_.port_mask[port] = -1;
    loop_.port_offset[port] = static_cast<int64_t>(port * sizeof(LinkState));
  }
}

void PlainHops::run(std::span<Packet> due, RunTime window_start, const RouteTable& routes,
                    RunTime routes_end) {
  if (due.empty()) return;
  loop_.routes = routes.view();
  loop_.routers = buckets_.routers();
  loop_.port_offset[RouteTable::kHere] = std::bit_cast<int64_t>(buckets_.stand_ins());
  loop_.port_offset[RouteTable::kNoRoute] = std::bit_cast<int64_t>(buckets_.stand_ins() + 1);
  loop_.due = due;
  loop_.window_start = window_start;
  loop_.files_until = std::min(routes_end, loop_.arrivals.rim());
  HWY_DYNAMIC_DISPATCH(run_blocks)(loop_);
}

}  // namespace skein
#endif
