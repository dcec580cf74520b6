#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "base/host_set.hh"
#include "dataplane/exchange/cell_plan.hh"
#include "dataplane/exchange/parcels.hh"
#include "dataplane/exchange/watermarks.hh"
#include "dataplane/frame/frame.hh"
#include "dataplane/packet/packet.hh"
#include "dataplane/packet/real_queue.hh"
#include "record/run_records.hh"

namespace skein {

// One worker's part of a batch from another host.
//
// It is dealt out by the slot of the batch's earliest packet. No worker finishes that slot before it has its
// part, or lets another start the next before then. So it can still pass on the packets of later slots.
struct CrossingShare {
  struct Deal {
    PackedCrossings packets;
    std::vector<PackedCrossings::Run> runs;  // By share.
  };

  RunTime earliest{};  // Of the batch.
  std::shared_ptr<const Deal> deal;
  std::span<const PackedCrossings::Run> runs;
  bool is_own = false;  // In that slot the worker runs these entry points, and the routes lead to them.
};

// The queues between a host's workers, its edge and its network thread.
class Exchange {
 public:
  // Payloads are sent only by the thread that makes frames, and need no queue.
  static constexpr std::array kQueued{Bound::kForRouter, Bound::kForEndpoint};

  // A packet that was dropped away from its payload. It takes no buffer, since there may be none left.
  struct Dropped {
    Entry entry;
    HostId detached_by{};
  };

  struct WorkerQueues {
    explicit WorkerQueues(RealPool& pool) : mailbox(pool) {}

    Inbox<TimedPacket> from_workers;
    Inbox<TimedPacket> for_cells;  // From workers too.
    Inbox<CrossingShare> from_hosts;
    RealQueue mailbox;  // From any thread. It is never closed.
  };

  // Synthetic packets on their way to another host.
  struct HostQueues {
    Inbox<ShortCrossing> short_ones;
    Inbox<Crossing> others;
  };

  Exchange(unsigned workers, unsigned hosts, RealPool& pool, CellPlan plan = {});

  WorkerQueues& queues_of(unsigned worker) { return worker_queues_[worker]; }

  HostQueues& synthetic_to(HostId host) { return synthetic_to_[index_of(host)]; }
  // Real packets on their way to another host. Closed once that host is lost.
  RealQueue& real_to(HostId host, Bound bound) {
    return real_to_[kQueued.size() * index_of(host) + index_of(bound)];
  }

  // For the host that has its payload, which may be this one.
  void note_dropped(HostId home, const Dropped& packet);
  std::vector<Dropped> take_dropped(HostId home);

  void lose(HostId peer) { lost_ |= only(peer); }
  bool is_lost(HostId peer) const { return has(lost_, peer); }
  // The agreed log has that host down from `time`, which is not settled yet. Unlike the loss of a peer, this
  // is the same on all hosts that are still in touch.
  void take_down(HostId host, RunTime time);
  bool is_going_down(HostId host) const { return has(down_, host); }
  HostId keeper_of(uint32_t cell, RunTime time, HostSet also_down = 0) const;

  const CellPlan cells;
  ParcelPool<TimedPacket> packet_parcels;
  ParcelPool<ShortCrossing> short_parcels;
  ParcelPool<Crossing> crossing_parcels;
  ParcelPool<CrossingShare> share_parcels;

 private:
  static bool has(const std::atomic<HostSet>& set, HostId peer) {
    return (set.load(std::memory_order_relaxed) & only(peer)) != 0;
  }

  struct DroppedList {
    std::mutex mutex;
    std::vector<Dropped> packets;
    std::atomic<bool> has_any{false};
  };

  std::deque<WorkerQueues> worker_queues_;
  std::deque<HostQueues> synthetic_to_;
  std::deque<RealQueue> real_to_;
  std::deque<DroppedList> dropped_;
  std::atomic<HostSet> lost_{0}, down_{0};
  std::array<RunTime, kMaxHosts> down_from_{};  // Each is set once, before its host is added to `down_`.
};

// One worker's open parcels for another host.
struct HostOutbox {
  // The parcel is in another core's cache. A value that went by way of the stack would wait for it.
  [[gnu::always_inline]] void add(RunTime time, RunTime born, uint32_t flow, uint32_t entry_point,
                                  uint8_t hops, uint32_t word) {
    if (ShortCrossing::fits(time, born, flow, entry_point, hops, word)) [[likely]] {
      short_ones.append(time) = {time, born, flow, entry_point, hops, word};
    } else {
      others.append(time) = {time, born, flow, entry_point, hops, word};
    }
  }
  void post() { short_ones.post(), others.post(); }

  Outbox<ShortCrossing> short_ones;
  Outbox<Crossing> others;
};

}  // namespace skein
