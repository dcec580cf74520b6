#include "model/users/application.hh"

#include <gtest/gtest.h>

#include <cmath>

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(WebUser, ObjectsAndPausesHaveTheMeansThatWereAskedFor) {
  constexpr uint32_t kDraws = 100'000;
  UserSettings users{
      .model = UserSettings::Model::kWeb, .object_bytes = 300e3, .object_spread = 1, .think = 10s};
  double bytes = 0, think_s = 0, under_median = 0;
  for (uint32_t object = 0; object < kDraws; ++object) {
    const auto size = static_cast<double>(object_bytes(users, 7, object));
    bytes += size;
    under_median += size < 300e3 * std::exp(-0.5) ? 1 : 0;
    think_s += to_seconds(think_time(users, 7, object));
  }
  EXPECT_NEAR(bytes / kDraws, 300e3, 6e3);
  EXPECT_NEAR(under_median / kDraws, 0.5, 0.01);
  EXPECT_NEAR(think_s / kDraws, 10, 0.2);
  users.object_spread = 0;
  EXPECT_EQ(object_bytes(users, 7, 3), 300'000U);
}

TEST(WebUser, PausesAlikeHoweverLongItsObjectsTook) {
  const UserSettings users{.model = UserSettings::Model::kWeb, .object_bytes = 300e3, .think = 10s};
  const auto pauses = [&](Millis took) {
    UserApplication user;
    UserTally tally;
    tcp::TcpSender sender;
    std::vector<Millis> all;
    for (Millis now = user.first_time(users, 7, RunTime{}); all.size() < 20; now += took + all.back()) {
      user.begin(users, 7, now, sender, tally);
      all.push_back(user.finish(users, 7, time_at(now + took), tally) - now - took);
    }
    return all;
  };
  EXPECT_EQ(pauses(100), pauses(3456));
}

TEST(WebUser, AnObjectThatIsAskedForAgainCountsOnceAndFromItsStart) {
  const UserSettings users{.model = UserSettings::Model::kWeb, .object_bytes = 300e3};
  UserApplication user;
  UserTally tally;
  tcp::TcpSender sender;
  user.begin(users, 7, 1000, sender, tally);
  user.lose_connection();
  user.begin(users, 7, 3000, sender = {}, tally);
  EXPECT_TRUE(sender.may_send());
  user.finish(users, 7, time_at(3500), tally);
  EXPECT_EQ(tally.objects_begun, 1U);
  EXPECT_EQ(tally.objects_us, 2'500'000U);
}

struct Viewer {
  // Fetches a segment, and returns its rate.
  uint64_t fetch(Millis takes) {
    const uint64_t before = tally.video_kbps;
    user.begin(users, 1, now, sender, tally);
    now = user.finish(users, 1, time_at(now + takes) - 1us, tally);
    return tally.video_kbps - before;
  }

  UserSettings users{.model = UserSettings::Model::kVideo, .rates_bps = {1e6, 3e6, 8e6}};
  UserApplication user;
  UserTally tally;
  tcp::TcpSender sender;
  Millis now = 0;
};

TEST(VideoUser, TakesTheHighestRateUnderFourFifthsOfItsSpeed) {
  Viewer viewer;
  EXPECT_EQ(viewer.fetch(1000), 1000U);  // At 4 Mbit/s.
  EXPECT_EQ(viewer.fetch(1300), 3000U);  // At 9.2.
  EXPECT_EQ(viewer.fetch(1100), 3000U);  // At 10.9.
  EXPECT_EQ(viewer.fetch(9000), 8000U);  // At 3.6.
  EXPECT_EQ(viewer.fetch(1000), 1000U);
  EXPECT_EQ(viewer.tally.stalls, 0U);
}

TEST(VideoUser, FillsItsBufferAndStallsOnlyOnceThatIsEmpty) {
  Viewer viewer;
  for (int segment = 0; segment < 20; ++segment) viewer.fetch(100);
  EXPECT_EQ(viewer.now, 100U + 80'000 - 26'000);
  viewer.fetch(27'500);
  EXPECT_EQ(viewer.tally.stalls_ms, 1500U);
  viewer.user.count_stall(viewer.now + 5000, viewer.tally);
  EXPECT_EQ(viewer.tally.stalls, 2U);
  EXPECT_EQ(viewer.tally.stalls_ms, 2500U);
}

TEST(UserTally, QuantilesOfASumAreWithinTwoPercent) {
  UserTally even, odd;
  for (int ms = 5000; ms > 0; --ms) (ms % 2 == 0 ? even : odd).add_object(std::chrono::milliseconds{ms});
  even += odd;
  for (const double share : {0.01, 0.5, 0.95, 1.0})
    EXPECT_NEAR(to_seconds(even.object_time(share).value()), 5 * share, 0.1 * share);
  EXPECT_FALSE(UserTally{}.object_time(0.5));
}

}  // namespace
}  // namespace skein
