#include "model/placement/balancer.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::DoubleNear;
using testing::Optional;
using testing::Pointwise;

class Balancing : public testing::Test {
 protected:
  Balancing() { pass_second({0, 0, 0}); }

  // Returns the speeds, once each host has been busy for that share of one more second.
  std::optional<std::vector<double>> pass_second(const std::vector<double>& busy,
                                                 const std::vector<double>& work = {1, 1, 1}) {
    for (size_t host = 0; host < efforts.size(); ++host) {
      efforts[host].time += 1s;
      efforts[host].work += work[host];
      efforts[host].busy_s += busy[host];
      balancer.note(static_cast<HostId>(host), efforts[host]);
    }
    return balancer.take_speeds();
  }
  static auto speeds_of(const std::vector<double>& speeds) {
    return Optional(Pointwise(DoubleNear(1e-9), speeds));
  }

  Balancer balancer{3, false};
  std::vector<Labour> efforts{3};
};

TEST_F(Balancing, LeavesUnevenHostsAloneWhileAllHaveRoom) {
  for (int second = 0; second < 9; ++second) EXPECT_FALSE(pass_second({0.1, 0.5, 0.2}));
}

TEST_F(Balancing, FollowsASlowHostAfterTwoSecondsAndNotOneStall) {
  for (const double busy : {0.4, 2.5, 0.4, 0.8}) EXPECT_FALSE(pass_second({0.4, busy, 0.4}));
  EXPECT_THAT(pass_second({0.4, 0.8, 0.4}), speeds_of({1, 0.5, 1}));
  EXPECT_FALSE(balancer.take_speeds());
}

TEST_F(Balancing, DoesNotTakeAHeavySlotForASlowHost) {
  pass_second({0.4, 0.8, 0.4}, {1, 2, 1});
  EXPECT_THAT(pass_second({0.4, 0.8, 0.4}, {1, 2, 1}), speeds_of({1, 1, 1}));
}

TEST_F(Balancing, CountsTheTimeForWhichAHostsThreadsWereNotRun) {
  efforts[2].holding_s += 0.8;
  pass_second({0.2, 0.2, 0.2});
  efforts[2].holding_s += 0.8;
  EXPECT_THAT(pass_second({0.2, 0.2, 0.2}), speeds_of({1, 1, 0.25}));
}

TEST_F(Balancing, RestsAfterAMoveWhileAllKeepTime) {
  balancer.start_afresh(RunTime{3500ms});
  for (int second = 2; second < 24; ++second) EXPECT_FALSE(pass_second({0.4, 0.8, 0.4}));
  EXPECT_TRUE(pass_second({0.4, 0.8, 0.4}));
}

TEST_F(Balancing, MovesAgainForALateHostButOnlyByTheSecondsAfterTheLastMove) {
  balancer.start_afresh(RunTime{3500ms});
  for (int second = 2; second <= 6; ++second) {
    efforts[1].holding_s += 0.4;
    efforts[1].behind_s += 0.3;
    EXPECT_EQ(pass_second({0.2, 0.2, 0.2}).has_value(), second == 6);
  }
}

TEST(BetterPlacement, IgnoresNoiseAndSettlesAfterOneMove) {
  PlaneSurvey survey{.plane_of = std::vector<uint32_t>(90), .work = {std::vector<double>(90, 1)}};
  std::iota(survey.plane_of.begin(), survey.plane_of.end(), 0);
  const PlaneCutter cutter{survey, survey.plane_of, std::vector<double>(3, 1)};
  EXPECT_FALSE(better_placement(cutter, cutter.cut(), std::vector<double>{1, 0.92, 1.05}));
  const std::vector<double> speeds{1, 0.5, 1};
  const std::vector<HostId> moved = better_placement(cutter, cutter.cut(), speeds).value_or(cutter.cut());
  EXPECT_EQ(std::ranges::count(moved, HostId{1}), 18);
  EXPECT_FALSE(better_placement(cutter, moved, speeds));
}

}  // namespace
}  // namespace skein
