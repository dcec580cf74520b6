#pragma once

#include <vector>

#include "base/thread_pool.hh"
#include "model/routing/sweeps.hh"

namespace skein {

// The routing algorithm: each route is the shortest by Slot::length_km.
class ShortestPaths {
 public:
  ShortestPaths(const Network& network, const Columns& columns, ThreadPool& pool);

  // `destinations` has every column's, and must last until the slot's parts are filled.
  void start(const Slot& slot, std::span<const NodeId> destinations);
  // A slot's parts come in order.
  void fill(const TablePart& part);

 private:
  bool sweep(const TablePart& part);
  bool sweep_blocks(const TablePart& part, size_t first, size_t end);

  ThreadPool& pool_;
  SweepGraph graph_;
  std::vector<SweepSpace> spaces_;
  size_t first_seeded_;
  HugeArray<uint32_t> seeds_;
  std::span<const NodeId> destinations_;
  bool wide_ = false;  // Once 16 bits have failed, they are not tried again.
};

}  // namespace skein
