#include <gtest/gtest.h>

#include <set>

#include "support/worlds.hh"

namespace skein {
namespace {

double distance_m(const Site& a, const Site& b) { return std::sqrt(Look{a, b.position}.range_squared); }

Scenario with_group(TerminalGroup group) {
  Scenario scenario = parse(kStarlink, R"(earth.model = "sphere")");
  scenario.terminal_groups.push_back(std::move(group));
  return scenario;
}

template <typename Test>
int count_terminals(const Network& network, Test test) {
  int count = 0;
  for (uint32_t terminal = 0; terminal < network.terminals(); ++terminal)
    count += test(network.terminal_site(terminal));
  return count;
}

TEST(Network, EveryTerminalHasItsOwnGroupWhateverTheGroupsSizes) {
  Scenario scenario = parse(kStarlink, "endpoints = [{ name = 'a', lat = 1, lon = 1 }]");
  std::vector<uint32_t> expected;
  for (const uint32_t count : {63, 1, 1, 62, 64, 200, 3, 1, 5, 47, 1}) {
    expected.resize(expected.size() + count, scenario.terminal_groups.size());
    scenario.terminal_groups.push_back({"t", TerminalGroup::Layout::kAround, count, {{{0, 0}, 1}}, 1e3});
  }
  const Network network{std::move(scenario)};
  for (uint32_t at = 0; at < expected.size(); ++at) ASSERT_EQ(network.group_of(1 + at), expected[at]) << at;
}

TEST(Network, PlacesShareTerminalsByWeightAndFillTheirCirclesEvenly) {
  const Network network{with_group(
      {"t", TerminalGroup::Layout::kAround, 4000, {{{10, 180}, 3}, {{0, 0}, 0}, {{-90, 0}, 1}}, 200e3})};
  const auto within = [&](LatLon place, double radius_m) {
    return count_terminals(network, [&](const Site& site) {
      return distance_m(site, site_at(EarthModel::kSphere, place)) <= radius_m;
    });
  };
  EXPECT_EQ(within({10, 180}, 200e3), 3000);
  EXPECT_EQ(within({-90, 0}, 200e3), 1000);
  EXPECT_NEAR(within({10, 180}, 100e3), 750, 80);
}

// Large groups are drawn in many ranges at once. None may repeat another's draws, or start at the wrong
// place.
TEST(Network, ALargeGroupHasItsSharesAndNoPlaceTwice) {
  const Network network{with_group({"t",
                                    TerminalGroup::Layout::kAround,
                                    65'536,
                                    {{{10, 0}, 2}, {{0, 0}, 0}, {{-40, 0}, 5}, {{60, 0}, 1}},
                                    200e3})};
  EXPECT_EQ(count_terminals(network, [](const Site& site) { return site.up.z < 0; }), 40'960);
  EXPECT_EQ(count_terminals(network, [](const Site& site) { return site.up.z > 0.5; }), 8192);
  std::set<double> places;
  for (uint32_t terminal = 0; terminal < network.terminals(); ++terminal)
    places.insert(network.terminal_site(terminal).position.y);
  EXPECT_EQ(places.size(), 65'536);
}

TEST(Network, ABandIsEvenByAreaAndNeighboursInNumberAreNear) {
  const Network network{with_group({"t", TerminalGroup::Layout::kBand, 10'000, {}, 0, 0, 90})};
  EXPECT_EQ(count_terminals(network, [](const Site& site) { return site.up.z >= 0; }), 10'000);
  EXPECT_NEAR(count_terminals(network, [](const Site& site) { return site.up.z > 0.5; }), 5000, 200);
  EXPECT_NEAR(count_terminals(network, [](const Site& site) { return site.up.y > 0; }), 5000, 200);
  double total_m = 0;
  for (uint32_t terminal = 1; terminal < 10'000; ++terminal)
    total_m += distance_m(network.terminal_site(terminal - 1), network.terminal_site(terminal));
  EXPECT_LT(total_m / 10'000, 400e3);
}

TEST(Network, ListedTerminalsKeepTheirWeights) {
  const Network network{with_group(
      {"t", TerminalGroup::Layout::kListed, 3, {{{50, 0}, 50}, {{10, 170}, 10}, {{30, -90}, 30}}})};
  for (uint32_t terminal = 0; terminal < 3; ++terminal) {
    EXPECT_NEAR(place_below(EarthModel::kSphere, network.terminal_site(terminal).position).lat_deg,
                network.terminal_weight(terminal), 1e-9);
  }
  EXPECT_EQ(network.name(network.terminal_node(2)), "t/2");
}

TEST(Network, PlacesFollowTheSeedAndNotOtherGroups) {
  const auto last_place = [](const Scenario& scenario) {
    const Network network{scenario};
    return network.terminal_site(network.terminals() - 1).position.x;
  };
  Scenario scenario = random_scenario(1);
  const double place = last_place(scenario);
  scenario.terminal_groups.erase(scenario.terminal_groups.begin());
  EXPECT_EQ(last_place(scenario), place);
  ++scenario.seed;
  EXPECT_NE(last_place(scenario), place);
}

TEST(Network, NearestGatewaysEqualAPlainSearch) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    const Network network{random_scenario(seed)};
    for (uint32_t terminal = 0; terminal < network.terminals(); ++terminal) {
      std::pair nearest{1e99, kNoNode};
      for (uint32_t gateway = 0; gateway < network.gateways(); ++gateway) {
        nearest =
            std::min(nearest, {distance_m(network.terminal_site(terminal), network.gateway_site(gateway)),
                               network.gateway_node(gateway)});
      }
      ASSERT_EQ(network.nearest_gateway(terminal), nearest.second) << seed;
    }
  }
}

TEST(Network, FindsEveryNodeByItsName) {
  const Network network{random_scenario(2)};
  for (uint32_t number = 0; number < network.routers() + network.endpoints(); ++number) {
    EXPECT_EQ(network.find(network.name(NodeId{number})), NodeId{number});
  }
  EXPECT_FALSE(network.find("nowhere"));
}

}  // namespace
}  // namespace skein
