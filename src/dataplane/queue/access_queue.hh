#pragma once

#include <deque>

#include "dataplane/queue/managed_queue.hh"
#include "dataplane/queue/waiting.hh"
#include "model/link/cut_packets.hh"

namespace skein {

// Knows a queue's link, and hears what becomes of the packets offered to it.
class LinkObserver {
 public:
  virtual ~LinkObserver() = default;

  // The queue has dropped it. One that did not lack room has its drop_rule set.
  virtual void overflow(Waiting waiting, RunTime time) = 0;
  // Under tail drop: the link would not send it in time. True if the observer has taken it, to wait in vain.
  virtual bool lets_wait(Waiting& /*waiting*/) { return false; }
  // The link's rates from `now` on. They hold until the next call.
  virtual RateSchedule& rates_for(const Waiting& waiting, RunTime now) = 0;
  // Whether the packet's link has gone by `now`. The observer has then dropped it.
  virtual bool loses_link(Waiting& waiting, RunTime now) = 0;
  // Its last bit is sent at `time`. Calls come in the order of sending.
  virtual void leave(Waiting waiting, RunTime time) = 0;
};

// The token bucket and queue at the near end of one direction of an endpoint's link.
//
// Under tail drop a packet's fate is known when it arrives, and the observer hears at once. Under the other
// disciplines a later packet can still change it, so it is held until its turn comes.
class AccessQueue {
 public:
  // See Rule::kLongWaitsKeepRoom.
  explicit AccessQueue(LinkObserver& observer, bool keeps_long_waits = true)
      : observer_(observer), keeps_long_waits_(keeps_long_waits) {}

  // Packets come in order of packet->time. From then on, those that wait are managed so too.
  void offer(Waiting waiting, const Management& management);
  // Sends each packet whose turn comes by `now`.
  void advance(RunTime now);

  // When advance() next has something to do, or kNever.
  RunTime next_turn() const;
  // Of the packets that are held, which the link has not been charged for.
  int64_t waiting_bytes() const { return held_.bytes(); }
  // Whether the packet that left last was timed as it came.
  bool times_ahead() const { return times_ahead_; }
  // For packets that a change has timed again: their turns, and when the last would be sent.
  void replace_times(std::deque<TickTime> turns, TickTime sent) {
    turns_ = std::move(turns);
    sent_ = sent;
  }

  LinkQueue link;
  CutPackets cut;  // Those that are held wait behind these only until the cut.
  // Tail drop: what the next packet finds in the queue, besides those that `link` is busy with.
  CutPackets::Room taken;

 private:
  void offer_at_tail(Waiting waiting);
  void offer_to_backlog(Waiting waiting);
  void make_room(const Waiting& newcomer, int64_t own_bytes);
  // False if the link cannot send it in time, and it has overflowed.
  bool send(Waiting waiting, RateSchedule& rates, RunTime now);
  void time_out(Waiting waiting, RunTime now);

  LinkObserver& observer_;
  const bool keeps_long_waits_;
  // Tail drop: when each packet that has to wait gets its turn, for a limit that is counted in packets.
  std::deque<TickTime> turns_;

  ManagedQueue<Waiting> held_;
  bool times_ahead_ = false;
  RunTime last_arrival_{};
  TickTime
      sent_{};  // The end of the packet being sent, which takes room even if its link is to be cut sooner.
};

}  // namespace skein
