#include "dataplane/access/access.hh"

#include "model/routing/ground_routes.hh"
#include "model/topology/link_rates.hh"

namespace skein {

using namespace std::chrono_literals;

// Takes a satellite's place in a ground link's route, and a router's in a packet that passes none. No record
// names it.
constexpr NodeId kStandInRouter{0};

Access::Access(const AccessContext& context, EndpointId endpoint, Direction direction,
               std::vector<RealHandle>& crossed)
    : context_(context),
      endpoint_(index_of(endpoint)),
      direction_(direction),
      spec_(context.network.scenario().endpoints[endpoint_]),
      crossed_(crossed),
      hop_(context.network, context.recorder, endpoint_, direction),
      queue_(*this, context.network.scenario().waivers.follows(Rule::kLongWaitsKeepRoom)),
      departures_(context.cursor, endpoint_, direction, queue_,
                  [this](Departure one) { depart(std::move(one)); }),
      watch_(spec_.is_server() ? nullptr : QueueWatch::make(context.network, context.recorder, true)) {}

void Access::offer(RealHandle packet) {
  const Epoch& epoch = context_.cursor.at(packet->reached);
  const NodeId router = router_in(epoch, packet->entry, packet->reached);
  if (router == kNoNode)
    return context_.accounts.drop(*packet, Fate::kNoLink, why_no_link(*packet, *epoch.slot));
  if (spec_.is_server()) return cross_ground(std::move(packet), epoch, router);

  const Slot& slot = *epoch.slot;
  const EndpointLink& link = epoch.endpoints[endpoint_];
  const BucketSpec& bucket = direction_ == Direction::kUp ? link.up : link.down_link;
  const QueueLimit& limit = bucket.queue;
  const RunTime enters = packet->time;
  const std::optional<double> loss =
      link.loss ? event_loss(context_.network, slot, endpoint_, packet->reached).share : std::nullopt;
  Offer offer{{std::move(packet), epoch.id, AccessRoute::in(slot, endpoint_, fixed_delay(epoch), loss),
               limit.unit == QueueLimit::Unit::kPackets ? limit.amount : INT64_MAX, link.added_delay},
              slot.linked_since[endpoint_],
              bucket.management};
  if (spec_.link.is_ground && !aim_over_fibre(offer.waiting, slot))
    return drop(offer.waiting, enters, Fate::kNoLink, Detail::kNoRoute);
  if (enters >= context_.cursor.sure_until(slot)) {
    coming_.emplace(enters, std::move(offer));
    return;
  }
  admit_until(enters);
  admit(std::move(offer));
  departures_.release();
}

Detail Access::why_no_link(const RealPacket& packet, const Slot& slot) const {
  const Network& network = context_.network;
  const Entry& entry = packet.entry;
  if (!spec_.is_server() || network.meet_on_ground(entry.from, entry.to)) return Detail::kNoRoute;
  const NodeId server = network.terminal_node(endpoint_);
  const NodeId gateway =
      direction_ == Direction::kUp ? first_router(network, slot, server, entry.to) : packet.node;
  return is_dead_fibre(network, slot, server, gateway) ? Detail::kDeadNextHop : Detail::kNoRoute;
}

void Access::admit_until(RunTime time) {
  while (!coming_.empty() && coming_.begin()->first <= time)
    admit(std::move(coming_.extract(coming_.begin()).mapped()));
}

void Access::admit(Offer offer) {
  const RunTime time = offer.waiting.packet->time;
  offer.waiting.key = hop_.key_for(offer.waiting.packet->entry);
  pass_epochs_until(time);
  queue_.advance(time);
  if (finds_no_link(offer.waiting, time)) return;
  if (watch_) {
    const Entry& entry = offer.waiting.packet->entry;
    watch_->come(time, entry.bytes, &entry, near_end(offer.waiting), far_end(offer.waiting));
  }
  linked_since_ = std::max(linked_since_, offer.linked_since);
  departures_.make_way(offer.waiting, time);
  queue_.offer(std::move(offer.waiting), offer.management);
}

// The queue stops at every epoch's start, so what it holds then does not depend on how far other hosts have
// let it run ahead. No packet may be still to join it before `time`.
void Access::pass_epochs_until(RunTime time) {
  while (departures_.epoch_end() <= time && !spec_.is_server() && !is_abandoned_) {
    const RunTime start = departures_.epoch_end();
    queue_.advance(start - 1ns);
    departures_.begin_epoch();
    if (watch_) watch_->begin_epoch(start, hop_.rate_bps(context_.cursor.at(start)));
    queue_.advance(start);
    note_backlog(context_.cursor.at(start));
  }
}

void Access::note_backlog(const Epoch& epoch) {
  const CutPackets& cut = departures_.cut();
  const bool is_passed = cut.from != kNoCut && epoch.slot->linked_since[endpoint_] > linked_since_;
  QueueEnd end{queue_.link.busy_until,
               static_cast<double>(queue_.waiting_bytes()) + cut.room_at(epoch.start, is_passed).bytes};
  if (is_passed) end.busy_until = std::min<TickTime>(end.busy_until, cut.from);
  if (end.busy_until > epoch.start) backlogs_.emplace(epoch.start, end);
}

// The link is met as it is known at `now`.
void Access::stand_at(RunTime now) {
  const Epoch& epoch = context_.cursor.at(now);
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
  if (!finds_no_link(waiting, now)) return false;
  if (watch_) watch_->go(joined, false);
  return true;
}

bool Access::finds_no_link(Waiting& waiting, RunTime now) {
  if (is_abandoned_) {
    drop(waiting, waiting.packet->time, Fate::kHostLost, Detail::kNone);
    return true;
  }
  stand_at(now);
  departures_.shorten_slot(waiting);
  AccessLink link{context_.cursor, endpoint_, direction_, waiting.route, now, limiter_};
  if (!link.is_out(now, waiting.key)) return false;
  drop(waiting, now, Fate::kNoLink, link.why_lost(waiting.route.slot_end, now));
  return true;
}

void Access::leave(Waiting waiting, RunTime time) { departures_.add(std::move(waiting), *link_, time); }

// Only now is its wait sure, since a change may have timed it again.
void Access::depart(Departure departure) {
  auto& [waiting, time, booking, jitter, wait, refusals] = departure;
  if (booking.fate == Fate::kQueueFull) {
    waiting.packet->drop_rule = DropRule::kWaitLimit;
    const Nanos in_vain = time - waiting.packet->time;
    for (const RunTime came : refusals) in_vain > 0ns ? watch_->note_wait(came, in_vain) : note_refusal(came);
    return overflow(std::move(waiting), time);
  }
  if (watch_) {
    last_wait_ = wait;
    for (const RunTime came : refusals) watch_->note_wait(came, wait);
    watch_->note_wait(waiting.packet->time, wait);
    watch_->go(waiting.packet->time, false);
  }
  if (booking.fate != Fate::kDelivered) return drop(waiting, time, booking.fate, booking.detail);
  if (spec_.link.is_ground) {
    hop_.note_leaving(waiting, time, jitter);
    return leave_ground_link(std::move(waiting), booking.arrival);
  }
  hop_.leave(waiting, time, jitter, booking.arrival);
  crossed_.push_back(std::move(waiting.packet));
}

void Access::overflow(Waiting waiting, RunTime time) {
  if (watch_) {
    const RunTime joined = waiting.packet->time;
    time > joined ? watch_->note_wait(joined, time - joined) : note_refusal(joined);
    watch_->go(joined, true);
  }
  waiting.packet->bucket_to = far_end(waiting);
  drop(waiting, time, Fate::kQueueFull, Detail::kNone);
}

// A refused packet has met the wait of the last one that was taken. Rows are written in order, so its own
// stays open until that one has departed.
void Access::note_refusal(RunTime came) {
  Departure* const ahead = departures_.last();
  if (ahead == nullptr) return watch_->note_wait(came, last_wait_);
  std::vector<RunTime>& refusals = ahead->refusals;
  const Network& network = context_.network;
  if (refusals.empty() || network.epoch_at(refusals.back()) != network.epoch_at(came))
    return refusals.push_back(came);
  refusals.back() = std::max(refusals.back(), came);
}

void Access::drop(const Waiting& waiting, RunTime time, Fate fate, Detail detail) const {
  waiting.packet->time = time;
  context_.accounts.drop(*waiting.packet, fate, detail);
}

// A server's own packets, whose timestamps can be equal, are moved apart. An answer to itself has no place in
// their order.
void Access::cross_ground(RealHandle packet, const Epoch& epoch, NodeId gateway) {
  const bool is_up = direction_ == Direction::kUp;
  const Network& network = context_.network;
  const Entry& entry = packet->entry;
  const bool meets = network.meet_on_ground(entry.from, entry.to);
  // The ground has no router, so one that is too big for its receiver goes to a gateway for its answer.
  const bool passes_gateway = !meets || entry.too_big;
  std::optional<Nanos> fibre = 0ns;
  if (spec_.pop && passes_gateway) {
    const NodeId server = network.terminal_node(endpoint_);
    gateway = !is_up  ? packet->node
              : meets ? nearest_gateway(network, *epoch.slot, server)
                      : best_gateway(network, *epoch.slot, server, entry.to);
    fibre = fibre_delay(network, *epoch.slot, server, gateway);
    if (!fibre) return context_.accounts.drop(*packet, Fate::kNoLink, why_no_link(*packet, *epoch.slot));
  }
  RunTime arrival = packet->time + fixed_delay(epoch);
  if (is_up && entry.from != entry.to)
    arrival = last_ground_arrival_ = std::max(arrival, last_ground_arrival_ + 1ns);
  if (!is_up) arrival = to_server_.book_arrival(packet->reached, arrival);
  if (epoch.endpoints[endpoint_].loss) {
    const double loss = event_loss(network, *epoch.slot, endpoint_, packet->reached).share.value_or(0);
    // One server may send to another, and then each end draws for itself.
    const uint64_t seed = key_of(network.scenario().seed, direction_);
    if (link_loses(seed, network.draw_key(entry.from), network.draw_key(entry.to), arrival, loss))
      return context_.accounts.drop(*packet, Fate::kNoLink, Detail::kLoss);
  }
  if (hop_.is_traced(*packet)) {
    hop_.add_traced_delay(*packet, 0ns, epoch.endpoints[endpoint_].added_delay,
                          is_up || needs_order_from(packet->reached) == packet->reached);
  }
  if (!passes_gateway) return cross_between_endpoints(std::move(packet), fixed_delay(epoch), arrival);
  cross(std::move(packet), epoch.id, gateway, fixed_delay(epoch) + *fibre, arrival + *fibre);
}

// False if the packet is for the sky, and no gateway has a route for it.
bool Access::aim_over_fibre(Waiting& waiting, const Slot& slot) const {
  const Entry& entry = waiting.packet->entry;
  waiting.route.satellite = kStandInRouter;
  if (context_.network.meet_on_ground(entry.from, entry.to)) return true;
  waiting.gateway = direction_ == Direction::kUp ? best_gateway(context_.network, slot, entry.from, entry.to)
                                                 : waiting.packet->node;
  return waiting.gateway != kNoNode;
}

// The link and the fibre beyond it are one hop. Coming down, the packet has crossed the fibre already.
void Access::leave_ground_link(Waiting waiting, RunTime arrival) {
  RealHandle& packet = waiting.packet;
  if (waiting.gateway == kNoNode)
    return cross_between_endpoints(std::move(packet), waiting.route.delay, arrival);
  const Network& network = context_.network;
  const Nanos fibre = fibre_between(network, network.terminal_node(endpoint_), waiting.gateway);
  if (direction_ == Direction::kUp) {
    arrival += fibre;
  } else {
    packet->reached -= fibre;
    packet->propagation -= fibre;
  }
  const auto began_in = static_cast<EpochId>(network.epoch_at(packet->reached));
  cross(std::move(packet), began_in, waiting.gateway, waiting.route.delay + fibre, arrival);
}

// `delay` and `arrival` are of this endpoint's own link. The sender's end takes the packet on over the fibre,
// and the receiver's records the whole as one hop.
void Access::cross_between_endpoints(RealHandle packet, Nanos delay, RunTime arrival) {
  const Entry& entry = packet->entry;
  if (direction_ == Direction::kUp) {
    const Nanos fibre = fibre_between(context_.network, entry.from, entry.to);
    packet->propagation = delay + fibre;
    packet->node = kStandInRouter;
    packet->reached = packet->time = arrival + fibre;
    return crossed_.push_back(std::move(packet));
  }
  delay += std::exchange(packet->propagation, 0ns);
  const auto sent_in = static_cast<EpochId>(context_.network.epoch_at(entry.sent));
  packet->node = entry.from;
  packet->reached = entry.sent;
  cross(std::move(packet), sent_in, kStandInRouter, delay, arrival);
}

// The ends that records give this bucket. A ground link's uplink has the link at both.
NodeId Access::near_end(const Waiting& waiting) const {
  const bool is_satellite = direction_ == Direction::kDown && !spec_.link.is_ground;
  return is_satellite ? waiting.route.satellite : waiting.packet->entry.from;
}

NodeId Access::far_end(const Waiting& waiting) const {
  return spec_.link.is_ground ? context_.network.terminal_node(endpoint_)
                              : hop_.far_end(waiting.route.satellite);
}

void Access::cross(RealHandle packet, EpochId epoch, NodeId router, Nanos delay, RunTime arrival) {
  hop_.cross(*packet, epoch, router, delay, arrival);
  crossed_.push_back(std::move(packet));
}

void Access::advance(RunTime now) {
  admit_until(now);
  departures_.release();
  for (RunTime turn = next_turn(); turn <= now; turn = next_turn()) {
    pass_epochs_until(turn);
    queue_.advance(turn);
    departures_.release();
  }
}

RunTime Access::next_turn() const {
  return std::min(
      {queue_.next_turn(), departures_.next_turn(), coming_.empty() ? kNever : coming_.begin()->first});
}

Nanos Access::backlog(const Epoch& epoch) {
  admit_until(epoch.start - 1ns);
  pass_epochs_until(epoch.start);
  const auto noted = backlogs_.find(epoch.start);
  if (noted == backlogs_.end()) return 0ns;
  const QueueEnd& end = noted->second;
  TickTime empty_at = end.busy_until;
  if (end.waiting_bytes > 0) {
    context_.cursor.stand_at(epoch);
    empty_at = AccessLink{context_.cursor, endpoint_, direction_, epoch.start}.sent_by(
        empty_at, end.waiting_bytes, epoch.start + kLongestQueueWait);
  }
  return from_ticks(empty_at) - epoch.start;
}

RunTime Access::forget_before(RunTime time) {
  pass_epochs_until(std::min(time, next_turn()));
  backlogs_.erase(backlogs_.begin(), backlogs_.lower_bound(time));
  to_server_.forget_before(time);
  return std::min(time, next_turn());
}

void Access::abandon() {
  is_abandoned_ = true;
  departures_.end_all(Fate::kHostLost);
  while (next_turn() != kNever) advance(next_turn());
  if (watch_) watch_->finish(departures_.epoch_end());
}

Nanos Access::fixed_delay(const Epoch& epoch) const {
  return skein::fixed_delay(context_.network, epoch, endpoint_);
}

NodeId Access::router_in(const Epoch& epoch, const Entry& entry, RunTime time) const {
  const EndpointLink& link = epoch.endpoints[endpoint_];
  if (spec_.link.is_ground) return link.down ? kNoNode : kStandInRouter;
  if (!spec_.is_server()) return link.satellite;
  const Network& network = context_.network;
  const uint64_t now = index_of(epoch.id);
  const Calendar& calendar = *epoch.slot->version.calendar;
  const NodeId server = network.terminal_node(endpoint_);
  const bool is_down =
      network.meet_on_ground(entry.from, entry.to) ? calendar.is_down(server, now, now) : link.down;
  return is_down || time < calendar.tail_end(server, now) ? kNoNode : network.gateway_of_server(server);
}

}  // namespace skein
