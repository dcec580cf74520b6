#include "model/bucket/shared_queue.hh"

#include <gtest/gtest.h>

#include "base/random.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// At 10 Mbit/s, 1,250 B take 1 ms.
Limiter shared_link(double rate_bps = 10e6) {
  return Limiter::of({rate_bps, {QueueLimit::Unit::kNanoseconds, 20'000'000}});
}

TEST(SharedQueue, OneUserHasAPlainBucket) {
  const Limiter link = shared_link();
  SharedQueue queue;
  TickTime busy_until = Limiter::kIdle;
  Random random{1};
  int dropped = 0;
  for (RunTime now{}; now < RunTime{2s}; now += Nanos{random.below(1'100'000)}) {
    const uint32_t bytes = 40 + random.below(1460);
    std::optional<RunTime> expected;
    if (!link.is_full(busy_until, now)) expected = from_ticks(link.charge(busy_until, now, bytes));
    dropped += expected ? 0 : 1;
    ASSERT_EQ(queue.pass(link, 0, now, bytes), expected);
  }
  EXPECT_GT(dropped, 100);
}

TEST(SharedQueue, UsersGetTheirMaxMinShares) {
  constexpr std::array kOfferedMbps{1, 2, 5, 20};
  constexpr std::array kFairMbps{1.0, 2.0, 3.5, 3.5};
  SharedQueue queue;
  std::array<double, 4> megabits{};
  Nanos longest_light_wait{0};
  for (int tick = 0; tick < 20'000; ++tick) {
    const RunTime now{tick * 500us};
    for (uint32_t user = 0; user < kOfferedMbps.size(); ++user) {
      if (tick % (20 / kOfferedMbps[user]) != 0) continue;
      const std::optional<RunTime> leaves = queue.pass(shared_link(), user, now, 1250);
      megabits[user] += leaves ? 0.01 : 0;
      if (user == 0) longest_light_wait = std::max(longest_light_wait, leaves.value_or(kNever) - now);
    }
  }
  for (size_t user = 0; user < megabits.size(); ++user)
    EXPECT_NEAR(megabits[user] / 10, kFairMbps[user], 0.02);
  EXPECT_LE(longest_light_wait, 4ms);
}

// Ten users take 5% of the link each, until `stop`. At 1 s another sends 40 ms of the link at once.
Nanos time_for_a_burst(Nanos stop) {
  const Limiter link = Limiter::of({10e6, {QueueLimit::Unit::kNanoseconds, 200'000'000}});
  SharedQueue queue;
  for (int tick = 0; tick * 2ms < stop; ++tick) queue.pass(link, 1 + tick % 10, RunTime{tick * 2ms}, 1250);
  RunTime last{};
  for (int packet = 0; packet < 40; ++packet) last = queue.pass(link, 0, RunTime{1s}, 1250).value();
  return last - RunTime{1s};
}

TEST(SharedQueue, ABurstGetsOnlyWhatLightUsersLeave) {
  EXPECT_NEAR(to_seconds(time_for_a_burst(1s)), 0.080, 0.002);
  EXPECT_NEAR(to_seconds(time_for_a_burst(300ms)), 0.040, 0.001);
}

TEST(SharedQueue, AHeavyUserThatStopsIsSoonForgotten) {
  SharedQueue queue;
  for (int tick = 0; tick < 950; ++tick) queue.pass(shared_link(), 1, RunTime{tick * 1ms}, 1250);
  RunTime last{};
  for (int packet = 0; packet < 10; ++packet) last = queue.pass(shared_link(), 0, RunTime{1s}, 1250).value();
  EXPECT_LT(last, RunTime{1011ms});
}

TEST(SharedQueue, ABacklogKeepsItsBytesAndItsOrderWhenTheRateChanges) {
  for (const auto& [stretch, leaves] : {std::pair{2.0, 18ms}, {0.5, 10ms}}) {
    SharedQueue queue;
    for (int packet = 0; packet < 10; ++packet) queue.pass(shared_link(), 0, RunTime{}, 1250);
    queue.change_rate(RunTime{4ms}, stretch);
    EXPECT_EQ(queue.pass(shared_link(10e6 / stretch), 0, RunTime{4ms}, 1250), RunTime{leaves});
  }
}

}  // namespace
}  // namespace skein
