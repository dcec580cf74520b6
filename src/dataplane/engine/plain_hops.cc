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
using Terms = PlainHops::Terms;
constexpr int64_t kNoPlainHops = LinkState::kNoPlainHops.time_since_epoch().count();
static_assert(kGroup <= PlainHops::kMostLanes);

// The loop is compiled for each, and each includes those before it.
enum class Extras : uint8_t { kNone, kLinkBursts, kLumps };

// Beside a sample, a packet that has its size and is marked as oversize is an ordinary one that runs whole.
constexpr uint64_t kNotEvenWhole = Course::kNotPlain & ~Course::kOversize;

HWY_INLINE bool is_plain(const Packet& packet) {
  return packet.course.is_plain() ||
         ((std::bit_cast<uint64_t>(packet.course) & kNotEvenWhole) == 0 && packet.plain_bytes() != 0);
}

HWY_INLINE Lump lump_at(const Loop& loop, size_t place) {
  const Packet& packet = loop.due[place];
  if (loop.weight == 1 || packet.course.is_oversize()) return packet.plain_bytes();
  return {packet.plain_bytes(), loop.weight, loop.window_start + Nanos{packet.course.offset_ns()}};
}

// The first stage, for the block that starts with loop.due[first]. Places past the last packet get no route,
// whose link any worker may read.
HWY_INLINE void find_in_table(Loop& loop, size_t first, Addresses& block) {
  const Wide d;
  const auto routers = hn::Set(d, address_of(loop.routers)),
             ports = hn::Set(d, address_of(loop.routes.ports));
  const auto stride = static_cast<uint32_t>(loop.routes.stride);
  const auto find = [&](size_t place, hn::Vec<Wide> course) {
    const auto node = bits<0, Course::kIndexBits>(d, course);
    const auto entry =
        hn::Add(times_32(d, node, stride), bits<Course::kColumnAt, Course::kIndexBits>(d, course));
    static_assert(sizeof(RouterState) == 1 << 5);
    hn::Store(hn::Add(routers, hn::ShiftLeft<5>(node)), d, &block.router[place]);
    hn::Store(hn::Add(ports, entry), d, &block.route[place]);
  };
  const Packet* const due = loop.due.data() + first;
  if (first + kBlock <= loop.due.size()) [[likely]] {
#pragma GCC unroll 8
    for (size_t place = 0; place < kBlock; place += kWide) find(place, load_courses(d, due + place));
    return;
  }
  static_assert(RouteTable::kUnreachable == 0);
  const size_t count = loop.due.size() - std::min(first, loop.due.size());
  for (size_t place = 0; place < kBlock; place += kWide) {
    find(place, place < count ? hn::IfThenElseZero(hn::FirstN(d, count - place), load_courses(d, due + place))
                              : hn::Zero(d));
  }
}

HWY_INLINE void find_routes(Loop& loop, size_t first, Addresses& block) {
  find_in_table(loop, first, block);
  if (loop.chosen == nullptr) [[likely]]
    return;
  for (size_t at = first; at < std::min(first + kBlock, loop.due.size()); ++at)
    block.route[at - first] = address_of(loop.chosen + at);
}

HWY_INLINE void fetch_route(const Addresses& block, size_t place) {
  __builtin_prefetch(at_address<uint8_t>(block.route[place]));
}

// The second stage.
HWY_INLINE void fetch_link(const Loop& loop, Addresses& block, size_t place, size_t lane) {
  const uint8_t entry = *at_address<uint8_t>(block.route[place]);
  const int64_t links = address_of(at_address<RouterState>(block.router[place])->links);
  block.link[place] = (links & loop.port_mask[entry]) + loop.port_offset[lane][entry];
  __builtin_prefetch(at_address<LinkState>(block.link[place]));
}

// The third stage: all that the hops from `place` on need, and no earlier packet changes. Returns a bit for
// each that is not plain.
template <Extras kExtras>
HWY_INLINE uint64_t find_terms(Loop& loop, const Addresses& block, size_t place, const Packet* due,
                               hn::Vec<Wide> window_start, hn::Vec<Wide> satellites,
                               hn::Vec<Wide> satellite_ticks_per_byte) {
  using V = hn::Vec<Wide>;
  const Wide d;
  Terms& terms = loop.terms;
  const auto keep = [&](V value, std::array<int64_t, kBlock>& array) { hn::Store(value, d, &array[place]); };
  std::array<int64_t, kWide> links;
  for (size_t lane = 0; lane < kWide; ++lane) links[lane] = block.link[place + lane];

  V course, cargo, ticks_per_byte, longest_wait, until, far_end, burst, unused;
  load_packets(d, due + place, course, cargo);
  load_pairs<offsetof(LinkState, ticks_per_byte)>(d, links.data(), ticks_per_byte, longest_wait);
  load_pairs<offsetof(LinkState, until)>(d, links.data(), until, far_end);
  if constexpr (kExtras != Extras::kNone)
    load_pairs<offsetof(LinkState, burst)>(d, links.data(), burst, unused);
  V bytes = hn::And(cargo, hn::Set(d, Packet::kMaxPlainBytes)), packets = hn::Set(d, RouterState::kOnePacket);
  const auto is_satellite = hn::Lt(bits<0, Course::kIndexBits>(d, course), satellites);
  const V reached = hn::Add(window_start, shift_right<Course::kOffsetAt>(d, course));
  V not_plain = hn::And(course, hn::Set(d, Course::kNotPlain));
  if constexpr (kExtras == Extras::kLumps) {
    const V own = bytes;
    const auto is_whole = hn::TestBit(course, hn::Set(d, Course::kOversize));
    not_plain =
        hn::IfThenElse(hn::Eq(own, hn::Zero(d)), not_plain, hn::And(course, hn::Set(d, kNotEvenWhole)));
    const V fractions =
        hn::Add(hn::Set(d, Lump::in_fractions(loop.weight)), bits<0, Lump::kFractionBits>(d, reached));
    bytes = hn::IfThenElse(
        is_whole, own, whole_product(d, hn::Set(d, std::bit_cast<int64_t>(loop.weight)), as_double(d, own)));
    packets = hn::IfThenElse(is_whole, packets,
                             hn::ShiftLeft<std::countr_zero(RouterState::kOnePacket)>(
                                 shift_right<Lump::kFractionBits>(d, fractions)));
    const V others = as_double(d, hn::Sub(bytes, own)), on_link = whole_product(d, ticks_per_byte, others);
    keep(hn::IfThenElseZero(is_satellite, whole_product(d, satellite_ticks_per_byte, others)),
         terms.others_in_router);
    keep(on_link, terms.others_on_link);
    burst = hn::Add(burst, on_link);
  }
  if constexpr (kExtras != Extras::kNone) keep(burst, terms.burst);
  const V size = as_double(d, bytes);
  keep(hn::ShiftLeft<kTickShift>(reached), terms.reached);
  keep(hn::Add(bytes, packets), terms.counts);
  keep(hn::IfThenElseZero(is_satellite, whole_product(d, satellite_ticks_per_byte, size)), terms.in_router);
  keep(whole_product(d, ticks_per_byte, size), terms.on_link);
  keep(longest_wait, terms.longest_wait);
  keep(until, terms.until);
  keep(far_end, loop.far_ends);
  return bits_of(d, hn::Gt(not_plain, hn::Zero(d)));
}

// A bit for each packet from `place` on that is at the same router as an earlier one of its group.
HWY_INLINE uint64_t find_twins(const Addresses& block, size_t place) {
  const Wide d;
  const auto routers = hn::Load(d, &block.router[place]);
  auto twins = hn::FirstN(d, 0);
#pragma GCC unroll 2
  for (int64_t by = 1; by <= int64_t{kGroup} / 2; ++by) {
    const auto in_group = hn::Set(d, kGroup - 1);
    const auto others = hn::Or(hn::AndNot(in_group, hn::Iota(d, 0)), hn::And(hn::Iota(d, by), in_group));
    twins = hn::Or(twins, hn::Eq(routers, hn::TableLookupLanes(routers, hn::IndicesFromVec(d, others))));
  }
  return bits_of(d, twins);
}

// Does the second stage for the next block too. Returns a bit for each packet that keeps its group apart.
template <Extras kExtras>
HWY_NOINLINE uint64_t prepare_block(Loop& loop, const Addresses& block, Addresses& next) {
  const Wide d;
  const Packet* const due = loop.due.data();
  const auto window_start = hn::Set(d, to_ns(loop.window_start)), satellites = hn::Set(d, loop.satellites),
             ticks_per_byte = hn::Set(d, std::bit_cast<int64_t>(loop.satellite.ticks_per_byte));
  uint64_t apart = 0;
  for (size_t place = 0; place < kBlock; place += kWide) {
#pragma GCC unroll 8
    for (size_t lane = 0; lane < kWide; ++lane) fetch_link(loop, next, place + lane, lane % kGroup);
    apart |= (find_terms<kExtras>(loop, block, place, due, window_start, satellites, ticks_per_byte) |
              find_twins(block, place))
             << place;
  }
  return apart;
}

// The last stage: Limiter::is_full() and charge() for a group's routers and links. Few of its steps wait for
// each other, so several groups are under way at once. False, with nothing changed, if any needs care.
template <Extras kExtras>
HWY_INLINE bool hop_together(Loop& loop, const Addresses& block, size_t place, hn::Vec<Group> router_wait,
                             hn::Vec<Group> router_burst) {
  using V = hn::Vec<Group>;
  const Group d;
  const Terms& terms = loop.terms;
  const auto term = [&](const std::array<int64_t, kBlock>& array) { return hn::Load(d, &array[place]); };
  std::array<int64_t, kGroup> routers, links;
  for (size_t lane = 0; lane < kGroup; ++lane) {
    routers[lane] = block.router[place + lane];
    links[lane] = block.link[place + lane];
  }
  V router_busy, counts, link_busy, last_arrival;
  load_pairs<offsetof(RouterState, busy_until)>(d, routers.data(), router_busy, counts);
  load_pairs<offsetof(LinkState, queue)>(d, links.data(), link_busy, last_arrival);
  // A way down has no delay, and remembers nothing.
  const V delay = shift_right<FarEnd::kDelayAt>(d, term(loop.far_ends));
  const auto goes_down = hn::Eq(delay, hn::Zero(d));
  link_busy = hn::IfThenZeroElse(goes_down, link_busy);

  // Each of these turns negative if there is trouble.
  const V reached = term(terms.reached);
  const V router_room = hn::Sub(hn::Add(reached, router_wait), router_busy);
  if constexpr (kExtras == Extras::kLumps) router_burst = hn::Add(router_burst, term(terms.others_in_router));
  router_busy = hn::Add(hn::Max(router_busy, hn::Sub(reached, router_burst)), term(terms.in_router));
  const V enters = hn::Max(reached, router_busy);
  const V link_room = hn::Sub(hn::Add(enters, term(terms.longest_wait)), link_busy);
  link_busy =
      hn::Add(hn::Max(link_busy, kExtras != Extras::kNone ? hn::Sub(enters, term(terms.burst)) : enters),
              term(terms.on_link));
  const V passed = kExtras != Extras::kNone ? hn::Max(enters, link_busy) : link_busy;
  if (is_any_negative(d, hn::Or(hn::Or3(router_room, link_room, counts), hn::Sub(term(terms.until), passed))))
      [[unlikely]]
    return false;

  const V leaves = shift_right<kTickShift>(d, hn::Add(passed, hn::Set(d, (1 << kTickShift) - 1)));
  const auto may_tie = hn::Lt(term(terms.on_link), hn::Set(d, loop.ties_under.count()));
  const V soonest = hn::Add(last_arrival, hn::IfThenZeroElse(may_tie, hn::Set(d, 1)));
  const V arrival = hn::Max(hn::Add(leaves, delay), hn::IfThenZeroElse(goes_down, soonest));
  store_pairs<offsetof(RouterState, busy_until)>(d, routers.data(), router_busy,
                                                 hn::Add(counts, term(terms.counts)));
  store_pairs<offsetof(LinkState, queue)>(d, links.data(), link_busy, arrival);
  hn::Store(arrival, d, &loop.times[place]);
  return true;
}

HWY_INLINE void end_in(Batch<TimedPacket>& drops, Loop& loop, size_t place) {
  Packet& packet = loop.due[place];
  TimedPacket& dropped = drops.append();
  dropped.time = loop.window_start + Nanos{packet.course.offset_ns()};
  dropped.packet = std::move(packet);
  loop.times[place] = 0;
  loop.far_ends[place] = std::bit_cast<int64_t>(FarEnd{Exit::kEnded});
}

// A hot satellite can drop more packets than a whole slab forwards in the same time, and every slab and host
// waits for that one. So drops are listed too, and their buffers are fetched together.
// `link` is null if the satellite's own queue is full.
HWY_NOINLINE void refuse(Loop& loop, size_t place, const LinkState* link) {
  const Packet& packet = loop.due[place];
  if (const PlainHops::Tallies& tallies = loop.tallies; tallies.links != nullptr) {
    (link != nullptr ? tallies.of(link) : tallies.satellites[index_of(packet.course.node())])
        .drop(lump_at(loop, place));
  }
  end_in(loop.leavers.refused, loop, place);
}

// As hop_together(), for one packet, which it may also drop. A vector with one lane would take twice as long.
template <Extras kExtras>
HWY_INLINE bool hop_alone(Loop& loop, const Addresses& block, size_t place) {
  RouterState& router = *at_address<RouterState>(block.router[place]);
  LinkState& link = *at_address<LinkState>(block.link[place]);
  const Terms& terms = loop.terms;
  const Nanos delay{link.far_end.delay_ns};
  const int64_t stays = delay == Nanos{0} ? 0 : -1;
  const TickTime reached{Ticks{terms.reached[place]}};
  const TickTime link_busy{Ticks{link.queue.busy_until.time_since_epoch().count() & stays}};
  const TickTime router_busy =
      std::max(router.busy_until, reached - loop.satellite.burst - Ticks{terms.others_in_router[place]}) +
      Ticks{terms.in_router[place]};
  const TickTime enters = std::max(reached, router_busy);
  const TickTime now_busy = std::max(link_busy, enters - link.burst - Ticks{terms.others_on_link[place]}) +
                            Ticks{terms.on_link[place]};
  const TickTime passed = std::max(enters, now_busy);
  const TickTime until{Ticks{terms.until[place]}};
  if (!is_plain(loop.due[place]) || router.needs_care()) return false;
  // Whether RateSchedule::overflows() must agree with Limiter::is_full(). It counts a long queue in bytes.
  const auto is_sure = [=](Ticks queue, TickTime busy) {
    return queue <= kLongestQueueWait / 2 && busy <= until;
  };
  if (loop.satellite.is_full(router.busy_until, reached)) [[unlikely]] {
    if (!router.lets_pass(reached) || !is_sure(loop.satellite.queue, router.busy_until)) return false;
    refuse(loop, place, nullptr);
    return true;
  }
  const bool is_link_full = link_busy - enters > link.longest_wait;
  if (is_link_full ? !link.lets_pass(enters) || !is_sure(link.longest_wait, link_busy) : passed > until)
    return false;

  router.busy_until = router_busy;
  router.counts += static_cast<uint64_t>(terms.counts[place]);
  if (is_link_full) [[unlikely]] {
    refuse(loop, place, &link);
    return true;
  }
  link.queue = {now_busy, run_time(to_ns(link.queue.last_arrival) & stays)};
  loop.times[place] = to_ns(
      link.queue.book_arrival(from_ticks(passed) + delay, Ticks{terms.on_link[place]} < loop.ties_under));
  return true;
}

// The terms of later packets at this router may be an earlier epoch's.
HWY_NOINLINE void hop_with_care(Loop& loop, const Addresses& block, size_t place) {
  for (size_t later = place + 1; later < kBlock && at_address<RouterState>(block.router[place])->needs_care();
       ++later) {
    if (block.router[later] == block.router[place]) loop.terms.until[later] = kNoPlainHops;
  }
  Packet& packet = loop.due[place];
  const RunTime passed =
      loop.careful.careful_hop(packet, loop.window_start + Nanos{packet.course.offset_ns()});
  const bool goes_down = passed != kNever;
  loop.times[place] = goes_down ? to_ns(passed) : 0;
  loop.far_ends[place] = std::bit_cast<int64_t>(FarEnd{goes_down ? Exit::kDown : Exit::kEnded});
}

template <Extras kExtras>
HWY_INLINE void hop_one_by_one(Loop& loop, const Addresses& block, size_t first, size_t end) {
#pragma GCC unroll 4
  for (size_t place = first; place < end; ++place) {
    if (!hop_alone<kExtras>(loop, block, place)) [[unlikely]]
      hop_with_care(loop, block, place);
  }
}

// It also fetches the routes of the block after the next, and the packets at `coming`.
template <Extras kExtras>
HWY_NOINLINE void hop_block(Loop& loop, size_t count, const Addresses& block, Addresses& next,
                            const Addresses& last, const Packet* coming) {
  constexpr uint64_t kGroupBits = (1 << kGroup) - 1;
  const auto router_wait = hn::Set(Group{}, loop.satellite.queue.count()),
             router_burst = hn::Set(Group{}, loop.satellite.burst.count());
  uint64_t apart = prepare_block<kExtras>(loop, block, next);
  size_t place = 0;
  for (; place + kGroup <= count; place += kGroup, apart >>= kGroup) {
    for (size_t lane = 0; lane < kGroup; ++lane) fetch_route(last, place + lane);
    __builtin_prefetch(coming + place, 0, 2);
    if ((apart & kGroupBits) != 0 || !hop_together<kExtras>(loop, block, place, router_wait, router_burst))
        [[unlikely]]
      hop_one_by_one<kExtras>(loop, block, place, place + kGroup);
  }
  for (; place < count; ++place) hop_one_by_one<kExtras>(loop, block, place, place + 1);
}

// A hop that took care has been counted already, and has left the exit of no link.
HWY_NOINLINE void count_block(const Loop& loop, size_t count, const Addresses& block) {
  const PlainHops::Tallies tallies = loop.tallies;
  uint64_t on_links = 0;
  for (size_t place = 0; place < count; ++place)
    on_links |= uint64_t{std::bit_cast<FarEnd>(loop.far_ends[place]).exit() <= Exit::kGateway} << place;
  for (; on_links != 0; on_links &= on_links - 1) {
    const uint64_t place = hwy::Num0BitsBelowLS1Bit_Nonzero64(on_links);
    tallies.of(at_address<LinkState>(block.link[place])).pass(lump_at(loop, place));
  }
}

// A lost packet has used its link like any other, so the draws can follow the hops.
HWY_NOINLINE void lose_in_block(Loop& loop, size_t count, const Addresses& block) {
  const PlainHops::Losses losses = loop.losses;
  for (size_t place = 0; place < count; ++place) {
    const auto far_end = std::bit_cast<FarEnd>(loop.far_ends[place]);
    if (far_end.exit() > Exit::kGateway) continue;
    const auto link = static_cast<size_t>(at_address<LinkState>(block.link[place]) - losses.states);
    if (link_loses(losses.seed, loop.due[place].course.node(), far_end.node(), run_time(loop.times[place]),
                   losses.shares[link]))
      end_in(loop.leavers.lost, loop, place);
  }
}

// Returns a bit for each.
HWY_NOINLINE uint64_t end_spent_in_block(Loop& loop, size_t count) {
  const Wide d;
  const Packet* const due = loop.due.data();
  const auto last = hn::Set(d, kMaxHops), ended = hn::Set(d, index_of(Exit::kEnded));
  uint64_t spent = 0;
  for (size_t place = 0; place < kBlock; place += kWide) {
    const auto hops = bits<Course::kHopsAt, Course::kHopsBits>(d, load_courses(d, due + place));  // Plus one.
    const auto exit = bits<FarEnd::kExitAt, 8>(d, hn::Load(d, &loop.far_ends[place]));
    spent |= bits_of(d, hn::AndNot(hn::Eq(exit, ended), hn::Eq(hops, last))) << place;
  }
  spent &= ~uint64_t{0} >> (kBlock - count);
  Batch<Packet>& list = loop.leavers.spent;
  list.make_room(kBlock);
  for (uint64_t left = spent; left != 0; left &= left - 1)
    list.append_in_room() = std::move(loop.due[hwy::Num0BitsBelowLS1Bit_Nonzero64(left)]);
  return spent;
}

// Moves the block's packets to their far ends, and does the arithmetic of TimingWheel::add(). Returns a bit
// for each packet that stays.
HWY_INLINE uint64_t find_lists(Loop& loop) {
  using V = hn::Vec<Wide>;
  constexpr int kShift = 47;
  constexpr uint64_t kReciprocal = (uint64_t{1} << kShift) / TimingWheel::kWindowNs + 1;
  static_assert(kReciprocal <= UINT32_MAX && kReciprocal * TimingWheel::kWindowNs - (uint64_t{1} << kShift) <
                                                 uint64_t{1} << (kShift - 32));
  constexpr auto kReplaced =
      static_cast<int64_t>(Course::kMaxOffset << Course::kOffsetAt | Course::kMaxIndex);
  const Wide d;
  const V until = hn::Set(d, to_ns(loop.files_until)),
          lap_start = hn::Set(d, to_ns(loop.arrivals.lap_start()));
  const Packet* const due = loop.due.data();
  uint64_t stay = 0;
#pragma GCC unroll 16
  for (size_t place = 0; place < kBlock; place += kWide) {
    const V time = hn::Load(d, &loop.times[place]), far_end = hn::Load(d, &loop.far_ends[place]);
    const V into_lap = hn::Sub(time, lap_start);
    const V window = shift_right<kShift>(d, times_32(d, into_lap, kReciprocal));
    const V offset = hn::Sub(into_lap, times_32(d, window, TimingWheel::kWindowNs));
    const V course = load_courses(d, due + place);
    const V kept =
        hn::Add(hn::AndNot(hn::Set(d, kReplaced), course), hn::Set(d, int64_t{1} << Course::kHopsAt));
    const V moved =
        hn::Or3(kept, bits<0, Course::kIndexBits>(d, far_end), hn::ShiftLeft<Course::kOffsetAt>(offset));
    const V exit = hn::And(far_end, hn::Set(d, int64_t{UINT8_MAX} << FarEnd::kExitAt));
    const auto goes_down = hn::Eq(exit, hn::Set(d, index_of(Exit::kDown) << FarEnd::kExitAt));
    hn::Store(hn::IfThenElse(goes_down, course, moved), d, &loop.courses[place]);
    hn::Store(hn::And(window, hn::Set(d, TimingWheel::kWindows - 1)), d, &loop.lists[place]);
    static_assert(index_of(Exit::kHome) == 0);
    stay |= bits_of(d, hn::And(hn::Eq(exit, hn::Zero(d)), hn::Lt(time, until))) << place;
  }
  return stay;
}

HWY_NOINLINE void file_block(Loop& loop, size_t count, uint64_t gone) {
  const uint64_t in_block = (~uint64_t{0} >> (kBlock - count)) & ~gone, stay = find_lists(loop);
  TimingWheel& arrivals = loop.arrivals;
  const Packet* const block = loop.due.data();
  const auto moved = [&](uint64_t place) {
    return block[place].with(std::bit_cast<Course>(loop.courses[place]));
  };
  for (uint64_t left = in_block & stay; left != 0; left &= left - 1) {
    const uint64_t place = hwy::Num0BitsBelowLS1Bit_Nonzero64(left);
    arrivals.append_to(static_cast<size_t>(loop.lists[place])) = moved(place);
  }

  for (Batch<TimedPacket>& list : loop.leavers.by_exit) list.make_room(kBlock);
  for (uint64_t left = in_block & ~stay; left != 0; left &= left - 1) {
    const uint64_t place = hwy::Num0BitsBelowLS1Bit_Nonzero64(left);
    Packet packet = moved(place);
    static_assert(index_of(Exit::kDestination) == index_of(Exit::kGateway) + 1);
    const size_t exit = index_of(std::bit_cast<FarEnd>(loop.far_ends[place]).exit()) +
                        (packet.to() == packet.course.node() ? 1 : 0);
    TimedPacket& leaver = loop.leavers.by_exit[exit].append_in_room();
    leaver.packet = std::move(packet);
    leaver.time = run_time(loop.times[place]);
  }
  loop.leavers[Exit::kEnded].clear();
}

}  // namespace

void run_blocks(Loop& loop) {
  auto [block, next, last] = std::array{&loop.pipeline[0], &loop.pipeline[1], &loop.pipeline[2]};
  find_routes(loop, 0, *block);
  find_routes(loop, kBlock, *next);
  const size_t first_count = std::min(kBlock, loop.due.size());
  for (size_t place = 0; place < first_count; ++place) fetch_route(*block, place);
  for (size_t place = 0; place < first_count; ++place) fetch_route(*next, place);
  for (size_t place = 0; place < kBlock; ++place) fetch_link(loop, *block, place, place % kGroup);
  const auto hop = loop.weight != 1  ? hop_block<Extras::kLumps>
                   : loop.has_bursts ? hop_block<Extras::kLinkBursts>
                                     : hop_block<Extras::kNone>;
  for (size_t number = 0; !loop.due.empty(); ++number) {
    const size_t count = std::min(kBlock, loop.due.size());
    find_routes(loop, 2 * kBlock, *last);
    hop(loop, count, *block, *next, *last,
        number < loop.coming.size() ? loop.coming[number] : loop.due.data());
    if (loop.tallies.links != nullptr) count_block(loop, count, *block);
    if (!loop.losses.shares.empty()) lose_in_block(loop, count, *block);
    file_block(loop, count, loop.ends_spent ? end_spent_in_block(loop, count) : 0);
    loop.due = loop.due.subspan(count);
    if (loop.chosen != nullptr) loop.chosen += count;
    last = std::exchange(block, std::exchange(next, last));
  }
}

}  // namespace skein::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace skein {

HWY_EXPORT(run_blocks);

PlainHops::PlainHops(uint32_t satellites, Buckets& buckets, TimingWheel& arrivals, Leavers& leavers,
                     CarefulHops& careful)
    : buckets_(buckets), loop_{arrivals, leavers, careful} {
  loop_.routers = buckets.routers();
  loop_.satellite = buckets.plain_satellite();
  loop_.satellites = satellites;
  loop_.weight = buckets.sample_weight();
  loop_.ties_under = buckets.ties_under();
  for (size_t lane = 0; lane < kMostLanes; ++lane) {
    for (uint8_t port = 0; port < RouteTable::kHere; ++port) {
      loop_.port_mask[RouteTable::entry_for(port)] = -1;
      loop_.port_offset[lane][RouteTable::entry_for(port)] = static_cast<int64_t>(port * sizeof(LinkState));
    }
    loop_.ways_down[lane] = {.until = Limiter::kForever, .far_end = Exit::kDown};
    loop_.port_offset[lane][RouteTable::entry_for(RouteTable::kHere)] =
        std::bit_cast<int64_t>(&loop_.ways_down[lane]);
    loop_.port_offset[lane][RouteTable::entry_for(RouteTable::kNoRoute)] =
        std::bit_cast<int64_t>(&loop_.no_route);
  }
}

void PlainHops::run(std::span<Packet> due, RunTime window_start, const RouteTable& routes, RunTime routes_end,
                    const uint8_t* chosen) {
  if (due.empty()) return;
  loop_.routes = routes.view();
  loop_.chosen = chosen;
  loop_.has_bursts = buckets_.has_bursts();
  loop_.window_start = window_start;
  loop_.files_until = std::min(routes_end, loop_.arrivals.rim());
  // The wheel has already turned.
  loop_.coming.clear();
  loop_.arrivals.peek(0, [&](std::span<const Packet> packets) {
    for (size_t first = 0; first < packets.size(); first += kBlock) loop_.coming.append() = &packets[first];
  });
  while (!due.empty()) {
    loop_.due = due.first(std::min(due.size(), buckets_.most_hops()));
    due = due.subspan(loop_.due.size());
    buckets_.make_room_to_count(loop_.due.size());
    HWY_DYNAMIC_DISPATCH(run_blocks)(loop_);
  }
}

}  // namespace skein
#endif
