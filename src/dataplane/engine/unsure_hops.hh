#pragma once

#include <deque>

#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/dispatcher.hh"
#include "model/link/link_end.hh"

namespace skein {

// A packet that has been timed over a link between routers, with all that the slot of that hop says of it.
struct TimedHop {
  Packet packet;
  NodeId to{};
  EpochId epoch{};
  RunTime reached{}, enters{};  // Its router, and the link's queue.
  Buckets::Outcome booking;
  std::optional<NodeId> bound_for{};  // Only if it is held.
  bool relays = false;                // Its far end is a gateway that sends it up again.
  Detail spent = Detail::kNone;       // Why it may go no further from there.
};

// One worker's hops whose queues may yet be lost without warning: see SuddenEnds. Each waits here until the
// epochs are settled up to its arrival, and then has the fate that it would have had, had they been planned.
// So a host that dies takes its queues with it.
class UnsureHops {
 public:
  UnsureHops(EpochCursor& cursor, const Dispatcher& dispatcher) : cursor_(cursor), dispatcher_(dispatcher) {}

  // Before each window's hops.
  void look_ahead(RunTime now) {
    while (!ends_.empty() && ends_.front().time() <= now) ends_.pop_front();
    while (checked_until_ < dispatcher_.in_sight_until()) check_next_epoch(now);
  }

  void add(TimedHop hop);

  // Gives `take` those whose fates are sure.
  template <typename Take>
  void let_go(Take&& take) {
    for (TimedHop& hop : cut_) take(std::move(hop));
    cut_.clear();
    held_.let_go(checked_until_, dispatcher_.urgent_until(), [&](Held& held) { take(std::move(held.hop)); });
  }

  bool empty() const { return held_.is_empty(); }
  void add_to(Census& census) const {
    held_.show_all([&](const Held& held) { census.add(held.hop.packet); });
  }

 private:
  struct Held {
    TimedHop hop;
    RunTime time{};
  };

  void check_next_epoch(RunTime now);
  // If true, it has taken the hop.
  bool cuts(const SuddenEnds& ends, TimedHop& hop);

  EpochCursor& cursor_;
  const Dispatcher& dispatcher_;
  RunTime checked_until_{};
  std::deque<SuddenEnds> ends_;  // Between now and then.
  FarPackets<Held> held_{cursor_.network(), 0};
  std::vector<TimedHop> cut_;  // In this window.
};

}  // namespace skein
