#include "dataplane/front/hot_plan.hh"

#include <algorithm>

#include "dataplane/scheduler/uplink_trail.hh"

namespace skein {
namespace {

// How long before the background needs an epoch's choice it may be made.
constexpr Nanos kTimeToChoose = std::chrono::milliseconds{50};

}  // namespace

HotPlan::HotPlan(const Network& network, const Demand& demand, Timeline& timeline, const Feed& feed)
    : network_(network),
      feed_(feed),
      ring_(network.epoch_at(RunTime{network.scenario().background.lead + kTimeToChoose}) + 3),
      cursor_(timeline),
      chooser_(network, demand) {}

RunTime HotPlan::learnt_by(RunTime start) const {
  return start - network_.scenario().background.lead - kTimeToChoose - kLongestTrail;
}

const HotSet& HotPlan::of(const Epoch& epoch) {
  if (epoch.start >= chosen_until_.load(std::memory_order_acquire)) {
    const std::lock_guard lock{choosing_};
    if (epoch.start >= chosen_until_.load()) choose(epoch);
  }
  return *ring_[index_of(epoch.id) % ring_.size()];
}

// It settles no epoch.
bool HotPlan::work_ahead() {
  const RunTime start = chosen_until_.load(std::memory_order_relaxed);
  if (feed_.read_until() - kLongestTrail < learnt_by(start) || start >= cursor_.settled_until()) return false;
  const std::unique_lock lock{choosing_, std::try_to_lock};
  const Epoch* const epoch = lock && start == chosen_until_.load() ? cursor_.try_at(start) : nullptr;
  if (epoch != nullptr) choose(*epoch);
  return epoch != nullptr;
}

bool HotPlan::try_to_learn(const Sightings& sightings) {
  const std::unique_lock lock{learning_, std::try_to_lock};
  if (!lock) return false;
  for (Sightings* list : {&sightings_, &all_sightings_})
    list->insert(list->end(), sightings.begin(), sightings.end());
  return true;
}

HotPlan::Sightings HotPlan::sightings_from(size_t first) {
  const std::lock_guard lock{learning_};
  return {all_sightings_.begin() + static_cast<ptrdiff_t>(first), all_sightings_.end()};
}

void HotPlan::choose(const Epoch& epoch) {
  std::vector<PairRate> learnt;
  {
    const std::lock_guard lock{learning_};
    const auto counts = [&](const Sighting& one) { return one.time < learnt_by(epoch.start); };
    for (const Sighting& one : sightings_) {
      if (counts(one)) learnt.push_back(one.seen);
    }
    std::erase_if(sightings_, counts);
  }
  const size_t number = index_of(epoch.id);
  std::shared_ptr<const HotSet> set = ring_[(number + ring_.size() - 1) % ring_.size()];
  if (std::shared_ptr<const HotBuckets> buckets = chooser_.choose(epoch, learnt);
      !set || set->buckets != buckets || epoch.start == epoch.slot->start) {
    std::vector<uint8_t> routers = buckets->satellites;
    routers.resize(network_.routers());
    for (size_t link = 0; link < buckets->links.size(); ++link) {
      if (buckets->links[link] != 0) routers[index_of(epoch.slot->links[link].from)] = 1;
    }
    std::vector<uint8_t> tapped = routers;
    for (size_t link = 0; link < buckets->approaches.size(); ++link) {
      if (buckets->approaches[link] != 0) tapped[index_of(epoch.slot->links[link].from)] = 1;
    }
    std::vector<uint64_t> followed(network_.routers() / 64 + 1);
    for (const uint32_t bucket : buckets->followed) {
      const uint32_t satellites = network_.satellites();
      const uint32_t router =
          bucket < satellites ? bucket : index_of(epoch.slot->links[bucket - satellites].from);
      followed[router / 64] |= uint64_t{1} << router % 64;
    }
    set = std::make_shared<HotSet>(
        HotSet{std::move(buckets), std::move(routers), std::move(tapped), std::move(followed)});
  }
  ring_[number % ring_.size()] = std::move(set);
  cursor_.move_to(epoch.start);
  chosen_until_.store(epoch.end, std::memory_order_release);
}

}  // namespace skein
