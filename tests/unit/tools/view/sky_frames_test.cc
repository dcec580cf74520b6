#include "tools/view/sky_frames.hh"

#include <gmock/gmock.h>

#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(SkyFrames, GiveEachDishItsOwnNextSlot) {
  const SkyFrames sky{scenario_from_toml(R"(
    duration = "1 min"
    time.dilation = 1
    handover.slot = "15 s"
    shells = [{ altitude = "1300 km", inclination = 60, planes = 14, per_plane = 14 }]
    [[endpoints]]
    name = "home"
    lat = 40
    lon = 0
    links = [{ name = "a" }, { name = "b", handover.phase = "7.5 s" }, { name = "lte", ground = true }])")};
  EXPECT_EQ(sky.next_slot(RunTime{6s}), RunTime{15s});
  EXPECT_THAT(sky.next_own_slots_ns(RunTime{8s}),
              testing::ElementsAre(testing::Pair("home.b", 22'500'000'000)));
  EXPECT_THAT(sky.ground_links(), testing::ElementsAre("home.lte"));
}

}  // namespace
}  // namespace skein
