#include "dataplane/engine/backdater.hh"

#include <algorithm>

namespace skein {

Backdater::Backdater(Lead& lead, Timeline& timeline, unsigned worker, Fates& fates, const SplitKeys& keys)
    : lead_(lead), worker_(worker), fates_(fates), keys_(keys), cursor_(timeline) {}

// One that takes longer to its first router in the slot is found only if it comes to a hot bucket.
void Backdater::cast_shadows(std::span<const Packet> due, RunTime window_start) {
  constexpr Nanos kLongHop = std::chrono::milliseconds{30};
  constexpr size_t kAhead = 24;
  if (lead_.most_parkings == 0 || slot_start_ == RunTime{} || window_start >= slot_start_ + slack_ + kLongHop)
    return;
  for (size_t at = 0; at < due.size(); ++at) {
    if (at + kAhead < due.size()) __builtin_prefetch(&keys_.buffers[due[at + kAhead].buffer()]);
    is_ahead_of_its_slot(due[at], keys_.buffers[due[at].buffer()], window_start);
  }
}

void Backdater::cast_shadow(const Packet& packet, RunTime time) {
  Identity& identity = keys_.buffers[packet.buffer()];
  shadows_.push_back({copy_of(packet, identity, packet.course), time});
  identity.set_copied(true);
}

// The front gives the copy its HopBudget, as to any that comes into a slot.
bool Backdater::step(Shadow& shadow) {
  const Epoch& epoch = cursor_.at(shadow.time);
  const Slot& slot = *epoch.slot;
  const HotBuckets& hot = *lead_.plan.of(epoch).buckets;
  const Copy& copy = shadow.copy;
  Course& course = shadow.copy.course;
  course.aim_at(slot.column_of[index_of(copy.to)]);
  const NodeId router = course.node();
  const uint8_t port = slot.routes.port(router, course.column(), split_key_of(copy));
  const bool goes_on = port < RouteTable::kHere, is_satellite = network_.is_satellite(router);
  const uint32_t link = slot.first_link[index_of(router)] + port;
  if ((is_satellite && hot.satellites[index_of(router)] != 0) || (goes_on && hot.links[link] != 0)) {
    file(copy, shadow.time, slot);
    return false;
  }
  if (!goes_on || course.hops() + 1 >= kMaxHops) return false;
  const NodeId next = slot.links[link].to;
  Ticks sending = epoch.link_limiter(link).time_for(copy.bytes);
  if (is_satellite) sending += epoch.satellite_limiter(router).time_for(copy.bytes);
  shadow.time += std::chrono::ceil<Nanos>(sending) + Nanos{epoch.delay_ns[link]};
  if (!network_.is_satellite(next)) shadow.time += network_.scenario().gateway.delay;
  course.take(Course::step(router, next));
  return true;
}

// All take a hop before any takes the next, so that their cache misses overlap.
RunTime Backdater::close(RunTime now) {
  for (bool is_any_behind = true; std::exchange(is_any_behind, false);) {
    size_t kept = 0;
    for (Shadow& shadow : shadows_) {
      if (shadow.time < now && !step(shadow)) continue;
      is_any_behind |= shadow.time < now;
      shadows_[kept++] = shadow;
    }
    shadows_.resize(kept);
  }
  const RunTime open_from = std::max(now - lead_.open_for, RunTime{});
  cursor_.move_to(open_from);
  return open_from;
}

}  // namespace skein
