#include "dataplane/engine/plane_mover.hh"

namespace skein {
namespace {

using Cargo = Transit::Cargo;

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
template <typename Pack, typename Unpack>
bool PlaneMover::trade(const Slot& slot, Cargo cargo, Pack&& pack, Unpack&& unpack) {
  Stage& stage = stages_[index_of(cargo)];
  if (stage.done.load() >= slot.start) return true;
  const std::unique_lock lock{stage.mutex, std::try_to_lock};
  if (!lock) return false;
  if (stage.done.load() >= slot.start) return true;
  if (stage.sent < slot.start) {
    Outgoing outgoing(setup_.placement.hosts);
    pack(outgoing);
    send(slot, cargo, outgoing);
  }
  const std::optional<std::vector<MovedQueue>> queues = transit_.take(stage.givers, {slot.start, cargo});
  if (!queues) return false;
  unpack(*queues);
  stage.done = slot.start;
  return true;
}

void PlaneMover::send(const Slot& slot, Cargo cargo, const Outgoing& outgoing) {
  Stage& stage = stages_[index_of(cargo)];
  stage.sent = slot.start;
  stage.givers = 0;
  HostSet takers = 0;
  for (uint32_t satellite = 0; satellite < slot.host_of.size(); ++satellite) {
    if (leaves(slot, NodeId{satellite})) takers |= only(slot.host_of[satellite]);
    if (comes(slot, NodeId{satellite})) stage.givers |= only(slot.moves.host_before[satellite]);
  }
  for (const HostId host : hosts_in(takers))
    transit_.send(host, {slot.start, cargo}, outgoing[index_of(host)]);
}

bool PlaneMover::move_uplinks(const Slot& slot, AccessLinks& uplinks) {
  return trade(
      slot, Cargo::kUplinks, [&](Outgoing& outgoing) { pack_terminals(slot, uplinks, outgoing); },
      [&](std::span<const MovedQueue> queues) { unpack_terminals(slot, queues, uplinks); });
}

bool PlaneMover::move_the_rest(const Slot& before, const Slot& slot) {
  const auto pack = [&](Outgoing& outgoing) {
    pack_buckets(before, slot, outgoing);
    pack_terminals(slot, downlinks_, outgoing);
  };
  return trade(slot, Cargo::kTheRest, pack, [&](std::span<const MovedQueue> queues) {
    unpack_buckets(before, slot, queues);
    unpack_terminals(slot, queues, downlinks_);
  });
}

void PlaneMover::finish(const Slot& slot) {
  Stage& stage = stages_[index_of(Cargo::kUplinks)];
  const std::lock_guard lock{stage.mutex};
  if (stage.sent < slot.start) send(slot, Cargo::kUplinks, Outgoing(setup_.placement.hosts));
}

void PlaneMover::pack_terminals(const Slot& slot, AccessLinks& links, Outgoing& outgoing) const {
  for (const uint32_t terminal : slot.moves.terminals) {
    const NodeId satellite = slot.satellite_of[terminal];
    if (!leaves(slot, satellite)) continue;
    const std::optional<AccessLinks::Memory> link = links.give_up(slot, terminal);
    if (!link) continue;
    std::vector<MovedQueue>& queues = outgoing[index_of(slot.host_of[index_of(satellite)])];
    queues.push_back({link->queue, terminal, MovedQueue::Of::kTerminal, link->outlasts_slot, link->cut.from});
    for (const auto& [lost_at, is_passed, room] : link->cut.batches) {
      queues.push_back({.number = terminal,
                        .of = is_passed ? MovedQueue::Of::kPassedBatch : MovedQueue::Of::kBatch,
                        .cut_at = lost_at,
                        .bytes = static_cast<int64_t>(room.bytes)});
    }
  }
}

void PlaneMover::unpack_terminals(const Slot& slot, std::span<const MovedQueue> queues,
                                  AccessLinks& links) const {
  for (const MovedQueue& moved : queues) {
    if (moved.number >= setup_.network.terminals()) continue;
    if (moved.of == MovedQueue::Of::kTerminal)
      links.take_over(slot, moved.number, {moved.queue, {moved.cut_at}, moved.outlasts_slot != 0});
    if (const bool is_passed = moved.of == MovedQueue::Of::kPassedBatch;
        is_passed || moved.of == MovedQueue::Of::kBatch)
      links.add_cut(moved.number,
                    {.batches = {{moved.cut_at, is_passed, {static_cast<double>(moved.bytes)}}}});
  }
}

void PlaneMover::pack_buckets(const Slot& before, const Slot& slot, Outgoing& outgoing) const {
  const auto add = [&](NodeId satellite, const MovedQueue& queue) {
    outgoing[index_of(slot.host_of[index_of(satellite)])].push_back(queue);
  };
  for (uint32_t number = 0; number < setup_.network.satellites(); ++number) {
    if (!leaves(slot, NodeId{number})) continue;
    const TickTime busy_until = buckets_.routers[before.worker_of[number]][number].busy_until;
    add(NodeId{number}, {{.busy_until = busy_until}, number, MovedQueue::Of::kSatellite});
  }
  const HugeArray<LinkState>& links = buckets_.links[before.number % 2];
  for (uint32_t number = 0; number < before.links.size(); ++number) {
    const NodeId satellite = keeper_of(setup_.network, before.links[number]);
    if (leaves(slot, satellite)) add(satellite, {links[number].queue, number, MovedQueue::Of::kLink});
  }
}

// It puts them where the workers would find them had this host run the old slot.
void PlaneMover::unpack_buckets(const Slot& before, const Slot& slot, std::span<const MovedQueue> queues) {
  HugeArray<LinkState>& links = buckets_.links[before.number % 2];
  const auto bucket_of = [&](uint32_t satellite) -> TickTime& {
    return buckets_.routers[before.worker_of[satellite]][satellite].busy_until;
  };
  for (uint32_t number = 0; number < before.links.size(); ++number) {
    if (comes(slot, keeper_of(setup_.network, before.links[number]))) links[number].queue = {};
  }
  for (const MovedQueue& moved : queues) {
    if (moved.of == MovedQueue::Of::kLink && moved.number < before.links.size())
      links[moved.number].queue = moved.queue;
    if (moved.of == MovedQueue::Of::kSatellite && moved.number < setup_.network.satellites())
      bucket_of(moved.number) = moved.queue.busy_until;
  }
}

}  // namespace skein
