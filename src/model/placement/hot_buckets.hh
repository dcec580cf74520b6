#pragma once

#include <memory>
#include <span>
#include <vector>

#include "model/topology/epoch.hh"
#include "model/traffic/demand.hh"

namespace skein {

// Two endpoints' nodes, in one direction.
struct TalkingPair {
  NodeId from{}, to{};

  auto operator<=>(const TalkingPair&) const = default;
};

// One epoch's. By satellite, and by link of the epoch's slot.
struct HotBuckets {
  std::vector<uint8_t> satellites, links;          // 1 if hot.
  std::vector<float> satellite_loads, link_loads;  // Forecast background, as a share of the rate.
};

// Chooses the buckets whose background the front is given, packet by packet.
class HotChooser {
 public:
  HotChooser(const Network& network, const Demand& /*demand*/) : network_(network) {}

  // Epochs come in order, from one thread at a time, with their routes. `learnt` only grows.
  std::shared_ptr<const HotBuckets> choose(const Epoch& epoch,
                                           std::span<const TalkingPair> /*learnt*/) const {
    const size_t satellites = network_.satellites(), links = epoch.slot->links.size();
    return std::make_shared<HotBuckets>(
        HotBuckets{std::vector<uint8_t>(satellites, 1), std::vector<uint8_t>(links, 1),
                   std::vector<float>(satellites), std::vector<float>(links)});
  }

 private:
  const Network& network_;
};

}  // namespace skein
