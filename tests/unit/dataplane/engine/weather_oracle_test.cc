#include "dataplane/engine/oracle.hh"
#include "dataplane/engine/reference_model.hh"
#include "dataplane/engine/scripted_edge.hh"

namespace skein {
namespace {

// Fast-moving and overloaded. The endpoints "home" and "next" share a cell with "town".
std::string weather_world(Random& random) {
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  std::string toml = fmt::format("seed = {}\n", random.below(1000));
  toml += R"(
duration = "600 ms"
shells = [{ name = "a", altitude = "1400 km", inclination = 60, planes = 12, per_plane = 12, phasing = 1 }]
satellite = { rate = "30 Mbit/s" }
isl = { rate = "10 Mbit/s" }
gateway = { rate = "6 Mbit/s", antennas = 3, min_elevation = 5 }
terminals = [{ name = "world", count = 60, lat_range = [-60, 60] },
             { name = "town", count = 8, lat = 40, lon = 10, radius = "50 km" }]
traffic = [{ from = ["world", "town"], to = "gateway", rate = "12 Mbit/s", size = "300 B", zipf = 0.8 },
           { from = "gateway", to = ["world", "town"], rate = "25 Mbit/s", size = "700 B", zipf = 1 }]
)";
  toml += fmt::format("time = {{ epoch = '20 ms', dilation = {} }}\n", pick(random, {20, 200, 1000}));
  toml += fmt::format("[handover]\nslot = '40 s'\npolicy = '{}'\n", text({"highest", "sticky", "spread"}));
  toml += text({"", "outage = '9 ms'\n", "outage = '9 ms'\nduring_outage = 'hold'\n"});
  toml += "[terminal]\nup_rate = '1 Mbit/s'\ndown_rate = '2 Mbit/s'\nmin_elevation = 10\n";
  toml += text({"", "rate_at_min_elevation = '40 %'\n"});
  toml += text({"", "down_rate_max = '5 Mbit/s'\n"});
  toml += text({"", "", "burst = '3 kB'\n"});
  toml += text({"", "access_jitter = '2 ms'\nloss = '2 %'\n"});
  toml += fmt::format("queue = '{}'\n", text({"20 ms", "150 ms", "6 kB"}));
  toml += random_gateways(random, 6, 50);
  return toml + R"(
[[endpoints]]
name = "home"
lat = 40
lon = 10
[[endpoints]]
name = "next"
lat = 40.5
lon = 10
[[endpoints]]
name = "alone"
lat = -20
lon = 30
discipline = "head_drop"
[[endpoints]]
name = "plane"
track = "track.csv"
[[endpoints]]
name = "server"
gateway = "g0"
[[cells]]
members = ["home", "next", "town"]
up_rate = "2 Mbit/s"
down_rate = "3 Mbit/s"
[[changes]]
known = "240 ms"
by = "the loss of h"
satellites = ["a/1/1", "a/1/2", "a/2/1", "a/11/1", "a/11/2"]
until = "280 ms"
)";
}

class WeatherOracle : public testing::TestWithParam<int> {
 protected:
  // Returns the real packets' endings.
  std::vector<Ending> compare(const std::string& toml, const Overrides& overrides) {
    const unsigned hosts = 1 + GetParam() % 4, workers = pick(random_, {1, 2, 4});
    SCOPED_TRACE(
        fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
    files_["scenario.toml"] = toml;
    const Network network{resolve_bundle(files_, overrides).scenario};
    const std::vector<Entry> entries = random_entries(random_, network);
    const ReferenceRun expected = run_reference_model(network, entries);
    EXPECT_GT(expected.totals.synthetic.delivered, 200U);

    TestCluster cluster{network, hosts, workers};
    cluster.move_at_random(network, random_);
    const Totals totals = run_with_entries(cluster, network, entries);
    expect_endings(cluster, expected.endings);
    EXPECT_EQ(totals.synthetic.no_link, expected.totals.synthetic.no_link);
    EXPECT_EQ(totals.synthetic_digest, expected.totals.synthetic_digest);
    return expected.endings;
  }

  Random random_{key_of(GetParam(), 71)};
  ScenarioBundle files_{
      {"track.csv", "time_s,lat,lon,altitude_km\n0,40,6.4,0\n80,40,8,90\n200,40,11,90\n600,36,20,3\n"}};
};

TEST_P(WeatherOracle, ObstructedLinksEndAsInThePlainModel) {
  const std::string toml = weather_world(random_) +
                           "[[changes]]\nknown = '100 ms'\ngroup = 'world'\nrate = '300 kbit/s'\n"
                           "[[changes]]\nknown = '200 ms'\nnode = 'plane'\nrate = '200 kbit/s'\n";
  const uint32_t side = random_.below(30);
  std::vector<std::string> sectors{"{ azimuth = [200, 20], elevation = [30, 45] }"};
  for (uint32_t from = side; from < 330; from += 60)
    sectors.push_back(fmt::format("{{ azimuth = [{}, {}] }}", from, from + 25));
  const std::vector<Ending> endings =
      compare(toml, {{fmt::format("terminal.obstructions=[{}]", fmt::join(sectors, ", "))}});
  EXPECT_GT(std::ranges::count(endings, Detail::kObstructed, &Ending::detail), 0);
}

// On every kind of subject, planned or unforeseen, and often during each other's ramps.
std::string random_fades(Random& random) {
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  std::string toml;
  const auto add = [&](std::string_view subject, std::initializer_list<const char*> changes) {
    for (const int at_ms : {40, 140, 300}) {
      if (random.below(3) == 0) continue;
      toml += text({"[[events]]\nat", "[[events]]\nat", "[[changes]]\nknown"});
      toml += fmt::format(" = '{} ms'\n{}\n{}\n", at_ms, subject, text(changes));
      toml += text({"", "ramp = '70 ms'\n", "ramp = '300 ms'\n"});
      if (random.below(3) == 0) toml += fmt::format("until = '{} ms'\n", at_ms + pick(random, {100, 160}));
    }
  };
  for (const char* subject :
       {"group = 'world'", "region = { lat = 40, lon = 10, radius = '200 km' }",
        "region = { lat = 0, lon = 20, radius = '6000 km' }", "node = 'home'", "node = 'alone'"}) {
    add(subject, {"rate = '15 %'", "down_rate = '250 %'", "up_rate = '300 kbit/s'\ndown_rate = '50 %'",
                  "rain = '60 mm/h'", "rain = '3 mm/h'\ndelay = '9 ms'", "rain = 0\ndelay = 0"});
  }
  for (const char* subject : {"node = 'g0'", "node = 'g1'", "node = 'a/1/1'", "link = ['a/0/1', 'a/0/2']"})
    add(subject, {"rate = '10 %'", "rate = '100 %'", "rate = '2 Mbit/s'"});
  return toml;
}

TEST_P(WeatherOracle, SharesRampsRainAndScaledLinksEndAsInThePlainModel) {
  files_["shares.csv"] =
      "time_ms,up (%),down (%)\n0,,100\n33,20,0\n71,150,40\n290,0,90\n333,60,10\n500,100,100\n";
  files_["rates.csv"] = "time_ms,rate_kbps\n0,900\n55,0\n170,300\n410,4000\n";
  std::string toml = weather_world(random_);
  toml += random_fades(random_);
  compare(toml, {{pick(random_, {"endpoints.home.trace=shares.csv", "endpoints.home.trace=rates.csv"}),
                  pick(random_, {"endpoints.alone.trace=shares.csv", "endpoints.alone.trace=rates.csv"}),
                  "endpoints.plane.trace=shares.csv", "endpoints.home.trace_end=hold",
                  "endpoints.alone.trace_end=hold", "endpoints.plane.trace_end=hold"}});
}

TEST_P(WeatherOracle, AMovingMemberOfACellEndsAsInThePlainModel) {
  const std::string toml =
      weather_world(random_) + "[[changes]]\nknown = '200 ms'\nfor = '60 ms'\nnode = 'plane'\ndown = true\n";
  compare(toml, {{GetParam() % 2 == 0 ? "cells.0.members=['plane', 'home', 'town']"
                                      : "cells.0.members=['town', 'plane']"}});
}

INSTANTIATE_TEST_SUITE_P(Seeds, WeatherOracle, testing::Values(0, 2, 8, 29));

}  // namespace
}  // namespace skein
