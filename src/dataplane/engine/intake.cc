#include "dataplane/engine/intake.hh"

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
  if (start >= births_.stop_time()) return;
  if (early > Nanos{0} && (starts_second || !births_.is_ready(worker_) || cursor.try_at(start) == nullptr))
    return;
  const Slot& slot = *cursor.at(start).slot;
  const auto take = [&](std::span<const Birth> births, RunTime block_start) {
    fates_.totals.synthetic.offered += births.size();
    for (size_t at = 0; (at += take_ordinary(births.subspan(at), block_start)) < births.size(); ++at)
      take_any(births[at], block_start, slot);
  };
  births_.take_tranche(worker_, take, early);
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
  const Identity identity = birth.identity(block_start);
  const Fate fate = birth.fate();
  if (fate != Fate::kDelivered && fate != Birth::kForCell)
    return fates_.count_end(identity, fate, identity.born, 0);
  std::optional<Packet> packet = fates_.admit(identity, birth.to(), birth.bytes(), birth.course());
  if (!packet) return;
  if (fate == Birth::kForCell) return cells_->take_birth(std::move(*packet));
  const RunTime arrival = identity.born + birth.delay();
  if (arrival >= dispatcher_.present_until()) return dispatcher_.add(std::move(*packet), arrival, &slot);
  arrivals_.add(std::move(*packet), arrival);
}

void Intake::receive() {
  queues_.from_workers.drain(post_.packet_spares, [&](std::span<TimedPacket> parcel) {
    for (TimedPacket& timed : parcel) dispatcher_.keep(std::move(timed.packet), timed.time);
  });
  queues_.for_cells.drain(post_.packet_spares, [&](std::span<TimedPacket> parcel) {
    for (TimedPacket& timed : parcel) cells_->take_down(std::move(timed.packet), timed.time);
  });
  queues_.from_hosts.drain(post_.crossing_spares,
                           [&](std::span<Crossing> parcel) { receive_from_hosts(parcel); });

  queues_.mailbox.drain([&](RealHandle real) {
    if (real->for_cell != ForCell::kNo) return cells_->take(std::move(real));
    const RunTime time = real->time;
    dispatcher_.add(real_exits_.wrap(std::move(real)), time, nullptr);
  });
}

void Intake::receive_from_hosts(std::span<const Crossing> crossings) {
  const Demand& demand = setup_.demand;
  for (const Crossing& crossing : crossings) __builtin_prefetch(&demand.flows()[crossing.flow]);
  fates_.count_entries(crossings.size());
  for (const Crossing& crossing : crossings) {
    const bool is_for_cell = enters_cell(setup_.network, crossing.entry_point);
    const NodeId router = is_for_cell ? NodeId{} : router_at(setup_.network, crossing.entry_point);
    std::optional<Packet> packet = fates_.admit(
        {crossing.born, crossing.flow, crossing.word}, demand.flows()[crossing.flow].to,
        demand.packet_bytes(crossing.flow, crossing.born), {router, RouteTable::kUnreachable, crossing.hops});
    if (!packet) continue;
    is_for_cell ? cells_->take_down(std::move(*packet), crossing.time)
                : dispatcher_.add(std::move(*packet), crossing.time, nullptr);
  }
}

}  // namespace skein
