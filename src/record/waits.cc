#include "record/waits.hh"

#include <algorithm>
#include <numeric>

namespace skein {

Nanos Waits::for_peers() const { return std::reduce(for_peer.begin(), for_peer.end()); }

Waits& Waits::operator+=(const Waits& later) {
  time = later.time;
  lead_left = std::min(lead_left, later.lead_left);
  if (later.span <= Nanos{0}) return *this;
  const double weight = to_seconds(later.span) / to_seconds(span + later.span);
  for (auto load : {&Waits::busiest_load, &Waits::mean_load, &Waits::task_load})
    this->*load += weight * (later.*load - this->*load);
  for (auto sum :
       {&Waits::span, &Waits::for_workers, &Waits::for_edge, &Waits::for_link_state, &Waits::behind,
        &Waits::stolen, &Waits::crowded, &Waits::self_made, &Waits::stolen_from_threads})
    this->*sum += later.*sum;
  for (unsigned host = 0; host < kMaxHosts; ++host) for_peer[host] += later.for_peer[host];
  return *this;
}

Waits Waits::while_behind() const {
  const double share = behind < in_all() ? to_seconds(behind) / to_seconds(in_all()) : 1;
  Waits part = *this;
  const auto shrink = [&](Nanos& wait) { wait = std::chrono::round<Nanos>(share * wait); };
  for (Nanos* wait : {&part.for_workers, &part.for_edge, &part.for_link_state, &part.self_made})
    shrink(*wait);
  for (Nanos& wait : part.for_peer) shrink(wait);
  return part;
}

}  // namespace skein
