#pragma once

#include <cstdint>
#include <vector>

#include "model/topology/network.hh"

// The front's slabs have the same satellites for the whole run, so that no bucket changes hands. Satellites
// are cut into ranges, which are dealt out to a few parts, and the slabs take the parts in turn. The feed has
// a list for each part, which spares the background from knowing how many slabs there are.
namespace skein {

inline constexpr unsigned kFrontParts = 4;

// With kNoNode, for a packet that uses no bucket, it is the first.
inline uint8_t front_part_of(const Network& network, NodeId satellite) {
  constexpr unsigned kRanges = 16;
  return static_cast<uint8_t>(
      satellite == kNoNode ? 0 : index_of(satellite) * kRanges / network.satellites() % kFrontParts);
}

constexpr unsigned front_slab_of(unsigned part, unsigned slabs) { return part % slabs; }

// It takes the place of Slot::worker_of.
inline std::vector<uint8_t> cut_front(const Network& network, unsigned slabs) {
  std::vector<uint8_t> slab_of;
  for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite)
    slab_of.push_back(static_cast<uint8_t>(front_slab_of(front_part_of(network, NodeId{satellite}), slabs)));
  return slab_of;
}

}  // namespace skein
