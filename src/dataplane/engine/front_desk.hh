#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "base/batch.hh"
#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/fates.hh"
#include "dataplane/engine/timing_wheel.hh"
#include "dataplane/front/cold_bucket.hh"
#include "dataplane/front/feed_outlook.hh"
#include "dataplane/front/hop_budget.hh"
#include "dataplane/front/lead.hh"
#include "dataplane/front/pair_watch.hh"
#include "dataplane/packet/split_keys.hh"

namespace skein {

// What a slab of the front does that no other does: it takes the feed in place of births, and allows for the
// background that it does not have at cold buckets. src/dataplane/front/README.md has the rules.
class FrontDesk {
 public:
  struct Parts {
    const Network& network;
    Lead& lead;
    PairWatch& pairs;
    FeedOutlook* outlook;  // Only the first slab's.
    Buckets& buckets;
    RouterWheels& arrivals;
    Fates& fates;
    RouterCounts* real_counts;  // For each router.
    uint32_t most_links;
    unsigned slabs;
  };

  explicit FrontDesk(const Parts& parts);

  // After Buckets::adopt().
  void adopt(const Epoch& epoch);
  // Before and after each window.
  void open_window();
  void close_window(RunTime now);
  // Before the gateways' hops of a window. They may trail the satellites, by how fast the edge has run.
  void open_gateways_window(RunTime start);
  // Before their hops, gives the copies that have come into a new slot the budgets of their new routes.
  void limit_lifted_copies(std::span<Packet> due, RunTime window_start);

  // The background's threads leave little of the front's state in the shared cache, and a real packet's hop
  // reads a dozen lines. Here the misses of a whole window overlap.
  void fetch_for_real_hops(std::span<const Packet> due, const SplitKeys& keys);
  // For a real packet that may be at its first router.
  void note_entry(RealPacket& packet, RunTime reached);
  // For a real packet that is about to meet a router's own bucket, or a link's.
  void before_router(NodeId router, RunTime reached);
  void before_link(uint32_t link, TickTime enters);
  // For one that has just been charged to its router's own bucket, or to a link's, where it waits so long.
  void after_router(RealPacket& packet, NodeId router, RunTime reached, Ticks wait);
  void after_link(RealPacket& packet, uint32_t link, TickTime enters, Ticks wait);
  // For one that a bucket has dropped. With `from` as `to`, that is a satellite's own.
  void note_drop(RealPacket& packet, NodeId from, NodeId to) const;

  const HotBuckets& hot_in(const Epoch& epoch) const { return *my_.lead.plan.of(epoch).buckets; }
  RouterCounts& real_counts(NodeId router) const { return my_.real_counts[index_of(router)]; }

 private:
  using Ends = std::pair<NodeId, NodeId>;

  void fetch_next_page(RunTime now);
  void take(const BucketSummary& summary, RunTime now);
  ColdBucket& cold_link(uint32_t link);
  void renumber_links(const Slot& slot);

  Parts my_;
  const Epoch* epoch_ = nullptr;
  RunTime window_start_{};
  const HotBuckets* hot_ = nullptr;
  std::vector<ColdBucket> cold_satellites_, cold_links_;
  std::vector<std::pair<uint32_t, Ends>> used_links_;         // Of those, in this slot.
  std::deque<std::pair<RunTime, BucketSummary>> of_uplinks_;  // That the gateways have yet to come to.
  Batch<const Packet*> real_;                                 // Of this window.
  Batch<Packet*> lifted_;                                     // Likewise.
  HopBudget budget_{my_.network.scenario().background};
  std::vector<unsigned> own_parts_;
};

}  // namespace skein
