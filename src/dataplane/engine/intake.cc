#include "dataplane/engine/intake.hh"

#include <algorithm>
#include <functional>

#include "dataplane/frame/entry_point.hh"

namespace skein {

Intake::Intake(const EngineSetup& setup, BirthSupply& births, Exchange& exchange, RealExits& real_exits,
               unsigned worker, RouterWheels& arrivals, Fates& fates, Dispatcher& dispatcher, Post& post,
               CellKeeper* cells)
    : setup_(setup),
      births_(births),
      real_exits_(real_exits),
      worker_(worker),
      queues_(exchange.queues_of(worker)),
      arrivals_(arrivals),
      fates_(fates),
      dispatcher_(dispatcher),
      post_(post),
      cells_(cells) {}

void Intake::take_births(EpochCursor& cursor) {
  const RunTime start = births_.next_tranche(worker_);
  const Nanos early = start - arrivals_.now();
  // Each second's count of offered packets must be of those born in it.
  const bool starts_second = start.time_since_epoch() % std::chrono::seconds{1} == Nanos{0};
  if (start >= births_.stop_time()) {
    fates_.totals.synthetic.offered -= std::exchange(set_aside_, 0);
    return;
  }
  if (early > Nanos{0} && (starts_second || !births_.is_ready(worker_) || cursor.try_at(start) == nullptr))
    return;
  const Slot& slot = *cursor.at(start).slot;
  const auto take = [&](std::span<const Birth> births, RunTime block_start) {
    fates_.totals.synthetic.offered += births.size();
    for (size_t at = 0; (at += take_ordinary(births.subspan(at), block_start)) < births.size(); ++at)
      take_any(births[at], block_start, slot);
  };
  births_.take_tranche(worker_, take, early);
  if (early == Nanos{0}) set_aside_ = 0;
}

[[gnu::always_inline]] inline size_t Intake::take_ordinary(std::span<const Birth> births,
                                                           RunTime block_start) {
  BufferCache::Run buffers{fates_.buffers()};
  RouterWheels& arrivals = arrivals_;
  const RunTime present_until = dispatcher_.present_until();
  for (const Birth& birth : births.first(std::min(births.size(), buffers.left()))) {
    const Identity identity = birth.ordinary_identity(block_start);
    const RunTime arrival = identity.born + birth.ordinary_delay();
    if (!birth.is_ordinary() || arrival >= present_until) [[unlikely]]
      break;
    arrivals.add({buffers.take(identity), birth.ordinary_to(), birth.bytes(), birth.course()}, arrival);
  }
  return buffers.finish();
}

void Intake::take_any(const Birth& birth, RunTime block_start, const Slot& slot) {
  const Birth::Kind kind = birth.kind();
  if (kind == Birth::Kind::kSetAside) {
    ++set_aside_;
    return;
  }
  const Identity identity = birth.identity(block_start);
  if (kind == Birth::Kind::kDropped) return fates_.count_end(identity, birth.fate(), identity.born, 0);
  std::optional<Packet> packet = fates_.admit(identity, birth.to(), birth.bytes(), birth.course());
  if (!packet) return;
  if (kind == Birth::Kind::kForCell) return cells_->take_birth(std::move(*packet));
  const RunTime arrival = identity.born + birth.delay();
  if (arrival >= dispatcher_.present_until()) return dispatcher_.add(std::move(*packet), arrival, &slot);
  arrivals_.add(std::move(*packet), arrival);
}

void Intake::receive(const Slot& present) {
  queues_.from_workers.drain(post_.packet_spares, [&](std::span<TimedPacket> parcel) {
    for (TimedPacket& timed : parcel) dispatcher_.keep(std::move(timed.packet), timed.time);
  });
  queues_.for_cells.drain(post_.packet_spares,
                          [&](std::span<TimedPacket> parcel) { cells_->take_down(parcel); });
  queues_.from_hosts.drain(post_.share_spares, [&](std::span<CrossingShare> parcel) {
    for (CrossingShare& share : parcel) {
      packed_.push_back(std::move(share));
      std::ranges::push_heap(packed_, std::greater{}, &CrossingShare::earliest);
    }
  });
  constexpr Nanos kUnpackAhead = std::chrono::milliseconds{2};
  const RunTime near = arrivals_.now() + kUnpackAhead;
  for (; !packed_.empty() && packed_.front().earliest < near; packed_.pop_back()) {
    std::ranges::pop_heap(packed_, std::greater{}, &CrossingShare::earliest);
    unpack(packed_.back());
  }
  if (unpacked_.size() != 0) {
    look_up_flows(present);
    file_unpacked();
  }

  queues_.mailbox.drain([&](RealHandle real) {
    if (real->for_cell != ForCell::kNo) return cells_->take(std::move(real));
    const RunTime time = real->time;
    dispatcher_.add(real_exits_.wrap(std::move(real)), time, nullptr);
  });
}

void Intake::unpack(const CrossingShare& share) {
  const PackedCrossings::Reader read = share.deal->packets.reader();
  size_t count = 0;
  for (const PackedCrossings::Run& run : share.runs) {
    read.prefetch(run);
    count += run.end - run.first;
  }
  unpacked_.make_room(count);
  for (const PackedCrossings::Run run : share.runs) {
    const bool is_for_cell = !share.is_own && enters_cell(setup_.network, run.entry_point);
    const Unpacked::For whom = share.is_own  ? Unpacked::For::kWheel
                               : is_for_cell ? Unpacked::For::kCell
                                             : Unpacked::For::kDispatcher;
    const NodeId router = is_for_cell ? NodeId{} : router_at(setup_.network, run.entry_point);
    for (size_t at = run.first; at < run.end; ++at) {
      Unpacked& one = unpacked_.append_in_room();
      const RunTime time = one.time = read.time(at);
      one.identity = {time - read.age(at), read.flow(at), read.word(at)};
      one.course = {router, RouteTable::kUnreachable, read.hops(at)};
      one.whom = whom;
      __builtin_prefetch(&flows_.place_of(one.identity.flow));
    }
  }
}

void Intake::look_up_flows(const Slot& present) {
  const Demand& demand = setup_.demand;
  const std::span<Unpacked> all = unpacked_;
  unknown_.make_room(all.size());
  Unpacked** end = unknown_.begin();
  for (Unpacked& one : all) {
    const FlowCache::Known known = flows_.place_of(one.identity.flow);
    one.facts = known.facts;
    *end = &one;
    end += known.key != FlowCache::key_of(present, one.identity.flow) ? 1 : 0;
  }
  const std::span unknown{unknown_.begin(), end};
  for (const Unpacked* const one : unknown) demand.prefetch(one->identity.flow);
  for (const Unpacked* const one : unknown)
    __builtin_prefetch(&present.column_of[index_of(demand.flow(one->identity.flow).to)]);
  for (Unpacked* const one : unknown) {
    const uint32_t flow = one->identity.flow;
    const NodeId to = demand.flow(flow).to;
    one->facts = {to, present.column_of[index_of(to)], demand.sizing_of(flow)};
    flows_.place_of(flow) = {FlowCache::key_of(present, flow), one->facts};
  }
}

// The sender has looked up the route.
void Intake::file_unpacked() {
  const Demand& demand = setup_.demand;
  const RunTime present_until = dispatcher_.present_until();
  RouterWheels& arrivals = arrivals_;
  const std::span<const Unpacked> all = unpacked_;
  for (const Unpacked& one : all) {
    Course course = one.course;
    course.aim_at(one.facts.column());
    const uint32_t bytes = demand.packet_bytes(one.identity, one.facts.sizing());
    std::optional<Packet> packet = fates_.admit(one.identity, one.facts.to(), bytes, course);
    if (!packet) [[unlikely]]
      continue;
    if (one.whom == Unpacked::For::kWheel && one.time < present_until) [[likely]] {
      arrivals.add(std::move(*packet), one.time);
    } else if (one.whom == Unpacked::For::kCell) {
      cells_->take_down(std::move(*packet), one.time);
    } else {
      dispatcher_.add(std::move(*packet), one.time, nullptr);
    }
  }
  fates_.count_entries(all.size());
  unpacked_.clear();
}

}  // namespace skein
