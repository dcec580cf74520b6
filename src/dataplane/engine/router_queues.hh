#pragma once

#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/dispatcher.hh"
#include "dataplane/engine/router_queue.hh"
#include "model/link/link_end.hh"

namespace skein {

// Takes the packets that leave a RouterQueue, where they have `waited` so long.
class RouterQueueExits {
 public:
  virtual void into_router(Packet packet, RunTime now, Nanos waited) = 0;
  virtual void into_link(Packet packet, uint32_t link, RunTime reached, TickTime now, Nanos waited) = 0;
  virtual void into_ended_link(Packet packet, NodeId to, LinkQueue& queue, RunTime reached, TickTime now,
                               Nanos waited) = 0;
  virtual void refuse(Packet packet, RunTime now, Nanos waited, NodeId bucket_to, DropRule rule) = 0;
  // With no `detail`, its terminal has moved.
  virtual void lose(Packet packet, RunTime now, std::optional<Detail> detail) = 0;
  // For one that has passed its router, and must do so again to find another link.
  virtual void count_return(const Packet& packet, NodeId to, RunTime reached) = 0;

 protected:
  ~RouterQueueExits() = default;
};

// One worker's managed queues. Each feeds an ordinary bucket, a packet at a time, whenever that is free. It
// bars the bucket meanwhile, so that no plain hop passes the packets that wait. src/model/README.md has the
// rules.
class RouterQueues {
 public:
  struct Parts {
    const EngineSetup& setup;
    Pools& pools;
    RouterQueueStore& store;
    Buckets& buckets;
    Fates& fates;
    Dispatcher& dispatcher;
    RouterQueueExits& exits;
  };

  explicit RouterQueues(const Parts& parts) : my_(parts), network_(parts.setup.network) {}

  // After Buckets::adopt().
  void adopt(const Epoch& epoch);

  // For a packet that its bucket does not let pass. `to` is its own router for that one's own bucket.
  void take(Packet packet, NodeId to, RunTime reached, TickTime enters);

  // For a hop that may yet be cut.
  void note_unsure(NodeId from, NodeId to, const Buckets::Outcome& booking);

  bool is_busy() const { return !at_satellites_.empty() || !on_links_.empty() || is_busy_at_gateways(); }
  bool is_busy_at_gateways() const { return !at_gateways_.empty(); }
  // Once these routers have had all the packets that reach them before `end`.
  void run_satellites(RunTime end);
  void run_gateways(RunTime end) { run(at_gateways_, end); }

  void add_to(Census& census) const;

 private:
  using Busy = std::vector<RouterQueue*>;

  RouterQueue& queue_for(NodeId from, NodeId to);
  void bar(RouterQueue& queue);
  void meet(RouterQueue& queue) const;
  void run(Busy& queues, RunTime end);
  void advance(RouterQueue& queue, RunTime now);
  bool lets_pass(const RouterQueue& queue, RunTime now, TickTime enters) const;
  void join(RouterQueue& queue, HeldPacket held);
  void give_turn(RouterQueue& queue, RunTime now);
  void send(RouterQueue& queue, HeldPacket held, TickTime now);

  void begin_slot(const SuddenEnds& ends);
  void keep_ended_links(const SuddenEnds& ends);
  void take_back_cut(RouterQueue& queue, const SuddenEnds& ends) const;
  // False if nothing is left of it.
  bool carry_over(std::unique_ptr<RouterQueue>& kept);
  bool outlasts_link(std::unique_ptr<RouterQueue>& kept, RouterQueue::EndedLink ended);
  bool aim_again(HeldPacket& held) const;
  void empty_out(RouterQueue& queue, QueueFate fate);

  Parts my_;
  const Network& network_;
  const Epoch* epoch_ = nullptr;
  Busy at_satellites_, on_links_, at_gateways_;  // Those that are not at rest.
};

}  // namespace skein
