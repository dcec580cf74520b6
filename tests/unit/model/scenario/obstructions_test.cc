#include "model/scenario/obstructions.hh"

#include <png.h>

#include "base/random.hh"
#include "model/scenario/followed_file.hh"
#include "support/mutated.hh"

namespace skein {
namespace {

constexpr int kMapSide = 123;

// A tree right of the middle, from 20 pixels out to the rim. The left half has no data.
double signal_with_tree(int row, int column) {
  const int right = column - 61, down = row - 61;
  if (right < 0 || right * right + down * down > 62 * 62) return -1;
  return right >= 20 && std::abs(down) <= 8 ? 0.1 : 0.9;
}

std::string tree_as_json(std::string_view more = R"("minElevationDeg": 10, "maxThetaDeg": 80)") {
  std::vector<double> signals(size_t{kMapSide} * kMapSide);
  for (int at = 0; at < kMapSide * kMapSide; ++at)
    signals[at] = signal_with_tree(at / kMapSide, at % kMapSide);
  return fmt::format(
      R"({{"apiVersion": "26", "dishGetObstructionMap": {{"numRows": 123, "numCols": 123, "snr": [{}], {}}}}})",
      fmt::join(signals, ","), more);
}

std::string tree_as_png(uint32_t format, uint8_t red = 255) {
  std::vector<uint8_t> samples;
  for (int at = 0; at < kMapSide * kMapSide; ++at) {
    const double signal = signal_with_tree(at / kMapSide, at % kMapSide);
    const auto level = static_cast<uint8_t>(std::max(signal, 0.0) * 255);
    if ((format & PNG_FORMAT_FLAG_COLOR) != 0)
      samples.insert(samples.end(), {signal < 0 ? level : red, level});
    samples.push_back(level);
    if ((format & PNG_FORMAT_FLAG_ALPHA) != 0) samples.push_back(signal < 0 ? 0 : 255);
  }
  png_image image{.version = PNG_IMAGE_VERSION, .width = kMapSide, .height = kMapSide, .format = format};
  std::string bytes(100'000, '\0');
  size_t size = bytes.size();
  EXPECT_NE(png_image_write_to_memory(&image, bytes.data(), &size, 0, samples.data(), 0, nullptr), 0);
  return bytes.substr(0, size);
}

std::shared_ptr<const Obstructions> obstructions_of(const std::string& value, const std::string& file = "") {
  return endpoint_with("lat = 50\nlon = 8\nobstructions = " + value, file).settings.obstructions;
}

TEST(Obstructions, ASectorRunsClockwiseAndMayCrossNorth) {
  for (const std::string sides : {"[330, 20]", "[-30, '20 deg']"}) {
    const auto sky = obstructions_of("[{ azimuth = " + sides + ", elevation = 50 }]");
    for (const double azimuth : {331, 359, 0, 19}) EXPECT_TRUE(sky->at({azimuth, 49}).is_blocked);
    for (const double azimuth : {329, 21, 175}) EXPECT_FALSE(sky->at({azimuth, 49}).is_blocked);
    EXPECT_FALSE(sky->at({0, 51}).is_blocked);
  }
  const auto sky = obstructions_of("[{ elevation = [60, 70] }, { azimuth = [20, 330] }]");
  EXPECT_TRUE(sky->at({0, 65}).is_blocked);
  EXPECT_FALSE(sky->at({0, 55}).is_blocked);
  EXPECT_TRUE(sky->at({175, 89}).is_blocked);
}

TEST(Obstructions, AnEmptyListUndoesTheInheritedOne) {
  const Overrides all{{"terminal.obstructions=[{ elevation = 40 }]"}};
  EXPECT_NE(scenario_with("city = 'Rome'", "", all).endpoints[0].settings.obstructions, nullptr);
  EXPECT_EQ(
      scenario_with("city = 'Rome'\nobstructions = []\n[[endpoints]]\nname = 'heir'\ncity = 'Rome'", "", all)
          .endpoints[0]
          .settings.obstructions,
      nullptr);
}

TEST(Obstructions, EndpointsThatNameOneMapShareIt) {
  const std::string keys = "city = 'Rome'\nobstructions = 'f'\n";
  const Scenario scenario = scenario_with(keys + "[[endpoints]]\nname = 'other'\n" + keys, tree_as_json());
  ASSERT_NE(scenario.endpoints[0].settings.obstructions, nullptr);
  EXPECT_EQ(scenario.endpoints[0].settings.obstructions, scenario.endpoints[1].settings.obstructions);
}

TEST(Obstructions, EveryFormOfAMapHasNorthUpAndEastRight) {
  for (const std::string& file :
       {tree_as_json(), "\xef\xbb\xbf" + tree_as_json(R"("mapReferenceFrame": "FRAME_EARTH")"),
        tree_as_png(PNG_FORMAT_RGBA), tree_as_png(PNG_FORMAT_RGB), tree_as_png(PNG_FORMAT_GA)}) {
    const auto sky = obstructions_of("'f'", file);
    // The tree's top is 19.5 of the disc's 61.5 pixels from the zenith, which is 25.4 degrees.
    for (const double elevation : {64.5, 30.0, 3.0}) EXPECT_TRUE(sky->at({90, elevation}).is_blocked);
    EXPECT_FALSE(sky->at({90, 64.8}).is_blocked);
    EXPECT_FALSE(sky->at({0, 90}).is_blocked);
    for (const double azimuth : {0, 180, 270}) EXPECT_FALSE(sky->at({azimuth, 40}).is_blocked);
  }
  const auto top =
      obstructions_of("'f'", R"({"num_rows": 4, "num_cols": 4, "snr": [0,0,0,0,0,0,0,0,1,1,1,1,1,1,1,1]})");
  EXPECT_TRUE(top->at({0, 40}).is_blocked);
  EXPECT_FALSE(top->at({180, 40}).is_blocked);
}

TEST(Obstructions, AMapInTheDishsFrameTurnsAndTiltsWithIt) {
  const std::string file = tree_as_json(R"("mapReferenceFrame": "FRAME_UT")");
  const auto level =
      obstructions_of("{ map = 'f', boresight_azimuth = 100, boresight_elevation = 90 }", file);
  EXPECT_TRUE(level->at({190, 50}).is_blocked);
  EXPECT_FALSE(level->at({90, 50}).is_blocked);
  const auto tilted =
      obstructions_of("{ map = 'f', boresight_azimuth = 100, boresight_elevation = 60 }", file);
  EXPECT_FALSE(tilted->at({190, 50}).is_blocked);
  EXPECT_TRUE(tilted->at({153, 40}).is_blocked);
}

TEST(Obstructions, WhatCannotBeReadIsRefusedWithItsCause) {
  const std::string aimed = "{ map = 'f', boresight_azimuth = 0, boresight_elevation = 70 }";
  for (const auto& [value, file, cause] : std::initializer_list<std::array<std::string, 3>>{
           {"[{}]", "", "its two sides"},
           {"[{ azimuth = [10, 10] }]", "", "degrees wide"},
           {"[{ elevation = [50, 40] }]", "", "wrong way round"},
           {"'f'", tree_as_json(R"("mapReferenceFrame": "FRAME_UT")"), "say where that points"},
           {aimed, tree_as_json(R"("mapReferenceFrame": "FRAME_EARTH")"), "remove the boresight"},
           {"'f'", R"({"numRows": 3, "numCols": 3, "snr": [1]})", "1 values for 3 by 3"},
           {"'f'", "1,2,3", "neither a PNG"},
           {"'f'", tree_as_png(PNG_FORMAT_GRAY), "both an obstruction and no data"},
           {"'f'", tree_as_png(PNG_FORMAT_RGBA, 7), "has no meaning"},
           {"'f'", tree_as_png(PNG_FORMAT_RGBA).substr(0, 200), "damaged"}}) {
    EXPECT_THAT(refusal_of([&value = value, &file = file] { obstructions_of(value, file); }),
                testing::HasSubstr(cause));
  }
}

TEST(Obstructions, ADamagedMapIsReadOrRefused) {
  std::mt19937_64 random{1};
  int read = 0;
  for (
      const std::string& file :
      {tree_as_png(PNG_FORMAT_RGBA),
       std::string{
           R"({"numRows": 3, "numCols": 3, "maxThetaDeg": 80, "snr": [-1, 0, -1, 1, 1, 0.5, -1, 1, -1]})"}}) {
    for (int trial = 0; trial < 150; ++trial) {
      refusal_of([&] {
        EXPECT_GE(obstructions_of("'f'", mutated(file, random))->at({45, -90}).margin_deg, 0);
        ++read;
      });
    }
  }
  EXPECT_GT(read, 0);
}

TEST(Obstructions, NothingDiffersWithinAMargin) {
  Random random{5};
  const auto towards = [](Bearing bearing) {
    return site_at(EarthModel::kSphere, {bearing.elevation_deg, bearing.azimuth_deg}).up;
  };
  for (const auto& sky :
       {obstructions_of("'f'", tree_as_json()),
        obstructions_of("{ map = 'f', boresight_azimuth = 9, boresight_elevation = 55 }", tree_as_json()),
        obstructions_of("[{ azimuth = [300, 200], elevation = [30, 50] }, { azimuth = [10, 14] }]")}) {
    int within = 0;
    for (int trial = 0; trial < 50'000; ++trial) {
      const Bearing a{360 * random.uniform(), 90 * random.uniform()};
      const Bearing b{a.azimuth_deg + 60 * random.uniform() - 30, 90 * random.uniform()};
      if (trig::degrees(trig::acos(dot(towards(a), towards(b)))) >= sky->at(a).margin_deg) continue;
      ++within;
      ASSERT_EQ(sky->at(a).is_blocked, sky->at(b).is_blocked);
    }
    EXPECT_GT(within, 2000);
  }
}

}  // namespace
}  // namespace skein
