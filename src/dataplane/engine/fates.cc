#include "dataplane/engine/fates.hh"

#include "dataplane/engine/demand_meter.hh"

namespace skein {

void Fates::drop(Packet packet, RunTime time, Fate fate, Detail detail) {
  RouterCounts& counts = router_counts_[index_of(packet.course.node())];
  const uint32_t packets = demand_.sample_weight() == 1 ? 1 : lump_of(packet, time).packets;
  if (fate == Fate::kNoLink) counts.no_link.add(packets);
  if (fate == Fate::kQueueFull && detail != Detail::kEmulator) counts.queue_full.add(packets);
  if (detail == Detail::kLoop) ++totals.synthetic_looped;
  if (detail == Detail::kDeadNextHop) ++totals.synthetic_dead_next_hop;
  if (detail == Detail::kEmulator) ++totals.emulator_drops;
  drop_on_ground(std::move(packet), time, fate);
}

void Fates::drop_on_ground(Packet packet, RunTime time, Fate fate) {
  count_end(pool_[packet.buffer()], fate, time, packet.course.hops());
  buffers_.give_back(std::move(packet));
}

void Fates::count_in_demand(const Identity& identity, Fate fate) const { demands->drop(identity, fate); }

const Totals& Fates::count_in_flight() {
  totals.in_flight = buffers_.held() - entries_ + (has_more_to_record || awaits_births ? 1 : 0);
  return totals;
}

}  // namespace skein
