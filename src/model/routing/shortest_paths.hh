#pragma once

#include <optional>
#include <vector>

#include "base/thread_pool.hh"
#include "model/routing/sweeps.hh"

namespace skein {

// The routing algorithm: each route is the shortest by Slot::weighted_links().
class ShortestPaths {
 public:
  // Reads a block's distances while they are in the cache, on the thread that found them. If they turn out
  // too narrow, it is given the block again.
  using BlockReader = std::function<void(size_t first_column, const SweepSpace& space, unsigned thread)>;

  ShortestPaths(const Network& network, const Columns& columns, ThreadPool& pool);

  // `destinations` has every column's, and must last until the slot's parts are filled.
  void start(const Slot& slot, std::span<const NodeId> destinations, BlockReader reader = {});
  // A slot's parts come in order.
  void fill(const TablePart& part);
  // For a table of few columns, in one part. It takes two or four more bytes for each entry.
  void fill_and_keep_distances(const TablePart& part);
  // After that: how far a satellite is from a column's destination, or SweepGraph::kFar.
  uint32_t kept_km(uint32_t satellite, size_t column) const {
    const uint64_t km = kept_spaces_[column / kBlockColumns].km(satellite, column % kBlockColumns, bits_);
    return static_cast<uint32_t>(std::min<uint64_t>(km, SweepGraph::kFar));
  }

  // For a BlockReader: the port of any router but the destination, in one of the block's columns.
  uint8_t port_by(const SweepSpace& space, uint32_t router, size_t lane) const;

  const SweepGraph& graph() const { return graph_; }

 private:
  bool sweep(const TablePart& part);
  bool sweep_blocks(const TablePart& part, size_t first, size_t end);

  ThreadPool& pool_;
  SweepGraph graph_;
  std::optional<SweepGraph> reversed_;  // Unless every link costs the same both ways.
  std::vector<uint8_t> no_rows_ = std::vector<uint8_t>(graph_.routers);
  std::vector<SweepSpace> spaces_, kept_spaces_;  // For each thread, and for each block.
  bool keeps_distances_ = false;
  size_t first_seeded_;
  HugeArray<uint64_t> seeds_;
  std::span<const NodeId> destinations_;
  BlockReader reader_;
  // Once 16 bits have failed, they are not tried again while costs keep their scale.
  DistanceBits bits_ = DistanceBits::k16;
  uint32_t scale_ = 1;
};

}  // namespace skein
