#pragma once

#include <vector>

#include "model/routing/shortest_paths.hh"

namespace skein {

using VisitColumns = std::function<void(ColumnRange)>;

// Keeps route tables' memory, and has the routing algorithm fill them.
class RouteBuilder {
 public:
  RouteBuilder(const Network& network, const Columns& columns, ThreadPool& pool);

  // Requires the slot's columns and links. Writes nothing but its ports.
  void fill_table(Slot& slot);
  // The same in about `most_bytes`, for one who reads the table once. It holds a range of its columns at a
  // time, and `visit` is called for each range in turn. Afterwards the slot has no ports.
  void fill_in_parts(Slot& slot, size_t most_bytes, const VisitColumns& visit);
  // Takes a slot's ports away, for a later slot to use.
  void take_back_table(Slot& slot) { spare_tables_.push_back(std::exchange(slot.routes.ports, {})); }

 private:
  void solve(Slot& slot, const VisitColumns& visit);

  const Columns& columns_;
  size_t routers_;
  ShortestPaths algorithm_;
  std::vector<NodeId> destinations_;
  std::vector<HugeArray<uint8_t>> spare_tables_;
};

}  // namespace skein
