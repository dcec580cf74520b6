#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "dataplane/front/feed.hh"
#include "model/placement/hot_buckets.hh"
#include "model/timeline/timeline.hh"

namespace skein {

// One epoch's hot buckets.
struct HotSet {
  std::shared_ptr<const HotBuckets> buckets;
  std::vector<uint8_t> routers;    // 1 for each whose own bucket, or one of whose links, is hot.
  std::vector<uint8_t> tapped;     // The same, and each at which an approach starts.
  std::vector<uint64_t> followed;  // A bit for each router with such a bucket.
};

// Chooses each epoch's hot buckets once, for the background and then the front. What the front learns of a
// pair counts from a fixed time after its packet, so no choice depends on how fast either has run.
class HotPlan {
 public:
  // When a pair's packet reached its first router, and took it to that rate.
  struct Sighting {
    RunTime time{};
    PairRate seen;
  };
  using Sightings = std::vector<Sighting>;

  HotPlan(const Network& network, const Demand& demand, Timeline& timeline, const Feed& feed);

  // Any thread, for an epoch that the feed lets it run. It holds until the front has left that epoch.
  const HotSet& of(const Epoch& epoch);
  // Any thread. Chooses for the next epoch before it is needed. False if it cannot yet.
  bool work_ahead();
  // For the front, which never waits for a worker. If false, it must try again before it tells the feed that
  // it has passed their times.
  bool try_to_learn(const Sightings& sightings);
  // Any thread. Those that it has been told of, in that order, without the first so many.
  Sightings sightings_from(size_t first);

 private:
  // Pairs count in the epoch that starts then if they were seen before this.
  RunTime learnt_by(RunTime start) const;
  void choose(const Epoch& epoch);

  const Network& network_;
  const Feed& feed_;
  std::vector<std::shared_ptr<const HotSet>> ring_;  // By epoch.
  std::atomic<RunTime> chosen_until_{};

  std::mutex choosing_;  // Guards these two.
  EpochCursor cursor_;
  HotChooser chooser_;

  std::mutex learning_;
  Sightings sightings_;  // That do not count yet.
  Sightings all_sightings_;
};

}  // namespace skein
