#pragma once

#include <deque>
#include <functional>
#include <set>
#include <vector>

#include "dataplane/queue/access_queue.hh"

namespace skein {

// A packet that an endpoint's link has been charged for, and what becomes of it unless a change comes first.
struct Departure {
  Waiting waiting;
  RunTime time{};  // When its last bit is sent, or it is lost.
  Booking booking;
  Nanos jitter{0};
  Nanos wait{0};  // For its turn.
  // With record.buckets: for each epoch in which the queue refused packets right behind this one, when one
  // came.
  std::vector<RunTime> refusals;
};

// The packets that one direction of an endpoint's link has timed, but that a change may still catch. It times
// them again as each change becomes known, so they end as if that had been planned.
class Departures {
 public:
  using Depart = std::function<void(Departure)>;

  Departures(EpochCursor& cursor, uint32_t endpoint, Direction direction, AccessQueue& queue, Depart depart);

  // For a packet that is about to join the queue: see CutPackets::make_way().
  void make_way(const Waiting& waiting, RunTime now);
  // For the packet that `link` has just been charged for.
  void add(Waiting waiting, AccessLink& link, RunTime leaves);
  // For a packet that has room, but that `link` would not send in time. If true, it has been taken: see
  // AccessLink::end_of_wait().
  bool let_wait(Waiting& waiting, AccessLink& link);
  // Lets go of those that no change can reach any more.
  void release();
  // When one may next be let go, or kNever.
  RunTime next_turn() const { return held_.empty() ? kNever : sure_until_; }
  // The one that was timed last, or null if that has been let go.
  Departure* last() { return held_.empty() ? nullptr : &held_.back(); }
  const CutPackets& cut() const { return queue_.cut; }

  // The end of the epoch in which packets are being timed.
  RunTime epoch_end() const { return epoch_end_; }
  // Goes on to the next. The queue must have had all its packets and turns until then.
  void begin_epoch();
  // Ends the packet's slot where it would have ended, had the changes so far been planned.
  void shorten_slot(Waiting& waiting) const;

  // The satellites that they go to or come from.
  std::set<NodeId> satellites() const;
  // Each ends with this fate, at the time at which it joined the queue.
  void end_all(Fate fate);

 private:
  struct Held : Departure {
    TickTime from{}, sent{};  // The link sends the bytes that are `left` between these times.
    double left = 0;
    TickTime deadline{};
    bool was_timed_ahead = false;  // As it joined the queue, and not at its turn.
    bool waits_in_vain = false;
    bool has_begun = false;
    RunTime takes_link_until{};
    RunTime arrival_before{}, cut_before{};  // What it found of the link's last arrival, and of `cut().from`.
  };

  AccessLink link_at(const Waiting& waiting, RunTime now) const;
  void book(Held& held, AccessLink& link, RunTime leaves);
  void wait_in_vain(Held held, const VainWait& end);
  void end(Held& held, Fate fate);
  void release_before(RunTime time);
  void send_until(RunTime time);
  void note_slot(const Slot& slot);
  void time_again(RunTime now);

  EpochCursor& cursor_;
  const uint32_t endpoint_;
  const Direction direction_;
  AccessQueue& queue_;
  const Depart depart_;
  std::deque<Held> held_;
  RunTime epoch_end_{};
  RunTime sure_until_{};  // No change that they have yet to meet becomes known before this.
  uint32_t version_ = 0;  // Of the sky that they are timed by.
  std::set<RunTime> unforeseen_slot_ends_;
};

}  // namespace skein
