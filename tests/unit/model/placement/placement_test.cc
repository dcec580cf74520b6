#include "model/placement/placement.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/errors.hh"
#include "model/placement/endpoint_placement.hh"
#include "model/placement/slabs.hh"
#include "model/scenario/load.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {
namespace {

using testing::ElementsAre;

TEST(Slabs, FollowTheWeightAndStayContiguous) {
  EXPECT_THAT(cut_slabs(std::vector<double>{9, 1, 1, 1, 6, 4, 5}, 3), ElementsAre(0, 1, 1, 1, 1, 2, 2));
  EXPECT_THAT(cut_slabs(std::vector<double>(4), 2), ElementsAre(0, 0, 1, 1));
  EXPECT_THAT(cut_slabs(std::vector<double>(4), 2, std::vector<uint32_t>{3, 1, 1, 1}),
              ElementsAre(0, 1, 1, 1));
  EXPECT_THAT(cut_slabs({}, 2), ElementsAre());
}

// The polar shell's planes meet at the poles.
TEST(Slabs, CutNoShortLinkAndStayNearlyEven) {
  const Network network{scenario_from_toml(R"(
    shells = [{name = "s", altitude = "550 km", inclination = 87, planes = 72, per_plane = 22, phasing = 1}])")};
  Epoch epoch;
  EpochBuilder{network, {.routes = false}}.build_next(epoch);
  const std::vector<uint8_t> slab_of = slabs_in(*epoch.slot, HostId{0}, std::vector<double>(1584, 1), 4);
  uint32_t shortest_ns = UINT32_MAX, shortest_cut_ns = UINT32_MAX;
  for (size_t at = 0; at < epoch.delay_ns.size(); ++at) {
    const Link& link = epoch.slot->links[at];
    uint32_t& least =
        slab_of[index_of(link.from)] == slab_of[index_of(link.to)] ? shortest_ns : shortest_cut_ns;
    least = std::min(least, epoch.delay_ns[at]);
  }
  EXPECT_LT(shortest_ns, 300'000U);
  EXPECT_GT(shortest_cut_ns, 990'000U);
  for (uint8_t slab = 0; slab < 4; ++slab)
    EXPECT_NEAR(static_cast<double>(std::ranges::count(slab_of, slab)), 396, 130);
}

TEST(Placement, GivesASlowHostOnlyItsOwnEndpointsAndARestingOneNoSatellites) {
  const Network network{scenario_from_toml(R"(
    shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 6, per_plane = 5}]
    endpoints = [{name = "a", lat = 0, lon = 0, host = "x"}, {name = "b", lat = 0, lon = 0}, {name = "c", lat = 0, lon = 0}])")};
  const std::vector<HostPower> powers{{.is_slow = true, .rests = true}, {.is_slow = true}, {}};
  const Placement placement =
      place(network, Demand{network}, std::vector<std::string>{"x", "y", "z"}, powers);
  EXPECT_THAT(placement.host_of_endpoint, ElementsAre(HostId{0}, HostId{2}, HostId{2}));
  EXPECT_EQ(std::ranges::count(placement.host_of_satellite, HostId{1}), 15);
  EXPECT_EQ(std::ranges::count(placement.host_of_satellite, HostId{2}), 15);
}

TEST(Placement, GivesHostsWholePlanesAndHonoursAnEndpointsHost) {
  const Network network{scenario_from_toml(R"(
    shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 6, per_plane = 5}]
    endpoints = [{name = "a", lat = 0, lon = 0, host = "z"}, {name = "b", lat = 0, lon = 0}, {name = "c", lat = 0, lon = 0}])")};
  const Demand demand{network};
  const Placement placement = place(network, demand, std::vector<std::string>{"x", "y", "z"});
  for (uint32_t satellite = 0; satellite < 30; ++satellite) {
    EXPECT_EQ(index_of(placement.host_of_satellite[satellite]), satellite / 10);
  }
  EXPECT_THAT(placement.host_of_endpoint, ElementsAre(HostId{2}, HostId{0}, HostId{1}));
  EXPECT_THROW(place(network, demand, std::vector<std::string>{"x", "y"}), InputError);
}

std::vector<HostId> hosts_of_six_endpoints(std::string_view apps) {
  const Scenario scenario = scenario_from_toml(std::string{apps} + R"(
    shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 6, per_plane = 5}]
    endpoints = [{name = "a", lat = 0, lon = 0}, {name = "b", lat = 0, lon = 0}, {name = "c", lat = 0, lon = 0},
                 {name = "d", lat = 0, lon = 0}, {name = "e", lat = 0, lon = 0}, {name = "f", lat = 0, lon = 0}])");
  return place_endpoints(scenario, std::vector<std::string>{"x", "y", "z"});
}

TEST(Placement, PutsAnEndpointWithOneThatItsCommandNames) {
  constexpr HostId kX{0}, kY{1}, kZ{2};
  EXPECT_THAT(hosts_of_six_endpoints(R"(apps = [{on = "a", command = "ping -c 3 b"},
                                                {on = "f", command = "curl http://c:80/bed"}])"),
              ElementsAre(kX, kX, kY, kZ, kZ, kY));
  EXPECT_THAT(hosts_of_six_endpoints(R"(apps = [{on = ["b", "c"], command = "serve a"},
                                                {on = "f", command = "ping a"}])"),
              ElementsAre(kX, kY, kZ, kY, kZ, kX));
  // One server's clients must not all land on its host.
  EXPECT_THAT(hosts_of_six_endpoints(R"(apps = [{on = ["b", "c", "d", "e", "f"], command = "ping a"}])"),
              ElementsAre(kX, kX, kY, kZ, kY, kZ));
}

}  // namespace
}  // namespace skein
