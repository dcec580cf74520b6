#pragma once

#include <deque>

#include "dataplane/queue/backlog.hh"
#include "model/link/cut_packets.hh"

namespace skein {

// The token bucket and queue at the near end of one direction of an endpoint's link.
//
// Under tail drop a packet's fate is known when it arrives, and the observer hears at once. Under the other
// disciplines a later packet can still change it, so it waits in a Backlog until its turn comes.
class AccessQueue {
 public:
  AccessQueue(Discipline discipline, LinkObserver& observer)
      : AccessQueue(make_backlog(discipline), observer) {}
  AccessQueue(std::unique_ptr<Backlog> backlog, LinkObserver& observer)
      : observer_(observer), backlog_(std::move(backlog)) {}

  // Packets come in order of packet->time.
  void offer(Waiting waiting);
  // Sends each packet whose turn comes by `now`.
  void advance(RunTime now);

  // When advance() next has something to do, or kNever.
  RunTime next_turn() const;
  // Of the packets in a Backlog, which the link has not been charged for.
  int64_t waiting_bytes() const { return waiting_bytes_; }
  // For packets that a change has timed again: their turns, and when the last would be sent.
  void replace_times(std::deque<TickTime> turns, TickTime sent) {
    turns_ = std::move(turns);
    sent_ = sent;
  }

  LinkQueue link;
  // Tail drop: what the next packet finds in the queue, besides those that `link` is busy with.
  CutPackets::Room taken;

 private:
  class Tally;

  void offer_at_tail(Waiting waiting);
  void offer_to_backlog(Waiting waiting);
  void make_room(const Waiting& newcomer, int64_t own_bytes);
  // False if the link cannot send it in time, and it has overflowed.
  bool send(Waiting waiting, RateSchedule& rates, RunTime now);
  void time_out(Waiting waiting, RunTime now);
  void count_out(const Waiting& waiting);

  LinkObserver& observer_;
  // Tail drop: when each packet that has to wait gets its turn, for a limit that is counted in packets.
  std::deque<TickTime> turns_;

  std::unique_ptr<Backlog> backlog_;  // Null under tail drop.
  int64_t waiting_packets_ = 0, waiting_bytes_ = 0;
  RunTime last_arrival_{};
  TickTime
      sent_{};  // The end of the packet being sent, which takes room even if its link is to be cut sooner.
};

}  // namespace skein
