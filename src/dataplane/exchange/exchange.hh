#pragma once

#include <atomic>
#include <deque>

#include "dataplane/exchange/outbox.hh"
#include "dataplane/exchange/watermarks.hh"
#include "dataplane/frame/frame.hh"
#include "dataplane/packet/packet.hh"
#include "dataplane/packet/real_queue.hh"
#include "results/record/run_records.hh"

namespace skein {

// The queues between a host's workers, its edge and its network thread.
class Exchange {
 public:
  static constexpr size_t kRingCapacity = 8192;

  // Payloads are sent only by the thread that makes frames, and need no queue.
  static constexpr std::array kQueued{Bound::kForRouter, Bound::kForEndpoint, Bound::kDropped};

  struct WorkerQueues {
    WorkerQueues(unsigned workers, unsigned hosts, RealPool& pool);

    std::deque<Outbox<TimedPacket>> to_worker;
    std::deque<Outbox<Crossing>> to_host;
    Outbox<Crossing> from_hosts;
    // The hosts for which `to_host` had a backlog, as of the worker's progress. One bit each.
    std::atomic<uint64_t> backlogged{0};
    RealQueue mailbox;  // From any thread. It is never closed.
  };

  Exchange(unsigned workers, unsigned hosts, RealPool& pool);

  WorkerQueues& queues_of(unsigned worker) { return worker_queues_[worker]; }

  // Real packets on their way to another host. Closed once that host is lost.
  RealQueue& real_to(HostId host, Bound bound) {
    return real_to_[kQueued.size() * index_of(host) + index_of(bound)];
  }

  void lose(HostId peer) { lost_ |= uint64_t{1} << index_of(peer); }
  bool is_lost(HostId peer) const {
    return (lost_.load(std::memory_order_relaxed) >> index_of(peer) & 1) != 0;
  }

  Sync sync = Sync::kExact;  // Set before any thread starts.

 private:
  std::deque<WorkerQueues> worker_queues_;
  std::deque<RealQueue> real_to_;
  std::atomic<uint64_t> lost_{0};
};

}  // namespace skein
