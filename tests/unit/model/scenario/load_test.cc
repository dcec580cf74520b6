#include "model/scenario/support.hh"
#include "support/source_folder.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

Scenario load_full(const Overrides& overrides = {}) {
  return resolve_bundle(full_scenario(), overrides).scenario;
}

TEST(Load, OnlyShellsAreNeeded) {
  const Scenario scenario = load_with_shell("");
  EXPECT_EQ(scenario.duration, 60s);
  EXPECT_EQ(scenario.earth, EarthModel::kWgs84);
  EXPECT_EQ(scenario.time.start.time_since_epoch(), 1'767'225'600s);
  EXPECT_EQ(scenario.time.epoch, 100ms);
  EXPECT_EQ(scenario.satellite.burst_bytes, 1500);
  EXPECT_EQ(scenario.isl.burst_bytes, 0);
  EXPECT_EQ(scenario.handover.slot, 15s);
  EXPECT_EQ(scenario.handover.outage_max, 0s);
  EXPECT_TRUE(scenario.gateway.relay);
}

TEST(Load, ReadsTheSky) {
  const Scenario scenario = load_full();
  EXPECT_EQ(scenario.seed, 9'007'199'254'740'993);
  EXPECT_EQ(scenario.earth, EarthModel::kSphere);
  EXPECT_EQ(scenario.time.offset, -1h);
  EXPECT_EQ(scenario.shells[0].pattern, WalkerPattern::kStar);
  EXPECT_EQ(std::get<WalkerOrbits>(scenario.shells[1].orbits).altitude_m, 550'100);
  const auto& elements = std::get<ElementOrbits>(scenario.shells[2].orbits);
  EXPECT_EQ(elements.filter.max_altitude_m, 900e3);
  EXPECT_EQ(scenario.time.start, elements.objects[0].epoch);
  EXPECT_FALSE(scenario.shells[3].has_isl);
}

TEST(Load, ReadsTheGround) {
  const Scenario scenario = load_full();
  EXPECT_EQ(scenario.gateways[1].place.lon_deg, -170);
  const std::vector<TerminalGroup>& groups = scenario.terminal_groups;
  EXPECT_EQ(groups[0].count, 2);
  EXPECT_EQ(groups[0].settings.up.rate_bps, 8e6);
  EXPECT_EQ(groups[1].layout, TerminalGroup::Layout::kAround);
  EXPECT_EQ(groups[1].settings.reach.min_elevation_deg, 0);
  EXPECT_EQ(groups[3].min_lat_deg, -10.1);
  EXPECT_EQ(groups[3].settings.down.queue.amount, 65'536);
  EXPECT_EQ(scenario.endpoints[0].settings.up.management.discipline, Discipline::kFqCodel);
  EXPECT_EQ(scenario.endpoints[0].settings.up.queue.amount, 7);
  EXPECT_EQ(scenario.endpoints[2].gateway, 0);
  EXPECT_EQ(scenario.endpoints[2].place.lat_deg, 1.5);
  EXPECT_EQ(scenario.endpoints[2].ground_delay, 300us);
}

TEST(Load, ReadsTheLoad) {
  const Scenario scenario = load_full();
  ASSERT_EQ(scenario.apps.size(), 3);
  EXPECT_EQ(scenario.apps[1].name, "x-b");
  EXPECT_EQ(scenario.apps[2].name, "server-1");
  EXPECT_THAT(scenario.traffic[0].from, ElementsAre(0, 3));
  EXPECT_TRUE(scenario.traffic[0].to.empty());
  EXPECT_EQ(scenario.traffic[1].sizes[1].bytes, 1500);
  EXPECT_EQ(scenario.traffic[1].sizes[1].share, 4.0 / 11);
  EXPECT_EQ(scenario.events[1].where, "scenario.toml:30");
  EXPECT_EQ(scenario.events[1].until, kNever);
  EXPECT_EQ(scenario.events[3].handover_to, "w/1/1");
}

TEST(Load, StartTakesAnyZone) {
  const auto start = [](const std::string& text) {
    return load_with_shell("time.start = " + text).time.start;
  };
  EXPECT_EQ(start("2000-01-01").time_since_epoch(), 946'684'800s);
  EXPECT_EQ(start("2000-01-01T02:30:00.25+02:30"), start("2000-01-01T00:00:00") + 250ms);
}

TEST(Bundle, LoadsToTheSameBitsAtAnyScale) {
  for (const double scale : {1.0, 0.1, 1.0 / 3, 7.77}) {
    const LoadedScenario loaded = resolve_bundle(full_scenario(), {{}, scale});
    EXPECT_EQ(fingerprint(load_bundle(loaded.bundle)), fingerprint(loaded.scenario)) << scale;
  }
}

TEST(Bundle, HoldsEachFileOnceAndNeedsNoPreset) {
  const ScenarioBundle bundle = resolve_bundle(full_scenario()).bundle;
  EXPECT_THAT(bundle, ElementsAre(Key("inputs/2-list.csv"), Key("inputs/a.tle"), Key("inputs/list.csv"),
                                  Key("scenario.toml")));
  EXPECT_THAT(bundle.at("scenario.toml"), testing::Not(testing::ContainsRegex("preset|city")));
}

TEST(Bundle, NeverReadsTheDisk) {
  EXPECT_THAT(
      refusal_of([] {
        load_with_shell("gateways = [{ file = '" + source_folder() + "/presets/starlink-gateways.csv' }]");
      }),
      HasSubstr("has no file"));
}

TEST(Scale, MultipliesSharedLinksAndTrafficOnly) {
  const Scenario whole = load_full();
  const Scenario half = load_full({{}, 0.5});
  EXPECT_EQ(half.satellite.rate_bps, whole.satellite.rate_bps / 2);
  EXPECT_EQ(half.isl.rate_bps, whole.isl.rate_bps / 2);
  EXPECT_EQ(half.gateway.bucket.rate_bps, whole.gateway.bucket.rate_bps / 2);
  EXPECT_EQ(half.traffic[0].rate_bps, 0.35e9);
  EXPECT_EQ(half.events[1].rate_bps, *whole.events[1].rate_bps / 2);
  EXPECT_EQ(half.events[2].rate_bps, 1e6);
  EXPECT_EQ(half.endpoints[0].settings.up.rate_bps, 11e6);
  EXPECT_EQ(half.terminal_groups[0].settings.up.rate_bps, 8e6);
}

TEST(Scale, WarnsIfRealTrafficCanTakeMuchOfALinkThatItSlowed) {
  const ScenarioBundle written{{"scenario.toml", R"(
shells = [{ name = "s", altitude = "550 km", inclination = 53, planes = 4, per_plane = 4 }]
satellite.rate = "40 Gbit/s"
isl.rate = "10 Gbit/s"
terminal = { up_rate = "10 Mbit/s", down_rate = "50 Mbit/s" }
endpoints = [{ name = "a", lat = 0, lon = 0 }, { name = "b", lat = 0, lon = 9 }])"}};
  EXPECT_THAT(resolve_bundle(written, {.scale = 0.5}).scenario.warnings, testing::IsEmpty());
  const LoadedScenario slowed = resolve_bundle(written, {.scale = 0.05});
  const auto warns = testing::ElementsAre(
      HasSubstr("--scale 0.05 slows shared links to 500 Mbit/s, of which real traffic can take 20%"));
  EXPECT_THAT(slowed.scenario.warnings, warns);
  EXPECT_THAT(load_bundle(slowed.bundle).warnings, warns);
  EXPECT_THAT(resolve_bundle(slowed.bundle, {.scale = 20}).scenario.warnings, testing::IsEmpty());
}

TEST(Set, TakesValuesAsTyped) {
  const Scenario scenario =
      load_full({{"handover.policy=sticky", "duration=5s", "seed=7", "name=2024", "record.hops=false",
                  "time.start=2020-01-01T00:00:00Z", "isl.rate = \"1 Gbit/s\"", "apps.1.command=true",
                  "apps.x.command=7 # a=b"}});
  EXPECT_EQ(scenario.handover.policy, HandoverSettings::Policy::kSticky);
  EXPECT_EQ(scenario.duration, 5s);
  EXPECT_EQ(scenario.seed, 7);
  EXPECT_EQ(scenario.name, "2024");
  EXPECT_FALSE(scenario.record_hops);
  EXPECT_EQ(scenario.time.start.time_since_epoch(), 1'577'836'800s);
  EXPECT_EQ(scenario.isl.rate_bps, 1e9);
  EXPECT_EQ(scenario.apps[2].command, "true");
  EXPECT_EQ(scenario.apps[0].command, "7 # a=b");
}

TEST(Set, ReachesIntoLists) {
  const Scenario scenario =
      load_full({{"traffic.0.rate=2 Mbit/s", "traffic[1].from=[listed, band]", "terminals.spot.count=9",
                  "shells.iridium.planes=5", "endpoints.a.city=Lima", "traffic.1.size=99B", "events=[]"}});
  EXPECT_EQ(scenario.traffic[0].rate_bps, 2e6);
  EXPECT_THAT(scenario.traffic[1].from, ElementsAre(0, 3));
  EXPECT_EQ(scenario.terminal_groups[2].count, 9);
  EXPECT_EQ(scenario.shells[0].planes, 5);
  EXPECT_NEAR(scenario.endpoints[0].place.lat_deg, -12, 0.1);
  EXPECT_EQ(scenario.traffic[1].sizes.size(), 1);
  EXPECT_TRUE(scenario.events.empty());
}

TEST(Set, AnOutageAloneIsFixed) {
  EXPECT_EQ(load_full({{"handover.outage=10ms"}}).handover.outage_max, 10ms);
  EXPECT_EQ(load_full({{"handover.outage_max=20ms", "handover.outage=10ms"}}).handover.outage_max, 20ms);
}

}  // namespace
}  // namespace skein
