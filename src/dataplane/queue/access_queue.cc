#include "dataplane/queue/access_queue.hh"

namespace skein {

// Keeps the count of what is waiting right when a discipline drops packets by itself.
class AccessQueue::Tally final : public OverflowObserver {
 public:
  explicit Tally(AccessQueue& queue) : queue_(queue) {}

  void overflow(Waiting waiting, RunTime time) override {
    queue_.count_out(waiting);
    queue_.observer_.overflow(std::move(waiting), time);
  }

 private:
  AccessQueue& queue_;
};

void AccessQueue::offer(Waiting waiting) {
  if (backlog_) return offer_to_backlog(std::move(waiting));
  offer_at_tail(std::move(waiting));
}

void AccessQueue::offer_at_tail(Waiting waiting) {
  const RunTime arrival = waiting.packet->time;
  // When a link is cut its queue is emptied, so the future turns of those packets are removed.
  while (!turns_.empty() && turns_.back() >= link.busy_until) turns_.pop_back();
  while (!turns_.empty() && turns_.front() <= arrival) turns_.pop_front();
  if (RateSchedule::waits_too_long(link.busy_until, arrival)) return time_out(std::move(waiting), arrival);
  RateSchedule& rates = observer_.rates_for(waiting, arrival);
  const bool must_wait = link.busy_until > arrival;
  if (rates.overflows(link.busy_until, arrival, taken.bytes) ||
      (must_wait && std::ssize(turns_) + taken.packets >= waiting.most_packets))
    return observer_.overflow(std::move(waiting), arrival);
  const TickTime turn = link.busy_until;
  if (send(std::move(waiting), rates, arrival) && must_wait) turns_.push_back(turn);
}

void AccessQueue::offer_to_backlog(Waiting waiting) {
  const RunTime arrival = waiting.packet->time;
  const int64_t own_bytes = waiting.packet->entry.bytes;
  const Waiting newcomer{nullptr, waiting.epoch, waiting.route, waiting.most_packets};
  advance(arrival);
  if (!backlog_->admits(waiting)) return observer_.overflow(std::move(waiting), arrival);
  last_arrival_ = std::max(last_arrival_, arrival);
  ++waiting_packets_;
  waiting_bytes_ += own_bytes;
  backlog_->push(std::move(waiting));
  advance(arrival);
  if (waiting_packets_ > 0) make_room(newcomer, own_bytes);
}

// As under tail drop, what is queued ahead of the new packet must fit the limit. It displaces no more than
// its own size, so a limit that has shrunk does not empty the queue.
void AccessQueue::make_room(const Waiting& newcomer, int64_t own_bytes) {
  Tally tally{*this};
  if (waiting_packets_ > newcomer.most_packets) return tally.overflow(backlog_->evict(), last_arrival_);
  RateSchedule& rates = observer_.rates_for(newcomer, last_arrival_);
  const double being_sent = std::min<double>(rates.capacity(last_arrival_, sent_), kMtu);
  const int64_t bytes_before = waiting_bytes_ - own_bytes;
  while (waiting_bytes_ > bytes_before &&
         rates.overflows(last_arrival_, last_arrival_,
                         being_sent + static_cast<double>(waiting_bytes_ - own_bytes)))
    tally.overflow(backlog_->evict(), last_arrival_);
}

void AccessQueue::advance(RunTime now) {
  Tally tally{*this};
  for (RunTime turn = next_turn(); turn <= now; turn = next_turn()) {
    Waiting next = backlog_->pop(turn, tally);
    count_out(next);
    if (observer_.loses_link(next, turn)) continue;
    if (turn - next.packet->time > kLongestQueueWait) {
      time_out(std::move(next), turn);
      continue;
    }
    RateSchedule& rates = observer_.rates_for(next, turn);
    send(std::move(next), rates, turn);
  }
}

RunTime AccessQueue::next_turn() const {
  return waiting_packets_ == 0 ? kNever : std::max(from_ticks(link.busy_until), last_arrival_);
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
  waiting.packet->drop_rule = DropRule::kWaitLimit;
  observer_.overflow(std::move(waiting), now);
}

void AccessQueue::count_out(const Waiting& waiting) {
  --waiting_packets_;
  waiting_bytes_ -= waiting.packet->entry.bytes;
}

}  // namespace skein
