#include "model/placement/cut_choice.hh"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "model/placement/placement.hh"
#include "model/scenario/load.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

// Six satellites with the same work, of which five are in a chain with these delays.
std::vector<int> shares_of_a_chain(Nanos delay, size_t hosts, double busy) {
  PlaneSurvey survey{.plane_of = {0, 1, 2, 3, 4, 5}, .work = {std::vector<double>(6, 1)}};
  for (uint32_t satellite = 0; satellite < 4; ++satellite)
    survey.neighbours.push_back({satellite, satellite + 1, delay});
  std::vector<int> counts(hosts);
  for (const HostId host : choose_cut(survey, std::vector<double>(hosts, 1), {busy, 1500us}).host_of)
    ++counts[index_of(host)];
  return counts;
}

TEST(CutChoice, GivesEveryHostSatellitesIfAskedHoweverShortTheLinks) {
  PlaneSurvey survey{.plane_of = {0, 1, 2, 3}, .work = {std::vector<double>(4, 1)}};
  for (uint32_t satellite = 0; satellite < 3; ++satellite)
    survey.neighbours.push_back({satellite, satellite + 1, 200us});
  const auto on_first_host = [&](bool uses_every_host) {
    const Strain strain{.trip = 1500us, .uses_every_host = uses_every_host};
    return std::ranges::count(choose_cut(survey, std::vector<double>(2, 1), strain).host_of, HostId{0});
  };
  EXPECT_EQ(on_first_host(false) % 4, 0);
  EXPECT_EQ(on_first_host(true), 2);
}

TEST(CutChoice, CutsAShortLinkOnlyToSpareAHostThatCouldNotCope) {
  EXPECT_THAT(shares_of_a_chain(2ms, 2, 0.47), UnorderedElementsAre(5, 1));
  EXPECT_THAT(shares_of_a_chain(2ms, 2, 0.58), ElementsAre(3, 3));
  EXPECT_THAT(shares_of_a_chain(200us, 2, 5), UnorderedElementsAre(5, 1));
}

TEST(CutChoice, LeavesAHostOutOnlyIfTheHostsCouldNotKeepPaceWithIt) {
  EXPECT_THAT(shares_of_a_chain(2ms, 3, 0), ElementsAre(2, 2, 2));
  EXPECT_THAT(shares_of_a_chain(200us, 3, 0), UnorderedElementsAre(5, 1, 0));
  EXPECT_THAT(shares_of_a_chain(1ms, 3, 2), ElementsAre(2, 2, 2));
}

TEST(CutChoice, GivesUpAFifthOfTheBalanceForThriceTheLookaheadButNotHalf) {
  // A shell of close planes, and twenty lone ones for each other host.
  const auto lookahead_for = [](uint32_t planes, size_t hosts) {
    PlaneSurvey survey{.plane_of = std::vector<uint32_t>(planes + 20 * (hosts - 1))};
    std::iota(survey.plane_of.begin(), survey.plane_of.end(), 0);
    survey.work = {std::vector<double>(survey.plane_of.size(), 1)};
    for (uint32_t plane = 1; plane < planes; ++plane) survey.neighbours.push_back({plane - 1, plane, 1600us});
    return lookahead_of(survey, choose_cut(survey, std::vector<double>(hosts, 1), {4, 1500us}).host_of);
  };
  EXPECT_EQ(lookahead_for(26, 4), kThroughGateway);
  EXPECT_EQ(lookahead_for(60, 4), 1600us);
}

// A placement, beside the links of every epoch of its run.
struct Placed {
  Placed(std::string_view sky, unsigned hosts, bool has_network = false, unsigned workers = 4)
      : network(scenario_from_toml(fmt::format(R"({}
          terminals = [{{name = "users", lat_range = [-60, 60], count = 500}}]
          traffic = [{{from = "users", to = "users", rate = "1 Gbit/s", size = "100 B"}}])",
                                               sky))),
        placement(place(network, Demand{network}, std::vector<std::string>(hosts, "h"),
                        std::vector<HostPower>(hosts, {.workers = workers, .has_network = has_network}))) {
    const std::vector<HostId>& host_of = placement.host_of_satellite;
    hosts_used = std::set(host_of.begin(), host_of.end()).size();
    EpochBuilder builder{network, {.routes = false}};
    for (Epoch epoch; epoch.end < RunTime{network.scenario().duration};) {
      builder.build_next(epoch);
      for (size_t at = 0; at < epoch.delay_ns.size(); ++at) {
        const Link& link = epoch.slot->links[at];
        Nanos& least = host_of[index_of(link.from)] == host_of[index_of(link.to)] ? shortest : shortest_cut;
        least = std::min(least, Nanos{epoch.delay_ns[at]});
      }
    }
  }

  Network network;
  Placement placement;
  size_t hosts_used = 0;
  Nanos shortest = 1s, shortest_cut = 1s;
};

// The polar planes pass within 0.3 ms of each other.
TEST(Placement, CutsNoShortLinkInAnyEpoch) {
  const Placed placed{R"(
    duration = "30 s"
    time = {dilation = 20}
    shells = [{name = "a", altitude = "550 km", inclination = 53, planes = 12, per_plane = 20},
              {name = "polar", altitude = "560 km", inclination = 89, planes = 18, per_plane = 30, pattern = "star"},
              {name = "b", altitude = "540 km", inclination = 43, planes = 12, per_plane = 20}])",
                      4, /*has_network=*/false, /*workers=*/1};
  EXPECT_EQ(placed.hosts_used, 4U);
  EXPECT_LT(placed.shortest, 300us);
  EXPECT_GE(placed.shortest_cut, 3ms);
}

// 72 planes of 22, whose links along a plane are 6.6 ms.
std::string polar_shell(std::string_view more, int dilation) {
  return fmt::format(R"(
    duration = "3 s"
    time = {{dilation = {}}}
    handover = {{slot = "100 s"}}
    shells = [{{name = "s", altitude = "550 km", inclination = 87, planes = 72, per_plane = 22, {}}}])",
                     dilation, more);
}

TEST(Placement, CutsAcrossThePlanesOfAShellWhereTheyComeClose) {
  for (const char* const more : {"phasing = 0", "phasing = 1, pattern = 'star'"}) {
    for (const unsigned hosts : {2, 8}) {
      const Placed placed{polar_shell(more, 1000), hosts};
      EXPECT_EQ(placed.hosts_used, hosts);
      EXPECT_LT(placed.shortest, 500us);
      EXPECT_GT(placed.shortest_cut, 6ms);
    }
  }
}

TEST(Placement, KeepsPlanesWholeIfTheyAreTwoTripsApart) {
  constexpr std::string_view kSky = R"(
    duration = "3 s"
    shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 72, per_plane = 22, phasing = 11}])";
  const Placed on_one_machine{kSky, 2}, on_two{kSky, 2, true};
  const std::vector<HostId>& host_of = on_one_machine.placement.host_of_satellite;
  for (size_t satellite = 0; satellite < host_of.size(); ++satellite)
    ASSERT_EQ(host_of[satellite], host_of[satellite / 22 * 22]);
  EXPECT_EQ(on_one_machine.hosts_used, 2U);
  EXPECT_LT(on_one_machine.shortest_cut, 2500us);
  EXPECT_GT(on_two.shortest_cut, 6ms);
}

// With this phasing the links between planes make one spiral through the whole shell.
TEST(Placement, BreaksASpiralWhereItIsFarFromThePoles) {
  const Placed placed{polar_shell("phasing = 1", 10), 4};
  EXPECT_EQ(placed.hosts_used, 4U);
  EXPECT_LT(placed.shortest, 300us);
  EXPECT_GT(placed.shortest_cut, 1500us);
}

TEST(Placement, GivesOneHostASpiralThatAllPassesThePoles) {
  const Placed placed{polar_shell("phasing = 1", 1000), 2};
  EXPECT_EQ(placed.hosts_used, 1U);
  EXPECT_THAT(placed.placement.shares, UnorderedElementsAre(1, 0.5));
}

}  // namespace
}  // namespace skein
