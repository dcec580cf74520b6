#pragma once

#include <map>
#include <vector>

#include "model/topology/epoch.hh"

namespace skein {

// Two endpoints' nodes, and one direction.
struct TalkingPair {
  NodeId from{}, to{};

  // NOLINTNEXTLINE(modernize-use-nullptr): it takes the 0 of a defaulted comparison for a pointer.
  auto operator<=>(const TalkingPair&) const = default;
};

// The buckets that the packets of some pairs may pass, numbered as by bucket_of_link().
class PairPaths {
 public:
  struct Way {
    std::vector<NodeId> routers;    // On its routes in this slot.
    std::vector<uint32_t> buckets;  // Those routes', and then the detours'. None is there twice.
    size_t without_detours = 0;
  };

  explicit PairPaths(const Network& network) : network_(network) {}

  // It has a way from the next update() on.
  void add(TalkingPair pair);
  // Epochs come in order. Early in a slot, the packets that were on the last slot's routes go on from
  // wherever they are: those are the detours.
  void update(const Epoch& epoch);

  const std::map<TalkingPair, Way>& ways() const { return ways_; }
  // For each bucket, the rate that it must spare for the pairs, by their own links' rates.
  std::vector<float> most_bps(const Epoch& epoch) const;

 private:
  Way find_way(const Slot& slot, TalkingPair pair, const std::vector<NodeId>& routers_before) const;

  const Network& network_;
  std::map<TalkingPair, Way> ways_;
  std::vector<TalkingPair> added_;
  uint32_t slot_number_ = UINT32_MAX;
};

// About the longest that a packet is in the sky.
inline constexpr Nanos kLongestFlight = std::chrono::milliseconds{200};

}  // namespace skein
