#include "model/topology/cells.hh"

#include "base/random.hh"

namespace skein {

std::vector<uint32_t> members_of(const Network& network, uint32_t cell) {
  const Scenario& scenario = network.scenario();
  std::vector<uint32_t> members = scenario.cells[cell].endpoints;
  for (const uint32_t group : scenario.cells[cell].groups) {
    for (uint32_t at = 0; at < scenario.terminal_groups[group].count; ++at)
      members.push_back(network.first_terminal_of_group(group) + at);
  }
  return members;
}

NodeId satellite_of_cell(const Network& network, const Slot& slot, uint32_t cell) {
  for (const uint32_t member : members_of(network, cell)) {
    if (slot.satellite_of[member] != kNoNode) return slot.satellite_of[member];
  }
  return kNoNode;
}

Limiter cell_limiter(const Network& network, uint32_t cell, Direction direction, RunTime time) {
  const Cell& spec = network.scenario().cells[cell];
  const Cell::Rate& rate = spec.rate(direction);
  const uint64_t slot = network.calendar().regular_slot(network.epoch_at(time));
  const double share =
      Random{key_of(network.scenario().seed, Purpose::kCellRate, cell, direction, slot)}.uniform();
  return Limiter::of({rate.least_bps + share * (rate.most_bps - rate.least_bps), spec.queue});
}

}  // namespace skein
