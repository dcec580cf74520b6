#include "dataplane/front/hop_budget.hh"

#include <algorithm>
#include <utility>

#include "model/routing/next_hop.hh"

namespace skein {

void HopBudget::adopt(const Epoch& epoch, const HotSet& hot) {
  slot_ = epoch.slot.get();
  if (std::exchange(hot_, &hot) != &hot) std::ranges::fill(known_, 0);
  knows_ends_ = applies_ && slot_->routes.forks == nullptr && !hot.buckets->carries_to_ends;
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
