#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/batch.hh"
#include "dataplane/engine/census.hh"
#include "dataplane/engine/far_packets.hh"
#include "dataplane/engine/fates.hh"
#include "dataplane/engine/pools.hh"
#include "dataplane/engine/post.hh"
#include "dataplane/engine/timing_wheel.hh"
#include "dataplane/exchange/real_exits.hh"
#include "dataplane/frame/entry_point.hh"
#include "model/timeline/timeline.hh"

namespace skein {

// Gets a packet to whoever runs its next router. One that reaches it in a later slot, or comes from outside,
// must first look up its destination again; those are taken in batches, so that their reads overlap.
class Dispatcher {
 public:
  Dispatcher(const EngineSetup& setup, Pools& pools, Post& post, RealExits& real_exits, unsigned worker,
             EpochCursor& cursor, RouterWheels& wheel, Fates& fates);

  // Call it at the start of each turn. Settles the epochs that packets may now be routed into.
  void look_ahead(const Slot& present) {
    const RunTime now = wheel_.now();
    if (now + kSettleAhead + slack_ >= in_sight_until_) [[unlikely]]
      extend_sight(now);
    present_until_ = std::min(in_sight_until_, present.actual_end());
    const bool is_near = now + prepare_ahead_ >= present_until_ && present_until_ < in_sight_until_;
    coming_ = is_near ? &cursor_.at(present_until_) : nullptr;
  }
  // The next slot's first epoch, once that is near.
  const Epoch* coming() const { return coming_; }
  // The present slot is certain to last until then. If that is within a few windows, it ends there.
  RunTime present_until() const { return present_until_; }

  // The epochs before this are settled and built.
  RunTime in_sight_until() const { return in_sight_until_; }
  // No packet that reaches its router by then may be held any longer.
  RunTime urgent_until() const;

  // For a packet that has just made a hop in the present slot.
  [[gnu::always_inline]] void send(Packet packet, RunTime time, const Slot& present) {
    if (time >= present_until_) [[unlikely]]
      return add(std::move(packet), time, &present);
    if (!send_away(packet, time, present)) keep(std::move(packet), time);
  }

  // As send() for each. All are synthetic, and all are bound for satellites, or all are at gateways.
  void send_to_satellites(std::span<TimedPacket> packets, const Slot& present);
  void send_from_gateways(std::span<TimedPacket> packets, const Slot& present);

  // For a packet whose next router this worker runs.
  [[gnu::always_inline]] void keep(Packet packet, RunTime time) { wheel_.add(std::move(packet), time); }

  // `aimed_in` is the slot that the packet's column belongs to, or null if that is not known.
  void add(Packet packet, RunTime time, const Slot* aimed_in) {
    Waiting& waiting = waiting_.append();
    waiting.packet = std::move(packet);
    waiting.time = time;
    waiting.aimed_in = aimed_in;
    waiting.bound_for = kNoNode;
    waiting.set_out_in = epoch_;
  }
  // For one whose destination had that satellite when it was last looked up.
  void add_bound_for(NodeId satellite, Packet packet, RunTime time, EpochId set_out_in = {}) {
    waiting_.append() = {
        .packet = std::move(packet), .time = time, .bound_for = satellite, .set_out_in = set_out_in};
  }
  void adopt(const Epoch& epoch) { epoch_ = epoch.id; }
  // Sends on all that were added.
  void dispatch(const Slot& present);

  void add_to(Census& census) {
    for (const Waiting& waiting : waiting_) census.add(waiting.packet);
    for (const FarPackets<Far>* held : {&held_, &held_parked_})
      held->show_all([&](const Far& far) { census.add(far.packet); });
    for (const Leaving& leaving : leaving_) census.add(leaving.packet);
    for (const Outbox<TimedPacket>& outbox : post_.to_workers()) {
      for (const TimedPacket& unposted : outbox.unposted()) census.add(unposted.packet);
    }
  }
  bool holds_any() const { return !held_.is_empty() || !held_parked_.is_empty(); }
  unsigned worker() const { return worker_; }

 private:
  struct Waiting {
    Packet packet;
    RunTime time{};
    const Slot* aimed_in = nullptr;
    const Slot* slot = nullptr;  // In which it reaches its router. Null if it is held.
    NodeId bound_for = kNoNode;  // Without `aimed_in`: the satellite that its terminal had then, if known.
    EpochId set_out_in{};        // For a copy: the epoch of its last hop.
  };

  struct Far {
    Packet packet;
    RunTime time{};
    NodeId bound_for = kNoNode;
    EpochId set_out_in{};
  };

  // A synthetic packet for another host. It waits until dispatch(), while its buffer is fetched.
  struct Leaving {
    Packet packet;
    RunTime time{};
    const Slot* slot = nullptr;
    HostId host{};
  };

  template <typename Owner>
  void send_all(std::span<TimedPacket> packets, const Slot& present, Owner&& owner);
  template <typename Owner>
  void send_within(std::span<TimedPacket> packets, const Slot& slot, RunTime until, Owner&& owner);
  void extend_sight(RunTime now);
  void aim(Waiting& waiting);
  void look_up_slots(const Slot& present, FarPackets<Far>& held);
  void hold(Waiting& waiting, FarPackets<Far>& held);
  void route_waiting(const Slot& present, FarPackets<Far>& held);
  void park_leaving(const Slot& present);

  [[gnu::always_inline]] void hand_over(Leaving& one, const Identity& identity) {
    const uint32_t entry_point =
        entry_point_of(setup_.network, *one.slot, one.packet.course, keys_.of(one.packet));
    fates_.hand_to_host(std::move(one.packet), identity, one.time, entry_point, one.host,
                        post_.to_host(one.host));
  }

  // For a synthetic packet.
  [[gnu::always_inline]] void send_to_host(Packet packet, RunTime time, const Slot& slot, HostId host) {
    __builtin_prefetch(&buffers_[packet.buffer()]);
    Leaving& leaving = leaving_.append();
    leaving.packet = std::move(packet);
    leaving.time = time;
    leaving.slot = &slot;
    leaving.host = host;
  }

  // False, leaving the packet alone, if it stays with this worker.
  [[gnu::always_inline]] bool send_away(Packet& packet, RunTime time, const Slot& slot) {
    const Course course = packet.course;
    // A packet with no way on uses no bucket, so any worker can end it.
    const NodeId satellite = owner_of(setup_.network, slot, course.node(), course.column(), keys_.of(packet));
    if (satellite == kNoNode || course.column() == RouteTable::kUnreachable) [[unlikely]]
      return false;

    if (!setup_.runs(slot, satellite)) {
      const HostId host = slot.host_of[index_of(satellite)];
      if (packet.is_real()) {
        real_exits_.send_to_host(real_exits_.unwrap(std::move(packet), time), host, Bound::kForRouter);
      } else {
        send_to_host(std::move(packet), time, slot, host);
      }
      return true;
    }
    const unsigned worker = setup_.workers_in(slot)[index_of(satellite)];
    if (worker == worker_) return false;
    TimedPacket& timed = post_.to_worker(worker).append(time);
    timed.packet = std::move(packet);
    timed.time = time;
    return true;
  }

  const EngineSetup& setup_;
  BufferPool& buffers_;
  RealPool& real_pool_;
  SplitKeys keys_{buffers_, real_pool_, setup_.demand.connections(), setup_.network.satellites()};
  RealExits& real_exits_;
  unsigned worker_;
  EpochCursor& cursor_;
  RouterWheels& wheel_;
  Fates& fates_;
  Post& post_;
  Nanos slack_;
  // A slab of the front has many more links to set up, and must keep time meanwhile.
  const Nanos prepare_ahead_ = setup_.is_front ? kSettleAhead : std::chrono::milliseconds{20};
  Batch<Waiting> waiting_;
  Batch<Leaving> leaving_{1024};
  EpochId epoch_{};
  const Epoch* coming_ = nullptr;
  RunTime in_sight_until_{}, present_until_{};
  FarPackets<Far> held_, held_parked_;
};

}  // namespace skein
