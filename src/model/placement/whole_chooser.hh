#pragma once

#include <span>
#include <vector>

#include "base/thread_pool.hh"
#include "model/placement/flow_walk.hh"
#include "model/scenario/talking_pairs.hh"
#include "model/timeline/choose_whole_flows.hh"
#include "model/traffic/whole_flows.hh"

namespace skein {

// What lumps may add to the mean wait at all of a talking pair's other buckets.
inline constexpr double kMostLumpWaitS = 300e-6;

// Under a sample, chooses the flows that run whole for a slot: those that pass a hot bucket, which is one
// where lumps could change a talking pair's wait or loss. It goes by the scenario and the slot's routes
// alone, so every host and a replay choose the same. journal/whole-flows.md has the reasons.
class WholeChooser {
 public:
  // The pairs and the sample need not be the scenario's.
  WholeChooser(const Network& network, const Demand& demand, TalkingPairs pairs, double sample);

  // Requires every row of its routes. A slot that starts only for a move counts from start_without_moves.
  WholeFlows choose(const Slot& slot, ThreadPool& pool) const;

 private:
  struct Entry {
    double bits = 0, bits_squared = 0;  // Means over its packets.
    double weight = 1;                  // What one of Flow::packets_per_s stands for.
    double lumps_noise = 0;             // By how many times `bits_squared` its lumps would add to that.
    double burstiness = 0;              // The variance of a flow's rate, over the square of its mean.
  };
  struct Watched;
  struct Offers;
  struct Survey;

  void find_paths(const Slot& slot, Survey& survey) const;
  std::vector<uint32_t> order_flows(const Slot& slot, const Survey& survey, std::span<const Flow> flows,
                                    size_t first, size_t end) const;
  Offers find_offers(const Slot& slot, const Survey& survey, std::span<const Flow> flows,
                     std::span<const uint32_t> numbers) const;
  void find_all_offers(const Slot& slot, Survey& survey, ThreadPool& pool) const;
  double bps_of(const SampledFlow& one) const;
  uint16_t parts_of_a_flow(const Slot& slot) const;
  void find_hot(const Slot& slot, Survey& survey) const;
  bool watch_feeders(const Slot& slot, Survey& survey) const;
  void mark_flows(const Survey& survey, WholeFlows& whole) const;
  void find_ends(const Slot& slot, const Survey& survey, WholeFlows& whole) const;

  const Network& network_;
  const Demand& demand_;
  TalkingPairs pairs_;
  std::vector<Entry> entries_;
};

// For TimelineOptions, by the scenario's own pairs and sample. Empty if it needs none.
ChooseWholeFlows chooser_of_whole_flows(const Network& network, const Demand& demand);

}  // namespace skein
