#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "dataplane/peers/cell_charge.hh"
#include "dataplane/peers/transit.hh"
#include "model/bucket/shared_queue.hh"
#include "model/topology/cells.hh"

namespace skein {

// The queues of the cells that a host's satellites serve. Only the worker that runs a satellite uses its own.
//
// At a handover the cell's new satellite takes a copy of its queues. The old one keeps them too, for packets
// that are still on their way up to it, and each of those is charged to the new one.
class CellQueues {
 public:
  explicit CellQueues(const Network& network)
      : network_(network), at_satellite_(network.scenario().cells.empty() ? 0 : network.satellites()) {}

  // When a packet from or to a cell's `member` leaves the cell's queue, or nothing if that has no room.
  std::optional<RunTime> pass(NodeId satellite, NodeId member, Direction direction, RunTime now,
                              uint32_t bytes);

  // From any thread, before the satellite's worker reaches the time at which it is due.
  void charge(const CellCharge& charge);

  // Between two slots, while no worker runs: removes every queue, as the new slot is to find it.
  std::vector<MovedQueue> take_all(const Slot& before, const Slot& slot);
  void put(const Slot& slot, const MovedQueue& moved);

 private:
  using Key = std::pair<uint32_t, Direction>;  // A cell, one way.

  struct Satellite {
    std::map<Key, SharedQueue> queues;
    std::mutex mutex;
    std::multimap<RunTime, CellCharge> charges;  // By when they are due. Under the mutex.
  };

  uint32_t user_of(NodeId member, uint32_t cell) const;
  void take_charges(Satellite& satellite, RunTime until);

  const Network& network_;
  std::vector<Satellite> at_satellite_;
};

struct CellHandover {
  NodeId from = kNoNode, to = kNoNode;
};
// For each cell. Both are kNoNode unless it goes from one satellite to another.
std::vector<CellHandover> cell_handovers(const Network& network, const Slot& before, const Slot& slot);

}  // namespace skein
