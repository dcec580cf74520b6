#include <algorithm>

#include "model/orbit/constellation.hh"
#include "model/scenario/support.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Object {
  std::string name;
  int number = 0;
  double node = 0, anomaly = 0, day = 1, rev_day = 15.19;
};

std::vector<Object> grid(int planes, int per_plane, double spread = 360) {
  std::vector<Object> objects;
  for (int plane = 0; plane < planes; ++plane) {
    for (int place = 0; place < per_plane; ++place) {
      const int number = 1 + plane * per_plane + place;
      objects.push_back({fmt::format("SAT {}", number), number, spread * plane / planes,
                         360 * (place + plane % 2 / 2.0) / per_plane});
    }
  }
  return objects;
}

Scenario load(const std::vector<Object>& objects, const std::string& keys = "", std::string text = "",
              const Overrides& overrides = {}) {
  for (const Object& each : objects) {
    text += fmt::format(
        "{0}\n1 {1:05}U 26001A   26{2:012.8f}  .00000000  00000-0  00000+0 0    0\n"
        "2 {1:05}  53.0000 {3:8.4f} 0000001   0.0000 {4:8.4f} {5:11.8f}    0\n",
        each.name, each.number, each.day, each.node, each.anomaly, each.rev_day);
  }
  const LoadedScenario loaded = resolve_bundle(
      {{"scenario.toml", "[[shells]]\nname = 's'\nelements = 'e'\n" + keys}, {"e", text}}, overrides);
  EXPECT_EQ(fingerprint(load_bundle(loaded.bundle)), fingerprint(loaded.scenario));
  return loaded.scenario;
}

std::vector<std::string> satellites_of(const Scenario& scenario) {
  const Constellation sky(scenario.shells, scenario.earth, scenario.time.start, scenario.time.start);
  std::vector<std::string> names;
  for (uint32_t satellite = 0; satellite < sky.size(); ++satellite) names.push_back(sky.name(satellite));
  std::ranges::sort(names);
  return names;
}

TEST(ElementShells, AFirstLineThatDeclaresTheGridIsTheSameAsTheKeys) {
  const Scenario declared = load(grid(6, 4), "", "6 4\n");
  EXPECT_EQ(fingerprint(declared), fingerprint(load(grid(6, 4), "planes = 6\nper_plane = 4")));
  EXPECT_THAT(declared.warnings, IsEmpty());
}

TEST(ElementShells, AFirstLineThatCannotBeUsedIsReported) {
  for (const auto& [keys, line, why] : {std::tuple{"", "4 6\n", "its orbits form 6 planes of 4"},
                                        std::tuple{"", "6 5\n", "it has 24 objects"},
                                        std::tuple{"filter.name = 'SAT*'", "6 4\n", "has a filter"}}) {
    const Scenario scenario = load(grid(6, 4), keys, line);
    EXPECT_EQ(scenario.shells[0].planes, 0);
    EXPECT_THAT(scenario.warnings, ElementsAre(HasSubstr(why)));
  }
}

TEST(ElementShells, AGridThatContradictsItsFileIsRefusedOrReported) {
  EXPECT_THAT(refusal_of([] { load(grid(2, 12), "planes = 12\nper_plane = 2"); }),
              HasSubstr("form 2 planes of 12"));
  EXPECT_THAT(refusal_of([] { load(grid(72, 22), "planes = 22\nper_plane = 72"); }),
              HasSubstr("form 72 planes of 22"));
  const std::string keys = "planes = 6\nper_plane = 5\n";
  const auto with_swapped = [&](ptrdiff_t a, ptrdiff_t b, ptrdiff_t count) {
    std::vector<Object> objects = grid(6, 5);
    std::swap_ranges(objects.begin() + a, objects.begin() + a + count, objects.begin() + b);
    return load(objects, keys).warnings;
  };
  EXPECT_THAT(with_swapped(1, 7, 1), ElementsAre(HasSubstr("do not come plane by plane")));
  EXPECT_THAT(with_swapped(6, 8, 1), ElementsAre(HasSubstr("plane 1 are not in order")));
  EXPECT_THAT(with_swapped(5, 15, 5), ElementsAre(HasSubstr("planes are not in order")));
  EXPECT_THAT(load(grid(6, 5, 180), keys).warnings, ElementsAre(HasSubstr("star")));
  EXPECT_THAT(load(grid(6, 5, 180), keys + "pattern = 'star'").warnings, IsEmpty());
}

TEST(ElementShells, AHoleDoesNotContradictAGrid) {
  for (const size_t hole : {0U, 4U, 5U, 29U}) {
    std::vector<Object> objects = grid(6, 5);
    objects[hole].rev_day = 2;
    EXPECT_THAT(load(objects, "planes = 6\nper_plane = 5").warnings,
                ElementsAre(HasSubstr(fmt::format("1 left out as deep-space: SAT {0} ({0})", hole + 1))));
  }
}

TEST(ElementShells, ObjectsThatShareANumberFlyIfTheyAreInDifferentPlaces) {
  const Scenario scenario = load({{"A", 9, 0, 0},
                                  {"B", 9, 0, 60},
                                  {"C", 9, 0, 120},
                                  {"B again", 9, 0, 60},
                                  {"A refitted", 9, 0, 0.01},
                                  {"A earlier", 9, 4, 200, 0.5}});
  EXPECT_THAT(satellites_of(scenario), ElementsAre("s/9", "s/9-2", "s/9-3"));
  EXPECT_THAT(scenario.warnings, ElementsAre(HasSubstr("3 left out as duplicate: B again (9), A refitted"),
                                             HasSubstr("2 objects repeat a catalogue number")));
}

TEST(ElementShells, OldElementsAreReportedHoweverTheRunGetsFarFromThem) {
  const auto warnings = [](const std::vector<std::string>& sets) {
    return load(grid(1, 2), "", "", {sets}).warnings;
  };
  EXPECT_THAT(warnings({"time.start=2026-01-10"}), IsEmpty());
  EXPECT_THAT(warnings({"time.start=2026-06-01"}),
              ElementsAre(HasSubstr(
                  "2 of 2 satellites fly more than 14 days from their elements' epoch, and up to 151")));
  EXPECT_THAT(warnings({"time.offset=-20d"}), ElementsAre(HasSubstr("up to 20")));
  EXPECT_THAT(warnings({"time.dilation=43200", "handover.slot=12h"}), ElementsAre(HasSubstr("up to 30")));
}

TEST(ElementShells, AFilterMatchesATagInBrackets) {
  const auto chosen = [](const std::string& glob) {
    return satellites_of(load({{"STAR-1 [DTC]", 1, 0, 0}, {"STAR-2", 2, 0, 90}, {"STAR-3", 3, 0, 180}},
                              fmt::format("filter.name = '{}'", glob)));
  };
  EXPECT_THAT(chosen("*[DTC]*"), ElementsAre("s/1"));
  EXPECT_THAT(chosen("star-[12]*[dtc]"), ElementsAre("s/1"));
  EXPECT_THAT(chosen("*\\[DTC\\]"), ElementsAre("s/1"));
  EXPECT_THAT(chosen("STAR-[23]"), ElementsAre("s/2", "s/3"));
}

}  // namespace
}  // namespace skein
