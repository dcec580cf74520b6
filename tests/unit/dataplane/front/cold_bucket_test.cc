#include "dataplane/front/cold_bucket.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

using namespace std::chrono_literals;

// 100 Mbit/s, at which a packet of 1,250 B takes 0.1 ms.
class ColdLink {
 public:
  explicit ColdLink(double load) : load_(load) {}

  // Returns its wait, in milliseconds.
  double send(Nanos at) {
    const TickTime came = RunTime{at};
    busy_until_ = std::max(busy_until_, bucket.busy_at(came, load_));
    const Ticks wait = std::max(busy_until_ - came, Ticks{0});
    limiter_.charge(busy_until_, came, 1250);
    is_rough = bucket.pass(limiter_, 1250, came, wait, busy_until_);
    return std::chrono::duration<double, std::milli>{wait}.count();
  }

  void follow(Nanos at, Nanos backlog) {
    busy_until_ = std::max(busy_until_, bucket.follow(RunTime{at}, backlog, load_, limiter_));
  }

  ColdBucket bucket;
  bool is_rough = false;

 private:
  const Limiter limiter_{.ticks_per_byte = Limiter::kTicksPerByteAtOneBps / 100e6, .queue = 20ms};
  double load_;
  TickTime busy_until_ = Limiter::kIdle;
};

TEST(ColdBucket, ABurstWaitsOnlyForItselfAndIsNotRough) {
  ColdLink link{0.5};
  for (int sent = 0; sent < 50; ++sent) {
    EXPECT_NEAR(link.send(1s), 0.1 * sent, 1e-6);
    EXPECT_FALSE(link.is_rough);
  }
  // Its 5 ms drain at half the rate.
  EXPECT_NEAR(link.send(1s + 8ms), 1, 1e-6);
  EXPECT_TRUE(link.is_rough);
  EXPECT_EQ(link.send(1s + 11ms), 0);
  EXPECT_FALSE(link.is_rough);
}

TEST(ColdBucket, AFlowThatOverfillsItTurnsRough) {
  ColdLink link{0.6};
  for (int sent = 0; sent < 50; ++sent) {
    EXPECT_NEAR(link.send(1s + sent * 200us), 0.02 * sent, 1e-6);
    EXPECT_EQ(link.is_rough, sent > 12) << sent;
  }
}

TEST(ColdBucket, ASummaryMakesItRoughUntilTheNextIsDue) {
  ColdLink link{0};
  link.bucket.doubt(RunTime{1s});
  link.send(1s + kSummaryEvery - 1ns);
  EXPECT_TRUE(link.is_rough);
  link.send(1s + kSummaryEvery);
  EXPECT_FALSE(link.is_rough);
}

TEST(ColdBucket, FollowsABacklogThatChangesSteadily) {
  ColdLink link{0.5};
  link.follow(1s, 9ms);
  EXPECT_NEAR(link.send(1s + 100us), 9, 1e-6);
  EXPECT_TRUE(link.is_rough) << "nothing tells how fast it changes";
  for (int page = 1; page < 4; ++page) link.follow(1s + page * 1ms, 9ms - page * 500us);
  EXPECT_NEAR(link.send(1s + 3800us), 7.1 + 0.1, 1e-6);
  EXPECT_FALSE(link.is_rough);
}

TEST(ColdBucket, WhatRealPacketsAddToAFollowedBacklogLastsAndTurnsRough) {
  ColdLink link{0.5};
  for (int page = 0; page < 6; ++page) {
    link.follow(1s + page * 1ms, 400us);
    EXPECT_NEAR(link.send(1s + page * 1ms + 500us), 0.4 + 0.1 * page, 1e-6);
    EXPECT_EQ(link.is_rough, page > 2) << page;
  }
  EXPECT_EQ(link.send(1s + 9ms), 0);
  EXPECT_FALSE(link.is_rough);
}

TEST(ColdBucket, AFullQueueKeepsNothingThatRealPacketsAdded) {
  ColdLink link{0.5};
  for (int page = 0; page < 6; ++page) {
    link.follow(1s + page * 1ms, 20ms);
    EXPECT_NEAR(link.send(1s + page * 1ms + 500us), 20, 1e-6);
  }
}

}  // namespace
}  // namespace skein
