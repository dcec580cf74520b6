#include "model/routing/nearest_gateways.hh"

#include "model/routing/ground_routes.hh"

namespace skein {

// A gateway that is known to be down has no links, so no satellite finds it.
void find_nearest_gateways(const Network& network, Slot& slot) {
  slot.nearest_gateways.clear();
  for (const std::vector<uint32_t>& gateways : network.scenario().gateway_sets) {
    GroundRoutes routes;
    for (const uint32_t gateway : gateways) routes.fibres.push_back({gateway});
    find_ground_routes(network, slot.weighted_links(), routes);
    std::ranges::replace(routes.last_gateway, kNoNode, network.gateway_node(gateways.front()));
    slot.nearest_gateways.push_back(std::move(routes.last_gateway));
  }
}

}  // namespace skein
