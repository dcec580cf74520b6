#include "dataplane/engine/dispatcher.hh"

#include <algorithm>

#include "dataplane/front/hop_budget.hh"
#include "dataplane/peers/peer_lookahead.hh"
#include "model/link/link_end.hh"

namespace skein {
namespace {

constexpr Nanos kLeastSight = PeerLookahead::kLongest + std::chrono::milliseconds{2};

}  // namespace

Dispatcher::Dispatcher(const EngineSetup& setup, Pools& pools, Post& post, RealExits& real_exits,
                       unsigned worker, EpochCursor& cursor, RouterWheels& wheel, Fates& fates)
    : setup_(setup),
      buffers_(pools.buffers),
      real_pool_(pools.real),
      real_exits_(real_exits),
      worker_(worker),
      cursor_(cursor),
      wheel_(wheel),
      fates_(fates),
      post_(post),
      slack_(setup.network.scenario().background.slack),
      waiting_(pools.expected_per_worker / 8),
      held_(setup.network, setup.network.has_outages() ? pools.expected_per_worker / 4 : 0),
      held_parked_(setup.network, 0) {}

// `owner` gives the satellite whose worker runs a packet's next router, or kNoNode.
template <typename Owner>
void Dispatcher::send_within(std::span<TimedPacket> packets, const Slot& slot, RunTime until, Owner&& owner) {
  const HostId* const host_of = slot.host_of.data();
  const uint8_t* const worker_of = setup_.workers_in(slot).data();
  const HostId host = setup_.host;
  const unsigned own_worker = worker_;
  const bool is_only_host = setup_.placement.hosts == 1 || setup_.is_front;
  Outbox<TimedPacket>* const outboxes = &post_.to_worker(0);
  for (TimedPacket& one : packets) {
    const NodeId satellite = owner(slot, one.packet);
    if (satellite == kNoNode || one.time >= until) [[unlikely]] {
      send(std::move(one.packet), one.time, slot);
    } else if (!is_only_host && host_of[index_of(satellite)] != host) {
      send_to_host(std::move(one.packet), one.time, slot, host_of[index_of(satellite)]);
    } else if (const unsigned worker = worker_of[index_of(satellite)]; worker == own_worker) {
      keep(std::move(one.packet), one.time);
    } else {
      outboxes[worker].append(one.time) = std::move(one);
    }
  }
}

// Every packet in flight crosses into the next slot within a few milliseconds, so that has a path of its own.
template <typename Owner>
void Dispatcher::send_all(std::span<TimedPacket> packets, const Slot& present, Owner&& owner) {
  if (coming_ == nullptr || any_end_loses_queue(setup_.network))
    return send_within(packets, present, present_until_, owner);

  const Slot& next = *coming_->slot;
  const RunTime from = present_until_, until = std::min(in_sight_until_, next.actual_end());
  const uint32_t* const column_of = next.column_of.data();
  const auto crosses = [&](const TimedPacket& one) { return one.time >= from && one.time < until; };
  size_t crossing = 0;
  for (const TimedPacket& one : packets) {
    __builtin_prefetch(&column_of[crosses(one) ? index_of(one.packet.to()) : 0]);
    crossing += crosses(one) ? 1 : 0;
  }
  if (crossing != 0 && crossing != packets.size()) std::partition(packets.begin(), packets.end(), crosses);
  send_within(packets.subspan(crossing), present, from, owner);
  const NodeId first_gateway{setup_.network.satellites()};
  const bool lifts_copies = setup_.limits_copies() && next.start == next.start_without_moves;
  for (TimedPacket& one : packets.first(crossing)) {
    Course& course = one.packet.course;
    if (lifts_copies) HopBudget::lift(course);
    course.aim_at(column_of[index_of(one.packet.to())]);
    if (course.node() >= first_gateway) prefetch_port(next, course.node(), course.column());
  }
  send_within(packets.first(crossing), next, until, owner);
}

void Dispatcher::send_to_satellites(std::span<TimedPacket> packets, const Slot& present) {
  send_all(packets, present, [](const Slot&, const Packet& packet) {
    const Course course = packet.course;
    return course.column() == RouteTable::kUnreachable ? kNoNode : course.node();
  });
}

void Dispatcher::send_from_gateways(std::span<TimedPacket> packets, const Slot& present) {
  send_all(packets, present, [this](const Slot& slot, const Packet& packet) {
    return next_router(slot, packet.course.node(), packet.course.column(), keys_.of(packet));
  });
}

// With in_flight = drop, a packet whose terminal has moved gets the unreachable column, and so is dropped at
// its next router.
void Dispatcher::aim(Waiting& waiting) {
  const Network& network = setup_.network;
  Packet& packet = waiting.packet;
  const NodeId to = packet.to();
  packet.course.aim_at(waiting.slot->column_of[index_of(to)]);
  if (setup_.limits_copies() &&
      network.epoch_start(index_of(waiting.set_out_in)) < waiting.slot->start_without_moves)
    HopBudget::lift(packet.course);
  if (!is_bound_to_satellite(network, to)) return;

  const uint32_t terminal = network.terminal_of(to);
  NodeId before = waiting.aimed_in == nullptr ? waiting.bound_for : waiting.aimed_in->satellite_of[terminal];
  NodeId& bound_for = packet.is_real() ? real_pool_[packet.buffer()].bound_for : before;
  if (bound_for == kNoNode) bound_for = waiting.slot->satellite_of[terminal];
  if (bound_for != waiting.slot->satellite_of[terminal]) packet.course.aim_at(RouteTable::kUnreachable);
}

void Dispatcher::hold(Waiting& waiting, FarPackets<Far>& held) {
  if (waiting.aimed_in != nullptr)
    waiting.bound_for = bound_satellite(setup_.network, *waiting.aimed_in, waiting.packet.to());
  held.add({std::move(waiting.packet), waiting.time, waiting.bound_for, waiting.set_out_in});
}

// A packet that is held is covered by no watermark for other hosts, so the worker waits for any epoch that is
// nearer than those look.
void Dispatcher::extend_sight(RunTime now) {
  while (now + kSettleAhead + slack_ >= in_sight_until_) {
    const Epoch* const next =
        urgent_until() >= in_sight_until_ ? &cursor_.at(in_sight_until_) : cursor_.try_at(in_sight_until_);
    if (next == nullptr) return;
    in_sight_until_ = next->end;
  }
}

RunTime Dispatcher::urgent_until() const { return wheel_.now() + kLeastSight + slack_; }

void Dispatcher::look_up_slots(const Slot& present, FarPackets<Far>& held) {
  held.let_go(in_sight_until_, urgent_until(), [&](Far& far) {
    waiting_.append() = {.packet = std::move(far.packet),
                         .time = far.time,
                         .bound_for = far.bound_for,
                         .set_out_in = far.set_out_in};
  });
  const Slot* later = &present;
  for (Waiting& waiting : waiting_) {
    waiting.slot = &present;
    if (waiting.time >= present_until_) {
      if (waiting.time >= in_sight_until_) [[unlikely]] {
        waiting.slot = nullptr;
        hold(waiting, held);
        continue;
      }
      if (waiting.time < later->start || waiting.time >= later->actual_end())
        later = cursor_.at(waiting.time).slot.get();
      waiting.slot = later;
    }
    __builtin_prefetch(&waiting.slot->column_of[index_of(waiting.packet.to())]);
  }
}

void Dispatcher::route_waiting(const Slot& present, FarPackets<Far>& held) {
  look_up_slots(present, held);
  for (Waiting& waiting : waiting_) {
    if (waiting.slot == nullptr) continue;
    if (waiting.slot != waiting.aimed_in) aim(waiting);
    const Course course = waiting.packet.course;
    if (!setup_.network.is_satellite(course.node()))
      prefetch_port(*waiting.slot, course.node(), course.column());
  }
  for (Waiting& waiting : waiting_) {
    if (waiting.slot != nullptr && !send_away(waiting.packet, waiting.time, *waiting.slot))
      keep(std::move(waiting.packet), waiting.time);
  }
  waiting_.clear();
}

// With background.slack, a synthetic packet is parked for that long each time that it is bound for another
// host, so every lookahead between hosts is that much longer. The time never varies, since that would squeeze
// traffic together: journal/slack.md.
//
// One that is parked into another slot is routed afresh there, and is not parked again whichever host that
// gives. It was not in flight as that slot started, so in_flight = drop spares it.
void Dispatcher::park_leaving(const Slot& present) {
  for (Leaving& one : leaving_) {
    // A write to the buffer would have to take its cache line from other cores.
    Identity identity = buffers_[one.packet.buffer()];
    identity.note_parking();
    one.time += slack_;
    if (one.time < present_until_) [[likely]] {
      hand_over(one, identity);
    } else {
      buffers_[one.packet.buffer()] = identity;
      add(std::move(one.packet), one.time, nullptr);
    }
  }
  leaving_.clear();
  route_waiting(present, held_parked_);
}

void Dispatcher::dispatch(const Slot& present) {
  route_waiting(present, held_);
  if (slack_ > Nanos{0}) park_leaving(present);
  for (Leaving& one : leaving_) hand_over(one, buffers_[one.packet.buffer()]);
  leaving_.clear();
}

}  // namespace skein
