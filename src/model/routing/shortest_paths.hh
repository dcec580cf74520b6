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
  // For a table of few columns, in one part. It takes two or four more bytes for each entry.
  void fill_and_keep_distances(const TablePart& part);
  // After that: how far a satellite is from a column's destination, or SweepGraph::kFar.
  uint32_t kept_km(uint32_t satellite, size_t column) const {
    return kept_spaces_[column / kBlockColumns].km(satellite, column % kBlockColumns, wide_);
  }

  const SweepGraph& graph() const { return graph_; }

 private:
  bool sweep(const TablePart& part);
  bool sweep_blocks(const TablePart& part, size_t first, size_t end);

  ThreadPool& pool_;
  SweepGraph graph_;
  std::vector<SweepSpace> spaces_, kept_spaces_;  // For each thread, and for each block.
  bool keeps_distances_ = false;
  size_t first_seeded_;
  HugeArray<uint32_t> seeds_;
  std::span<const NodeId> destinations_;
  bool wide_ = false;  // Once 16 bits have failed, they are not tried again.
};

}  // namespace skein
