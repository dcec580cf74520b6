#pragma once

#include <atomic>
#include <mutex>

#include "dataplane/engine/buckets.hh"
#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/peers/transit.hh"

namespace skein {

// At the start of a slot with Moves, sends the queues of the satellites that leave this host, and takes in
// those of the ones that come. Packets need no moving: each went to the host that has its router when it gets
// there. Terminals' uplinks have gone ahead: see uplink_mover.hh. The queues of a host that is lost start
// empty.
class PlaneMover {
 public:
  PlaneMover(const EngineSetup& setup, BucketStore& buckets, AccessLinks& downlinks, Transit& transit)
      : setup_(setup), buckets_(buckets), downlinks_(downlinks), transit_(transit) {}

  // Requires that every worker has finished the slot `before`, and none has started `slot`. Any thread may
  // call it, and none waits: it returns false until the move is done.
  bool move(const Slot& before, const Slot& slot);

 private:
  using Outgoing = std::vector<Transit::Queues>;  // For each host.

  void send(const Slot& before, const Slot& slot);
  bool leaves(const Slot& slot, NodeId satellite) const;
  bool comes(const Slot& slot, NodeId satellite) const;
  void pack(const Slot& slot, NodeId satellite, QueueState state, Outgoing& outgoing) const;
  void pack_downlinks(const Slot& slot, Outgoing& outgoing);
  void pack_buckets(const Slot& before, const Slot& slot, Outgoing& outgoing) const;
  void unpack(const Slot& before, const Slot& slot, Transit::Queues queues);

  const EngineSetup& setup_;
  BucketStore& buckets_;
  AccessLinks& downlinks_;
  Transit& transit_;
  std::mutex mutex_;
  // The starts of the latest slots whose queues are sent, and taken in.
  RunTime sent_{};
  std::atomic<RunTime> done_{};
  HostSet givers_ = 0;  // In the first of those.
};

}  // namespace skein
