#include "dataplane/front/hop_budget.hh"

#include <utility>

#include "base/random.hh"
#include "model/routing/next_hop.hh"

namespace skein {

// A slot's planned end is used, since a change may be known to the run sooner than to its replay.
void HopBudget::adopt(const Epoch& epoch, const HotSet& hot) {
  slot_ = epoch.slot.get();
  if (std::exchange(hot_, &hot) != &hot) ++edition_;
  routes_until_ = slot_->routes.forks == nullptr && !is_exact_ ? slot_->end - kLongestFlight : RunTime{};
}

Course HopBudget::limit(Course course, RunTime now) {
  if (now >= routes_until_) return course;
  const uint64_t key = uint64_t{index_of(course.node())} << 32 | course.column();
  Known& known = known_[mix(key) % known_.size()];
  if (known.key != key || known.edition != edition_)
    known = {key, edition_, hops_from(course.node(), course.column())};
  if (course.hops() + known.hops >= kMaxHops) return course;
  const uint64_t skipped = kMaxHops - known.hops - course.hops();
  course.take(Course::Step{skipped << Course::kHopsAt});
  return course;
}

uint32_t HopBudget::hops_from(NodeId router, uint32_t column) const {
  const HotBuckets& hot = *hot_->buckets;
  uint32_t needed = 1;
  for (uint32_t hops = 1; hops < kMaxHops; ++hops) {
    const uint32_t number = index_of(router), link = next_link(*slot_, router, column);
    if ((number < hot.satellites.size() && hot.satellites[number] != 0) ||
        (link != kNoSuchLink && hot.links[link] != 0))
      needed = hops;
    if (link == kNoSuchLink) return needed;
    router = slot_->links[link].to;
  }
  return kMaxHops;
}

}  // namespace skein
