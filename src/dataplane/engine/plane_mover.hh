#pragma once

#include <atomic>
#include <mutex>

#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/queue_freight.hh"
#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/peers/border.hh"

namespace skein {

// At the start of a slot with Moves, sends the queues of the satellites that leave this host, and takes in
// those of the ones that come. Only packets in managed queues move with them: any other went to the host that
// has its router when it gets there. Terminals' uplinks have gone ahead: see uplink_mover.hh. The queues of a
// host that is lost start empty.
class PlaneMover {
 public:
  struct Parts {
    const EngineSetup& setup;
    Pools& pools;
    BucketStore& buckets;
    RouterQueueStore& managed_queues;
    AccessLinks& downlinks;
    Transit& transit;
    const Exchange& exchange;
    RealExits& real_exits;
    std::optional<Border>& border;
  };

  explicit PlaneMover(const Parts& parts) : my_(parts) {}

  // Requires that every worker has finished the slot `before`, and none has started `slot`. Any thread may
  // call it, and none waits: it returns false until the move is done.
  bool move(const Slot& before, const Slot& slot, Fates& fates);

 private:
  using Outgoing = std::vector<Transit::Queues>;  // For each host.

  void send(const Slot& before, const Slot& slot, Fates& fates);
  bool leaves(const Slot& slot, NodeId satellite) const;
  bool comes(const Slot& slot, NodeId satellite) const;
  void pack(const Slot& slot, NodeId satellite, QueueState state, Outgoing& outgoing) const;
  void pack_downlinks(const Slot& slot, Outgoing& outgoing);
  void pack_buckets(const Slot& before, const Slot& slot, Outgoing& outgoing) const;
  void unpack(const Slot& before, const Slot& slot, Transit::Queues queues);
  void pack_managed(const Slot& slot, Fates& fates, Outgoing& outgoing);
  void unpack_managed(const Slot& slot, const Transit::Queues& queues, Fates& fates);
  void pack_watched(const Slot& slot, Outgoing& outgoing);
  void unpack_watched(const Slot& slot, std::string_view bytes);
  bool has_payloads();
  void drop_without_payload(const RealPacket& packet);

  Parts my_;
  std::mutex mutex_;
  // The starts of the latest slots whose queues are sent, unpacked, and whole.
  RunTime sent_{}, unpacked_{};
  std::atomic<RunTime> done_{};
  HostSet givers_ = 0;                 // In the first of those.
  std::vector<RealPacket*> detached_;  // In the queues that have come.
};

}  // namespace skein
