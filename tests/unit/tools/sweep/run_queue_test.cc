#include "tools/sweep/run_queue.hh"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>

namespace skein {
namespace {

using namespace std::chrono_literals;

enum class Try : uint8_t { kWorks, kFails, kAbsent, kLacksAHost, kCannotStart };

struct Played {
  std::map<size_t, size_t> done_by;
  std::map<size_t, int> tries;
  Nanos length{0};
};

// A run that works takes 100 s, and anything else no time.
Played play(size_t runs, size_t allocations, const std::function<Try(size_t, size_t, Nanos)>& outcome) {
  std::deque<size_t> all(runs);
  std::iota(all.begin(), all.end(), 0);
  RunQueue queue(all, allocations);
  Played played;
  std::map<size_t, Nanos> busy_until;
  for (Nanos& time = played.length; time < 24h && !queue.is_over(RunQueue::Moment{time}); time += 100ms) {
    const RunQueue::Moment now{time};
    for (size_t at = 0; at < allocations; ++at) {
      if (busy_until.contains(at) && busy_until[at] > time) continue;
      if (busy_until.erase(at) > 0) queue.finish(at);
      const std::optional<size_t> run = queue.take(at, now);
      if (!run) continue;
      const Try result = outcome(at, *run, time);
      if (result == Try::kAbsent) {
        queue.find_absent(at, *run, now);
        continue;
      }
      ++played.tries[*run];
      queue.count_hosts(at, result == Try::kLacksAHost ? 2 : 3);
      if (result != Try::kWorks) {
        using enum RunQueue::Failure;
        queue.fail(at, *run,
                   result == Try::kFails         ? kInRun
                   : result == Try::kCannotStart ? kAtStart
                                                 : kRefused,
                   now);
        continue;
      }
      EXPECT_TRUE(played.done_by.emplace(*run, at).second);
      busy_until[at] = time + 100s;
    }
  }
  EXPECT_LT(played.length, 24h);
  return played;
}

TEST(RunQueue, HostsThatRefuseEveryRunCostNone) {
  for (const size_t refusing : {1U, 3U, 7U}) {
    const Played played =
        play(9, 8, [&](size_t at, size_t, Nanos) { return at < refusing ? Try::kFails : Try::kWorks; });
    EXPECT_EQ(played.done_by.size(), 9) << refusing;
  }
}

TEST(RunQueue, RunsThatFailEverywhereAreGivenUpAndCostNoOther) {
  for (const size_t allocations : {1U, 2U, 5U}) {
    const Played played =
        play(12, allocations, [](size_t, size_t run, Nanos) { return run < 6 ? Try::kFails : Try::kWorks; });
    EXPECT_EQ(played.done_by.size(), 6);
    EXPECT_GE(played.tries.at(0), RunQueue::kTries);
  }
}

TEST(RunQueue, LostHostsUseUpNoTriesButHaveALimit) {
  RunQueue queue({0}, 1);
  const auto is_tried_again = [&](RunQueue::Failure failure) {
    return queue.take(0, {}) == 0U && queue.fail(0, 0, failure, {});
  };
  for (int loss = 1; loss < RunQueue::kLosses; ++loss)
    ASSERT_TRUE(is_tried_again(RunQueue::Failure::kHostLost));
  for (int failure = 1; failure < RunQueue::kTries; ++failure)
    ASSERT_TRUE(is_tried_again(RunQueue::Failure::kInRun));
  EXPECT_FALSE(is_tried_again(RunQueue::Failure::kHostLost));
  EXPECT_TRUE(queue.is_over({}));
}

TEST(RunQueue, GroupsThatCannotStartCostNoTryWhileThereAreOthers) {
  RunQueue queue({0}, 1, 8);
  int tries = 1;
  for (; queue.take(0, {}) == 0U && queue.fail(0, 0, RunQueue::Failure::kAtStart, {}); ++tries) {
  }
  EXPECT_EQ(tries, 8 + RunQueue::kTries);
}

TEST(RunQueue, HostsThatAreSlowToFailRestLonger) {
  RunQueue queue({0, 1}, 2);
  ASSERT_EQ(queue.take(0, {}), 0U);
  queue.fail(0, 0, RunQueue::Failure::kAtStart, RunQueue::Moment{15s});
  EXPECT_EQ(queue.take(0, RunQueue::Moment{2min}), std::nullopt);
  EXPECT_EQ(queue.take(0, RunQueue::Moment{3min}), 1U);
}

TEST(RunQueue, WhenNothingWorksItDoesNotWait) {
  const Played played = play(10, 2, [](size_t, size_t, Nanos) { return Try::kFails; });
  EXPECT_EQ(played.tries.at(9), RunQueue::kTries);
  EXPECT_LT(played.length, 4s);
  EXPECT_LT(play(10, 2, [](size_t, size_t, Nanos) { return Try::kAbsent; }).length, 1s);
}

TEST(RunQueue, HostsThatComeBackGetRunsHoweverLongTheyWereAway) {
  const Played played = play(20, 2, [](size_t at, size_t, Nanos time) {
    return at == 0 && time < 950s ? Try::kAbsent : Try::kWorks;
  });
  EXPECT_EQ(std::ranges::count(played.done_by, 0U, [](const auto& each) { return each.second; }), 5);
}

TEST(RunQueue, ItWaitsOutARebootOfItsOnlyHostsButNoMore) {
  const auto away_for = [](Nanos span) {
    return play(3, 1, [&](size_t, size_t, Nanos time) {
      return time > 50s && time < 100s + span ? Try::kAbsent : Try::kWorks;
    });
  };
  EXPECT_EQ(away_for(2min).done_by.size(), 3);
  EXPECT_EQ(away_for(4min).done_by.size(), 1);
}

TEST(RunQueue, ItWaitsForHostsThatAreRepairingHoweverLongThatTakes) {
  RunQueue queue({0}, 1);
  RunQueue::Moment now{};
  for (; now < RunQueue::Moment{1h}; now += 1s) {
    ASSERT_EQ(queue.take(0, now), 0U);
    EXPECT_EQ(queue.find_absent(0, 0, now, true), now == RunQueue::Moment{});
  }
  EXPECT_FALSE(queue.is_over(now));
  EXPECT_TRUE(queue.is_over(now + RunQueue::kLongestAbsence));
}

// As while a resumed sweep waits for a run that is still going.
TEST(RunQueue, ItWaitsForAGroupThatGoesBeforeItsRunIsTried) {
  RunQueue queue({0}, 1);
  RunQueue::Moment now{};
  for (int outage = 0; outage < 2; ++outage) {
    ASSERT_EQ(queue.take(0, now), 0U);
    queue.count_hosts(0, 2);
    now += 1h;
    EXPECT_TRUE(queue.find_absent(0, 0, now));
    EXPECT_TRUE(queue.is_over(now + RunQueue::kLongestAbsence));
    now += RunQueue::kLongestAbsence - 1s;
    ASSERT_FALSE(queue.is_over(now));
  }
}

TEST(RunQueue, ItWaitsOutAnOutageOfSomeOfAGroupButNoMore) {
  for (const Try outage : {Try::kLacksAHost, Try::kCannotStart}) {
    const auto out_for = [&](Nanos span) {
      return play(3, 1, [&](size_t, size_t, Nanos time) {
        return time > 50s && time < 100s + span ? outage : Try::kWorks;
      });
    };
    EXPECT_EQ(out_for(179s).done_by.size(), 3);
    const Played given_up = out_for(1h);
    EXPECT_EQ(given_up.done_by.size(), 1);
    EXPECT_LT(given_up.length, 100s + 4min);
  }
}

TEST(RunQueue, HostsThatNeverWorkedAreNotWaitedFor) {
  for (const Try outage : {Try::kLacksAHost, Try::kCannotStart})
    EXPECT_LT(play(10, 1, [&](size_t, size_t, Nanos) { return outage; }).length, 4s);
}

// As when too few hosts are left to save a scenario.
TEST(RunQueue, RefusalsWhileOtherHostsAreAwayCostNoRun) {
  const Played played = play(6, 2, [](size_t at, size_t, Nanos time) {
    if (time < 50s || time > 200s) return Try::kWorks;
    return at == 0 ? Try::kAbsent : Try::kFails;
  });
  EXPECT_EQ(played.done_by.size(), 6);
}

}  // namespace
}  // namespace skein
