#pragma once

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

// What is done to a table once it has its shortest paths. `forks` is null if it needs none.
namespace skein {

// Whether the slot's routes need Forks. Its table must then have all rows.
bool needs_forks(const Network& network, const Slot& slot);
// Before the table is solved, which fills the ties.
void prepare_forks(const Network& network, const Slot& slot, size_t columns, Forks& forks);

// Gives those columns the routes to PoPs, takes away the ports of lost links, and applies the next hops.
void finish_columns(const Network& network, Slot& slot, ColumnRange columns, Forks* forks);

// The port that a row names in this slot, or Forks::kDead.
uint32_t port_of(const Network& network, const Slot& slot, const NextHop& row);
// The rows that decide where `router` sends a packet for `to`. None if the shortest path does.
std::span<const NextHop> rows_for(const Network& network, const Slot& slot, NodeId router, NodeId to);

Forks::Settings fork_settings(const Scenario& scenario);

}  // namespace skein
