#include "dataplane/peers/draining_links.hh"

#include "model/timeline/longest_wait.hh"
#include "model/topology/calendar.hh"

namespace skein {

// Tail drop books a packet as it comes, while its link is still there.
bool DrainingLinks::may_be_in(const Epoch& epoch) const {
  return !ended_.empty() || !network_.scenario().isl.management.is_tail_drop() ||
         epoch.slot->version.calendar->changes().sets_a_discipline();
}

void DrainingLinks::note(const Epoch& epoch) {
  const Slot& slot = *epoch.slot;
  has_changed_ = has_changed_ || slot.version.has_events;
  if (!may_be_in(epoch)) return;
  if (epoch.start == slot.start && !network_.scenario().handover.drop_in_flight) {
    for (const Link& link : slot.ended_links) {
      if (network_.is_satellite(std::max(link.from, link.to)))
        ended_.push_back({link.from, link.to, slot.start});
    }
  }
  // A packet may wait at its satellite, and then for the link. A live change can slow either.
  constexpr Nanos kLongest = 2 * kLongestQueueWait;
  while (!ended_.empty() && ended_.front().at < epoch.start - kLongest) ended_.pop_front();
  if (!longest_hop_) longest_hop_ = longest_hop(network_);
  busy_if_after_ = epoch.start - (has_changed_ ? kLongest : *longest_hop_);
}

}  // namespace skein
