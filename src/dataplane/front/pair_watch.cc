#include "dataplane/front/pair_watch.hh"

#include <algorithm>
#include <span>
#include <thread>
#include <tuple>

#include "dataplane/scheduler/uplink_trail.hh"

namespace skein {

PairWatch::PairWatch(Lead& lead, unsigned slabs)
    : lead_(lead),
      slabs_(slabs),
      pages_(static_cast<size_t>(lead.setup.network.scenario().background.lead / Feed::kPageSpan) + 2),
      lists_(pages_ * slabs),
      run_(slabs, RunTime{}) {}

RunTime PairWatch::turn(RunTime /*now*/) {
  const RunTime until = run_.least();
  if (until == lead_.feed.read_until()) return kNever;
  for (RunTime page = lead_.feed.read_until(); page < until; page += Feed::kPageSpan) {
    for (unsigned slab = 0; slab < slabs_; ++slab) {
      std::vector<Entrant>& entrants = list(slab, page);
      unmetered_.insert(unmetered_.end(), entrants.begin(), entrants.end());
      entrants.clear();
    }
  }
  // Gateways may trail, so later times may yet have more.
  const auto first_sure = std::partition(unmetered_.begin(), unmetered_.end(), [&](const Entrant& one) {
    return one.time >= until - kLongestTrail;
  });
  const std::span sure{first_sure, unmetered_.end()};
  std::ranges::sort(sure, {}, [](const Entrant& one) { return std::tuple{one.time, one.id}; });
  HotPlan::Sightings sightings;
  for (const Entrant& one : sure) {
    if (const std::optional<PairRate> seen = meter_.count(one.pair, one.bytes, one.time))
      sightings.push_back({one.time, *seen});
  }
  unmetered_.erase(first_sure, unmetered_.end());
  while (!sightings.empty() && !lead_.plan.try_to_learn(sightings)) std::this_thread::yield();
  lead_.feed.note_read(until);
  return kNever;
}

}  // namespace skein
