#include "dataplane/front/hop_budget.hh"

#include <algorithm>
#include <utility>

#include "model/routing/next_hop.hh"

namespace skein {

void HopBudget::adopt(const Epoch& epoch, const HotSet& hot) {
  slot_ = epoch.slot.get();
  // Loads change with most epochs, but what is hot seldom does.
  const std::shared_ptr<const HotBuckets> before = std::exchange(hot_, hot.buckets);
  if (before == nullptr || epoch.start == slot_->start ||
      (before != hot_ && (before->satellites != hot_->satellites || before->links != hot_->links)))
    std::ranges::fill(known_, 0);
  knows_ends_ = applies_ && slot_->routes.forks == nullptr && !hot.buckets->carries_to_ends;
}

void HopBudget::start_walk(Course course) {
  if (walks_.size() == kMostWalks) finish_walks();
  place_of(key_for(course)) = key_for(course) << 8;
  walks_.append() = {course.node(), course.node(), course.column(), 1};
  prefetch_port(*slot_, course.node(), course.column());
}

// Another's answer could take its place.
void HopBudget::walk_alone(Course course) {
  finish_walks();
  start_walk(course);
  finish_walks();
}

void HopBudget::note(const Walk& walk) {
  const uint64_t key = key_for(walk.from, walk.column);
  place_of(key) = key << 8 | walk.needed;
}

// All take a hop before any takes the next.
void HopBudget::finish_walks() {
  if (walks_.size() == 0) return;
  const Slot& slot = *slot_;
  const HotBuckets& hot = *hot_;
  for (uint32_t hops = 1; hops < kMaxHops && walks_.size() != 0; ++hops) {
    size_t kept = 0;
    for (Walk walk : walks_) {
      const uint32_t number = index_of(walk.at), link = next_link(slot, walk.at, walk.column);
      const bool is_own_hot = number < hot.satellites.size() && hot.satellites[number] != 0;
      if (is_own_hot || (link != kNoSuchLink && hot.links[link] != 0)) walk.needed = hops;
      if (link == kNoSuchLink) {
        note(walk);
        continue;
      }
      walk.at = slot.links[link].to;
      prefetch_port(slot, walk.at, walk.column);
      walks_[kept++] = walk;
    }
    walks_.keep_first(kept);
  }
  for (const Walk& walk : walks_) note({walk.from, walk.at, walk.column, kMaxHops});
  walks_.clear();
}

}  // namespace skein
