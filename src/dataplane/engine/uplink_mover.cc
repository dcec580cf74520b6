#include "dataplane/engine/uplink_mover.hh"

namespace skein {

// A host sends before it waits, so all can trade.
bool UplinkMover::prepare(const Epoch& epoch, const Block& block, BusyUplinks& uplinks) {
  if (ready_until_.load() > block.start) return true;
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock || sent_until_ == kNever) return false;
  if (ready_until_.load() > block.start) return true;
  if (sent_until_ < epoch.end) send(epoch, uplinks);
  const Slot& slot = *epoch.slot;
  if (block.start == slot.start && slot.number > 0 &&
      !transit_.has_come(peers_ & ~duties_.resting(), Cargo::kUplinks, block.start))
    return false;
  for (QueueState& state : transit_.take(Cargo::kUplinks, index_of(epoch.id)))
    uplinks.take(slot, state.number, state.epoch,
                 {state.queue, std::move(state.cut), false, std::move(state.bytes)});
  ready_until_ = block.end;
  return true;
}

void UplinkMover::send(const Epoch& epoch, BusyUplinks& uplinks) {
  sent_until_ = epoch.end;
  std::vector<Transit::Queues> outgoing(hosts_);
  uplinks.start_epoch(epoch, [&](HostId to, uint32_t terminal, AccessLinks::Memory memory) {
    outgoing[index_of(to)].push_back({.cargo = Cargo::kUplinks,
                                      .epoch = index_of(epoch.id),
                                      .number = terminal,
                                      .queue = memory.queue,
                                      .cut = std::move(memory.cut),
                                      .bytes = std::move(memory.long_queue)});
  });
  duties_.note(epoch);
  if (!uplinks.is_empty()) holding_.raise_to(epoch.end);
  if (epoch.start != epoch.slot->start || epoch.slot->number == 0) return;
  transit_.send(std::move(outgoing));
  transit_.close(peers_, Cargo::kUplinks, epoch.end);
}

void UplinkMover::finish() {
  const std::lock_guard lock{mutex_};
  sent_until_ = kNever;
  transit_.close(peers_, Cargo::kUplinks, kNever);
}

}  // namespace skein
