#include "dataplane/engine/plane_mover.hh"

#include "base/bytes.hh"
#include "base/errors.hh"

namespace skein {
namespace {

NodeId keeper_of(const Network& network, const Link& link) {
  return keeper_of_bucket(network, link.from, link.to);
}

}  // namespace

bool PlaneMover::leaves(const Slot& slot, NodeId satellite) const {
  return slot.host_before(satellite) == my_.setup.host && slot.host_of[index_of(satellite)] != my_.setup.host;
}

bool PlaneMover::comes(const Slot& slot, NodeId satellite) const {
  return slot.host_before(satellite) != my_.setup.host && slot.host_of[index_of(satellite)] == my_.setup.host;
}

// A host sends before it waits, so two can trade.
bool PlaneMover::move(const Slot& before, const Slot& slot, Fates& fates) {
  if (done_.load() >= slot.start) return true;
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (!lock) return false;
  if (done_.load() >= slot.start) return true;
  if (sent_ < slot.start) send(before, slot, fates);
  if (!my_.transit.has_come(givers_, Cargo::kMoves, slot.start)) return false;
  if (std::exchange(unpacked_, slot.start) < slot.start) {
    Transit::Queues queues =
        my_.transit.take(Cargo::kMoves, static_cast<uint32_t>(my_.setup.network.epoch_at(slot.start)));
    unpack_managed(slot, queues, fates);
    unpack(before, slot, std::move(queues));
  }
  if (!has_payloads()) return false;
  done_ = slot.start;
  return true;
}

void PlaneMover::send(const Slot& before, const Slot& slot, Fates& fates) {
  sent_ = slot.start;
  givers_ = 0;
  HostSet takers = 0;
  for (uint32_t satellite = 0; satellite < slot.host_of.size(); ++satellite) {
    if (leaves(slot, NodeId{satellite})) takers |= only(slot.host_of[satellite]);
    if (comes(slot, NodeId{satellite})) givers_ |= only(slot.moves.host_before[satellite]);
  }
  Outgoing outgoing(my_.setup.placement.hosts);
  pack_buckets(before, slot, outgoing);
  pack_downlinks(slot, outgoing);
  pack_managed(slot, fates, outgoing);
  if (slot.number_without_moves == before.number_without_moves) pack_watched(slot, outgoing);
  my_.transit.send(std::move(outgoing));
  my_.transit.close(takers, Cargo::kMoves, slot.start + Nanos{1});
}

void PlaneMover::pack(const Slot& slot, NodeId satellite, QueueState state, Outgoing& outgoing) const {
  state.cargo = Cargo::kMoves;
  state.epoch = static_cast<uint32_t>(my_.setup.network.epoch_at(slot.start));
  outgoing[index_of(slot.host_of[index_of(satellite)])].push_back(std::move(state));
}

void PlaneMover::pack_downlinks(const Slot& slot, Outgoing& outgoing) {
  for (const uint32_t terminal : slot.moves.terminals) {
    const NodeId satellite = slot.satellite_of[terminal];
    if (!leaves(slot, satellite)) continue;
    if (std::optional<AccessLinks::Memory> link = my_.downlinks.give_up(slot, terminal)) {
      pack(slot, satellite,
           {.outlasts_slot = link->outlasts_slot,
            .number = terminal,
            .queue = link->queue,
            .cut = std::move(link->cut),
            .bytes = std::move(link->long_queue)},
           outgoing);
    }
  }
}

void PlaneMover::pack_buckets(const Slot& before, const Slot& slot, Outgoing& outgoing) const {
  for (uint32_t number = 0; number < my_.setup.network.satellites(); ++number) {
    if (!leaves(slot, NodeId{number})) continue;
    const TickTime busy_until = my_.buckets.routers[before.worker_of[number]][number].busy_until;
    pack(slot, NodeId{number}, {.of = QueueState::Of::kSatellite, .number = number, .queue = {busy_until}},
         outgoing);
  }
  const HugeArray<LinkState>& links = my_.buckets.links[before.number % 2];
  for (uint32_t number = 0; number < before.links.size(); ++number) {
    const NodeId satellite = keeper_of(my_.setup.network, before.links[number]);
    if (leaves(slot, satellite))
      pack(slot, satellite, {.of = QueueState::Of::kLink, .number = number, .queue = links[number].queue},
           outgoing);
  }
}

// It puts them where the workers would find them had this host run the old slot.
void PlaneMover::unpack(const Slot& before, const Slot& slot, Transit::Queues queues) {
  HugeArray<LinkState>& links = my_.buckets.links[before.number % 2];
  for (uint32_t number = 0; number < before.links.size(); ++number) {
    if (comes(slot, keeper_of(my_.setup.network, before.links[number]))) links[number].queue = {};
  }
  for (QueueState& moved : queues) {
    if (moved.of == QueueState::Of::kTerminal)
      my_.downlinks.take_over(
          slot, moved.number,
          {moved.queue, std::move(moved.cut), moved.outlasts_slot, std::move(moved.bytes)});
    if (moved.of == QueueState::Of::kLink && moved.number < before.links.size())
      links[moved.number].queue = moved.queue;
    if (moved.of == QueueState::Of::kWatched) unpack_watched(slot, moved.bytes);
    if (moved.of == QueueState::Of::kSatellite)
      my_.buckets.routers[before.worker_of[moved.number]][moved.number].busy_until = moved.queue.busy_until;
  }
}

void PlaneMover::pack_watched(const Slot& slot, Outgoing& outgoing) {
  for (const auto& [ends, watched] : my_.buckets.watches.passed_into(slot)) {
    const NodeId satellite = keeper_of_bucket(my_.setup.network, ends.first, ends.second);
    if (!leaves(slot, satellite)) continue;
    QueueState state{.of = QueueState::Of::kWatched, .number = index_of(satellite)};
    append_values(state.bytes, ends.first, ends.second);
    watched.pack_users(state.bytes);
    pack(slot, satellite, std::move(state), outgoing);
  }
}

void PlaneMover::unpack_watched(const Slot& slot, std::string_view bytes) {
  NodeId from{}, to{};
  ensure(take_values(bytes, from, to) && my_.setup.network.is_router(std::max(from, to)) &&
             my_.buckets.watches.passed_into(slot)[{from, to}].take_users(bytes),
         "a watched bucket arrives whole");
}

void PlaneMover::pack_managed(const Slot& slot, Fates& fates, Outgoing& outgoing) {
  for (uint32_t number = 0; number < my_.setup.network.satellites(); ++number) {
    RouterQueueStore::Queues& queues = my_.managed_queues.of_satellite[number];
    if (queues.empty() || !leaves(slot, NodeId{number})) continue;
    QueueFreight freight{my_.setup, my_.pools, my_.real_exits, fates, slot.host_of[number]};
    pack(slot, NodeId{number},
         {.of = QueueState::Of::kManaged, .number = number, .bytes = freight.pack(queues)}, outgoing);
  }
}

void PlaneMover::unpack_managed(const Slot& slot, const Transit::Queues& queues, Fates& fates) {
  for (const QueueState& moved : queues) {
    if (moved.of != QueueState::Of::kManaged) continue;
    const NodeId satellite{moved.number};
    QueueFreight freight{my_.setup, my_.pools, my_.real_exits, fates, slot.host_before(satellite)};
    freight.unpack(moved.bytes, satellite, my_.managed_queues, detached_);
  }
}

// On its destination's host a packet always has its payload. That may still be on its way from a third.
bool PlaneMover::has_payloads() {
  std::erase_if(detached_, [this](RealPacket* packet) {
    if (my_.setup.home_of(*packet) != my_.setup.host) return true;
    const bool is_lost = my_.exchange.is_lost(*packet->detached_by);
    if (my_.border->restore_payload(*packet)) return true;
    if (is_lost) drop_without_payload(*packet);
    return is_lost;
  });
  return detached_.empty();
}

void PlaneMover::drop_without_payload(const RealPacket& packet) {
  const auto is_it = [&](const HeldPacket& held) {
    return held.packet.is_real() && &my_.pools.real[held.packet.buffer()] == &packet;
  };
  for (const RouterQueueStore::Queues& queues : my_.managed_queues.of_satellite) {
    for (const std::unique_ptr<RouterQueue>& queue : queues) {
      if (queue->from != packet.node) continue;
      if (std::vector<HeldPacket> found = queue->take_if(is_it); !found.empty()) {
        return my_.real_exits.edge().drop(my_.real_exits.unwrap(std::move(found.front().packet), sent_),
                                          Fate::kHostLost, Detail::kNone);
      }
    }
  }
}

}  // namespace skein
