#pragma once

#include "model/routing/course.hh"
#include "model/topology/slot.hh"

namespace skein {

[[gnu::always_inline]] inline void prefetch_port(const Slot& slot, NodeId router, uint32_t column) {
  __builtin_prefetch(slot.routes.view().entry(router, column));
}

// The link that a router sends on towards a column, or kNoSuchLink if there is none or the packet has
// arrived.
inline uint32_t next_link(const Slot& slot, NodeId router, uint32_t column) {
  const uint8_t port = slot.routes.port(router, column);
  return port >= RouteTable::kHere ? kNoSuchLink : slot.first_link[index_of(router)] + port;
}

// The far end of that link, or kNoNode.
inline NodeId next_router(const Slot& slot, NodeId router, uint32_t column) {
  const uint32_t link = next_link(slot, router, column);
  return link == kNoSuchLink ? kNoNode : slot.links[link].to;
}

// The same for one packet: see RouteTable::port().
template <typename Key>
[[gnu::always_inline]] inline NodeId next_router(const Slot& slot, NodeId router, uint32_t column,
                                                 const Key& key) {
  const uint8_t port = slot.routes.port(router, column, key);
  return port >= RouteTable::kHere ? kNoNode : slot.links[slot.first_link[index_of(router)] + port].to;
}

}  // namespace skein
