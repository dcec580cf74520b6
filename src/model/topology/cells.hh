#pragma once

#include <optional>
#include <vector>

#include "model/bucket/limiter.hh"
#include "model/topology/network.hh"
#include "model/topology/slot.hh"

// Cells, by their positions in Scenario::cells.
namespace skein {

inline std::optional<uint32_t> cell_of(const Network& network, NodeId node) {
  if (network.scenario().cells.empty() || network.is_router(node)) return std::nullopt;
  return network.terminal_settings(network.terminal_of(node)).cell;
}

// Its terminals: the endpoints, and then the groups', each in the order in which the cell lists them.
std::vector<uint32_t> members_of(const Network& network, uint32_t cell);

// Removes the members that have moved too far off by that epoch to share the others' satellite.
void leave_out_strays(const Network& network, uint64_t epoch, std::vector<uint32_t>& members);

// Its rate and queue in the regular slot that holds `time`.
Limiter cell_limiter(const Network& network, uint32_t cell, Direction direction, RunTime time);
// When a cell has sent so many bytes, if it starts at `from` with the `present` limiter.
TickTime cell_sends_by(const Network& network, uint32_t cell, Direction direction, Limiter present,
                       TickTime from, double bytes);

}  // namespace skein
