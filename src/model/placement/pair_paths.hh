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

// A pair that has been seen, and the most that it has sent.
struct PairRate {
  TalkingPair pair;
  float bps = 0;
};

// The buckets that the packets of some pairs may pass, numbered as by bucket_of_link().
class PairPaths {
 public:
  struct Way {
    std::vector<NodeId> routers;    // On its routes in this slot.
    std::vector<uint32_t> buckets;  // Those routes', and then the detours'. None is there twice.
    size_t without_detours = 0;
    std::vector<std::vector<uint32_t>> walks;  // The links of each route in order, and then each detour's.
    size_t walks_without_detours = 0;
    bool is_listed = false;
    float seen_bps = 0;
    RunTime guessed_until{};  // Until then, too little of it has been seen to go by.
  };

  explicit PairPaths(const Network& network) : network_(network) {}

  // With any of these, it has a way from the next update() on.
  void list(TalkingPair pair) { add(pair).is_listed = true; }
  void expect(TalkingPair pair) { add(pair).guessed_until = kNever; }
  void see(PairRate seen, RunTime now);
  // Epochs come in order. Early in a slot, the packets that were on the last slot's routes go on from
  // wherever they are: those are the detours.
  void update(const Epoch& epoch);

  const std::map<TalkingPair, Way>& ways() const { return ways_; }
  // Those of all ways, each once.
  const std::vector<uint32_t>& buckets() const { return buckets_; }
  // For each bucket, the rate that it must spare for the pairs. A listed one may fill its sender's link
  // at any time, or its receiver's if the sender is a server. Any may send as much again as it has been seen
  // to. Of the expected ones that have yet to be measured, one at a time may fill such a link.
  std::vector<float> most_bps(const Epoch& epoch) const;

 private:
  Way& add(TalkingPair pair);
  void find_way(const Slot& slot, TalkingPair pair, Way& way) const;
  void list_buckets(const Slot& slot);

  const Network& network_;
  std::map<TalkingPair, Way> ways_;
  std::vector<TalkingPair> added_;
  std::vector<uint32_t> buckets_;
  uint32_t slot_number_ = UINT32_MAX;
};

// About the longest that a packet is in the sky.
inline constexpr Nanos kLongestFlight = std::chrono::milliseconds{200};

}  // namespace skein
