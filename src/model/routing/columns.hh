#pragma once

#include <vector>

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// Columns are solved in blocks that fill one cache line of each row.
inline constexpr size_t kBlockColumns = 64;

// Gives each destination in use a column of the route table:
//
//   | unreachable, gateways | satellites that serve a terminal, PoPs, Slot::own_columns |   each in whole
//   blocks
class Columns {
 public:
  // With `only_to`, no other node is reachable, and a slot costs next to nothing.
  Columns(const Network& network, NodeId only_to);

  // Fills column_of and the table's stride. Requires satellite_of and ground_routes.
  void assign(const Sky& sky, Slot& slot, ThreadPool& pool);
  // The router that each of a slot's columns leads to. kNoNode for one that is unused, or leads to a PoP.
  void find_destinations(const Slot& slot, std::vector<NodeId>& destinations) const;

  // Where the satellites' columns begin.
  size_t first_seeded() const { return first_seeded_; }
  // An upper bound on every slot's stride.
  size_t widest_stride() const;

 private:
  void find_serving(const Sky& sky, const Slot& slot, ThreadPool& pool);
  // Returns the column after the last.
  size_t add_own_columns(size_t column, Slot& slot) const;

  const Network& network_;
  NodeId only_to_;
  size_t first_seeded_;
  std::vector<uint32_t> gateways_, serving_;
};

}  // namespace skein
