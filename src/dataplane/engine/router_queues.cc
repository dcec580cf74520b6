#include "dataplane/engine/router_queues.hh"

#include "model/link/antenna.hh"
#include "model/topology/link_rates.hh"

namespace skein {
namespace {

// Whether it could hold up a packet that comes then or later.
bool matters_from(const LinkQueue& queue, RunTime time) {
  return queue.busy_until >= time || queue.last_arrival >= time;
}

void forget_before(uint64_t epoch, std::vector<RouterQueue::ArrivalIfCut>& if_cut) {
  if_cut.erase(if_cut.begin(),
               std::ranges::lower_bound(if_cut, epoch, {}, &RouterQueue::ArrivalIfCut::epoch));
}

}  // namespace

void RouterQueues::adopt(const Epoch& epoch) {
  epoch_ = &epoch;
  const bool starts_slot = epoch.start == epoch.slot->start;
  for (Busy* queues : {&at_satellites_, &on_links_, &at_gateways_}) {
    for (RouterQueue* queue : std::exchange(*queues, {})) {
      if (!starts_slot) bar(*queue);
    }
  }
  if (!starts_slot) return;
  const SuddenEnds ends{network_, *epoch.slot};
  keep_ended_links(ends);
  if (my_.store.is_used.load(std::memory_order_relaxed)) begin_slot(ends);
}

void RouterQueues::note_unsure(NodeId from, NodeId to, const Buckets::Outcome& booking) {
  if (!booking.arrival_before || booking.leaves < epoch_->end) return;
  std::vector<RouterQueue::ArrivalIfCut>& if_cut = queue_for(from, to).if_cut;
  const uint64_t epoch = network_.epoch_at(booking.leaves);
  if (!if_cut.empty() && if_cut.back().epoch >= epoch) return;
  forget_before(index_of(epoch_->id), if_cut);
  if_cut.push_back({epoch, *booking.arrival_before});
}

[[gnu::noinline]] void RouterQueues::take(Packet packet, NodeId to, RunTime reached, TickTime enters) {
  RouterQueue& queue = queue_for(packet.course.node(), to);
  if (queue.barred == nullptr) bar(queue);
  advance(queue, reached);
  HeldPacket held{std::move(packet), reached, enters};
  if (queue.coming.empty() && lets_pass(queue, reached, enters)) return send(queue, std::move(held), enters);
  held.bound_for = bound_satellite(network_, *epoch_->slot, held.packet.to());
  enters <= reached ? join(queue, std::move(held)) : queue.coming.push_back(std::move(held));
}

RouterQueue& RouterQueues::queue_for(NodeId from, NodeId to) {
  const NodeId satellite = network_.is_satellite(from) ? from : to;
  for (const std::unique_ptr<RouterQueue>& queue : my_.store.of_satellite[index_of(satellite)]) {
    if (queue->from == from && queue->to == to) return *queue;
  }
  return my_.store.add(satellite, from, to);
}

void RouterQueues::bar(RouterQueue& queue) {
  if (queue.known_until != epoch_->end) meet(queue);
  queue.barred = queue.is_own_bucket() ? &my_.buckets.routers()[index_of(queue.from)].busy_until
                 : queue.ended         ? &queue.ended->queue.busy_until
                                       : &my_.buckets.link(queue.link).queue.busy_until;
  queue.busy_until = std::exchange(*queue.barred, kBarred);
  (queue.is_own_bucket()               ? at_satellites_
   : network_.is_satellite(queue.from) ? on_links_
                                       : at_gateways_)
      .push_back(&queue);
}

void RouterQueues::meet(RouterQueue& queue) const {
  my_.buckets.bring_up_to_date(queue.from);
  queue.known_until = epoch_->end;
  queue.link = epoch_->slot->find_link(queue.from, queue.to);
  queue.management = router_management(network_, *epoch_, queue.from, queue.to);
  queue.limiter = my_.buckets.limiter_between(queue.from, queue.to);
}

// A satellite's own bucket feeds its links.
void RouterQueues::run_satellites(RunTime end) {
  run(at_satellites_, end);
  run(on_links_, end);
}

// Between epochs every bucket has its true time, for whoever takes it over.
void RouterQueues::run(Busy& queues, RunTime end) {
  const RunTime last = end - Nanos{1};
  std::erase_if(queues, [&](RouterQueue* queue) {
    advance(*queue, last);
    const bool is_done = queue->is_at_rest(last) && queue->coming.empty();
    if (is_done || end == epoch_->end) *std::exchange(queue->barred, nullptr) = queue->busy_until;
    return is_done;
  });
}

// At one instant, turns come before arrivals.
void RouterQueues::advance(RouterQueue& queue, RunTime now) {
  while (true) {
    const RunTime turn = queue.next_turn(), arrival = queue.next_arrival();
    if (std::min(turn, arrival) > now) return;
    if (turn <= arrival) {
      give_turn(queue, turn);
    } else {
      join(queue, std::move(queue.coming.front()));
      queue.coming.pop_front();
    }
  }
}

bool RouterQueues::lets_pass(const RouterQueue& queue, RunTime now, TickTime enters) const {
  return queue.busy_until - enters <= longest_pass(queue.management, queue.limiter) && queue.is_at_rest(now);
}

// As under tail drop, what is queued ahead of the new packet must fit the limit. It displaces no more than
// its own size.
void RouterQueues::join(RouterQueue& queue, HeldPacket held) {
  const TickTime enters = held.enters;
  const RunTime now = queue.last_joined = from_ticks(enters);
  ManagedQueue<HeldPacket>& waiting = queue.waiting;
  waiting.manage(queue.management);
  if (lets_pass(queue, now, enters)) return send(queue, std::move(held), enters);

  const Packet& packet = held.packet;
  const Ticket ticket{packet.is_real() ? label_of(my_.pools.real[packet.buffer()])
                                       : label_of(my_.setup.demand, my_.pools.buffers[packet.buffer()]),
                      now, my_.fates.bytes_of(packet)};
  const double room =
      queue.limiter.bytes_in(queue.limiter.queue - std::max(queue.busy_until - enters, Ticks{0}));
  const int64_t bytes_before = waiting.bytes();
  waiting.push(std::move(held), ticket);
  while (waiting.bytes() > bytes_before && static_cast<double>(waiting.bytes() - ticket.bytes) > room) {
    auto victim = waiting.evict();
    my_.exits.refuse(std::move(victim.item.packet), now, now - victim.ticket.joined, queue.to,
                     DropRule::kNoRoom);
  }
}

void RouterQueues::give_turn(RouterQueue& queue, RunTime now) {
  auto [held, ticket, treatment] = queue.waiting.pop(now);
  if (queue.waiting.empty()) queue.waiting.backlog().rest(now);
  if (const Nanos waited = now - ticket.joined; treatment == Treatment::kDrop || waited > kLongestQueueWait) {
    const DropRule rule = treatment == Treatment::kDrop ? queue.waiting.drop_rule() : DropRule::kWaitLimit;
    return my_.exits.refuse(std::move(held.packet), now, waited, queue.to, rule);
  }
  if (const uint32_t buffer = held.packet.buffer(); treatment == Treatment::kMark)
    held.packet.is_real() ? set_mark(my_.pools.real[buffer]) : my_.pools.buffers[buffer].mark();
  send(queue, std::move(held), now);
}

void RouterQueues::send(RouterQueue& queue, HeldPacket held, TickTime now) {
  const Nanos waited = from_ticks(now) - from_ticks(held.enters);
  const RunTime reached = std::max(held.reached, epoch_->start);
  *queue.barred = queue.busy_until;
  if (queue.is_own_bucket()) {
    my_.exits.into_router(std::move(held.packet), from_ticks(now), waited);
  } else if (queue.ended) {
    my_.exits.into_ended_link(std::move(held.packet), queue.to, queue.ended->queue, reached, now, waited);
  } else {
    my_.exits.into_link(std::move(held.packet), queue.link, reached, now, waited);
  }
  queue.busy_until = std::exchange(*queue.barred, kBarred);
}

// None can be back before this epoch has ended.
void RouterQueues::keep_ended_links(const SuddenEnds& ends) {
  const Slot& slot = *epoch_->slot;
  for (const Link& link : slot.ended_links) {
    const NodeId satellite = network_.is_satellite(link.from) ? link.from : link.to;
    if (!my_.buckets.runs(slot, satellite)) continue;
    const LinkQueue left = my_.buckets.queue_left_by(link.previous);
    const auto is_its = [&](const auto& queue) { return queue->from == link.from && queue->to == link.to; };
    if (matters_from(left, epoch_->end) ||
        std::ranges::any_of(my_.store.of_satellite[index_of(satellite)], is_its))
      queue_for(link.from, link.to).ended = {left, ends.loses_host()};
  }
}

// No later packet waits for one that is lost, nor overtakes one that has left.
void RouterQueues::take_back_cut(RouterQueue& queue, const SuddenEnds& ends) const {
  forget_before(index_of(epoch_->id), queue.if_cut);
  if (!queue.ended || !ends.cuts(queue.from, queue.to)) return;
  queue.ended->is_spared = false;
  if (!queue.if_cut.empty()) queue.ended->queue.last_arrival = queue.if_cut.front().arrival;
  queue.if_cut.clear();
}

void RouterQueues::begin_slot(const SuddenEnds& ends) {
  for (uint32_t satellite = 0; satellite < network_.satellites(); ++satellite) {
    if (!my_.buckets.runs(*epoch_->slot, NodeId{satellite})) continue;
    for (std::unique_ptr<RouterQueue>& queue : my_.store.of_satellite[satellite]) {
      take_back_cut(*queue, ends);
      if (!carry_over(queue)) queue.reset();
    }
    std::erase(my_.store.of_satellite[satellite], nullptr);
  }
}

bool RouterQueues::carry_over(std::unique_ptr<RouterQueue>& kept) {
  const Slot& slot = *epoch_->slot;
  const uint64_t epoch = index_of(epoch_->id);
  if (const auto ended = std::exchange(kept->ended, std::nullopt); ended && !outlasts_link(kept, *ended))
    return false;
  RouterQueue& queue = *kept;
  if (queue.is_own_bucket() && slot.version.calendar->is_down(queue.from, epoch, epoch)) {
    empty_out(queue, QueueFate::kLost);
    return false;
  }
  if (queue.has_packets()) {
    for (HeldPacket& held : queue.take_if([this](HeldPacket& one) { return !aim_again(one); }))
      my_.exits.lose(std::move(held.packet), slot.start, std::nullopt);
  }
  if (!queue.coming.empty() || !queue.is_at_rest(slot.start - Nanos{1})) bar(queue);
  return true;
}

// A link that is back goes on from where it has got to. Its discipline starts afresh once it has no packets.
bool RouterQueues::outlasts_link(std::unique_ptr<RouterQueue>& kept, RouterQueue::EndedLink ended) {
  const Slot& slot = *epoch_->slot;
  const uint64_t epoch = index_of(epoch_->id);
  const NodeId from = kept->from, to = kept->to;
  const uint32_t link = slot.find_link(from, to);
  if (link != kNoSuchLink) {
    LinkQueue& queue = my_.buckets.link(link).queue;
    queue.last_arrival = ended.queue.last_arrival;
    if (ended.queue.busy_until >= slot.start) queue.busy_until = ended.queue.busy_until;
  } else if (const QueueFate fate = fate_of_queue(network_, *slot.version.calendar, from, to, epoch, epoch);
             fate != QueueFate::kSent) {
    empty_out(*kept, fate);
    if (!ended.is_spared) ended.queue.busy_until = Limiter::kIdle;
  }
  if (!kept->has_packets()) {
    std::vector<RouterQueue::ArrivalIfCut> if_cut = std::move(kept->if_cut);
    if (if_cut.empty() && (link != kNoSuchLink || !matters_from(ended.queue, epoch_->end))) return false;
    kept = std::make_unique<RouterQueue>(from, to);
    kept->if_cut = std::move(if_cut);
  }
  if (link == kNoSuchLink) kept->ended = ended;
  return true;
}

// False if it is lost because its terminal has moved.
bool RouterQueues::aim_again(HeldPacket& held) const {
  const Slot& slot = *epoch_->slot;
  const NodeId to = held.packet.to();
  held.packet.course.aim_at(slot.column_of[index_of(to)]);
  if (!is_bound_to_satellite(network_, to)) return true;
  const NodeId serving = slot.satellite_of[network_.terminal_of(to)];
  if (held.bound_for == kNoNode && held.packet.is_real())
    my_.pools.real[held.packet.buffer()].bound_for = serving;
  return held.bound_for == kNoNode || held.bound_for == serving;
}

// Unless they are lost with the link, its packets look up their routes again from where they are. They go no
// faster than a satellite and one of its links can take them.
void RouterQueues::empty_out(RouterQueue& queue, QueueFate fate) {
  const uint64_t epoch = index_of(epoch_->id);
  const bool is_severed = epoch_->slot->version.calendar->is_severed(queue.from, queue.to, epoch, epoch);
  const auto [satellite, gateway] = std::minmax(queue.from, queue.to);
  const Limiter pace = fate == QueueFate::kLost
                           ? Limiter{}
                           : Limiter::of({rate_to_pass_on(network_, *epoch_->slot, satellite, gateway)});
  RunTime again = epoch_->start + (network_.is_satellite(queue.from) ? Nanos{0} : kLeastAntennaChange);
  for (HeldPacket& held : queue.take_if([](const HeldPacket&) { return true; })) {
    if (fate == QueueFate::kLost) {
      my_.exits.lose(std::move(held.packet), epoch_->start,
                     is_severed ? Detail::kNoRoute : Detail::kHandover);
      continue;
    }
    const Nanos length = std::chrono::ceil<Nanos>(pace.time_for(my_.fates.bytes_of(held.packet)));
    again = std::max(again, from_ticks(held.enters));
    my_.exits.count_return(held.packet, queue.to, again);
    my_.dispatcher.add(std::move(held.packet), std::exchange(again, again + length), nullptr);
  }
}

void RouterQueues::add_to(Census& census) const {
  if (my_.dispatcher.worker() != 0) return;
  const auto add = [&](const HeldPacket& held) { census.add(held.packet); };
  for (const RouterQueueStore::Queues& queues : my_.store.of_satellite) {
    for (const std::unique_ptr<RouterQueue>& queue : queues) {
      queue->waiting.show_all(add);
      std::ranges::for_each(queue->coming, add);
    }
  }
}

}  // namespace skein
