#pragma once

#include <span>

#include "dataplane/engine/bucket_watch.hh"
#include "dataplane/engine/cell_keeper.hh"
#include "dataplane/engine/dispatcher.hh"
#include "dataplane/engine/downlinks.hh"
#include "dataplane/engine/lateness_meter.hh"
#include "dataplane/engine/plain_hops.hh"

namespace skein {

// Runs hops for one worker: a packet that has reached a router looks up its route, passes the router's bucket
// and its link's, and is put back in the release area for the far end. Nearly all are plain hops; the rest,
// and every real packet's, are taken one at a time.
class Forwarder final : CarefulHops {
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
    TimingWheel& arrivals;  // At satellites.
    Deliveries& deliveries;
    Fates& fates;
    Dispatcher& dispatcher;
    LatenessMeter& lateness;
    CellKeeper* cells;  // Null if there are none.
  };

  explicit Forwarder(const Parts& parts);

  void adopt(const Epoch& epoch);
  // Reads PlainHops::kOverrun packets past the end of `due`.
  void forward(std::span<Packet> due, RunTime window_start);

  void add_to(Census& census) const { downlinks_.add_to(census); }

 private:
  void send_leavers(RunTime window_start);
  void drop_refused();

  void drop(Packet packet, RunTime time, Fate fate, Detail detail);
  std::optional<RunTime> careful_hop(Packet& packet, RunTime reached) override;
  std::optional<RunTime> time_of_down(NodeId router, RunTime reached, RunTime leaves) const;
  void take_link(Packet packet, uint32_t link, RunTime reached, TickTime enters, uint32_t bytes);
  void overflow(Packet packet, RunTime time, NodeId bucket_to, bool waits_too_long);
  void cross(Packet packet, uint32_t link, RunTime reached, RunTime arrival);
  void expire(Packet packet, RunTime arrival, bool relays);
  void end_at_gateway(Packet packet, RunTime arrival);
  void reach_gateway(Packet packet, RunTime arrival);
  void note_real_hop(const Packet& packet, uint32_t link, RunTime reached, RunTime arrival);
  Detail why_no_route(const Packet& packet) const;
  const Entry* entry_of(const Packet& packet) const {
    return packet.is_real() ? &my_.pools.real[packet.buffer()].entry : nullptr;
  }

  Parts my_;
  const Epoch* epoch_ = nullptr;
  const Slot* slot_ = nullptr;
  Leavers leavers_;
  PlainHops plain_hops_;
  Downlinks downlinks_;
  std::optional<BucketWatch> watch_;  // Only with record.buckets.
};

}  // namespace skein
