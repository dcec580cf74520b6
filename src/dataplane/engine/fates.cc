#include "dataplane/engine/fates.hh"

#include <cstring>

#include "dataplane/frame/entry_point.hh"

namespace skein {

void Fates::drop(Packet packet, RunTime time, Fate fate, Detail detail) {
  RouterCounts& counts = router_counts_[index_of(packet.course.node())];
  if (fate == Fate::kNoLink) counts.no_link.add(1);
  if (fate == Fate::kQueueFull && detail != Detail::kEmulator) counts.queue_full.add(1);
  if (detail == Detail::kEmulator) ++totals.emulator_drops;
  count_end(pool_[packet.buffer()], fate, time, packet.course.hops());
  buffers_.give_back(std::move(packet));
}

void Fates::hand_to_host(Packet packet, RunTime time, const Slot& slot, HostId host,
                         Outbox<Crossing>& outbox) {
  if (exchange_.is_lost(host)) return drop(std::move(packet), time, Fate::kHostLost, Detail::kNone);
  if (exchange_.is_choked(host)) return drop(std::move(packet), time, Fate::kQueueFull, Detail::kEmulator);
  const Identity& identity = pool_[packet.buffer()];
  const Crossing crossing{time, identity.born, identity.flow, entry_point_of(network_, slot, packet.course),
                          packet.course.hops()};
  // Assigning bit fields would first read the parcel, from another core's cache.
  std::memcpy(&outbox.append(time), &crossing, sizeof crossing);
  ++totals.synthetic_sent[index_of(host)];
  buffers_.give_back(std::move(packet));
}

void Fates::send_handoff(const Crossing& handoff, HostId host, Outbox<Crossing>& outbox) {
  if (exchange_.is_lost(host)) return;
  outbox.append(handoff.time) = handoff;
  ++totals.synthetic_sent[index_of(host)];
}

const Totals& Fates::count_in_flight() {
  totals.in_flight = buffers_.held() - entries_ + (may_hand_off ? 1 : 0);
  return totals;
}

}  // namespace skein
