#include "model/orbit/sgp4.hh"

#include <map>
#include <sstream>

#include "base/files.hh"
#include "base/text.hh"
#include "model/orbit/element_file.hh"
#include "model/orbit/sky.hh"
#include "support/source_folder.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// The file has wrong checksums on purpose, and more columns after them.
std::map<uint32_t, ElementSet> verification_sets() {
  const std::string file = read_file(source_folder() + "/tests/data/sgp4/SGP4-VER.TLE");
  std::string text;
  for (std::string_view rest = file; !rest.empty();) text.append(take_line(rest).substr(0, 68)) += '\n';
  std::map<uint32_t, ElementSet> sets;
  for (const ElementSet& set : parse_elements(text, "SGP4-VER.TLE")) sets[set.catalogue_number] = set;
  return sets;
}

Sgp4::Fix fix_after(const ElementSet& set, double minutes) {
  return Sgp4(set).at(set.epoch + Nanos{std::llround(minutes * 60e9)}, 0);
}

TEST(Sgp4, MatchesEveryNearEarthVerificationCaseToAMillimetre) {
  const auto sets = verification_sets();
  std::istringstream file(read_file(source_folder() + "/tests/data/sgp4/tcppver.out"));
  uint32_t number = 0;
  std::map<uint32_t, int> rows;
  double worst_m = 0;
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    if (line.find("xx") != std::string::npos) {
      fields >> number;
      continue;
    }
    double minutes = 0;
    Vec3 expected_km;
    fields >> minutes >> expected_km.x >> expected_km.y >> expected_km.z;
    const Sgp4::Fix fix = fix_after(sets.at(number), minutes);
    if (sets.at(number).mean_motion_rev_day < 6.4) {
      EXPECT_EQ(fix.status, Sgp4::Status::kDeepSpace) << number;
      continue;
    }
    worst_m = std::max(worst_m, distance(fix.position, expected_km * 1000));
    ASSERT_LT(worst_m, 1e-3) << number << " at " << minutes;
    ++rows[number];
  }
  EXPECT_EQ(rows.size(), 9);
  RecordProperty("worst_m", testing::PrintToString(worst_m));
}

TEST(Sgp4, FailsWhereTheVerificationCasesStop) {
  const auto sets = verification_sets();
  EXPECT_EQ(fix_after(sets.at(28872), 55).status, Sgp4::Status::kDecayed);
  EXPECT_EQ(fix_after(sets.at(29141), 440).status, Sgp4::Status::kDecayed);
  EXPECT_EQ(fix_after(sets.at(22312), 494.2028672).status, Sgp4::Status::kDiverged);
  EXPECT_EQ(fix_after(sets.at(28350), 1560).status, Sgp4::Status::kDiverged);
}

TEST(Sgp4, ADecayedSatelliteNeverRisesAgain) {
  const ElementSet set = verification_sets().at(29141);
  for (int hour = 8; hour < 2000; ++hour) ASSERT_FALSE(is_flying(fix_after(set, hour * 60).position)) << hour;
}

TEST(Sgp4, SiderealTimeMatchesPythonSgp4) {
  using namespace std::chrono;
  const OrbitTime time{sys_days{1992y / August / 20}.time_since_epoch() + 12h + 14min};
  EXPECT_NEAR(trig::degrees(sidereal_angle(time)), 152.578787810, 1e-6);
}

}  // namespace
}  // namespace skein
