#include "dataplane/engine/oracle.hh"
#include "dataplane/engine/reference_model.hh"
#include "dataplane/engine/scripted_edge.hh"
#include "support/random_routing.hh"

namespace skein {
namespace {

// Its slots are short and its links slow, so that packets meet new routes on their way and in queues.
std::string scenario_to_steer(Random& random) {
  std::string toml = fmt::format("seed = {}\n", random.below(1000));
  toml += fmt::format("time = {{ epoch = '20 ms', dilation = {} }}\n", pick(random, {0, 250, 500}));
  toml += fmt::format("handover = {{ slot = '40 s', in_flight = '{}' }}\n",
                      pick(random, {"forward", "forward", "drop"}));
  toml += fmt::format("gateway.relay = {}\n", pick(random, {true, true, false}));
  for (const char* table : {"satellite", "isl", "gateway"})
    toml += fmt::format("{}.discipline = '{}'\n", table,
                        pick(random, {"tail_drop", "tail_drop", "tail_drop", "fq_codel"}));
  toml += R"(
duration = "300 ms"
shells = [{ name = "a", altitude = "1900 km", inclination = 60, planes = 7, per_plane = 9, phasing = 1 }]
satellite.rate = "20 Mbit/s"
isl.rate = "3 Mbit/s"
gateway.rate = "3 Mbit/s"
gateway.antennas = 3
gateway.min_elevation = 5
terminal.min_elevation = 5
pops = [{ name = "wide", lat = 30, lon = 0, radius = "20000 km" }, { name = "narrow", lat = 0, lon = 80, gateways = ["g0", "g2", "g5"] }]
endpoints = [
  { name = "e0", lat = 40, lon = 0 }, { name = "e1", lat = 40, lon = 1 }, { name = "e2", lat = -30, lon = 120 },
  { name = "near", gateway = "g0" }, { name = "far", gateway = "g5", ground_delay = "4 ms" },
  { name = "p0", pop = "wide" }, { name = "p1", pop = "narrow" }, { name = "p2", pop = "narrow" },
  { name = "aloft", satellite = "a/2/2" },
  { name = "home", lat = 20, lon = 50, links = [{ name = "dish" }, { name = "lte", ground = true, delay = "5 ms", rate = "9 Mbit/s" }] },
]
terminals = [{ name = "world", count = 80, lat_range = [-55, 55] }, { name = "surfers", count = 4, lat_range = [-55, 55] }]
traffic = [
  { from = "world", to = "gateway", rate = "10 Mbit/s", size = "400 B" },
  { from = "gateway", to = "world", rate = "20 Mbit/s", size = "800 B" },
  { from = "world", to = "world", rate = "10 Mbit/s", size = "400 B" },
  { from = "gateway", to = "surfers", model = "bulk" },
]
changes = [{ known = "100 ms", node = "g2", down = true, for = "80 ms" }, { known = "140 ms", node = "a/3/3", down = true }]
)";
  return toml + random_gateways(random, 6, 50);
}

class RoutingOracle : public testing::TestWithParam<int> {};

TEST_P(RoutingOracle, WeightsNextHopsSplitsAndBlackHolesEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 53)};
  const std::string toml = scenario_to_steer(random);
  const unsigned hosts = 1 + GetParam() % 4, workers = pick(random, {1, 2, 3});
  SCOPED_TRACE(fmt::format("{} hosts x {} workers\n{}", hosts, workers, toml));
  const double share_of_routes = pick(random, {0.0, 0.02, 0.06});
  const Network network{with_random_routing(scenario_from_toml(toml), random, at_ms(300), share_of_routes)};
  const std::vector<Entry> entries = random_entries(random, network);
  const ReferenceRun expected = run_reference_model(network, entries);
  ASSERT_GT(expected.totals.synthetic.delivered, 300U);

  TestCluster cluster{network, hosts, workers};
  cluster.move_at_random(network, random);
  const Totals totals = run_with_entries(cluster, network, entries);
  expect_endings(cluster, expected.endings);
  EXPECT_EQ(totals.synthetic_digest, expected.totals.synthetic_digest);
}

TEST_P(RoutingOracle, ParkedPacketsKeepToTheirSplits) {
  Random random{key_of(GetParam(), 87)};
  std::string toml = scenario_to_steer(random);
  for (const char* refused : {"  { from = \"gateway\", to = \"surfers\"", "changes = "}) {
    const size_t line = toml.find(refused);
    toml.erase(line, toml.find('\n', line) - line);
  }
  SCOPED_TRACE(toml);
  const double share_of_routes = pick(random, {0.0, 0.02, 0.06});
  compare_with_slack(with_random_routing(scenario_from_toml(toml), random, at_ms(300), share_of_routes),
                     random);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RoutingOracle, testing::Range(1, 5));

}  // namespace
}  // namespace skein
