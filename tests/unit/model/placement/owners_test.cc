#include "model/placement/owners.hh"

#include <gtest/gtest.h>

#include "model/scenario/load.hh"

namespace skein {
namespace {

class OwnersOfASky : public testing::Test {
 protected:
  static constexpr HostId kA{0}, kB{1}, kC{2}, kD{3};

  ptrdiff_t count_of(HostId host) const { return std::ranges::count(owners_.latest(), host); }
  size_t lose(HostId host, uint64_t epoch, const std::vector<double>& spare) {
    return owners_.lose(host, epoch, spare).size();
  }

  const Network network_{scenario_from_toml(
      R"(shells = [{name = "s", altitude = "550 km", inclination = 30, planes = 16, per_plane = 10}])")};
  const Placement placement_ =
      place(network_, Demand{network_}, std::vector<std::string>{"a", "b", "c", "d"});
  Owners owners_{placement_};
};

TEST_F(OwnersOfASky, SurvivorsKeepTheirOwnAndShareTheRestBySpareTime) {
  EXPECT_EQ(lose(kB, 7, {3, 0, 1, 0}), 40U);
  EXPECT_EQ(count_of(kA), 70);
  EXPECT_EQ(count_of(kC), 50);
  EXPECT_EQ(count_of(kD), 40);
  EXPECT_TRUE(owners_.take_steps(6).empty());
  uint32_t taken = 0;
  for (const Owners::Step& step : owners_.take_steps(7)) {
    EXPECT_TRUE(step.is_takeover && step.from == kB && step.epoch == 7);
    taken += step.count;
  }
  EXPECT_EQ(taken, 40U);
}

TEST_F(OwnersOfASky, ASecondLossPassesOnWhatTheHostHadTakenOver) {
  lose(kB, 7, {0, 0, 1, 0});
  EXPECT_EQ(lose(kC, 8, {1, 0, 0, 1}), 80U);
  EXPECT_EQ(count_of(kA), 80);
  EXPECT_EQ(count_of(kD), 80);
}

TEST_F(OwnersOfASky, AHostThatIsLostInTheEpochOfATakeoverNeverHadThoseSatellites) {
  lose(kB, 7, {0, 0, 1, 0});
  EXPECT_EQ(lose(kC, 7, {1, 0, 0, 0}), 40U);
  EXPECT_EQ(count_of(kA), 120);
  for (const Owners::Step& step : owners_.take_steps(7))
    EXPECT_TRUE(step.is_takeover && step.from == placement_.host_of_satellite[index_of(step.first)]);
}

TEST_F(OwnersOfASky, WithNoTakerThoseGoDownForGoodToo) {
  lose(kB, 7, {0, 0, 1, 0});
  EXPECT_EQ(lose(kC, 7, {}), 80U);
  EXPECT_TRUE(owners_.take_steps(7).empty());
}

TEST_F(OwnersOfASky, ALossCallsOffOnlyThatHostsPartOfAMove) {
  std::vector<HostId> turned = owners_.latest();
  for (HostId& host : turned) host = static_cast<HostId>((index_of(host) + 1) % 4);
  owners_.move(7, turned);
  EXPECT_EQ(lose(kB, 7, {0, 0, 0, 1}), 40U);
  for (const Owners::Step& step : owners_.take_steps(7)) {
    EXPECT_NE(step.from, kA);
    EXPECT_EQ(step.is_takeover, step.from == kB);
  }
  EXPECT_EQ(count_of(kA), 80);
  EXPECT_EQ(count_of(kD), 80);
}

}  // namespace
}  // namespace skein
