#include "model/orbit/constellation.hh"
#include "model/scenario/support.hh"
#include "support/source_folder.hh"

namespace skein {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

// As skein 0.1.0 stored it. It has each kind of file that later releases read differently.
const std::filesystem::path kStored = source_folder() + "/tests/unit/model/scenario/format-1/scenario.toml";

std::vector<uint32_t> shell_sizes(const Scenario& scenario) {
  const Constellation sky(scenario.shells, scenario.earth, scenario.time.start, scenario.time.start);
  std::vector<uint32_t> sizes;
  for (const Shell& shell : sky.shells()) sizes.push_back(shell.count);
  return sizes;
}

void expect_the_meaning_that_it_had(const Scenario& scenario) {
  EXPECT_EQ(scenario.format, 1);
  EXPECT_EQ(std::get<WalkerOrbits>(scenario.shells[0].orbits).raan_spread_deg, std::nullopt);
  EXPECT_EQ(scenario.shells[1].planes, 0);
  EXPECT_EQ(scenario.shells[2].planes, 4);
  EXPECT_THAT(shell_sizes(scenario), ElementsAre(66, 8, 8, 1, 2));
  EXPECT_THAT(scenario.gateways,
              ElementsAre(Field(&Gateway::name, "North"), Field(&Gateway::name, "#South")));
  EXPECT_EQ(scenario.terminal_groups[0].places[0].weight, 1);
  EXPECT_EQ(scenario.terminal_groups[1].places[0].weight, 3.6);
}

TEST(Format1, AStoredScenarioMeansWhatItMeantAndSoDoesItsNextCopy) {
  const LoadedScenario loaded = load_scenario(kStored);
  expect_the_meaning_that_it_had(loaded.scenario);
  expect_the_meaning_that_it_had(load_bundle(loaded.bundle));
  expect_the_meaning_that_it_had(load_scenario(kStored, {{"duration=2s"}}).scenario);
}

TEST(Format1, EachMisreadingIsReported) {
  EXPECT_THAT(
      load_scenario(kStored).scenario.warnings,
      ElementsAre(HasSubstr("planes = 2 and per_plane = 4 are not used"), HasSubstr("form 2 planes of 4"),
                  HasSubstr("brackets in filter.name"), HasSubstr("1 left out as duplicate"),
                  HasSubstr("\"pop\""), HasSubstr("\"3,600\""), HasSubstr("# still count (line 3)")));
}

TEST(Format1, RaisingTheFormatGivesThePresentReading) {
  const Scenario scenario =
      load_scenario(kStored, {{"format=2", "shells.turned.planes=2", "shells.turned.per_plane=4",
                               "terminals.grouped.columns.weight=''"}})
          .scenario;
  EXPECT_EQ(scenario.shells[1].planes, 2);
  EXPECT_THAT(shell_sizes(scenario), ElementsAre(66, 8, 8, 2, 1));
  EXPECT_EQ(scenario.gateways.size(), 1);
  EXPECT_EQ(scenario.terminal_groups[0].places[0].weight, 3600);
}

TEST(Format, AScenarioThatAPersonWroteHasThePresentOneAndALaterOneIsRefused) {
  EXPECT_EQ(load_with_shell("").format, kScenarioFormat);
  EXPECT_THAT(refusal_of([] { load_with_shell("format = 99\nnew_key = 1"); }),
              HasSubstr("use a later release"));
}

TEST(Format6, KeepsAnEndpointsFqCodelAndSaysSo) {
  for (const int format : {6, 7}) {
    const Scenario scenario =
        load_with_shell("format = " + std::to_string(format) +
                        "\nendpoints = [{ name = 'a', lat = 0, lon = 0, discipline = 'fq_codel' }]");
    EXPECT_EQ(scenario.endpoints[0].settings.down.management.spares_short_flows, format == 6);
    EXPECT_EQ(testing::Value(scenario.warnings, Contains(HasSubstr("set format = 12"))), format == 6);
  }
}

TEST(Warnings, NameWhatStartsAfterTheRun) {
  EXPECT_THAT(resolve_bundle(full_scenario(), {{"duration=3s"}}).scenario.warnings,
              Contains("events: 2 of 4 would start only once the run's 3 s are over"));
}

}  // namespace
}  // namespace skein
