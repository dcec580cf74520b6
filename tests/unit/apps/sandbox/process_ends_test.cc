#include "apps/sandbox/process_ends.hh"

#include <gtest/gtest.h>

#include <csignal>
#include <future>
#include <optional>
#include <vector>

namespace skein {
namespace {

class ProcessEndsTest : public testing::Test {
 protected:
  std::optional<EndTeller> teller_{std::in_place};
  ProcessEnds ends_{teller_->take_hosts_socket()};
};

TEST_F(ProcessEndsTest, InitKeepsWhatAHostThatDoesNotReadHasNoRoomFor) {
  uint64_t told = 0;
  for (; teller_->backlog() < 0 || told < 5000; ++told) teller_->tell({told, {static_cast<int>(told % 100)}});
  EXPECT_FALSE(ends_.has_ended(told - 1));
  while (!ends_.has_ended(told - 1)) teller_->go_on();
  EXPECT_LT(teller_->backlog(), 0);
  for (uint64_t launch = 0; launch < told; ++launch) ASSERT_EQ(ends_.wait_for(launch).status, launch % 100);
}

TEST_F(ProcessEndsTest, EachOfSeveralWaitersGetsItsOwnEndWhileTheOthersGoOnWaiting) {
  constexpr int kWaiters = 20;
  std::vector<std::future<int>> statuses(kWaiters);
  for (size_t launch = 0; launch < kWaiters; ++launch)
    statuses[launch] =
        std::async(std::launch::async, [this, launch] { return ends_.wait_for(launch).status; });
  for (size_t launch = kWaiters; launch-- > 0;) {
    teller_->tell({launch, {static_cast<int>(launch)}});
    ends_.has_ended(kWaiters);
    EXPECT_EQ(statuses[launch].get(), launch);
  }
}

TEST_F(ProcessEndsTest, WhatInitNeverToldOfWasKilled) {
  ends_.give_up(2);
  EXPECT_EQ(ends_.wait_for(2).status, 128 + SIGKILL);
  teller_->tell({0, {7}});
  EXPECT_FALSE(ends_.has_ended(1));
  teller_.reset();
  EXPECT_EQ(ends_.wait_for(1).status, 128 + SIGKILL);
  EXPECT_EQ(ends_.wait_for(0).status, 7);
}

}  // namespace
}  // namespace skein
