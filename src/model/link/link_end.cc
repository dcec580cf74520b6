#include "model/link/link_end.hh"

namespace skein {

SuddenEnds::SuddenEnds(const Network& network, const Slot& slot)
    : network_(network), slot_(slot), time_(slot.start), epoch_(network.epoch_at(slot.start)) {
  for (const PlannedEvent* const planned : slot.version.calendar->events_at(epoch_)) {
    if (!planned->event->is_for_lost_host || planned->first_epoch != epoch_) continue;
    loses_host_ = true;
    loss_cuts_ = loss_cuts_ || cuts_queues_at_once(*planned->event);
  }
}

bool SuddenEnds::cuts(NodeId from, NodeId to) const {
  if (loss_cuts_ && slot_.version.calendar->is_severed(from, to, epoch_, epoch_)) return true;
  return orders_cut_queues(network_) && network_.is_satellite(std::max(from, to)) &&
         slot_.find_link(from, to) == kNoSuchLink;
}

Detail SuddenEnds::why_lost(NodeId from, NodeId to, RunTime leaves) const {
  return slot_.version.calendar->is_severed(from, to, epoch_, network_.epoch_at(leaves)) ? Detail::kNoRoute
                                                                                         : Detail::kHandover;
}

}  // namespace skein
