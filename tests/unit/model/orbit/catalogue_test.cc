#include <filesystem>
#include <map>
#include <random>

#include "base/files.hh"
#include "base/random.hh"
#include "model/orbit/element_file.hh"
#include "model/orbit/sky.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::FieldsAre;

// Appends planes as an operator keeps them: every element a little off its mark.
void add_planes(std::vector<ElementSet>& objects, int planes, int per_plane, double inclination_deg,
                double rev_day, double spread_deg = 360) {
  Random random(objects.size());
  const auto off = [&](double by) { return by * (2 * random.uniform() - 1); };
  for (int plane = 0; plane < planes; ++plane) {
    for (int place = 0; place < per_plane; ++place) {
      const auto number = static_cast<uint32_t>(objects.size());
      objects.push_back({"SAT-" + std::to_string(number), number, kStart, rev_day + off(1e-4), 1e-4,
                         inclination_deg + off(0.01), spread_deg * plane / planes + off(0.2), 0,
                         360.0 * place / per_plane + plane + off(1)});
    }
  }
}

Constellation fly(std::vector<ElementSet> objects, ElementFilter filter = {}) {
  return sky_of({"c", ElementOrbits{std::move(objects), std::move(filter)}});
}

TEST(Catalogue, FindsShellsAndPlanesInAnyOrder) {
  std::vector<ElementSet> objects;
  add_planes(objects, 24, 20, 53, 15.05);
  add_planes(objects, 18, 18, 53, 14.3);
  add_planes(objects, 12, 16, 70, 15.05);
  std::shuffle(objects.begin(), objects.end(), std::minstd_rand(1));
  const Constellation sky = fly(objects);
  expect_well_formed(sky);
  ASSERT_EQ(sky.shells().size(), 3);
  EXPECT_EQ(sky.shells()[0].plane_sizes, std::vector<uint32_t>(24, 20));
  EXPECT_EQ(sky.shells()[1].plane_sizes, std::vector<uint32_t>(18, 18));
  EXPECT_EQ(sky.shells()[2].plane_sizes, std::vector<uint32_t>(12, 16));
  EXPECT_EQ(sky.shells()[2].name, "c-70deg-549km");
  EXPECT_GT(sky.link_pairs().size(), 1.95 * sky.size());
  EXPECT_EQ(groups_at(sky, kStart + 24h).largest(), 480);
}

TEST(Catalogue, AStarsSeamIsAtItsEnds) {
  std::vector<ElementSet> objects;
  add_planes(objects, 6, 11, 86.4, 14.34, 190);
  for (ElementSet& object : objects) object.raan_deg -= 100;
  const Constellation sky = fly(objects);
  EXPECT_EQ(sky.link_pairs().size(), 66 + 55);
  for (const LinkPair& link : sky.link_pairs()) EXPECT_LE(link.b / 11 - link.a / 11, 1);
}

TEST(Catalogue, StragglersHaveAWayOnAndNeverBreakTheShell) {
  std::vector<ElementSet> objects;
  add_planes(objects, 24, 20, 53, 15.05);
  add_planes(objects, 1, 25, 53.1, 15.7);
  const Constellation sky = fly(objects);
  expect_well_formed(sky);
  ASSERT_EQ(sky.shells().size(), 1);
  EXPECT_EQ(sky.shells()[0].stragglers, 25);
  EXPECT_EQ(groups_at(sky, kStart).largest(), 505);
  EXPECT_GE(groups_at(sky, kStart + 12h).largest(), 480);
}

TEST(Catalogue, NamesWhatItLeavesOut) {
  std::vector<ElementSet> objects;
  add_planes(objects, 1, 8, 53, 15.05);
  objects[0].name = "DEBRIS";
  objects[1].inclination_deg = 97;
  objects[2].mean_motion_rev_day = 17.5;
  objects[3].mean_motion_rev_day = 2;
  objects[4].mean_motion_rev_day = 1;
  objects[5].catalogue_number = 6;
  objects[5].epoch -= 24h;
  const Constellation sky =
      fly(objects, {.name_glob = "sat-*", .max_altitude_m = 30'000e3, .max_inclination_deg = 60});
  EXPECT_EQ(sky.size(), 2);
  EXPECT_THAT(sky.left_out(),
              ElementsAre(FieldsAre("c", "DEBRIS", 0, "filtered"), FieldsAre("c", "SAT-1", 1, "filtered"),
                          FieldsAre("c", "SAT-2", 2, "decayed"), FieldsAre("c", "SAT-3", 3, "deep-space"),
                          FieldsAre("c", "SAT-4", 4, "filtered"), FieldsAre("c", "SAT-5", 6, "duplicate")));
  EXPECT_THAT([&] { fly(objects, {.name_glob = "x"}); }, is_refused_with("8 filtered: widen its filter"));
}

TEST(Catalogue, ASatelliteThatDecaysMidRunStopsFlying) {
  std::vector<ElementSet> objects;
  add_planes(objects, 1, 1, 53, 16.3);
  objects[0].bstar = 0.01;
  const Constellation sky = fly(objects);
  EXPECT_TRUE(is_flying(positions_at(sky, kStart + 10min)[0]));
  EXPECT_FALSE(is_flying(positions_at(sky, kStart + 48h)[0]));
}

TEST(Catalogue, AListedGridKeepsItsNamesRoundAHole) {
  ElementOrbits orbits;
  add_planes(orbits.objects, 4, 5, 53, 15.05);
  orbits.objects[6].mean_motion_rev_day = 17.5;
  const Constellation sky = sky_of({"g", orbits, 4, 5});
  expect_well_formed(sky);
  EXPECT_THAT(sky.shells()[0].plane_sizes, ElementsAre(5, 4, 5, 5));
  EXPECT_EQ(sky.name(6), "g/1/2");
  EXPECT_EQ(sky.link_pairs().size(), 36);
  EXPECT_EQ(sky.left_out().size(), 1);
  EXPECT_THAT([&] { sky_of({"g", orbits, 4, 6}); }, is_refused_with("has 20 objects, not 4 planes of 6"));
}

TEST(Catalogue, AnyJumbleOfOrbitsGivesAWellFormedSky) {
  Random random(3);
  for (int turn = 0; turn < 40; ++turn) {
    std::vector<ElementSet> objects;
    for (uint32_t groups = 1 + random.below(12); groups > 0; --groups) {
      add_planes(objects, 1 + static_cast<int>(random.below(9)), 1 + static_cast<int>(random.below(14)),
                 1 + 44.5 * random.below(5), 13 + 3 * random.uniform(), 360 * random.uniform());
    }
    const Constellation sky = fly(objects);
    expect_well_formed(sky);
    EXPECT_EQ(sky.size(), objects.size());
  }
}

// Real catalogues may not be passed on, so these tests read them from $SKEIN_SHARED/data/elements.
class RealCatalogue : public testing::Test {
 protected:
  void SetUp() override {
    const char* const shared = std::getenv("SKEIN_SHARED");
    if (shared == nullptr) GTEST_SKIP() << "SKEIN_SHARED is not set";
    folder_ = std::filesystem::path(shared) / "data/elements";
  }

  Constellation load(const std::string& name) {
    const ElementOrbits orbits{parse_elements(read_file(folder_ / name), name)};
    start = median_epoch(orbits.objects);
    return sky_of({"c", orbits}, start);
  }

  OrbitTime start;

 private:
  std::filesystem::path folder_;
};

TEST_F(RealCatalogue, EveryObjectIsAccountedFor) {
  const std::map<std::string, std::pair<size_t, size_t>> objects_and_left_out{
      {"analyst-2026-04-25.omm.json", {589, 16}},    {"decaying-2026-04-22.tle", {67, 0}},
      {"iridium-next-2026-04-27.omm.json", {80, 0}}, {"iridium-next-2026-04-27.tle", {80, 0}},
      {"oneweb-2026-03-26.omm.json", {651, 0}},      {"oneweb-2026-03-26.tle", {651, 0}},
      {"spacetrack-alpha5-2022-01.3le", {100, 0}},   {"spacetrack-leo-2026-06-10.3le", {16'032, 47}},
      {"starlink-2026-03-26.omm.json", {9'984, 0}},  {"starlink-2026-06-20.omm.csv", {10'634, 0}},
      {"starlink-2026-08-21.tle", {10'744, 0}}};
  for (const auto& [name, counts] : objects_and_left_out) {
    SCOPED_TRACE(name);
    const Constellation sky = load(name);
    expect_well_formed(sky);
    EXPECT_EQ(sky.size() + sky.left_out().size(), counts.first);
    EXPECT_EQ(sky.left_out().size(), counts.second);
    EXPECT_THAT(positions_at(sky, start), Each(testing::Truly(is_flying)));
  }
}

TEST_F(RealCatalogue, ObjectsThatDecayedAreToldFromThoseThatDiverged) {
  const Constellation sky = load("spacetrack-leo-2026-06-10.3le");
  std::map<std::string, int> counts;
  for (const LeftOut& object : sky.left_out()) ++counts[object.reason];
  EXPECT_EQ(counts, (std::map<std::string, int>{{"decayed", 13}, {"diverged", 34}}));
}

TEST_F(RealCatalogue, EveryStarlinkShellIsInOnePiece) {
  const Constellation sky = load("starlink-2026-08-21.tle");
  for (const auto later : {0min, 20min, 40min, 60min}) {
    LinkedGroups groups = groups_at(sky, start + later);
    for (const Shell& shell : sky.shells()) EXPECT_EQ(groups.size(shell.first), shell.count) << shell.name;
  }
}

TEST_F(RealCatalogue, IridiumHasItsSixPlanesInBothFormats) {
  const Constellation tle = load("iridium-next-2026-04-27.tle"),
                      omm = load("iridium-next-2026-04-27.omm.json");
  EXPECT_EQ(tle.shells().at(0).plane_sizes.size(), 6);
  const std::vector<Vec3> by_tle = positions_at(tle, start), by_omm = positions_at(omm, start);
  for (uint32_t satellite = 0; satellite < 80; ++satellite)
    EXPECT_LT(distance(by_tle.at(satellite), by_omm.at(satellite)), 3);
}

}  // namespace
}  // namespace skein
