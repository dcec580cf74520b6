#pragma once

#include <optional>
#include <vector>

#include "model/topology/network.hh"
#include "model/topology/slot.hh"

namespace skein {

// Where one slot's routes take a packet.
struct RouteWalk {
  enum class End : uint8_t { kArrived, kNoRoute, kDeadNextHop, kLoop };

  std::vector<NodeId> routers;  // In a loop, the last is there twice.
  std::vector<uint32_t> links;  // Between those.
  End end = End::kArrived;
};

// For a packet that starts at the router `first`. Without a key it takes each fork's greatest share.
RouteWalk walk_route(const Network& network, const Slot& slot, NodeId first, NodeId to,
                     std::optional<SplitKey> key = {});

// Whether the routes bring that packet back to `router`.
bool is_on_loop(const Network& network, const Slot& slot, NodeId router, NodeId to, SplitKey key);

}  // namespace skein
