#pragma once

#include <memory>
#include <span>
#include <vector>

#include "model/placement/bucket_forecast.hh"
#include "model/placement/pair_paths.hh"

namespace skein {

// A real packet that meets more backlog than this at a cold bucket is rough.
inline constexpr Nanos kNoticeableWait = std::chrono::microseconds{250};

// The most synthetic hops in a second that are chosen for the front, unless every bucket is to be hot. They
// take about half of its one thread. It is a fixed number, so that a replay on any machine chooses the same.
inline constexpr double kMostFrontHops = 20e6;

// One epoch's. By satellite, and by link of the epoch's slot.
struct HotBuckets {
  std::vector<uint8_t> satellites, links;          // 1 if hot.
  std::vector<float> satellite_loads, link_loads;  // Forecast background, as a share of the rate. Under 1.
  std::vector<uint32_t>
      shed;  // In order: those that their own background needs hot, with no room in the front.
  // Copies go on past their last hot bucket. Near a slot's end that is more exact, as new routes may lead
  // them to others, so it is done if the front has ample room.
  bool carries_to_ends = false;

  bool operator==(const HotBuckets&) const = default;
};

// Under a lead, chooses the buckets whose synthetic packets the front is given: those at which a real packet
// could wait noticeably. It goes by the scenario, the routes and the pairs alone, so a replay chooses the
// same. journal/hot-buckets.md has the rules that were tried.
class HotChooser {
 public:
  // It knows the scenario's own pairs.
  HotChooser(const Network& network, const Demand& demand);

  // Epochs come in order, from one thread at a time, with their routes. `learnt` has what is new since
  // the last. Returns the same object as last time if nothing has changed.
  std::shared_ptr<const HotBuckets> choose(const Epoch& epoch, std::span<const PairRate> learnt);

 private:
  // One epoch's, for each bucket.
  using Marks = std::vector<uint8_t>;

  Limiter limiter_of(const Epoch& epoch, uint32_t bucket) const;
  Offer offer_to(uint32_t bucket) const;
  bool is_managed(const Epoch& epoch, uint32_t bucket) const;
  bool may_fill(const Offer& offer, double real_bps, const Limiter& limiter) const;
  Marks find_on_paths(const Epoch& epoch, bool with_pairs_rates) const;
  Marks find_busy(const Epoch& epoch) const;
  Marks keep_between(const Epoch& epoch, const Marks& on_paths, Marks is_busy) const;
  Marks fit_front(const Epoch& epoch, std::vector<uint32_t>& shed) const;
  void carry_over(const Slot& slot);

  const Network& network_;
  const bool is_all_hot_;
  BucketForecast forecast_;
  PairPaths paths_;

  // A bucket stays hot until the packets that were on their way to it, or in it, have gone.
  std::vector<RunTime> hot_until_;
  uint32_t slot_number_ = UINT32_MAX;
  std::shared_ptr<const HotBuckets> last_;
};

}  // namespace skein
