#pragma once

#include <vector>

#include "cluster/capacity/flow_model.hh"

namespace skein {

// A satellite's own bucket, or one direction of a link.
struct HotSpot {
  NodeId from = kNoNode, to = kNoNode;  // `to` is kNoNode for a satellite.
  double offered_bps = 0, rate_bps = 0;

  double load() const { return offered_bps > 0 ? offered_bps / rate_bps : 0; }
};

// The synthetic load that one endpoint's packets for another meet between their routers.
struct PairLoad {
  NodeId from{}, to{};
  std::vector<HotSpot> fullest;  // For each surveyed slot in which they have a path.
  // The buckets with any load, of all the times that the path was looked at.
  std::vector<HotSpot> loaded;
  uint32_t passages = 0;
  std::vector<NodeId> routers;  // In the slot that is being surveyed.
};

// Among a few endpoints, every pair, both ways. Among many, those that some load follows, those that talk,
// and then the first endpoint's, up to a limit.
std::vector<PairLoad> pairs_to_survey(const Network& network);
// Finds the routers of those that are bound for `columns`.
void trace_pairs(const Network& network, const Epoch& epoch, ColumnRange columns, std::span<PairLoad> pairs);
// Once every column of the slot has been traced, for the load of each phase in turn.
void note_pair_loads(const Epoch& epoch, const EpochLoad& load, std::span<PairLoad> pairs);

}  // namespace skein
