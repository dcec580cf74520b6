#include "dataplane/engine/intake.hh"

#include "dataplane/frame/entry_point.hh"
#include "dataplane/peers/handoff.hh"

namespace skein {

Intake::Intake(const EngineSetup& setup, BirthSupply& births, Exchange& exchange, RealExits& real_exits,
               unsigned worker, TimingWheel& arrivals, Fates& fates, Dispatcher& dispatcher, Post& post,
               CellQueues& cells)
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
  const auto take = [&](const Birth& birth, RunTime block_start) {
    const Identity identity{block_start + birth.since_block(), birth.flow(), birth.to()};
    ++fates_.totals.synthetic.offered;
    const Fate fate = birth.fate();
    if (fate != Fate::kDelivered) [[unlikely]]
      return fates_.count_end(identity, fate, identity.born, 0);
    std::optional<Packet> packet = fates_.admit(identity, birth.bytes(), birth.course());
    if (!packet) [[unlikely]]
      return;
    const RunTime arrival = identity.born + birth.delay();
    if (arrival >= dispatcher_.present_until()) [[unlikely]]
      return dispatcher_.add(std::move(*packet), arrival, &slot);
    arrivals_.add(std::move(*packet), arrival);
  };
  births_.take_tranche(worker_, take, early);
}

void Intake::receive() {
  queues_.from_workers.drain(post_.packet_spares, [&](std::span<TimedPacket> parcel) {
    for (TimedPacket& timed : parcel) dispatcher_.keep(std::move(timed.packet), timed.time);
  });
  queues_.from_hosts.drain(post_.crossing_spares,
                           [&](std::span<Crossing> parcel) { receive_from_hosts(parcel); });

  queues_.mailbox.drain([&](RealHandle real) {
    const RunTime time = real->time;
    dispatcher_.add(real_exits_.wrap(std::move(real)), time, nullptr);
  });
}

void Intake::receive_from_hosts(std::span<const Crossing> crossings) {
  const Demand& demand = setup_.demand;
  for (const Crossing& crossing : crossings) {
    if (!CellCharge::is(crossing)) __builtin_prefetch(&demand.flows()[crossing.flow]);
  }
  for (const Crossing& crossing : crossings) {
    if (CellCharge::is(crossing)) [[unlikely]] {
      fates_.count_entries(1);
      cells_.charge(CellCharge::from(crossing));
      continue;
    }
    if (Handoff::is(setup_.network, crossing)) [[unlikely]] {
      dispatcher_.handoffs.push_back(crossing);
      continue;
    }
    fates_.count_entries(1);
    std::optional<Packet> packet = fates_.admit(
        {crossing.born, crossing.flow, demand.flows()[crossing.flow].to},
        demand.packet_bytes(crossing.flow, crossing.born),
        {router_at(setup_.network, crossing.entry_point), RouteTable::kUnreachable, crossing.hops});
    if (packet) dispatcher_.add(std::move(*packet), crossing.time, nullptr);
  }
}

}  // namespace skein
