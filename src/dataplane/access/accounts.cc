#include "dataplane/access/accounts.hh"

#include "base/errors.hh"
#include "model/topology/fleets.hh"

namespace skein {

Ending delivery_of(const RealPacket& packet, RunTime released, uint8_t joined) noexcept {
  ensure(released >= packet.time, "no packet is released before its time");
  Ending ending = ending_of(packet, Fate::kDelivered, Detail::kNone);
  ending.released = released;
  ending.joined = joined;
  return ending;
}

void Accounts::enter(Entry& entry) noexcept {
  const uint64_t count = ++offered_;
  if (entry.id == PacketId{}) entry.id = packet_id(host_, count);
  write_entry(entry);
}

void Accounts::number(std::span<RealHandle> packets) noexcept {
  uint64_t count = offered_.fetch_add(packets.size());
  for (const RealHandle& packet : packets) {
    packet->entry.id = packet_id(host_, ++count);
    packet->entered_on = host_;
  }
}

void Accounts::write_entry(const Entry& entry) noexcept {
  if (!is_fleet(entry.to)) recorder_.write(entry);
}

void Accounts::enter_for_fleet(Entry entry, NodeId member) noexcept {
  entry.to = member;
  recorder_.write(entry);
}

RealHandle Accounts::admit(RealPool& pool, Entry entry) noexcept {
  RealHandle packet = pool.take();
  if (!packet) {
    turn_away(entry);
    return nullptr;
  }
  enter(entry);
  packet->entry = entry;
  packet->entered_on = host_;
  return packet;
}

void Accounts::turn_away(Entry entry) noexcept {
  enter(entry);
  if (is_fleet(entry.to)) enter_for_fleet(entry, entry.to);
  close({.entry = entry,
         .fate = Fate::kQueueFull,
         .detail = Detail::kEmulator,
         .node = entry.from,
         .due = entry.sent});
}

void Accounts::drop(const RealPacket& packet, Fate fate, Detail detail) noexcept {
  close(ending_of(packet, fate, detail));
}

void Accounts::expire(const RealPacket& packet) noexcept {
  drop(packet, Fate::kNoLink,
       packet.entry.too_big ? Detail::kTooBig
       : packet.is_in_loop  ? Detail::kLoop
                            : Detail::kTtl);
}

void Accounts::deliver(const RealPacket& packet, RunTime released, uint8_t joined) noexcept {
  close(delivery_of(packet, released, joined));
}

// A late one is counted at once, so that the late ones never outnumber the delivered.
void Accounts::Deliveries::add(RealHandle packet, RunTime released, uint8_t joined) noexcept {
  const Ending ending = delivery_of(*packet, released, joined);
  if (ending.is_late()) return accounts_.close(ending);
  accounts_.recorder_.write(ending);
  accounts_.count_release(released - ending.due);
  packets_[count_++] = std::move(packet);
  if (count_ == packets_.size()) settle();
}

void Accounts::Deliveries::settle() noexcept {
  if (count_ == 0) return;
  accounts_.delivered_ += count_;
  pool_.give_back(std::span{packets_}.first(std::exchange(count_, 0)));
}

// A lag is a wait on the sender's core, between the kernel's stamp and the ring.
void Accounts::note_why_late(const RealPacket& packet, RunTime stalled_until, RunTime written,
                             RunTime released) noexcept {
  const Nanos for_skein = written - packet.time, for_endpoints = packet.entry.lag + (released - written);
  if (for_skein + for_endpoints <= kLateAfter) return;
  if (for_endpoints > for_skein) {
    ++late_at_endpoints_;
  } else if (packet.time > stalled_until) {
    ++late_in_bursts_;
  }
}

// Reads the counters in the reverse of the order in which they are incremented, so that no subtotal is seen
// to exceed its total.
Totals Accounts::totals() const {
  Totals totals;
  totals.releases.max_late = max_late_;
  totals.releases.late = late_releases_;
  totals.real_late_at_endpoints = late_at_endpoints_;
  totals.real_late_in_bursts = late_in_bursts_;
  totals.real_late_drops = late_drops_;
  totals.real_late = late_;
  totals.emulator_drops = emulator_drops_;
  totals.real.delivered = totals.releases.total = delivered_;
  totals.real.queue_full = queue_full_;
  totals.real.no_link = no_link_;
  totals.real.host_lost = host_lost_;
  totals.real.offered = offered_;
  return totals;
}

void Accounts::close(const Ending& ending) noexcept {
  recorder_.write(ending);
  ++count_of(ending.fate);
  if (ending.detail == Detail::kEmulator) ++emulator_drops_;
  if (ending.fate == Fate::kDelivered) count_release(ending.released - ending.due);
  if (!ending.is_late()) return;
  ++late_;
  if (ending.fate != Fate::kDelivered) ++late_drops_;
}

void Accounts::count_release(Nanos lateness) noexcept {
  if (lateness > kLateAfter) ++late_releases_;
  for (Nanos most = max_late_; lateness > most && !max_late_.compare_exchange_weak(most, lateness);) {
  }
}

std::atomic<uint64_t>& Accounts::count_of(Fate fate) noexcept {
  if (fate == Fate::kDelivered) return delivered_;
  if (fate == Fate::kQueueFull) return queue_full_;
  return fate == Fate::kNoLink ? no_link_ : host_lost_;
}

}  // namespace skein
