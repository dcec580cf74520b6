#include "dataplane/engine/dispatcher.hh"

#include <algorithm>

#include "dataplane/peers/peer_lookahead.hh"

namespace skein {
namespace {

constexpr auto kIsDueLater = [](const auto& a, const auto& b) { return a.time > b.time; };

}  // namespace

Dispatcher::Dispatcher(const EngineSetup& setup, Pools& pools, Post& post, RealExits& real_exits,
                       unsigned worker, EpochCursor& cursor, TimingWheel& wheel, Fates& fates)
    : setup_(setup),
      buffers_(pools.buffers),
      real_pool_(pools.real),
      real_exits_(real_exits),
      worker_(worker),
      cursor_(cursor),
      wheel_(wheel),
      fates_(fates),
      post_(post),
      waiting_(pools.expected_per_worker / 8) {}

// The first loop has no branch that depends on a packet, so its chains of reads overlap.
template <typename Owner>
void Dispatcher::send_within(std::span<TimedPacket> packets, const Slot& slot, RunTime until, Owner&& owner) {
  constexpr uint8_t kNotPlain = UINT8_MAX;
  static_assert(kMaxWorkers < kNotPlain);
  const HostId* const host_of = slot.host_of.data();
  const uint8_t* const worker_of = slot.worker_of.data();
  const HostId host = setup_.host;
  workers_.make_room(packets.size());
  uint8_t* const workers = workers_.begin();
  for (size_t at = 0; at < packets.size(); ++at) {
    const NodeId satellite = owner(slot, packets[at].packet.course);
    workers[at] = kNotPlain;
    if (satellite == kNoNode || packets[at].time >= until) [[unlikely]]
      continue;
    const bool is_elsewhere = host_of[index_of(satellite)] != host;
    workers[at] = worker_of[index_of(satellite)] | (is_elsewhere ? kNotPlain : 0);
  }
  for (size_t at = 0; at < packets.size(); ++at) {
    TimedPacket& one = packets[at];
    if (workers[at] == kNotPlain) {
      send(std::move(one.packet), one.time, slot);
    } else if (workers[at] == worker_) {
      keep(std::move(one.packet), one.time);
    } else {
      post_.to_worker(workers[at]).append(one.time) = std::move(one);
    }
  }
}

// Every packet in flight crosses into the next slot within a few milliseconds, so that has a path of its own.
template <typename Owner>
void Dispatcher::send_all(std::span<TimedPacket> packets, const Slot& present, Owner&& owner) {
  if (coming_ == nullptr || setup_.network.scenario().handover.drop_in_flight)
    return send_within(packets, present, present_until_, owner);

  const Slot& next = *coming_->slot;
  const RunTime from = present_until_, until = std::min(in_sight_until_, next.actual_end());
  const uint32_t* const column_of = next.column_of.data();
  into_coming_.clear();
  into_coming_.make_room(packets.size());
  size_t others = 0;
  for (TimedPacket& one : packets) {
    const bool crosses = one.time >= from && one.time < until;
    __builtin_prefetch(&column_of[crosses ? index_of(one.packet.to()) : 0]);
    std::swap(one, crosses ? into_coming_.append_in_room() : packets[others++]);
  }
  send_within(packets.first(others), present, from, owner);
  for (TimedPacket& one : into_coming_) {
    Course& course = one.packet.course;
    course.aim_at(column_of[index_of(one.packet.to())]);
    if (!setup_.network.is_satellite(course.node())) prefetch_port(next, course.node(), course.column());
  }
  send_within(into_coming_, next, until, owner);
}

void Dispatcher::send_to_satellites(std::span<TimedPacket> packets, const Slot& present) {
  send_all(packets, present, [](const Slot&, Course course) { return course.node(); });
}

void Dispatcher::send_from_gateways(std::span<TimedPacket> packets, const Slot& present) {
  send_all(packets, present,
           [](const Slot& slot, Course course) { return next_router(slot, course.node(), course.column()); });
}

// With in_flight = drop, a packet whose terminal has moved gets the unreachable column, and so is dropped at
// its next router.
void Dispatcher::aim(Waiting& waiting) {
  const Network& network = setup_.network;
  Packet& packet = waiting.packet;
  const NodeId to = packet.to();
  packet.course.aim_at(waiting.slot->column_of[index_of(to)]);
  if (!network.scenario().handover.drop_in_flight || network.is_router(to)) return;

  const uint32_t terminal = network.terminal_of(to);
  NodeId before = waiting.aimed_in == nullptr ? waiting.bound_for : waiting.aimed_in->satellite_of[terminal];
  NodeId& bound_for = packet.is_real() ? real_pool_[packet.buffer()].bound_for : before;
  if (bound_for == kNoNode) bound_for = waiting.slot->satellite_of[terminal];
  if (bound_for != waiting.slot->satellite_of[terminal]) packet.course.aim_at(RouteTable::kUnreachable);
}

void Dispatcher::hold(Waiting waiting) {
  const Network& network = setup_.network;
  const Slot* const aimed_in = std::exchange(waiting.aimed_in, nullptr);
  if (aimed_in != nullptr && !network.is_router(waiting.packet.to()))
    waiting.bound_for = aimed_in->satellite_of[network.terminal_of(waiting.packet.to())];
  held_.push_back(std::move(waiting));
  std::ranges::push_heap(held_, kIsDueLater);
}

// A packet that is held is covered by no watermark for other hosts, so the worker waits for any epoch that is
// nearer than those look.
void Dispatcher::extend_sight(RunTime now) {
  constexpr Nanos kLeastSight = PeerLookahead::kLongest + std::chrono::milliseconds{2};
  while (now + kSettleAhead >= in_sight_until_) {
    const Epoch* const next =
        now + kLeastSight >= in_sight_until_ ? &cursor_.at(in_sight_until_) : cursor_.try_at(in_sight_until_);
    if (next == nullptr) return;
    in_sight_until_ = next->end;
  }
}

void Dispatcher::look_up_slots(const Slot& present) {
  for (; !held_.empty() && held_.front().time < in_sight_until_; held_.pop_back()) {
    std::ranges::pop_heap(held_, kIsDueLater);
    waiting_.append() = std::move(held_.back());
  }
  const Slot* later = &present;
  for (Waiting& waiting : waiting_) {
    waiting.slot = &present;
    if (waiting.time >= present_until_) {
      if (waiting.time >= in_sight_until_) [[unlikely]] {
        waiting.slot = nullptr;
        hold({std::move(waiting.packet), waiting.time, waiting.aimed_in});
        continue;
      }
      if (waiting.time < later->start || waiting.time >= later->actual_end())
        later = cursor_.at(waiting.time).slot.get();
      waiting.slot = later;
    }
    __builtin_prefetch(&waiting.slot->column_of[index_of(waiting.packet.to())]);
  }
}

void Dispatcher::dispatch(const Slot& present) {
  look_up_slots(present);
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
  for (Leaving& one : leaving_)
    fates_.hand_to_host(std::move(one.packet), one.time, *one.slot, one.host, post_.to_host(one.host));
  leaving_.clear();
}

}  // namespace skein
