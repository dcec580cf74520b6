#pragma once

#include <map>

#include "base/tally_map.hh"
#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/fates.hh"
#include "dataplane/engine/pools.hh"
#include "dataplane/engine/router_queue.hh"
#include "dataplane/packet/split_keys.hh"

namespace skein {

// Measures every bucket between routers that one worker has, period by period. A packet counts in the period
// in which it is booked. That does not depend on who books it, so the sums over all workers do not either.
class LoadMeter {
 public:
  LoadMeter(const Network& network, Buckets& buckets, const RouterQueueStore& queues);

  // After Buckets::adopt().
  void adopt(const Epoch& epoch);
  // For routing.balance: counts those that have come to their first router.
  void count_flows(std::span<const Packet> due, const Demand& demand, Pools& pools, const Fates& fates,
                   const SplitKeys& keys);
  // After the last window of the epoch that it has adopted.
  void finish(const Epoch& epoch);

  // By their numbers in the slot.
  LinkTally* links() { return links_.data(); }
  // Only for drops, since Buckets counts what a satellite passes.
  LinkTally* satellites() { return satellites_.data(); }
  // Of either, or of a link that has ended.
  LinkTally& between(const Slot& slot, NodeId from, NodeId to);

 private:
  struct OwnBucket {
    NodeId from{}, to{};
    uint32_t link = kNoSuchLink;
    LinkTally passed;  // By a satellite, when it was last read.
  };

  void list_own(const Slot& slot);
  LinkTally take_tally(OwnBucket& bucket);
  LinkLoad read(OwnBucket& bucket, const Epoch& epoch);

  const Network& network_;
  Buckets& buckets_;
  const RouterQueueStore& queues_;
  const RunTime end_;  // Of the run's last whole epoch.
  std::vector<LinkTally> links_, satellites_;
  std::vector<OwnBucket> own_;
  std::map<std::pair<NodeId, NodeId>, LinkTally> ended_links_;
  LinkLoads period_;
  // Its ends, and its SplitKey's `flow` and `takes_likeliest`.
  using FlowName = std::tuple<NodeId, NodeId, uint64_t, bool>;
  TallyMap<FlowName, uint64_t> flow_bytes_;
};

}  // namespace skein
