#include "model/link/cut_packets.hh"

#include <cmath>

namespace skein {

// The packet waits behind them only if it is cut with them.
void CutPackets::make_way(AccessLink& link, LinkQueue& queue, RunTime now) {
  forget_until(now);
  if (from == kNoCut || queue.busy_until <= from || !link.is_cut_by(from)) free_link(queue);
}

void CutPackets::free_link(LinkQueue& queue) {
  if (from != kNoCut) queue.busy_until = std::min<TickTime>(queue.busy_until, std::exchange(from, kNoCut));
  for (Batch& batch : batches) batch.is_passed = true;
}

void CutPackets::add(AccessLink& link, TickTime turn, TickTime sent, double bytes) {
  add(link, turn);
  if (batches.empty() || batches.back().is_passed || batches.back().lost_at != link.cut_time())
    batches.push_back({link.cut_time()});
  const bool waits = turn >= from;
  batches.back().room.bytes += waits ? bytes : link.capacity(from, sent);
  batches.back().room.packets += waits ? 1 : 0;
}

void CutPackets::add_waiting(const Network& network, RunTime end_of_wait, double bytes) {
  const RunTime lost_at = network.epoch_start(network.epoch_at(end_of_wait));
  if (batches.empty() || !batches.back().is_passed || batches.back().lost_at != lost_at)
    batches.push_back({lost_at, true});
  batches.back().room.bytes += bytes;
  ++batches.back().room.packets;
}

void CutPackets::add_unsent(const AccessLink& link, RunTime time) {
  if (link.unsent() > 0) batches.push_back({time, true, {std::round(link.unsent())}});
}

void CutPackets::forget_until(RunTime time) {
  std::erase_if(batches, [=](const Batch& batch) { return batch.lost_at <= time; });
}

CutPackets::Room CutPackets::room_at(RunTime now, bool or_from) const {
  Room sum;
  for (const auto& [lost_at, is_passed, room] : batches) {
    if (lost_at > now && (is_passed || or_from)) sum = {sum.bytes + room.bytes, sum.packets + room.packets};
  }
  return sum;
}

}  // namespace skein
