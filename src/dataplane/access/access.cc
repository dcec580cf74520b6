#include "dataplane/access/access.hh"

#include <cmath>

#include "base/random.hh"
#include "model/routing/ground_routes.hh"

namespace skein {

using namespace std::chrono_literals;

Access::Access(const AccessContext& context, EndpointId endpoint, Direction direction,
               std::vector<RealHandle>& crossed)
    : context_(context),
      endpoint_(index_of(endpoint)),
      direction_(direction),
      spec_(context.network.scenario().endpoints[endpoint_]),
      crossed_(crossed),
      queue_(spec_.settings.discipline, *this) {}

void Access::offer(RealHandle packet) {
  const Epoch& epoch = context_.cursor.at(packet->reached);
  const NodeId router = router_in(epoch, packet->entry);
  if (router == kNoNode) return context_.accounts.drop(*packet, Fate::kNoLink, Detail::kNoRoute);
  if (spec_.gateway) return cross_ground(std::move(packet), epoch, router);

  const Slot& slot = *epoch.slot;
  const EndpointLink& link = epoch.endpoints[endpoint_];
  const QueueLimit& limit = (direction_ == Direction::kUp ? link.up : link.down_link).queue;
  const RunTime enters = packet->time;
  Offer offer{{std::move(packet), epoch.id, AccessRoute::in(slot, endpoint_, fixed_delay(epoch), link.loss),
               limit.unit == QueueLimit::Unit::kPackets ? limit.amount : INT64_MAX, link.added_delay},
              slot.linked_since[endpoint_]};
  if (enters >= context_.cursor.sure_until(slot)) {
    coming_.emplace(enters, std::move(offer));
    return;
  }
  admit_until(enters);
  admit(std::move(offer));
}

void Access::admit_until(RunTime time) {
  while (!coming_.empty() && coming_.begin()->first <= time)
    admit(std::move(coming_.extract(coming_.begin()).mapped()));
}

void Access::admit(Offer offer) {
  const RunTime time = offer.waiting.packet->time;
  const Network& network = context_.network;
  const Entry& entry = offer.waiting.packet->entry;
  const uint64_t key = key_of(index_of(entry.from), index_of(entry.to), to_ns(entry.sent));
  repeats_ = std::exchange(last_key_, key) == key ? repeats_ + 1 : 0;
  offer.waiting.key = key_of(key, repeats_);
  meet_changes_until(time);
  queue_.advance(time);
  if (loses_link(offer.waiting, time)) return;
  if (network.epoch_at(time) > network.epoch_at(last_offer_)) end_before_[time] = queue_end();
  last_offer_ = std::max(last_offer_, time);
  if (offer.linked_since > linked_since_) {
    linked_since_ = offer.linked_since;
    was_cut_ = queue_.link.hand_over(network, endpoint_, network.epoch_start(linked_since_),
                                     offer.waiting.route.outage_end, was_cut_);
  }
  queue_.offer(std::move(offer.waiting));
}

void Access::meet_changes_until(RunTime time) {
  while (next_epoch_ <= time && !spec_.gateway && !is_abandoned_) {
    const Epoch& epoch = context_.cursor.at(next_epoch_);
    next_epoch_ = epoch.end;
    const Calendar* const before = epoch.slot->version.replaces_in(index_of(epoch.id));
    if (before == nullptr) continue;
    context_.cursor.stand_at(epoch);
    AccessLink link{context_.cursor, endpoint_, direction_, epoch.start};
    queue_.retime(link, epoch.start, *before);
  }
}

// The link is met as it is known at `now`. A cut link gives its waiting packets turns in the past.
void Access::stand_at(RunTime now) {
  const Epoch& epoch = context_.cursor.at(std::max(now, last_offer_));
  context_.cursor.stand_at(epoch);
  const uint32_t version = epoch.slot->version.number;
  if (std::exchange(version_, version) != version) limiter_.until = Limiter::kIdle;
}

RateSchedule& Access::rates_for(const Waiting& waiting, RunTime now) {
  stand_at(now);
  const auto meet_link = [&]() -> AccessLink& {
    return link_.emplace(context_.cursor, endpoint_, direction_, waiting.route, now, limiter_);
  };
  if (now >= limiter_.until) limiter_ = meet_link().at(now);
  return meet_link();
}

bool Access::loses_link(Waiting& waiting, RunTime now) {
  const RunTime joined = waiting.packet->time;
  if (is_abandoned_) {
    drop(waiting, joined, Fate::kHostLost, Detail::kNone);
    return true;
  }
  stand_at(now);
  AccessLink link{context_.cursor, endpoint_, direction_, waiting.route, now, limiter_};
  if (!link.is_out(now, waiting.key)) return false;
  drop(waiting, std::clamp(waiting.route.slot_end, joined, std::max(joined, now)), Fate::kNoLink,
       link.why_lost(waiting.route.slot_end, now));
  return true;
}

void Access::leave(Waiting waiting, RunTime time) {
  RealPacket& packet = *waiting.packet;
  const Booking booking = link_->cross(queue_.link, time, waiting.key);
  if (booking.fate != Fate::kDelivered && booking.detail != Detail::kLoss) {
    was_cut_ |= link_->was_cut();
    return drop(waiting, std::max(packet.time, waiting.route.slot_end), booking.fate, booking.detail);
  }
  if (booking.fate != Fate::kDelivered) return drop(waiting, time, booking.fate, booking.detail);
  packet.jitter += link_->jitter();
  add_traced_delay(waiting, time);
  cross(std::move(waiting.packet), waiting.epoch, waiting.route.satellite, waiting.route.delay,
        booking.arrival);
}

// A trace's delay is the whole path's, besides the time in this queue. What events add comes on top, and so
// does another traced endpoint's delay. Each sender's packets keep their order, but wait for no other's.
void Access::add_traced_delay(const Waiting& waiting, RunTime leaves) {
  const StepSeries& delays = spec_.trace(direction_).delay_ns;
  if (delays.empty()) return;
  RealPacket& packet = *waiting.packet;
  const RunTime begins = std::max(packet.traced_arrival, packet.entry.sent) + (leaves - packet.time);
  const Nanos delay = Nanos{std::llround(delays.at(begins).value)} + waiting.added_delay;
  RunTime& last = last_traced_arrival_[packet.entry.from];
  packet.traced_arrival = last = std::max(begins + delay, last + 1ns);
}

void Access::overflow(Waiting waiting, RunTime time) {
  waiting.packet->bucket_to = far_end(waiting.route.satellite);
  drop(waiting, time, Fate::kQueueFull, Detail::kNone);
}

void Access::drop(const Waiting& waiting, RunTime time, Fate fate, Detail detail) const {
  waiting.packet->time = time;
  context_.accounts.drop(*waiting.packet, fate, detail);
}

// The engine hands over a server's packets as they leave their satellites, not in order of arrival at the
// gateway, so they are not forced into order here. A constant delay reorders nothing. Only a server's own
// packets, whose timestamps can be equal, are moved apart.
void Access::cross_ground(RealHandle packet, const Epoch& epoch, NodeId gateway) {
  const bool is_up = direction_ == Direction::kUp;
  std::optional<Nanos> fibre = 0ns;
  if (spec_.pop) {
    const Network& network = context_.network;
    const NodeId server = network.terminal_node(endpoint_),
                 peer = is_up ? packet->entry.to : packet->entry.from;
    gateway = is_up ? best_gateway(network, *epoch.slot, server, peer) : packet->node;
    fibre = fibre_delay(network, *epoch.slot, server, peer, gateway);
    if (!fibre) return context_.accounts.drop(*packet, Fate::kNoLink, Detail::kNoRoute);
  }
  RunTime arrival = packet->time + fixed_delay(epoch);
  if (is_up) arrival = last_ground_arrival_ = std::max(arrival, last_ground_arrival_ + 1ns);
  cross(std::move(packet), epoch.id, gateway, fixed_delay(epoch) + *fibre, arrival + *fibre);
}

// Jitter, and waiting so as not to overtake, count as time before leaving: a hop's delay is then its fixed
// part.
void Access::cross(RealHandle packet, EpochId epoch, NodeId router, Nanos delay, RunTime arrival) {
  // The last link makes up what the route falls short of a trace's delay.
  if (direction_ == Direction::kDown && arrival < packet->traced_arrival) {
    packet->jitter += packet->traced_arrival - arrival;
    arrival = packet->traced_arrival;
  }
  ++packet->hops;
  if (context_.network.scenario().record_hops) {
    context_.recorder.write(Hop{packet->entry.id, packet->hops, packet->node, far_end(router), epoch,
                                packet->reached, arrival - delay, delay});
  }
  packet->propagation += delay;
  packet->node = far_end(router);
  packet->time = arrival;
  crossed_.push_back(std::move(packet));
}

NodeId Access::far_end(NodeId router) const {
  return direction_ == Direction::kUp ? router : context_.network.terminal_node(endpoint_);
}

void Access::advance(RunTime now) {
  admit_until(now);
  queue_.advance(now);
}

RunTime Access::next_turn() const {
  return std::min(queue_.next_turn(), coming_.empty() ? kNever : coming_.begin()->first);
}

// A packet that waits in its satellite's own queue is offered long before it joins this queue. It must not
// count in the backlog until then.
Nanos Access::backlog(const Epoch& epoch) {
  end_before_.erase(end_before_.begin(), end_before_.lower_bound(epoch.start));
  meet_changes_until(epoch.start);
  const QueueEnd end = end_before_.empty() ? queue_end() : end_before_.begin()->second;
  if (end.is_cut && epoch.slot->linked_since[endpoint_] > end.linked_since) return 0ns;
  TickTime empty_at = end.busy_until;
  if (end.waiting_bytes > 0) {
    context_.cursor.stand_at(epoch);
    empty_at = AccessLink{context_.cursor, endpoint_, direction_, epoch.start}.sent_by(
        empty_at, static_cast<double>(end.waiting_bytes), epoch.start + kLongestQueueWait);
  }
  return std::max(from_ticks(empty_at) - epoch.start, 0ns);
}

RunTime Access::forget_before(RunTime time) {
  meet_changes_until(time);
  return std::min(time, next_turn());
}

void Access::abandon() {
  is_abandoned_ = true;
  while (next_turn() != kNever) advance(next_turn());
}

Nanos Access::fixed_delay(const Epoch& epoch) const {
  const EndpointLink& link = epoch.endpoints[endpoint_];
  return link.propagation + link.added_delay + (spec_.gateway ? 0ns : spec_.settings.access_delay);
}

NodeId Access::router_in(const Epoch& epoch, const Entry& entry) const {
  const EndpointLink& link = epoch.endpoints[endpoint_];
  if (!spec_.gateway) return link.satellite;
  const Network& network = context_.network;
  const uint64_t now = index_of(epoch.id);
  const bool is_down = share_a_pop(network, entry.from, entry.to)
                           ? epoch.slot->version.calendar->is_down(network.terminal_node(endpoint_), now, now)
                           : link.down;
  return is_down ? kNoNode : network.gateway_node(*spec_.gateway);
}

}  // namespace skein
