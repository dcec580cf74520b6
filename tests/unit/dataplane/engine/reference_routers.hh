#pragma once

#include "dataplane/engine/reference_backlog.hh"
#include "dataplane/engine/reference_links.hh"

namespace skein::reference {

// The managed queue in front of one bucket of a router's, as src/model/README.md words it.
template <typename Packet>
class RouterQueue {
 public:
  struct Item : Packet {
    TickTime enters{};
  };
  struct Rules {
    std::function<TickTime(RunTime)> busy_until;
    std::function<Limiter(RunTime)> limiter;
    std::function<Management(RunTime)> management;
    std::function<void(const Packet&, RunTime now, TickTime enters)> send;
    std::function<void(const Packet&, RunTime)> drop;
  };

  explicit RouterQueue(Rules rules) : rules_(std::move(rules)) {}

  // Call step() before and after it.
  void offer(const Packet& packet, RunTime now, TickTime enters) {
    if (coming_.empty() && lets_pass(now, enters)) return rules_.send(packet, now, enters);
    coming_.push_back({packet, enters});
  }

  // Does all that happens then. Returns when there is next something to do, or kNever.
  RunTime step(RunTime now) {
    for (;;) {
      const RunTime turn =
          waiting_.packets() == 0 ? kNever : std::chrono::floor<Nanos>(rules_.busy_until(now));
      const RunTime arrival = coming_.empty() ? kNever : from_ticks(coming_.front().enters);
      if (std::min(turn, arrival) > now) return std::min(turn, arrival);
      turn <= now ? give_turn(now) : join(now);
    }
  }

  bool empty() const { return waiting_.packets() == 0 && coming_.empty(); }

  // Oldest first.
  std::vector<Item> take_if(const std::function<bool(const Item&)>& takes) {
    std::vector<Item> taken = waiting_.all();
    taken.insert(taken.end(), coming_.begin(), coming_.end());
    std::erase_if(taken, std::not_fn(takes));
    waiting_.erase_if(takes);
    std::erase_if(coming_, takes);
    return taken;
  }

 private:
  bool lets_pass(RunTime now, TickTime enters) {
    if (!waiting_.is_at_rest(now)) return false;
    const Management management = rules_.management(now);
    const Ticks wait = rules_.busy_until(now) - enters;
    const bool is_codel = management.discipline == Discipline::kCodel;
    const bool is_short = wait <= (is_codel ? management.target - Nanos{1} : std::chrono::microseconds{20});
    return management.is_tail_drop() || (is_short && wait <= rules_.limiter(now).queue);
  }

  void join(RunTime now) {
    const Item item = coming_.front();
    coming_.pop_front();
    waiting_.manage(rules_.management(now));
    if (lets_pass(now, item.enters)) return rules_.send(item, now, item.enters);
    const Limiter limiter = rules_.limiter(now);
    const double room =
        limiter.bytes_in(limiter.queue - std::max(rules_.busy_until(now) - item.enters, Ticks{0}));
    waiting_.push(item, now);
    const int64_t bytes = item.header.bytes;
    for (int64_t freed = 0; freed<bytes&& static_cast<double>(waiting_.bytes() - bytes)> room;) {
      const Item evicted = waiting_.evict();
      freed += evicted.header.bytes;
      rules_.drop(evicted, now);
    }
  }

  void give_turn(RunTime now) {
    const std::optional<Item> item =
        waiting_.pop(now, [&](const Item& dropped) { rules_.drop(dropped, now); });
    waiting_.rest_if_empty();
    if (item)
      now - from_ticks(item->enters) > kLongestQueueWait ? rules_.drop(*item, now)
                                                         : rules_.send(*item, now, now);
  }

  Rules rules_;
  Backlog<Item> waiting_;
  std::deque<Item> coming_;
};

}  // namespace skein::reference
