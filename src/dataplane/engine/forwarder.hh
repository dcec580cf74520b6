#pragma once

#include <span>

#include "dataplane/engine/bucket_watch.hh"
#include "dataplane/engine/cell_keeper.hh"
#include "dataplane/engine/dispatcher.hh"
#include "dataplane/engine/downlinks.hh"
#include "dataplane/engine/front_desk.hh"
#include "dataplane/engine/lateness_meter.hh"
#include "dataplane/engine/load_meter.hh"
#include "dataplane/engine/plain_hops.hh"
#include "dataplane/engine/router_queues.hh"
#include "dataplane/engine/tap.hh"
#include "dataplane/engine/thinner.hh"
#include "dataplane/engine/unsure_hops.hh"
#include "dataplane/packet/fork_chooser.hh"

namespace skein {

// No worker gets further into an epoch than this before every other has adopted it.
inline constexpr Nanos kMostIntoNextEpoch = std::chrono::milliseconds{2};

// Runs hops for one worker: a packet that has reached a router looks up its route, passes the router's bucket
// and its link's, and is put back in the release area for the far end. Nearly all are plain hops; the rest,
// and every real packet's, are taken one at a time.
class Forwarder final : CarefulHops, RouterQueueExits {
 public:
  struct Parts {
    const EngineSetup& setup;
    Pools& pools;
    AccessLinks& downlinks;
    Transit& transit;
    HandoffDealer& handoffs;
    RealExits& real_exits;
    EpochCursor& cursor;
    Buckets& buckets;
    RouterQueueStore& queues;
    TimingWheel& arrivals;  // At satellites.
    Deliveries& deliveries;
    Fates& fates;
    Dispatcher& dispatcher;
    LatenessMeter& lateness;
    CellKeeper* cells;  // Null if there are none.
    Tap* tap;           // Null but in the background of a run with a lead,
    FrontDesk* desk;    // and in its front.
  };

  // Whose window it is: see dataplane/scheduler/uplink_trail.hh.
  enum class Routers : uint8_t { kAll, kSatellites, kGateways };

  explicit Forwarder(const Parts& parts);

  void adopt(const Epoch& epoch);
  // Reads PlainHops::kOverrun packets past the end of `due`.
  void forward(std::span<Packet> due, RunTime window_start, Routers routers);
  // Whether gateways have something to do in a window with no packets.
  bool is_busy_at_gateways() const { return queues_.is_busy_at_gateways(); }
  bool holds_any() const { return !unsure_.empty(); }

  void finish() {
    if (watch_) watch_->record();
  }
  void add_to(Census& census) const {
    downlinks_.add_to(census);
    queues_.add_to(census);
    unsure_.add_to(census);
  }

 private:
  void fetch_real_packets(std::span<const Packet> due);
  uint8_t port_for(const Packet& packet) const {
    return slot_->routes.port(packet.course.node(), packet.course.column(), keys_.of(packet));
  }
  Detail why_spent(const Packet& packet, NodeId node) const;
  void send_leavers(RunTime window_start);
  void drop_refused();
  void land(Packet packet, RunTime reached, RunTime enters);

  void drop(Packet packet, RunTime time, Fate fate, Detail detail);
  RunTime careful_hop(Packet& packet, RunTime reached) override;
  // Drops it if it has no way on.
  bool ends_here(Packet& packet, RunTime reached);
  // As careful_hop(), past any managed queue of its router's. It has `waited` if it has been through one.
  RunTime pass_router(Packet& packet, RunTime reached, std::optional<Nanos> waited);
  void into_router(Packet packet, RunTime now, Nanos waited) override;
  void into_link(Packet packet, uint32_t link, RunTime reached, TickTime now, Nanos waited) override;
  void into_ended_link(Packet packet, NodeId to, LinkQueue& queue, RunTime reached, TickTime now,
                       Nanos waited) override;
  void refuse(Packet packet, RunTime now, Nanos waited, NodeId bucket_to, DropRule rule) override;
  void lose(Packet packet, RunTime now, std::optional<Detail> detail) override;
  void count_return(const Packet& packet, NodeId to, RunTime reached) override;
  std::optional<RunTime> time_of_down(NodeId router, RunTime reached, RunTime leaves) const;
  // It `was_queued` if it has been through a managed queue of the link's or its router's.
  void take_link(Packet packet, uint32_t link, RunTime reached, TickTime enters, Nanos waited,
                 bool was_queued);
  void overflow(Packet packet, RunTime time, NodeId bucket_to, DropRule rule);
  void turn_away(TimedHop&& hop, DropRule rule);
  void look_past_link(TimedHop& hop);
  bool is_unsure(const TimedHop& hop) const;
  void hold_or_cross(TimedHop&& hop);
  void cross(TimedHop&& hop);
  void expire(Packet packet, RunTime arrival, bool relays, Detail why);
  void end_at_gateway(Packet packet, RunTime arrival);
  bool ends_beside_server(const Packet& packet, NodeId gateway) const;
  // Returns the others.
  std::span<TimedPacket> end_beside_servers(std::span<TimedPacket> landed);
  void note_real_hop(const TimedHop& hop);
  Detail why_no_route(const Packet& packet) const;
  const Entry* entry_of(const Packet& packet) const {
    return packet.is_real() ? &my_.pools.real[packet.buffer()].entry : nullptr;
  }
  // Null unless it is a real packet in the front.
  RealPacket* in_front(const Packet& packet) const {
    return my_.desk != nullptr && packet.is_real() ? &my_.pools.real[packet.buffer()] : nullptr;
  }
  // Those of the routers at which the result counts the packet.
  RouterCounts& counts_for(const Packet& packet, NodeId router) const {
    return in_front(packet) != nullptr ? my_.desk->real_counts(router) : my_.buckets.counts_of(router);
  }

  Parts my_;
  SplitKeys keys_{my_.pools.buffers, my_.pools.real, my_.setup.demand.connections(),
                  my_.setup.network.satellites()};
  ForkChooser fork_chooser_;
  const Epoch* epoch_ = nullptr;
  const Slot* slot_ = nullptr;
  size_t real_hops_ = 0;  // In this window.
  Leavers leavers_;
  PlainHops plain_hops_;
  RouterQueues queues_;
  UnsureHops unsure_{my_.cursor, my_.dispatcher};
  // From managed queues. They follow Exit::kDown's, which passed their satellites before those were barred.
  std::vector<TimedPacket> going_down_;
  // Real packets that leave the sky in this window. They go to the edge together, since its threads take the
  // cache line of their queue back between any two that are far apart.
  struct Landed {
    Packet packet;
    RunTime reached{}, enters{};
  };
  Batch<Landed> landed_{256};
  Downlinks downlinks_;
  std::optional<BucketWatch> watch_;  // Only with record.buckets.
  std::optional<LoadMeter> meter_;    // Only with record.loads or a controller.
  Thinner thinner_{my_.setup.demand, my_.pools, my_.fates};
};

}  // namespace skein
