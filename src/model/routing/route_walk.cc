#include "model/routing/route_walk.hh"

#include "model/routing/ground_routes.hh"

namespace skein {
namespace {

uint32_t port_on_walk(const RouteTable& routes, NodeId router, uint32_t column, std::optional<SplitKey> key) {
  const uint8_t likeliest = routes.port_anywhere(router, column);
  if (routes.forks == nullptr) return likeliest;
  const uint32_t chosen = routes.forks->choose(router, column, [&] { return key.value_or(SplitKey{}); });
  if (chosen == Forks::kAsInTable) return likeliest;
  if (key) return chosen;
  return likeliest == RouteTable::kNoRoute && chosen != RouteTable::kNoRoute ? Forks::kDead : likeliest;
}

}  // namespace

RouteWalk walk_route(const Network& network, const Slot& slot, NodeId first, NodeId to,
                     std::optional<SplitKey> key) {
  const bool may_loop = !slot.rules.next_hops().empty();
  RouteWalk walk{{first}};
  for (NodeId router = first;;) {
    const uint32_t port = port_on_walk(slot.routes, router, slot.column_of[index_of(to)], key);
    if (port == RouteTable::kNoRoute) walk.end = RouteWalk::End::kNoRoute;
    if (port == Forks::kDead) walk.end = RouteWalk::End::kDeadNextHop;
    if (port >= RouteTable::kHere) return walk;
    router = slot.links[walk.links.emplace_back(slot.first_link[index_of(router)] + port)].to;
    walk.routers.push_back(router);
    if (!network.is_satellite(router) && !is_relayed(network, slot, router, to)) return walk;
    if (may_loop && std::ranges::count(walk.routers, router) > 1) break;
  }
  walk.end = RouteWalk::End::kLoop;
  return walk;
}

bool is_on_loop(const Network& network, const Slot& slot, NodeId router, NodeId to, SplitKey key) {
  if (slot.rules.next_hops().empty()) return false;
  const RouteWalk walk = walk_route(network, slot, router, to, key);
  return walk.end == RouteWalk::End::kLoop && walk.routers.back() == router;
}

}  // namespace skein
