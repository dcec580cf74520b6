#include "dataplane/access/access.hh"

#include "model/routing/ground_routes.hh"
#include "model/topology/link_rates.hh"

namespace skein {

using namespace std::chrono_literals;

Access::Access(const AccessContext& context, EndpointId endpoint, Direction direction,
               std::vector<RealHandle>& crossed)
    : context_(context),
      endpoint_(index_of(endpoint)),
      direction_(direction),
      spec_(context.network.scenario().endpoints[endpoint_]),
      crossed_(crossed),
      hop_(context.network, context.recorder, endpoint_, direction),
      queue_(*this),
      departures_(context.cursor, endpoint_, direction, queue_,
                  [this](Departure one) { depart(std::move(one)); }),
      watch_(spec_.is_server() ? nullptr : QueueWatch::make(context.network, context.recorder, true)) {}

void Access::offer(RealHandle packet) {
  const Epoch& epoch = context_.cursor.at(packet->reached);
  const NodeId router = router_in(epoch, packet->entry, packet->reached);
  if (router == kNoNode) return context_.accounts.drop(*packet, Fate::kNoLink, Detail::kNoRoute);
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
  if (enters >= context_.cursor.sure_until(slot)) {
    coming_.emplace(enters, std::move(offer));
    return;
  }
  admit_until(enters);
  admit(std::move(offer));
  departures_.release();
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
    const NodeId satellite = offer.waiting.route.satellite;
    watch_->come(time, entry.bytes, &entry, direction_ == Direction::kUp ? entry.from : satellite,
                 hop_.far_end(satellite));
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
    for (const RunTime came : refusals) note_refusal(came);
    return overflow(std::move(waiting), time);
  }
  if (watch_) {
    last_wait_ = wait;
    for (const RunTime came : refusals) watch_->note_wait(came, wait);
    watch_->note_wait(waiting.packet->time, wait);
    watch_->go(waiting.packet->time, false);
  }
  if (booking.fate != Fate::kDelivered) return drop(waiting, time, booking.fate, booking.detail);
  hop_.leave(waiting, time, jitter, booking.arrival);
  crossed_.push_back(std::move(waiting.packet));
}

void Access::overflow(Waiting waiting, RunTime time) {
  if (watch_) {
    const RunTime joined = waiting.packet->time;
    time > joined ? watch_->note_wait(joined, time - joined) : note_refusal(joined);
    watch_->go(joined, true);
  }
  waiting.packet->bucket_to = hop_.far_end(waiting.route.satellite);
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

// The engine hands over a server's packets as they leave their satellites, not in order of arrival at the
// gateway, so they are not forced into order here. A constant delay reorders nothing. Only a server's own
// packets, whose timestamps can be equal, are moved apart. An answer to itself has no place in their order.
void Access::cross_ground(RealHandle packet, const Epoch& epoch, NodeId gateway) {
  const bool is_up = direction_ == Direction::kUp;
  const bool is_within_pop = share_a_pop(context_.network, packet->entry.from, packet->entry.to);
  // A PoP has no router, so one that is too big for the next server goes to a gateway for its answer.
  const bool seeks_router = is_within_pop && packet->entry.too_big;
  std::optional<Nanos> fibre = 0ns;
  if (spec_.pop) {
    const Network& network = context_.network;
    const NodeId server = network.terminal_node(endpoint_),
                 peer = is_up ? packet->entry.to : packet->entry.from;
    gateway = is_up ? best_gateway(network, *epoch.slot, server, seeks_router ? server : peer) : packet->node;
    fibre = fibre_delay(network, *epoch.slot, server, seeks_router ? gateway : peer, gateway);
    if (!fibre) return context_.accounts.drop(*packet, Fate::kNoLink, Detail::kNoRoute);
  }
  RunTime arrival = packet->time + fixed_delay(epoch);
  if (is_up && packet->entry.from != packet->entry.to)
    arrival = last_ground_arrival_ = std::max(arrival, last_ground_arrival_ + 1ns);
  if (!is_within_pop || seeks_router)
    return cross(std::move(packet), epoch.id, gateway, fixed_delay(epoch) + *fibre, arrival + *fibre);

  // Each server's end carries it half of the way, and the receiver's records the whole as one hop.
  if (is_up) {
    packet->propagation = fixed_delay(epoch);
    packet->node = gateway;
    packet->time = arrival;
    return crossed_.push_back(std::move(packet));
  }
  const Nanos delay = std::exchange(packet->propagation, 0ns) + fixed_delay(epoch);
  const auto sent_in = static_cast<EpochId>(context_.network.epoch_at(packet->entry.sent));
  packet->node = packet->entry.from;
  packet->reached = packet->entry.sent;
  cross(std::move(packet), sent_in, gateway, delay, arrival);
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
  return std::min(time, next_turn());
}

void Access::abandon() {
  is_abandoned_ = true;
  departures_.end_all(Fate::kHostLost);
  while (next_turn() != kNever) advance(next_turn());
  // The run may finish just before this learns that its last whole epoch has ended.
  const RunTime end = departures_.epoch_end();
  const Scenario& scenario = context_.network.scenario();
  if (watch_ && end + scenario.time.epoch > RunTime{scenario.duration}) watch_->begin_epoch(end, 0);
}

Nanos Access::fixed_delay(const Epoch& epoch) const {
  return skein::fixed_delay(context_.network, epoch, endpoint_);
}

NodeId Access::router_in(const Epoch& epoch, const Entry& entry, RunTime time) const {
  const EndpointLink& link = epoch.endpoints[endpoint_];
  if (!spec_.is_server()) return link.satellite;
  const Network& network = context_.network;
  const uint64_t now = index_of(epoch.id);
  const Calendar& calendar = *epoch.slot->version.calendar;
  const NodeId server = network.terminal_node(endpoint_);
  const bool is_down =
      share_a_pop(network, entry.from, entry.to) ? calendar.is_down(server, now, now) : link.down;
  return is_down || time < calendar.tail_end(server, now) ? kNoNode : network.gateway_of_server(server);
}

}  // namespace skein
