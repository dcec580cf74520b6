#include "model/topology/sight_line.hh"

#include <gtest/gtest.h>

#include "model/orbit/bearing.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

TEST(SightLine, AzimuthIsTheGreatCirclesCourseToThePointBelow) {
  Random random{3};
  for (int trial = 0; trial < 1000; ++trial) {
    const LatLon from{170 * random.uniform() - 85, 360 * random.uniform() - 180};
    const LatLon to{170 * random.uniform() - 85, 360 * random.uniform() - 180};
    const double a = trig::radians(from.lat_deg), b = trig::radians(to.lat_deg);
    const double apart = trig::radians(to.lon_deg - from.lon_deg);
    const double course = std::atan2(std::sin(apart) * std::cos(b),
                                     std::cos(a) * std::sin(b) - std::sin(a) * std::cos(b) * std::cos(apart));
    const double azimuth =
        bearing_of(site_at(EarthModel::kSphere, from), site_at(EarthModel::kSphere, to).position * 1.1)
            .azimuth_deg;
    ASSERT_NEAR(azimuth, trig::degrees(course) + (course < 0 ? 360 : 0), 1e-6);
  }
}

TEST(SightLine, FindsEveryChangeThatALookAtEachMillisecondDoes) {
  const Network network{parse(kStarlink, R"(
    time.dilation = 20
    [[endpoints]]
    name = "a"
    lat = 50
    lon = 8
    obstructions = [{ azimuth = [100, 100.2] }, { azimuth = [180, 20], elevation = [30, 45] }])")};
  const RunTime end = at_ms(8000);
  int changes = 0;
  for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite) {
    if (!network.terminal_horizon(0).admits(
            {network.terminal_site(0), network.position(40, NodeId{satellite})}))
      continue;
    const SightLine sight{network, 0, NodeId{satellite}};
    RunTime foreseen = sight.next_change(RunTime{}, end);
    for (int ms = 1; at_ms(ms) < end; ++ms) {
      ASSERT_EQ(sight.is_blocked(at_ms(ms)) != sight.is_blocked(at_ms(ms) - Nanos{1}), at_ms(ms) == foreseen);
      if (at_ms(ms) != foreseen) continue;
      foreseen = sight.next_change(foreseen, end);
      ++changes;
    }
  }
  EXPECT_GT(changes, 10);
}

}  // namespace
}  // namespace skein
