#include "dataplane/queue/access_queue.hh"

namespace skein {

void AccessQueue::offer(Waiting waiting, const Management& management) {
  advance(waiting.packet->time);
  held_.manage(management);
  times_ahead_ = management.is_tail_drop() && held_.empty();
  times_ahead_ ? offer_at_tail(std::move(waiting)) : offer_to_backlog(std::move(waiting));
}

void AccessQueue::offer_at_tail(Waiting waiting) {
  const RunTime arrival = waiting.packet->time;
  // When a link is cut its queue is emptied, so the future turns of those packets are removed.
  while (!turns_.empty() && turns_.back() >= link.busy_until) turns_.pop_back();
  while (!turns_.empty() && turns_.front() <= arrival) turns_.pop_front();
  RateSchedule& rates = observer_.rates_for(waiting, arrival);
  const bool is_late = rates.times_out(link.busy_until, arrival);
  if (is_late && !keeps_long_waits_) return time_out(std::move(waiting), arrival);
  const bool must_wait = link.busy_until > arrival;
  if (rates.overflows(link.busy_until, arrival, taken.bytes) ||
      (must_wait && std::ssize(turns_) + taken.packets >= waiting.most_packets))
    return observer_.overflow(std::move(waiting), arrival);
  if (is_late) return time_out(std::move(waiting), arrival);
  const TickTime turn = link.busy_until;
  if (send(std::move(waiting), rates, arrival) && must_wait) turns_.push_back(turn);
}

void AccessQueue::offer_to_backlog(Waiting waiting) {
  const RunTime arrival = waiting.packet->time;
  const Ticket ticket{label_of(*waiting.packet), arrival, waiting.packet->entry.bytes};
  const Waiting newcomer{nullptr, waiting.epoch, waiting.route, waiting.most_packets};
  last_arrival_ = std::max(last_arrival_, arrival);
  held_.push(std::move(waiting), ticket);
  advance(arrival);
  if (!held_.empty()) make_room(newcomer, ticket.bytes);
}

// As under tail drop, what is queued ahead of the new packet must fit the limit. It displaces no more than
// its own size, so a limit that has shrunk does not empty the queue.
void AccessQueue::make_room(const Waiting& newcomer, int64_t own_bytes) {
  if (held_.packets() > newcomer.most_packets) return observer_.overflow(held_.evict().item, last_arrival_);
  RateSchedule& rates = observer_.rates_for(newcomer, last_arrival_);
  const double being_sent = std::min<double>(rates.capacity(last_arrival_, sent_), kMtu);
  const int64_t bytes_before = held_.bytes() - own_bytes;
  while (held_.bytes() > bytes_before &&
         rates.overflows(last_arrival_, last_arrival_,
                         being_sent + static_cast<double>(held_.bytes() - own_bytes)))
    observer_.overflow(held_.evict().item, last_arrival_);
}

void AccessQueue::advance(RunTime now) {
  for (RunTime turn = next_turn(); turn <= now; turn = next_turn()) {
    if (cut.from != kNoCut && turn >= cut.from) cut.free_link(link);
    auto [next, ticket, treatment] = held_.pop(turn);
    // A packet that has waited has left the cache.
    if (const Waiting* const behind = held_.likely_next()) behind->packet->prefetch_fields();
    if (treatment == Treatment::kDrop) {
      next.packet->drop_rule = held_.drop_rule();
      observer_.overflow(std::move(next), turn);
      continue;
    }
    if (treatment == Treatment::kMark) set_mark(*next.packet);
    if (observer_.loses_link(next, turn)) continue;
    if (turn - ticket.joined > kLongestQueueWait) {
      time_out(std::move(next), turn);
      continue;
    }
    RateSchedule& rates = observer_.rates_for(next, turn);
    send(std::move(next), rates, turn);
  }
}

RunTime AccessQueue::next_turn() const {
  if (held_.empty()) return kNever;
  const RunTime free_at = std::min(from_ticks(link.busy_until), cut.from == kNoCut ? kNever : cut.from);
  return std::max(free_at, last_arrival_);
}

bool AccessQueue::send(Waiting waiting, RateSchedule& rates, RunTime now) {
  const std::optional<TickTime> leaves =
      rates.charge(link.busy_until, waiting.packet->time, waiting.packet->entry.bytes);
  if (leaves) {
    sent_ = link.busy_until;
    observer_.leave(std::move(waiting), from_ticks(*leaves));
  } else {
    time_out(std::move(waiting), now);
  }
  return leaves.has_value();
}

void AccessQueue::time_out(Waiting waiting, RunTime now) {
  if (times_ahead_ && observer_.lets_wait(waiting)) return;
  waiting.packet->drop_rule = DropRule::kWaitLimit;
  observer_.overflow(std::move(waiting), now);
}

}  // namespace skein
