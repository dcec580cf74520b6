#include <gtest/gtest.h>

#include "model/routing/next_hop.hh"
#include "model/routing/sweep_graph.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

TEST(NearestGateways, NoOtherOfTheSetHasAShorterRoute) {
  size_t reached = 0;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Scenario scenario = random_scenario(seed);
    if (scenario.gateways.size() < 2) continue;
    std::vector<uint32_t>& set = scenario.gateway_sets.emplace_back();
    for (uint32_t gateway = 1; gateway < scenario.gateways.size(); gateway += 3) set.push_back(gateway);
    scenario.events.push_back({.at = at_ms(100), .names = {scenario.gateways[1].name}, .down = true});
    const Network network{scenario};
    for (const Epoch& epoch : first_epochs(network, 2)) {
      const Slot& slot = *epoch.slot;
      const auto km_between = [&](NodeId at, NodeId gateway) {
        uint64_t km = 0;
        while (at != gateway) {
          const uint32_t link = next_link(slot, at, slot.column_of[index_of(gateway)]);
          if (link == kNoSuchLink) return UINT64_MAX;
          km += slot.length_km[link];
          at = slot.links[link].to;
          if (at != gateway && !network.is_satellite(at)) km += relay_km_of(scenario.gateway);
        }
        return km;
      };
      for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite) {
        uint64_t least = UINT64_MAX;
        for (const uint32_t gateway : set)
          least = std::min(least, km_between(NodeId{satellite}, network.gateway_node(gateway)));
        const NodeId chosen = slot.nearest_gateways[0][satellite];
        ASSERT_EQ((index_of(chosen) - network.satellites()) % 3, 1U);
        ASSERT_EQ(km_between(NodeId{satellite}, chosen), least) << seed << " " << satellite;
        reached += least == UINT64_MAX ? 0 : 1;
      }
    }
  }
  EXPECT_GT(reached, 200U);
}

}  // namespace
}  // namespace skein
