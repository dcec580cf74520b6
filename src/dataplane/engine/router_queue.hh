#pragma once

#include <atomic>
#include <deque>

#include "dataplane/packet/packet.hh"
#include "dataplane/queue/managed_queue.hh"
#include "model/bucket/limiter.hh"
#include "model/link/access_link.hh"
#include "model/topology/slot.hh"

namespace skein {

struct HeldPacket {
  Packet packet;
  RunTime reached{};           // Its router.
  TickTime enters{};           // This queue.
  NodeId bound_for = kNoNode;  // With in_flight = drop: the satellite that its terminal had.
};

// The managed queue in front of a satellite's own bucket, or of one link's between routers. It also keeps
// the bucket of any such link that has ended, for as long as that is busy, and what a cut would take back.
struct RouterQueue {
  struct EndedLink {
    LinkQueue queue;
    bool is_spared = false;  // Its packets were timed before its end was known, so none is cut.
  };

  // What the link's last arrival is, should it lose the packets that are to leave in that epoch or later.
  struct ArrivalIfCut {
    uint64_t epoch = 0;
    RunTime arrival{};
  };

  RouterQueue(NodeId router, NodeId far_end) : from(router), to(far_end) {}

  bool is_own_bucket() const { return from == to; }
  // Rounded down, so that the bucket loses no time between packets.
  RunTime next_turn() const {
    return waiting.empty() ? kNever : std::max(std::chrono::floor<Nanos>(busy_until), last_joined);
  }
  RunTime next_arrival() const { return coming.empty() ? kNever : from_ticks(coming.front().enters); }
  bool has_packets() const { return !waiting.empty() || !coming.empty(); }
  bool is_at_rest(RunTime now) const { return waiting.empty() && waiting.backlog().is_at_rest(now); }
  // Shows `takes` each packet, oldest first. Returns those for which it is true.
  template <typename Takes>
  std::vector<HeldPacket> take_if(Takes&& takes) {
    std::vector<HeldPacket> taken;
    for (auto& one : waiting.take_if([&](HeldPacket&held, const Ticket&) { return takes(held); }))
      taken.push_back(std::move(one.item));
    for (HeldPacket& held : std::exchange(coming, {}))
      takes(held) ? taken.push_back(std::move(held)) : coming.push_back(std::move(held));
    return taken;
  }

  const NodeId from, to;
  // While it bars its bucket, this points at the bucket's time, whose true value is `busy_until`.
  TickTime* barred = nullptr;
  TickTime busy_until{};
  RunTime last_joined{};
  ManagedQueue<HeldPacket> waiting;
  std::deque<HeldPacket> coming;  // Still in the satellite's own bucket.
  std::optional<EndedLink> ended;
  std::vector<ArrivalIfCut>
      if_cut;  // In order. UnsureHops has those packets, on whichever worker timed them.

  // In the epoch that ends then.
  RunTime known_until{};
  uint32_t link = kNoSuchLink;
  Management management;
  Limiter limiter;
};

// A host's managed queues. Each is made when its first packet must wait, and lives with the same satellite as
// its bucket, so it changes hands as that does: see BucketStore.
struct RouterQueueStore {
  using Queues = std::vector<std::unique_ptr<RouterQueue>>;

  explicit RouterQueueStore(uint32_t satellites) : of_satellite(satellites) {}

  RouterQueue& add(NodeId satellite, NodeId from, NodeId to) {
    is_used.store(true, std::memory_order_relaxed);
    return *of_satellite[index_of(satellite)].emplace_back(std::make_unique<RouterQueue>(from, to));
  }

  std::vector<Queues> of_satellite;
  std::atomic<bool> is_used{false};
};

}  // namespace skein
