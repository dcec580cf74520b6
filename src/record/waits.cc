#include "record/waits.hh"

#include <algorithm>
#include <cstdint>
#include <numeric>

namespace skein {

Nanos Waits::for_peers() const { return std::reduce(for_peer.begin(), for_peer.end()); }

Waits& Waits::operator+=(const Waits& later) {
  time = later.time;
  lead_left = std::min(lead_left, later.lead_left);
  threads = std::max(threads, later.threads);
  if (later.span <= Nanos{0}) return *this;
  const double weight = to_seconds(later.span) / to_seconds(span + later.span);
  for (auto load : {&Waits::busiest_load, &Waits::mean_load, &Waits::task_load})
    this->*load += weight * (later.*load - this->*load);
  for (auto sum : {&Waits::span, &Waits::for_workers, &Waits::for_edge, &Waits::for_link_state,
                   &Waits::behind, &Waits::stolen, &Waits::crowded, &Waits::self_made,
                   &Waits::stolen_from_threads, &Waits::absent, &Waits::queued})
    this->*sum += later.*sum;
  for (unsigned host = 0; host < kMaxHosts; ++host) for_peer[host] += later.for_peer[host];
  return *this;
}

Waits Waits::while_behind() const {
  // In whole numbers, since a damaged record's times may not come back from a double.
  __extension__ using Wide = __int128;
  const Wide kept = std::max(behind, Nanos{0}).count(), all = in_all().count();
  Waits part = *this;
  if (kept >= all) return part;
  const auto shrink = [&](Nanos& wait) {
    wait = Nanos{static_cast<int64_t>((wait.count() * kept + all / 2) / all)};
  };
  for (Nanos* wait : {&part.for_workers, &part.for_edge, &part.for_link_state, &part.self_made})
    shrink(*wait);
  for (Nanos& wait : part.for_peer) shrink(wait);
  return part;
}

}  // namespace skein
