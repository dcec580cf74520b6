#pragma once

#include <map>
#include <unordered_set>

#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/fates.hh"
#include "dataplane/engine/timing_wheel.hh"
#include "dataplane/front/hop_budget.hh"
#include "dataplane/front/lead.hh"

namespace skein {

// What the front's worker does that no other does: it takes the feed in place of births, and allows for the
// background that it does not have at cold buckets. src/dataplane/front/README.md has the rules.
class FrontDesk {
 public:
  struct Parts {
    const Network& network;
    Lead& lead;
    Buckets& buckets;
    RouterWheels& arrivals;
    Fates& fates;
    RouterCounts* real_counts;  // For each router.
  };

  explicit FrontDesk(const Parts& parts) : my_(parts) {}

  // After Buckets::adopt().
  void adopt(const Epoch& epoch);
  // Before and after each window.
  void open_window();
  void close_window(RunTime now);
  // Ends the copies that have no hop left. Returns the other packets, in their order.
  std::span<Packet> end_spent_copies(std::span<Packet> due);

  // For a real packet that reaches a router then.
  void learn(const Entry& entry, RunTime reached);
  // For one that has just been charged to its router's own bucket, or to a link's, where it waits so long.
  void after_router(RealPacket& packet, NodeId router, RunTime reached, Ticks wait);
  void after_link(RealPacket& packet, uint32_t link, TickTime enters, Ticks wait);
  // For one that a bucket has dropped. With `from` as `to`, that is a satellite's own.
  void note_drop(RealPacket& packet, NodeId from, NodeId to) const;

  RouterCounts& real_counts(NodeId router) const { return my_.real_counts[index_of(router)]; }

 private:
  using Ends = std::pair<NodeId, NodeId>;

  void take(const BucketSummary& summary, RunTime now);
  bool is_rough(Ends bucket, TickTime came, Ticks wait) const;

  Parts my_;
  const Epoch* epoch_ = nullptr;
  const HotBuckets* hot_ = nullptr;
  HopBudget budget_{my_.network.scenario().background};
  std::map<Ends, RunTime> backlogged_;  // Until the next summary is due.
  std::unordered_set<uint64_t> seen_pairs_;
  HotPlan::Sightings sightings_;  // That the plan has yet to get.
};

}  // namespace skein
