#pragma once

#include <memory>
#include <span>
#include <vector>

#include "model/placement/bucket_forecast.hh"
#include "model/placement/crossing_flows.hh"
#include "model/placement/pair_paths.hh"

namespace skein {

// A real packet that meets more backlog than this at a cold bucket is rough.
inline constexpr Nanos kNoticeableWait = std::chrono::microseconds{250};

// The most synthetic hops in a second that are chosen for the front, unless every bucket is to be hot: about
// half of one thread, or else that share of the background's. They follow from the scenario, so that a replay
// on any machine chooses the same.
inline constexpr double kMostFrontHops = 20e6, kMostFrontShare = 0.125;

// One epoch's. By satellite, and by link of the epoch's slot.
struct HotBuckets {
  std::vector<uint8_t> satellites, links;          // 1 if hot.
  std::vector<float> satellite_loads, link_loads;  // Forecast background, as a share of the rate. Under 1.
  // 1 for each cold link that a pair takes towards a bucket that may fill. Nothing passes a packet on a link,
  // so it makes a gap in the background that goes with it, and a full queue drains in that gap.
  std::vector<uint8_t> approaches;
  // These are numbered as by bucket_of_link(), and in order.
  std::vector<uint32_t> turn_hot;  // With this epoch.
  std::vector<uint32_t> followed;  // Cold, on a pair's way, and summaries tell a real packet its wait.
  std::vector<uint32_t> shed;      // Their own background needs them hot, but the front has no room.
  // Copies go on past their last hot bucket. That is more exact, since a bucket further on may turn hot, or
  // new routes lead to others. So it is done if the front has ample room.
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
  using Marks = BucketMarks;
  struct Needs;
  struct Choice {
    Marks is_hot;
    std::vector<uint8_t> approaches;
    std::vector<uint32_t> shed;
  };

  Limiter limiter_of(const Epoch& epoch, uint32_t bucket) const;
  Offer offer_to(uint32_t bucket) const;
  bool is_managed(const Epoch& epoch, uint32_t bucket) const;
  bool may_fill(const Offer& offer, double real_bps, const Limiter& limiter) const;
  bool can_follow(const Epoch& epoch, uint32_t bucket) const;
  Marks find_on_paths(const Epoch& epoch, std::span<const float> real_bps) const;
  Marks find_busy(const Epoch& epoch) const;
  Needs find_needs(const Epoch& epoch) const;
  Marks find_ways_to(const Epoch& epoch, const Marks& ends) const;
  void find_mixers(const Epoch& epoch, Needs& needs) const;
  Choice complete(const Epoch& epoch, const Needs& needs, Marks on_paths) const;
  Marks leave_to_summaries(const Epoch& epoch, const Needs& needs, double most_load) const;
  Choice shed_until_it_fits(const Epoch& epoch, const Needs& needs) const;
  Choice fit_front(const Epoch& epoch, const Needs& needs) const;
  void carry_over(const Slot& slot);

  const Network& network_;
  const bool is_all_hot_;
  const Nanos longest_way_;
  BucketForecast forecast_;
  PairPaths paths_;
  bool expects_pairs_ = false;  // The applications name some.

  // A bucket stays hot until the packets that were on their way to it, or in it, have gone.
  std::vector<RunTime> hot_until_;
  RunTime last_start_{-Nanos{1}};  // Of an epoch.
  uint32_t slot_number_ = UINT32_MAX;
  std::shared_ptr<const HotBuckets> last_;
};

}  // namespace skein
