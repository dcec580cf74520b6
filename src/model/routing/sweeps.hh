#pragma once

#include <span>

#include "model/routing/columns.hh"
#include "model/routing/sweep_graph.hh"
#include "model/routing/table_part.hh"

namespace skein {

// Distances take the fewest bits that hold them, since each doubling halves the speed.
enum class DistanceBits : uint8_t { k16, k32, k64 };

// One thread's working memory.
struct SweepSpace {
  explicit SweepSpace(const SweepGraph& graph)
      : distances(graph.routers * kBlockColumns), stale(graph.planes.size()) {}

  // A router's distance in one column of the block that was solved here last, or GroundRoutes::kNoWay. A
  // gateway's includes the cost of relaying.
  uint64_t km(uint32_t satellite, size_t lane, DistanceBits bits) const {
    const size_t at = satellite * kBlockColumns + lane;
    if (bits == DistanceBits::k64) return distances[at];
    if (bits == DistanceBits::k32)
      return SweepGraph::widened(reinterpret_cast<const uint32_t*>(distances.data())[at]);
    const uint16_t narrow = reinterpret_cast<const uint16_t*>(distances.data())[at];
    return narrow == UINT16_MAX ? GroundRoutes::kNoWay : narrow;
  }

  HugeArray<uint64_t> distances;
  std::vector<uint8_t> stale;  // For each plane, a bit for each side that has changed since it last pulled.
};

// One block of columns to solve.
//
// Solving the gateways' columns with every link reversed gives each gateway's distance to every
// satellite. Where links cost the same both ways, that is no further work. With those as seeds, a satellite's
// column is solved one shell at a time, with no search between shells.
struct SweepJob {
  TablePart block;
  std::span<const NodeId> destinations;  // For all columns.
  DistanceBits bits = DistanceBits::k16;
  // Columns from this one on are seeded, and those before it give the seeds. They are kept block by block,
  // then gateway by gateway.
  size_t first_seeded = 0;
  void* seeds = nullptr;  // Null for a gateways' block that is to give none.
};

// Returns false, with the block unfinished, if a path may be too long for 16 bits.
bool sweep_block(const SweepGraph& graph, const SweepJob& job, SweepSpace& space);

}  // namespace skein
