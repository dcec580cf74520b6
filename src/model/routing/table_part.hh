#pragma once

#include <cstdint>
#include <span>

#include "base/ids.hh"
#include "model/topology/forks.hh"

namespace skein {

// The columns of a route table that a routing algorithm is asked to fill, in whole blocks. They may be all.
struct TablePart {
  size_t first_column = 0;
  std::span<const NodeId> destinations;  // A router for each column, or kNoNode for one that has no routes.
  uint8_t* ports = nullptr;
  size_t stride = 0;
  std::span<const uint8_t> has_row{};  // As in RouteTable. No other row may be written.
  Forks* forks = nullptr;              // If it has ties to fill.

  bool has(size_t router) const { return has_row.empty() || has_row[router] != 0; }
  // A router's entry for each of the destinations: see RouteTable.
  std::span<uint8_t> row(size_t router) const { return {ports + router * stride, destinations.size()}; }
};

}  // namespace skein
