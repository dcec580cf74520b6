#pragma once

#include <map>

#include "dataplane/engine/buckets.hh"
#include "dataplane/engine/census.hh"
#include "model/link/link_end.hh"

namespace skein {

// A packet that has been timed over a link between routers.
struct TimedHop {
  Packet packet;
  NodeId to{};
  EpochId epoch{};
  RunTime reached{}, enters{};  // Its router, and the link's queue.
  Buckets::Outcome booking;
  NodeId bound_for = kNoNode;
};

// One worker's hops whose links a controller may yet end, and take their queues with them. Each waits here
// until the epochs are settled up to the one in which it leaves, and then has the fate that it would have
// had, had the orders been planned.
class UnsureHops {
 public:
  explicit UnsureHops(EpochCursor& cursor) : cursor_(cursor) {}

  // Its link has lasted into that epoch.
  void add(TimedHop hop, const Epoch& epoch) { by_next_risk_[next_risk(epoch)].push_back(std::move(hop)); }

  // Gives `take` those whose fates are sure. The epochs before that time must be settled.
  template <typename Take>
  void let_go(RunTime in_sight_until, Take&& take) {
    while (!empty() && by_next_risk_.begin()->first < in_sight_until) {
      auto due = by_next_risk_.extract(by_next_risk_.begin());
      const Epoch& epoch = cursor_.at(due.key());
      for (TimedHop& hop : due.mapped()) {
        const bool is_cut = epoch.slot->find_link(hop.packet.course.node(), hop.to) == kNoSuchLink;
        if (is_cut) cut(hop, epoch);
        is_cut || hop.booking.leaves < next_risk(epoch) ? take(std::move(hop)) : add(std::move(hop), epoch);
      }
    }
  }

  bool empty() const { return by_next_risk_.empty(); }
  void add_to(Census& census) const {
    for (const auto& [time, hops] : by_next_risk_) {
      for (const TimedHop& hop : hops) census.add(hop.packet);
    }
  }

 private:
  RunTime next_risk(const Epoch& epoch) const {
    return std::min(epoch.slot->end, next_cut_by_order(cursor_.network(), epoch.start));
  }

  void cut(TimedHop& hop, const Epoch& epoch) const {
    const bool is_severed = epoch.slot->version.calendar->is_severed(
        hop.packet.course.node(), hop.to, index_of(epoch.id), cursor_.network().epoch_at(hop.booking.leaves));
    hop.booking = {{Fate::kNoLink, std::max(epoch.start, hop.enters),
                    is_severed ? Detail::kNoRoute : Detail::kHandover}};
  }

  EpochCursor& cursor_;
  std::map<RunTime, std::vector<TimedHop>> by_next_risk_;
};

}  // namespace skein
