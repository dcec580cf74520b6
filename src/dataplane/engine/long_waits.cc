#include "dataplane/engine/long_waits.hh"

#include "dataplane/peers/peer_lookahead.hh"

namespace skein {

static_assert(LongQueues::kShelves * kWindow + kSettleAhead < LongQueue::kSkip);

// By the time that a birth is let go, its worker has taken it, unless the run was stopped before.
void LongWaits::run(const Epoch& epoch, RunTime now) {
  const uint32_t shelf = shelf_;
  shelf_ = shelf + workers_ < LongQueues::kShelves ? shelf + workers_ : my_.dispatcher.worker();
  if (LongQueues& uplinks = my_.births.long_queues(); uplinks.has_any(shelf)) {
    for (const LongQueue::Entry& entry :
         uplinks.let_go(shelf, my_.cursor, epoch, now - PeerLookahead::kLongest)) {
      if (entry.passenger.born < my_.births.taken_until(entry.worker)) send_on(entry, Direction::kUp);
    }
  }
  let_go(my_.downlinks.long_queues(), Direction::kDown, shelf, epoch);
  if (my_.kept_uplinks != nullptr) let_go(my_.kept_uplinks->long_queues(), Direction::kUp, shelf, epoch);
}

// For packets that a worker has set aside.
void LongWaits::let_go(LongQueues& queues, Direction direction, uint32_t shelf, const Epoch& epoch) {
  if (!queues.has_any(shelf)) return;
  for (const LongQueue::Entry& entry : queues.let_go(shelf, my_.cursor, epoch, kNever)) {
    my_.fates.count_entries(1);
    send_on(entry, direction);
  }
}

bool LongWaits::holds_any() const {
  return has_births() || has_any(my_.downlinks.long_queues()) ||
         (my_.kept_uplinks != nullptr && has_any(my_.kept_uplinks->long_queues()));
}

bool LongWaits::has_any(const LongQueues& queues) const {
  for (uint32_t shelf = my_.dispatcher.worker(); shelf < LongQueues::kShelves; shelf += workers_) {
    if (queues.has_any(shelf)) return true;
  }
  return false;
}

void LongWaits::send_on(const LongQueue::Entry& entry, Direction direction) {
  const Passenger& it = entry.passenger;
  const Identity identity{it.born, it.flow, it.word};
  std::optional<Packet> packet =
      my_.fates.admit(identity, it.to, {entry.route.satellite, RouteTable::kUnreachable, it.hops});
  if (!packet) return;
  const bool is_up = direction == Direction::kUp;
  if (const Fate fate = entry.booking.fate; fate != Fate::kDelivered) {
    return is_up ? my_.fates.drop_on_ground(std::move(*packet), it.reached, fate)
                 : my_.fates.drop(std::move(*packet), it.reached, fate, Detail::kNone);
  }
  packet->course.count_hop();
  is_up ? my_.dispatcher.add_bound_for(entry.bound_for, std::move(*packet), entry.booking.arrival)
        : my_.deliveries.add(std::move(*packet), entry.booking.arrival);
}

}  // namespace skein
