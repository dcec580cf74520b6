#include "dataplane/engine/cell_queues.hh"

namespace skein {

std::optional<RunTime> CellQueues::pass(NodeId satellite, NodeId member, Direction direction, RunTime now,
                                        uint32_t bytes) {
  const uint32_t cell = cell_of(network_, member).value();
  Satellite& here = at_satellite_[index_of(satellite)];
  if (direction == Direction::kUp) take_charges(here, now);
  return here.queues[{cell, direction}].pass(cell_limiter(network_, cell, direction, now),
                                             user_of(member, cell), now, bytes);
}

uint32_t CellQueues::user_of(NodeId member, uint32_t cell) const {
  return network_.scenario().cells[cell].is_fair ? index_of(member) : 0;
}

void CellQueues::charge(const CellCharge& charge) {
  if (index_of(charge.satellite) >= at_satellite_.size() ||
      index_of(charge.member) >= network_.routers() + network_.terminals() ||
      !cell_of(network_, charge.member))
    return;
  Satellite& there = at_satellite_[index_of(charge.satellite)];
  const std::lock_guard lock{there.mutex};
  there.charges.emplace(charge.due, charge);
}

void CellQueues::take_charges(Satellite& satellite, RunTime until) {
  const std::lock_guard lock{satellite.mutex};
  while (!satellite.charges.empty() && satellite.charges.begin()->first <= until) {
    const CellCharge charge = satellite.charges.extract(satellite.charges.begin()).mapped();
    const uint32_t cell = cell_of(network_, charge.member).value();
    satellite.queues[{cell, Direction::kUp}].charge(cell_limiter(network_, cell, Direction::kUp, charge.due),
                                                    user_of(charge.member, cell), charge.due, charge.bytes);
  }
}

std::vector<MovedQueue> CellQueues::take_all(const Slot& before, const Slot& slot) {
  const std::vector<CellHandover> handovers = cell_handovers(network_, before, slot);
  std::vector<MovedQueue> all;
  for (uint32_t number = 0; number < at_satellite_.size(); ++number) {
    const NodeId satellite{number};
    take_charges(at_satellite_[number], slot.start - Nanos{1});
    for (auto& [key, queue] : std::exchange(at_satellite_[number].queues, {})) {
      const auto [cell, direction] = key;
      if (satellite == handovers[cell].to) continue;
      queue.change_rate(slot.start, cell_limiter(network_, cell, direction, slot.start).ticks_per_byte /
                                        cell_limiter(network_, cell, direction, before.start).ticks_per_byte);
      for (const SharedQueue::User& user : queue.users()) {
        MovedQueue moved{
            .queue = {slot.start + user.backlog, user.last_leaves},
            .number = user.number,
            .of = direction == Direction::kUp ? MovedQueue::Of::kCellUp : MovedQueue::Of::kCellDown,
            .cell = cell,
            .satellite = satellite,
            .recent_bytes = user.recent_bytes};
        all.push_back(moved);
        moved.satellite = handovers[cell].to;
        if (satellite == handovers[cell].from) all.push_back(moved);
      }
    }
  }
  return all;
}

void CellQueues::put(const Slot& slot, const MovedQueue& moved) {
  const bool is_up = moved.of == MovedQueue::Of::kCellUp;
  if ((!is_up && moved.of != MovedQueue::Of::kCellDown) ||
      index_of(moved.satellite) >= at_satellite_.size() || moved.cell >= network_.scenario().cells.size())
    return;
  at_satellite_[index_of(moved.satellite)]
      .queues[{moved.cell, is_up ? Direction::kUp : Direction::kDown}]
      .add(slot.start,
           {moved.number, moved.queue.busy_until - slot.start, moved.queue.last_arrival, moved.recent_bytes});
}

std::vector<CellHandover> cell_handovers(const Network& network, const Slot& before, const Slot& slot) {
  std::vector<CellHandover> handovers(network.scenario().cells.size());
  for (uint32_t cell = 0; cell < handovers.size(); ++cell) {
    const NodeId from = satellite_of_cell(network, before, cell), to = satellite_of_cell(network, slot, cell);
    if (from != to && from != kNoNode && to != kNoNode) handovers[cell] = {from, to};
  }
  return handovers;
}

}  // namespace skein
