#include "dataplane/front/holes.hh"

#include <algorithm>

#include "model/placement/pair_paths.hh"

namespace skein {

void Holes::open(HostId host, HostId lost, RunTime time, RunTime front_at) {
  const std::lock_guard lock{mutex_};
  holes_.push_back({host, lost, time});
  publish(front_at);
}

void Holes::mend(HostId host, RunTime time, RunTime front_at) {
  const std::lock_guard lock{mutex_};
  mended_at_[index_of(host)] = time;
  publish(front_at);
}

void Holes::publish(RunTime front_at) {
  RunTime from = kNever, until{};
  for (const Hole& hole : holes_) {
    const RunTime mended = std::min(mended_at_[index_of(hole.host)], mended_at_[index_of(hole.lost)]);
    const RunTime end = mended == kNever ? kNever : mended + kLongestFlight;
    if (end <= std::max(front_at, hole.from)) continue;
    from = std::min(from, hole.from);
    until = std::max(until, end);
  }
  from_ = from;
  until_ = until;
}

}  // namespace skein
