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

// Three hosts, whose steady clocks are months apart, and whose frames have 4 ms of lookahead.
class Balancing : public testing::Test {
 protected:
  using Shares = std::vector<double>;
  struct Spell {
    Shares busy{0.2, 0.2, 0.2}, work{1, 1, 1}, stalled{0, 0, 0}, late{0, 0, 0}, stolen{0, 0, 0},
        crowded{0, 0, 0};
    // Of each host's own link.
    std::vector<Nanos> delay{0ms, 0ms, 0ms}, queueing{0ms, 0ms, 0ms};
    double pace = 1;
  };

  // Returns the advised speeds, over the greatest, after the last of these spells of 200 ms.
  std::optional<Shares> pass(int spells, const Spell& spell) {
    std::optional<Balancer::Advice> advice;
    for (; spells > 0; --spells) {
      EXPECT_FALSE(advice && !is_offline_) << spells << " spells early";
      for (size_t host = 0; host < efforts_.size(); ++host) add(host, spell);
      advice = balancer.take_advice(first_hosts(3), working);
    }
    if (!advice) return std::nullopt;
    const double most = std::ranges::max(advice->speeds);
    for (double& speed : advice->speeds) speed /= most;
    return advice->speeds;
  }
  static auto speeds(const Shares& speeds) { return Optional(Pointwise(DoubleNear(1e-6), speeds)); }

  // It then advises after every spell.
  void go_offline(Shares first = {1, 1, 1}) {
    balancer = Balancer{std::move(first), {.offline = true}};
    is_offline_ = true;
  }

  Balancer balancer{{1, 1, 1}, {}};
  HostSet working = first_hosts(3);

 private:
  void add(size_t host, const Spell& spell) {
    const auto part = [](double share) { return Nanos{std::llround(2e8 * share)}; };
    Effort& effort = efforts_[host];
    effort.least_lag = effort.span - effort.progress.time_since_epoch();
    effort.span += part(1);
    effort.progress += part(spell.pace);
    effort.work += 1e6 * spell.work[host] * spell.pace;
    effort.busy += part(spell.busy[host]);
    effort.stalled += part(spell.stalled[host]);
    effort.holding += part(spell.stalled[host] + spell.late[host]);
    effort.behind += part(spell.stalled[host] + spell.late[host]);
    effort.stolen += part(spell.stolen[host]);
    effort.crowded += part(spell.crowded[host]);
    effort.from.resize(3);
    for (size_t peer = 0; peer < 3; ++peer) {
      Inflow& inflow = effort.from[peer];
      inflow.least_gap =
          2000h * (static_cast<int>(host) - static_cast<int>(peer)) + spell.delay[host] + spell.delay[peer];
      inflow.frames += 900;
      inflow.gaps_ns += 900 * static_cast<uint64_t>(
                                  (inflow.least_gap + spell.queueing[host] + spell.queueing[peer]).count());
      inflow.lookaheads += 900 * 4ms;
    }
    balancer.note(static_cast<HostId>(host), effort);
  }

  std::vector<Effort> efforts_{3};
  bool is_offline_ = false;
};

TEST_F(Balancing, LeavesUnevenHostsAloneWhileAllHaveRoom) {
  EXPECT_FALSE(pass(45, {.busy = {0.1, 0.5, 0.2}}));
}

TEST_F(Balancing, FollowsASlowHostWithinASecondAndNotOneStall) {
  for (const double busy : {0.4, 0.4, 2.5, 0.4, 0.4, 0.4, 0.4, 0.4})
    EXPECT_FALSE(pass(1, {.busy = {0.4, busy, 0.4}}));
  EXPECT_THAT(pass(4, {.busy = {0.4, 0.8, 0.4}}), speeds({1, 0.5, 1}));
  EXPECT_FALSE(balancer.take_advice(working, working));
}

TEST_F(Balancing, DoesNotTakeAHeavySlotForASlowHost) {
  EXPECT_THAT(pass(7, {.busy = {0.4, 0.8, 0.4}, .work = {1, 2, 1}}), speeds({1, 1, 1}));
}

TEST_F(Balancing, TakesAllFromAHostThatStallsAgainAndAgain) {
  EXPECT_THAT(pass(7, {.stalled = {0.01, 0.01, 0.1}}), speeds({1, 1, 0}));
}

TEST_F(Balancing, ForgivesTwoStallsButNotOneEachSecond) {
  EXPECT_FALSE(pass(7, {}));
  for (int stall = 0; stall < 2; ++stall) {
    EXPECT_FALSE(pass(1, {.stalled = {1, 0, 0}}));
    EXPECT_FALSE(pass(4, {}));
  }
  EXPECT_THAT(pass(1, {.stalled = {1, 0, 0}}), speeds({0, 1, 1}));
}

TEST_F(Balancing, BlamesNoHostForStallsThatAllHave) { EXPECT_FALSE(pass(30, {.stalled = {0.1, 0.2, 0.15}})); }

TEST_F(Balancing, LeavesAStallingHostItsShareIfTheOthersWouldDoWorseWithoutIt) {
  EXPECT_THAT(pass(7, {.busy = {0.72, 0.72, 0.8}, .stalled = {0, 0, 0.1}}), speeds({1, 1, 0.9}));
}

TEST_F(Balancing, TakesAllFromTwoFarHostsThoughEitherAloneWouldStopTheRun) {
  EXPECT_THAT(pass(7, {.busy = {0.03, 0.03, 0.03}, .delay = {30ms, 0ms, 30ms}, .pace = 0.1}),
              speeds({0, 1, 0}));
}

TEST_F(Balancing, MindsNoTripWhileThePaceIsKept) { EXPECT_FALSE(pass(30, {.delay = {0ms, 3500us, 0ms}})); }

TEST_F(Balancing, GivesLessToAHostWhoseFramesQueue) {
  go_offline();
  EXPECT_THAT(pass(7, {.busy = {0.6, 0.6, 0.6}, .queueing = {0ms, 2400us, 0ms}, .pace = 2}),
              speeds({1, 0.5, 1}));
}

TEST_F(Balancing, RestsAfterAMoveWhileAllKeepTime) {
  balancer.start_afresh(RunTime{});
  EXPECT_TRUE(pass(111, {.busy = {0.4, 0.8, 0.4}}));
}

TEST_F(Balancing, MovesAgainForALateHostButOnlyByTheTimeAfterTheLastMove) {
  balancer.start_afresh(RunTime{1s});
  EXPECT_THAT(pass(12, {.late = {0, 0.8, 0}}), speeds({1, 0.25, 1}));
}

TEST_F(Balancing, MovesNothingBetweenLateHostsThatMostlyWait) {
  EXPECT_FALSE(pass(30, {.busy = {0.3, 0.45, 0.35}, .late = {0.3, 0.45, 0.35}, .pace = 0.85}));
}

TEST_F(Balancing, TakesAllFromAHostThatLosesCoresThoughEveryHostStalls) {
  EXPECT_THAT(pass(7, {.stalled = {0.1, 0.1, 0.2}, .stolen = {0.02, 0.2, 1.6}}), speeds({1, 1, 0}));
}

TEST_F(Balancing, KeepsHostsThatLoseCoresWhileTheOthersHardlyWaitForThem) {
  go_offline();
  EXPECT_FALSE(pass(6, {.busy = {0.7, 0.7, 0.7}, .stolen = {0.02, 1.1, 1.3}, .pace = 0.4}));
  for (int spell = 0; spell < 24; ++spell)
    EXPECT_THAT(pass(1, {.busy = {0.7, 0.7, 0.7}, .stolen = {0.02, 1.1, 1.3}, .pace = 0.4}),
                speeds({1, 1, 1}));
}

TEST_F(Balancing, TakesAllOfflineFromAHostThatLosesCoresWhileTheOthersWait) {
  go_offline();
  EXPECT_THAT(pass(7, {.busy = {0.3, 0.3, 0.3}, .stolen = {0.02, 0.05, 2}, .pace = 0.4}), speeds({1, 1, 0}));
}

TEST_F(Balancing, KnowsSpeedsForTheFirstCutBeforeItHasAdvice) {
  go_offline();
  const Spell uneven{.busy = {0.4, 0.8, 0.5}};
  EXPECT_FALSE(pass(1, uneven));
  EXPECT_THAT(balancer.first_speeds(working), testing::IsEmpty());
  EXPECT_FALSE(pass(1, uneven));
  const Shares found = balancer.first_speeds(working);
  ASSERT_EQ(found.size(), 3U);
  EXPECT_NEAR(found[1] / found[0], 0.5, 1e-6);
  EXPECT_NEAR(found[2] / found[0], 0.8, 1e-6);
  EXPECT_TRUE(pass(5, uneven));
  EXPECT_THAT(balancer.first_speeds(working), testing::IsEmpty());
}

TEST_F(Balancing, GoesBySpeedAloneWithSlackWhenAHostLosesCores) {
  go_offline();
  balancer = Balancer{{1, 1, 1}, {.offline = true, .has_slack = true}};
  EXPECT_THAT(pass(7, {.busy = {0.3, 0.3, 0.4}, .stolen = {0.02, 0.05, 2}, .pace = 0.4}),
              speeds({1, 1, 0.75}));
}

TEST_F(Balancing, TakesAllWithSlackFromAHostThatIsFarSlowerForLosingCores) {
  go_offline();
  balancer = Balancer{{1, 1, 1}, {.offline = true, .has_slack = true}};
  EXPECT_THAT(pass(7, {.busy = {0.15, 0.15, 0.6}, .stolen = {0.02, 0.05, 4}, .pace = 0.2}),
              speeds({1, 1, 0}));
}

TEST_F(Balancing, KeepsAHostThatLosesLittleThoughAnotherMustGo) {
  go_offline();
  EXPECT_THAT(
      pass(7, {.busy = {0.2, 0.2, 0.2}, .stalled = {0, 0, 0.7}, .stolen = {0.02, 0.35, 0.02}, .pace = 0.2}),
      speeds({1, 1, 0}));
}

TEST_F(Balancing, FindsAFarHostWhileAnEarlierMoveIsStillToCome) {
  balancer.start_afresh(RunTime{2s});
  EXPECT_THAT(pass(7, {.busy = {0.03, 0.03, 0.03}, .delay = {0ms, 30ms, 0ms}, .pace = 0.1}),
              speeds({1, 0, 1}));
}

TEST_F(Balancing, CallsAHostBackOnlyOnceItIsWellAndTheOthersNeedIt) {
  working = first_hosts(2);
  EXPECT_FALSE(pass(7, {.work = {1, 1, 0}}));
  EXPECT_THAT(pass(4, {.busy = {0.8, 0.8, 0}, .work = {1, 1, 0}, .stalled = {0, 0, 0.3}}), speeds({1, 1, 0}));
  const Spell well{.busy = {0.8, 0.8, 0}, .work = {1, 1, 0}};
  for (int spell = 0; spell < 24; ++spell) pass(1, well);
  EXPECT_THAT(pass(1, well), speeds({1, 1, 0.5}));
}

TEST_F(Balancing, BlamesNoHostForWaitingForCoresThatAllShare) {
  balancer = Balancer{{1, 1, 1}, {.is_light = true, .share_a_machine = true}};
  EXPECT_FALSE(
      pass(30, {.busy = {0.01, 0.01, 0.01}, .stalled = {0.02, 0.05, 0.7}, .crowded = {0.1, 0.1, 0.7}}));
  EXPECT_FALSE(pass(30, {.crowded = {0.1, 0.1, 0.7}, .queueing = {0ms, 0ms, 20ms}, .pace = 0.8}));
  EXPECT_THAT(pass(4, {.stalled = {0.3, 0.9, 0.3}, .crowded = {0.3, 0.3, 0.3}}), speeds({1, 0, 1}));
}

TEST_F(Balancing, MovesNothingBetweenHostsThatAreShortOnlyOfCores) {
  balancer = Balancer{{1, 1, 1}, {.share_a_machine = true}};
  EXPECT_FALSE(pass(30, {.busy = {0.5, 0.95, 0.6}, .late = {0.3, 0.9, 0.3}, .crowded = {0.3, 0.7, 0.4}}));
}

TEST_F(Balancing, OfflineFollowsEvenASmallDifferenceThatLasts) {
  go_offline({1, 0.7, 1});
  EXPECT_THAT(pass(7, {.busy = {0.9, 0.9, 0.96}}), speeds({1, 1, 0.9375}));
}

TEST_F(Balancing, OfflineChangesNoShareForNoiseOrAStallOrWhatSlowsAllAlike) {
  go_offline();
  EXPECT_FALSE(pass(6, {.busy = {0.6, 0.6, 0.6}}));
  const auto expect_no_change = [&](const Spell& spell) { EXPECT_THAT(pass(1, spell), speeds({1, 1, 1})); };
  for (int round = 0; round < 5; ++round) {
    expect_no_change({.busy = {0.5, 0.7, 0.6}});
    expect_no_change({.busy = {0.6, 0.5, 0.7}});
    expect_no_change({.busy = {0.7, 0.6, 0.5}});
  }
  expect_no_change({.busy = {0.6, 1, 0.6}, .pace = 0.2});
  for (int spell = 0; spell < 12; ++spell) expect_no_change({.busy = {0.6, 0.6, 0.6}});
  for (int spell = 0; spell < 12; ++spell) expect_no_change({.busy = {0.9, 0.9, 0.9}, .pace = 0.3});
  for (int spell = 0; spell < 12; ++spell)
    expect_no_change({.busy = {0.7, 0.95, 0.8}, .crowded = {0.3, 0.55, 0.4}, .pace = 0.3});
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
