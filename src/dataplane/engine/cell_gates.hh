#pragma once

#include <span>
#include <vector>

#include "dataplane/engine/cell_queues.hh"
#include "dataplane/engine/dispatcher.hh"

namespace skein {

// Takes one worker's packets through their cells' queues, before and after a window's hops. Both lists are in
// order at each satellite, with real packets among the synthetic ones, and both calls keep that order.
class CellGates {
 public:
  CellGates(const EngineSetup& setup, Pools& pools, CellQueues& queues, RealExits& real_exits, Fates& fates,
            Dispatcher& dispatcher, EpochCursor& cursor);

  // Without cells, nothing else need be called.
  bool has_cells() const { return !has_served_.empty(); }
  void adopt(const Slot& slot);

  // Packets that have just come up from a cell are due again when they leave its queue. Returns the others.
  std::span<Packet> pass_up(std::span<Packet> due, const Slot& slot, RunTime window_start);
  // Those for a cell enter their terminals' links once they have also left its queue. Real ones go to the
  // edge. Returns the synthetic ones that were not dropped.
  std::span<TimedPacket> pass_down(std::span<TimedPacket> going_down, RunTime window_start);

 private:
  NodeId member_waited_for(const Packet& packet, const Slot& slot) const;
  std::optional<RunTime> pass(Packet& packet, NodeId member, Direction direction, RunTime reached);
  void charge_if_left(const Packet& packet, NodeId member, const Slot& slot, RunTime reached);

  const HostId host_;
  const Network& network_;
  const Demand& demand_;
  Pools& pools_;
  CellQueues& queues_;
  RealExits& real_exits_;
  Fates& fates_;
  Dispatcher& dispatcher_;
  EpochCursor& cursor_;
  // The satellites that a member has ever used. At the rest, a packet's sender is not worth a cache miss.
  std::vector<uint8_t> has_served_;
};

}  // namespace skein
