#pragma once

#include <functional>
#include <limits>
#include <vector>

#include "base/ids.hh"

// What a user says about routes, in a file or through a controller. A row holds from its epoch until a later
// one replaces it, whether or not its link exists meanwhile.
namespace skein {

// The cost of one direction of the link between two routers.
struct LinkWeight {
  static constexpr float kLeast = 0.001F, kMost = 1e6F;
  static constexpr float kUsual = 0;  // Gives the link its metric's weight again.
  static constexpr float kClosed = std::numeric_limits<float>::infinity();  // No shortest path takes it.

  NodeId from{}, to{};
  float weight = kUsual;

  uint64_t key() const { return uint64_t{index_of(from)} << 32 | index_of(to); }
  bool operator==(const LinkWeight&) const = default;
};

// Where a router sends the packets for one destination. The rows of one RouteRows that have the same `node`
// and `destination` split those packets in proportion to their shares, and replace all earlier such rows.
struct NextHop {
  // In place of `next`: the shortest path holds again, or there is no route.
  static constexpr NodeId kShortest{UINT32_MAX - 1}, kNowhere = kNoNode;

  NodeId node{};
  // A satellite stands for the terminals that it serves too, and a gateway for the servers behind it. An
  // endpoint's own rows win over those. It is no synthetic terminal.
  NodeId destination{};
  NodeId next{};  // A router, or the destination itself.
  float share = 1;

  uint64_t key() const { return uint64_t{index_of(node)} << 32 | index_of(destination); }
  // Whether it takes every packet, whatever the others of its key say: `next` is kShortest or an endpoint.
  bool stands_alone(uint32_t routers) const { return index_of(next) >= routers && next != kNowhere; }
  bool operator==(const NextHop&) const = default;
};

// The rows that start to hold in one epoch, in any order. Of two weights for one link, the later wins.
struct RouteRows {
  std::vector<LinkWeight> weights;
  std::vector<NextHop> next_hops;
};

// Called once, on the thread that builds epochs, shortly before the rows hold. So a replay need not have all
// of a run's rows in memory.
using FetchRouteRows = std::function<RouteRows()>;

}  // namespace skein
