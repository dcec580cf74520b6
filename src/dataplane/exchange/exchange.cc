#include "dataplane/exchange/exchange.hh"

namespace skein {

// A worker has its spares, and about two parcels on their way to each other worker or host.
Exchange::Exchange(unsigned workers, unsigned hosts, RealPool& pool, CellPlan plan)
    : cells(std::move(plan)),
      packet_parcels(workers > 1 ? workers * (SpareParcels<TimedPacket>::kMost + 2 * workers) : 0),
      short_parcels(hosts > 1 ? (workers + 2) * (SpareParcels<ShortCrossing>::kMost + 16 * hosts) : 0),
      crossing_parcels(hosts > 1 ? (workers + 2) * SpareParcels<Crossing>::kMost : 0),
      share_parcels(hosts > 1 ? (workers + 2) * SpareParcels<CrossingShare>::kMost : 0),
      synthetic_to_(hosts),
      dropped_(hosts) {
  for (unsigned worker = 0; worker < workers; ++worker) worker_queues_.emplace_back(pool);
  for (unsigned queue = 0; queue < kQueued.size() * hosts; ++queue) real_to_.emplace_back(pool);
}

void Exchange::note_dropped(HostId home, const Dropped& packet) {
  if (is_lost(home)) return;
  DroppedList& list = dropped_[index_of(home)];
  const std::lock_guard lock{list.mutex};
  list.packets.push_back(packet);
  list.has_any = true;
}

std::vector<Exchange::Dropped> Exchange::take_dropped(HostId home) {
  DroppedList& list = dropped_[index_of(home)];
  if (!list.has_any.load(std::memory_order_relaxed)) return {};
  const std::lock_guard lock{list.mutex};
  list.has_any = false;
  return std::exchange(list.packets, {});
}

void Exchange::take_down(HostId host, RunTime time) {
  down_from_[index_of(host)] = time;
  down_ |= only(host);
}

HostId Exchange::keeper_of(uint32_t cell, RunTime time, HostSet also_down) const {
  HostSet down = also_down;
  for (const HostId host : hosts_in(down_)) down |= down_from_[index_of(host)] <= time ? only(host) : 0;
  return cells.host_of(cell, down);
}

}  // namespace skein
