#include "dataplane/engine/plane_mover.hh"

namespace skein {
namespace {

// A gateway's uplink lives with the satellite that it reaches.
NodeId keeper_of(const Network& network, const Link& link) {
  return network.is_satellite(link.from) ? link.from : link.to;
}

}  // namespace

bool PlaneMover::leaves(const Slot& slot, NodeId satellite) const {
  return slot.host_before(satellite) == setup_.host && slot.host_of[index_of(satellite)] != setup_.host;
}

bool PlaneMover::comes(const Slot& slot, NodeId satellite) const {
  return slot.host_before(satellite) != setup_.host && slot.host_of[index_of(satellite)] == setup_.host;
}

// A host sends before it waits, so two can trade.
bool PlaneMover::move(const Slot& before, const Slot& slot) {
  if (done_.load() >= slot.start) return true;
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) return false;
  if (done_.load() >= slot.start) return true;
  if (sent_ < slot.start) send(before, slot);
  if (!transit_.has_come(givers_, Cargo::kMoves, slot.start)) return false;
  unpack(before, slot,
         transit_.take(Cargo::kMoves, static_cast<uint32_t>(setup_.network.epoch_at(slot.start))));
  done_ = slot.start;
  return true;
}

void PlaneMover::send(const Slot& before, const Slot& slot) {
  sent_ = slot.start;
  givers_ = 0;
  HostSet takers = 0;
  for (uint32_t satellite = 0; satellite < slot.host_of.size(); ++satellite) {
    if (leaves(slot, NodeId{satellite})) takers |= only(slot.host_of[satellite]);
    if (comes(slot, NodeId{satellite})) givers_ |= only(slot.moves.host_before[satellite]);
  }
  Outgoing outgoing(setup_.placement.hosts);
  pack_buckets(before, slot, outgoing);
  pack_downlinks(slot, outgoing);
  transit_.send(std::move(outgoing));
  transit_.close(takers, Cargo::kMoves, slot.start + Nanos{1});
}

void PlaneMover::pack(const Slot& slot, NodeId satellite, QueueState state, Outgoing& outgoing) const {
  state.cargo = Cargo::kMoves;
  state.epoch = static_cast<uint32_t>(setup_.network.epoch_at(slot.start));
  outgoing[index_of(slot.host_of[index_of(satellite)])].push_back(std::move(state));
}

void PlaneMover::pack_downlinks(const Slot& slot, Outgoing& outgoing) {
  for (const uint32_t terminal : slot.moves.terminals) {
    const NodeId satellite = slot.satellite_of[terminal];
    if (!leaves(slot, satellite)) continue;
    if (std::optional<AccessLinks::Memory> link = downlinks_.give_up(slot, terminal)) {
      pack(slot, satellite,
           {.outlasts_slot = link->outlasts_slot,
            .number = terminal,
            .queue = link->queue,
            .cut = std::move(link->cut)},
           outgoing);
    }
  }
}

void PlaneMover::pack_buckets(const Slot& before, const Slot& slot, Outgoing& outgoing) const {
  for (uint32_t number = 0; number < setup_.network.satellites(); ++number) {
    if (!leaves(slot, NodeId{number})) continue;
    const TickTime busy_until = buckets_.routers[before.worker_of[number]][number].busy_until;
    pack(slot, NodeId{number}, {.of = QueueState::Of::kSatellite, .number = number, .queue = {busy_until}},
         outgoing);
  }
  const HugeArray<LinkState>& links = buckets_.links[before.number % 2];
  for (uint32_t number = 0; number < before.links.size(); ++number) {
    const NodeId satellite = keeper_of(setup_.network, before.links[number]);
    if (leaves(slot, satellite))
      pack(slot, satellite, {.of = QueueState::Of::kLink, .number = number, .queue = links[number].queue},
           outgoing);
  }
}

// It puts them where the workers would find them had this host run the old slot.
void PlaneMover::unpack(const Slot& before, const Slot& slot, Transit::Queues queues) {
  HugeArray<LinkState>& links = buckets_.links[before.number % 2];
  for (uint32_t number = 0; number < before.links.size(); ++number) {
    if (comes(slot, keeper_of(setup_.network, before.links[number]))) links[number].queue = {};
  }
  for (QueueState& moved : queues) {
    if (moved.of == QueueState::Of::kTerminal)
      downlinks_.take_over(slot, moved.number, {moved.queue, std::move(moved.cut), moved.outlasts_slot});
    if (moved.of == QueueState::Of::kLink && moved.number < before.links.size())
      links[moved.number].queue = moved.queue;
    if (moved.of == QueueState::Of::kSatellite)
      buckets_.routers[before.worker_of[moved.number]][moved.number].busy_until = moved.queue.busy_until;
  }
}

}  // namespace skein
