#include "dataplane/engine/unsure_hops.hh"

namespace skein {

[[gnu::noinline]] void UnsureHops::add(TimedHop hop) {
  if (std::ranges::any_of(ends_, [&](const SuddenEnds& ends) { return cuts(ends, hop); })) return;
  const RunTime arrival = hop.booking.arrival;
  held_.add({std::move(hop), arrival});
}

void UnsureHops::check_next_epoch(RunTime now) {
  const Epoch& epoch = cursor_.at(checked_until_);
  checked_until_ = epoch.end;
  if (epoch.start != epoch.slot->start || epoch.start <= now) return;
  const SuddenEnds ends{cursor_.network(), *epoch.slot};
  if (!ends.may_cut_any()) return;
  held_.erase_if([&](Held& held) { return cuts(ends, held.hop); });
  ends_.push_back(ends);
}

bool UnsureHops::cuts(const SuddenEnds& ends, TimedHop& hop) {
  const NodeId from = hop.packet.course.node();
  const RunTime leaves = hop.booking.leaves, lost_at = std::max(ends.time(), hop.enters);
  if (leaves < lost_at || !ends.cuts(from, hop.to)) return false;
  hop.booking = {{Fate::kNoLink, lost_at, ends.why_lost(from, hop.to, leaves)}};
  cut_.push_back(std::move(hop));
  return true;
}

}  // namespace skein
