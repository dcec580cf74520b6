#pragma once

#include <span>
#include <vector>

#include "base/ids.hh"
#include "base/time.hh"

namespace skein {

inline constexpr uint32_t kNoSuchLink = UINT32_MAX;

// One direction of a link between two routers.
struct Link {
  NodeId from{}, to{};
  // Its number in the slot before, or kNoSuchLink if it is new.
  uint32_t previous = kNoSuchLink;
};

// One direction of a link that has failed, but that routes still count on: see RoutingSettings::convergence.
struct LostLink {
  NodeId from{}, to{};
  uint32_t length_km = 0;
  RunTime known{};

  bool operator==(const LostLink&) const = default;
};

struct RouteMeasure {
  uint32_t scale = 1;  // The cost of a weight of 1.
  bool counts_hops = false;
};

// The links that routes are chosen among, laid out as in a Slot. A router's lost links follow its true ones.
struct WeightedLinks {
  std::span<const uint32_t> first_link;
  std::span<const Link> links;
  std::span<const uint32_t> cost, cost_back;  // Of each link, and of its other direction.
  RouteMeasure measure;

  WeightedLinks reversed() const { return {first_link, links, cost_back, cost, measure}; }
  uint32_t find(NodeId from, NodeId to) const {
    for (uint32_t link = first_link[index_of(from)]; link < first_link[index_of(from) + 1]; ++link) {
      if (links[link].to == to) return link;
    }
    return kNoSuchLink;
  }
};

// Holds those, where they are not a slot's own links and lengths.
struct RouteGraph {
  std::vector<uint32_t> first_link;
  std::vector<Link> links;
  std::vector<uint32_t> cost, cost_back;
  RouteMeasure measure;

  WeightedLinks view() const { return {first_link, links, cost, cost_back, measure}; }
};

}  // namespace skein
