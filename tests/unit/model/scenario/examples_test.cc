#include <cmath>
#include <numbers>

#include "model/orbit/constellation.hh"
#include "model/scenario/presets.hh"
#include "model/scenario/support.hh"
#include "support/source_folder.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(Examples, AllLoadAndResolve) {
  size_t examples = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator{source_folder() + "/examples"}) {
    if (entry.path().extension() != ".toml") continue;
    const LoadedScenario loaded = load_scenario(entry.path());
    EXPECT_EQ(fingerprint(load_bundle(loaded.bundle)), fingerprint(loaded.scenario)) << entry.path();
    EXPECT_THAT(loaded.scenario.warnings, testing::IsEmpty()) << entry.path();
    ++examples;
  }
  EXPECT_GE(examples, 3);
}

TEST(Examples, HalyardHasAllItsParts) {
  const Scenario scenario = load_scenario(source_folder() + "/examples/halyard/halyard.toml").scenario;
  EXPECT_EQ(scenario.gateways.size(), 300);
  EXPECT_EQ(scenario.endpoints.size(), 41);
  EXPECT_EQ(scenario.apps.size(), 42);
  EXPECT_EQ(scenario.apps[0].name, "sydney-0");
  EXPECT_EQ(scenario.terminal_groups[0].count, 419'960);
  EXPECT_EQ(scenario.terminal_groups[0].places.size(), 7334);
}

TEST(Presets, ConstellationsHaveTheirPublishedSizes) {
  const std::map<std::string, uint32_t> sizes{{"starlink-gen1", 4408}, {"starlink-gen2", 10'080},
                                              {"kuiper", 3236},        {"oneweb", 588},
                                              {"telesat", 1671},       {"iridium", 66}};
  for (const auto& [name, size] : sizes) {
    const Scenario scenario = scenario_from_toml("", {{"presets=" + name}});
    const OrbitTime start = scenario.time.start;
    EXPECT_EQ(Constellation(scenario.shells, scenario.earth, start, start).size(), size) << name;
  }
}

TEST(Presets, IridiumsPlanesLeaveASeamOf22Degrees) {
  const auto node_longitudes = [](const Overrides& overrides) {
    const Scenario scenario = scenario_from_toml("presets = 'iridium'", overrides);
    const OrbitTime start = scenario.time.start;
    const Constellation sky(scenario.shells, scenario.earth, start, start);
    std::vector<Vec3> at(sky.size());
    sky.positions(start, at);
    std::vector<double> longitudes;
    for (size_t first = 0; first < at.size(); first += 11) {
      const Vec3 a = at[first], b = at[first + 1];
      longitudes.push_back(std::atan2(a.y * b.z - a.z * b.y, a.x * b.z - a.z * b.x) * 180 / std::numbers::pi);
    }
    return longitudes;
  };
  EXPECT_THAT(node_longitudes({}),
              testing::Pointwise(testing::DoubleNear(1e-6), {0.0, 31.6, 63.2, 94.8, 126.4, 158.0}));
  EXPECT_NEAR(node_longitudes({{"shells.iridium.pattern=delta"}})[1], 60, 1e-6);
}

TEST(Presets, IridiumCoversTheEquatorAsWellAsTheRealOne) {
  const Scenario scenario = scenario_from_toml("presets = 'iridium'");
  const OrbitTime start = scenario.time.start;
  const Constellation sky(scenario.shells, scenario.earth, start, start);
  constexpr double kRadians = std::numbers::pi / 180;
  std::vector<Vec3> satellites(sky.size());
  double lowest_sine = 1;
  for (auto time = 0s; time < 600s; time += 2s) {
    sky.positions(start + time, satellites);
    for (int tenths = 0; tenths < 3600; ++tenths) {
      const Vec3 up{std::cos(tenths * kRadians / 10), std::sin(tenths * kRadians / 10), 0};
      double highest_sine = -1;
      for (const Vec3 satellite : satellites) {
        const Vec3 line = satellite - up * equator_radius_m(scenario.earth);
        highest_sine = std::max(highest_sine, dot(line, up) / std::sqrt(dot(line, line)));
      }
      lowest_sine = std::min(lowest_sine, highest_sine);
    }
  }
  // The same scan of the real satellites, by their elements of 27 April 2026, gives 8.07 degrees.
  EXPECT_GE(std::asin(lowest_sine) / kRadians, 8.07);
}

TEST(Presets, ListsAreJoinedInOrderAndLaterSettingsWin) {
  const Scenario scenario = load_with_shell(R"(presets = ["iridium", "kuiper"]
                                               endpoints = [{ name = "a", lat = 0, lon = 0 }])");
  ASSERT_EQ(scenario.shells.size(), 5);
  EXPECT_EQ(scenario.shells[0].name, "iridium");
  EXPECT_EQ(scenario.shells[1].name, "kuiper-630");
  EXPECT_EQ(scenario.shells[4].name, "s");
  EXPECT_EQ(scenario.endpoints[0].settings.reach.min_elevation_deg, 35);
  EXPECT_EQ(scenario.gateway.reach.min_elevation_deg, 8.2);
}

TEST(Presets, TheScenarioWinsEvenThroughAnotherKey) {
  const Scenario scenario = load_with_shell(R"(presets = ["starlink-gen1", "starlink"]
                                               terminal = { queue = "30 ms", max_range = "1000 km" }
                                               handover.outage = 0
                                               endpoints = [{ name = "a", lat = 0, lon = 0 }])");
  const TerminalSettings& settings = scenario.endpoints[0].settings;
  EXPECT_EQ(settings.up.queue.amount, 30'000'000);
  EXPECT_EQ(settings.down.queue.amount, 30'000'000);
  EXPECT_EQ(settings.reach.max_range_m, 1e6);
  EXPECT_EQ(settings.access_delay, 6ms);
  EXPECT_EQ(scenario.handover.outage_max, 0ms);
}

TEST(Presets, ARateDelayOrLossThatIsGivenAloneIsSteady) {
  const auto settings = [](std::string_view keys, std::string_view own) {
    return load_with_shell(fmt::format("presets = 'starlink'\nterminal = {{ {} }}\nendpoints = [{{ name = "
                                       "'a', city = 'Rome'{} }}]",
                                       keys, own))
        .endpoints[0]
        .settings;
  };
  constexpr std::string_view kSteady =
      "up_rate = '50 Mbps', down_rate = '200 Mbps', access_delay = '6 ms', loss = 0.01";
  for (const TerminalSettings& steady : {settings(kSteady, ""), settings("", fmt::format(", {}", kSteady))}) {
    EXPECT_FALSE(steady.varies_by_slot());
    EXPECT_EQ(steady.up_noise.loss_burst + steady.down_noise.loss_burst, 0ms);
  }
  const TerminalSettings mixed = settings("up_rate = '5 Mbps'", ", up_loss = 0.01");
  EXPECT_EQ(mixed.top_rate_bps(Direction::kUp), 5e6);
  EXPECT_EQ(mixed.top_rate_bps(Direction::kDown), 200e6);
  EXPECT_EQ(mixed.up_noise.loss_burst, 0ms);
  EXPECT_GT(mixed.down_noise.loss_burst, 0ms);
  EXPECT_THAT([&] { settings("up_rate_max = '5 Mbps'", ""); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("less than up_rate")));
}

TEST(Presets, SyntheticTerminalsInheritPacketQueuesAsBytes) {
  const Scenario scenario = load_with_shell(R"(presets = "starlink"
                                               endpoints = [{ name = "a", lat = 0, lon = 0 }]
                                               terminals = [{ name = "u", count = 5, around = "preset:cities" }])");
  EXPECT_EQ(scenario.endpoints[0].settings.up.management.discipline, Discipline::kHeadDrop);
  EXPECT_EQ(scenario.endpoints[0].settings.down.queue.unit, QueueLimit::Unit::kPackets);
  const TerminalSettings& group = scenario.terminal_groups[0].settings;
  EXPECT_EQ(group.up.management.discipline, Discipline::kTailDrop);
  EXPECT_EQ(group.down.queue.unit, QueueLimit::Unit::kBytes);
  EXPECT_EQ(group.down.queue.amount, 1500 * 1500);
}

TEST(Presets, CitiesAreFoundByNameAndCountry) {
  EXPECT_NEAR(find_city("London").lat_deg, 51.5, 0.1);
  EXPECT_NEAR(find_city("london, CA").lat_deg, 43, 0.1);
  EXPECT_NEAR(find_city("London, Canada").lat_deg, 43, 0.1);
  EXPECT_EQ(find_city("São Paulo").lon_deg, find_city("sao paulo").lon_deg);
}

TEST(Presets, ACityInAnUnknownCountryIsRefusedWithItsCountries) {
  EXPECT_THAT([] { find_city("Portland, United States"); },
              testing::ThrowsMessage<InputError>(testing::EndsWith(
                  R"(write "Portland, United States of America" or "Portland, Australia")")));
}

}  // namespace
}  // namespace skein
