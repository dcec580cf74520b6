#include "model/timeline/known_events.hh"

#include "model/bucket/limiter.hh"
#include "model/topology/network.hh"

namespace skein {

KnownEvents::KnownEvents(const Network& network) : network_(network), version_(whole_sky(network)) {
  for (const Event& event : network.scenario().events) {
    const PlannedEvent planned = plan_event(network, event);
    (event.is_change() ? pending_[planned.known_epoch] : known_).push_back(planned);
  }
  if (!pending_.empty()) version_.calendar = std::make_shared<Calendar>(network, known_);
}

void KnownEvents::add(Event event) {
  const PlannedEvent planned = plan_event(network_, added_.emplace_back(std::move(event)));
  pending_[planned.known_epoch].push_back(planned);
}

std::optional<uint64_t> KnownEvents::next_change() const {
  if (pending_.empty()) return std::nullopt;
  return pending_.begin()->first;
}

std::vector<PlannedEvent> KnownEvents::take_next() {
  return std::move(pending_.extract(pending_.begin()).mapped());
}

// Events that are over are left out, so a long series of changes does not make each one dearer. So are
// handovers that have begun and have no end: the slots carry those on. What went down is kept for as long as
// a packet that it cut off may still wait, at its satellite and then for its link.
void KnownEvents::apply(uint64_t epoch, const std::vector<PlannedEvent>& events) {
  const uint64_t longest_wait = network_.epoch_at(RunTime{3 * kLongestQueueWait});
  std::erase_if(known_, [&](const PlannedEvent& planned) {
    const bool is_carried = planned.handover_to != kNoNode && planned.end_epoch == UINT64_MAX;
    const bool is_over =
        planned.end_epoch < epoch && (!planned.event->down || epoch - planned.end_epoch > longest_wait);
    return is_over || (is_carried && planned.first_epoch < epoch);
  });
  known_.insert(known_.end(), events.begin(), events.end());
  // A version that is changed again in its first epoch has timed no packet.
  version_ = {version_.number + 1, std::make_shared<Calendar>(network_, known_), epoch,
              epoch == version_.first_epoch ? version_.replaced : version_.calendar};
}

}  // namespace skein
