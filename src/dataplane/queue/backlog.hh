#pragma once

#include <functional>
#include <memory>

#include "dataplane/packet/real_packet.hh"
#include "model/link/access_link.hh"

namespace skein {

// A packet at the near end of an endpoint's link. It joined the queue at packet->time. It carries its own
// route, so its epoch may be freed while it waits.
struct Waiting {
  RealHandle packet;
  EpochId epoch{};  // That gave its route.
  AccessRoute route;
  int64_t most_packets = INT64_MAX;  // That may wait, if the queue is counted so.
  Nanos added_delay{0};              // The part of the route's that events add.
  uint64_t key = 0;                  // That its chances are drawn from.
  // In a cell: how long its member had waited for turns when it joined, and how much longer it may.
  Nanos waited_before{0}, longest_wait = Nanos::max();
};

// Hears of the packets that a queue drops. One that did not lack room has its drop_rule set.
class OverflowObserver {
 public:
  virtual ~OverflowObserver() = default;

  virtual void overflow(Waiting waiting, RunTime time) = 0;
};

// Knows a queue's link, and hears what becomes of the packets offered to it.
class LinkObserver : public OverflowObserver {
 public:
  // The link's rates from `now` on. They hold until the next call.
  virtual RateSchedule& rates_for(const Waiting& waiting, RunTime now) = 0;
  // Whether the packet's link has gone by `now`. The observer has then dropped it.
  virtual bool loses_link(Waiting& waiting, RunTime now) = 0;
  // Its last bit is sent at `time`. Calls come in the order of sending.
  virtual void leave(Waiting waiting, RunTime time) = 0;
};

// A queue discipline: it holds the packets that wait for a link, and may still drop or reorder them. It may
// decide only by a packet's `entry` and the times that it is given: a replay has neither its bytes nor the
// clock.
class Backlog {
 public:
  virtual ~Backlog() = default;

  // Hears of each packet as it arrives, at waiting.packet->time, and may mark it. One that it refuses has
  // overflowed, and is not pushed.
  virtual bool admits(Waiting& /*waiting*/) { return true; }
  virtual void push(Waiting waiting) = 0;
  // The next to send at `now`; it may overflow others first. Requires that one is waiting.
  virtual Waiting pop(RunTime now, OverflowObserver& observer) = 0;
  // The one to drop when the queue is over its limit. Requires that one is waiting.
  virtual Waiting evict() = 0;
  // Shows every packet to `takes`, and forgets those that it has taken.
  virtual void sift(const std::function<bool(Waiting&)>& takes) = 0;
};

// Null for tail drop, which holds no packets.
std::unique_ptr<Backlog> make_backlog(Discipline discipline);

// A FIFO queue that drops its oldest packet when it is full.
std::unique_ptr<Backlog> make_head_drop();
// RFC 8290, with its defaults and ECN.
std::unique_ptr<Backlog> make_fq_codel();

}  // namespace skein
