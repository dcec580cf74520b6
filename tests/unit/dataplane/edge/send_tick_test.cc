#include "dataplane/edge/send_tick.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(SendTick, KeepsPacketsOnlyWhileTheShareIsBusy) {
  constexpr RunTime kDue{1s + 30us};
  SendTick tick;
  tick.count(SendTick::kCountForStep - 1, RunTime{});
  EXPECT_EQ(tick.first_from(kDue), kDue);

  tick.count(SendTick::kCountForStep, RunTime{SendTick::kCountFor});
  EXPECT_EQ(tick.last_by(kDue), RunTime{1s});
  EXPECT_EQ(tick.first_from(kDue), RunTime{1s + 125us});
  EXPECT_EQ(tick.first_from(RunTime{1s}), RunTime{1s});
  EXPECT_EQ(tick.first_from(kNever), kNever);

  tick.count(9 * SendTick::kCountForStep, RunTime{2 * SendTick::kCountFor});
  EXPECT_EQ(tick.first_from(kDue), RunTime{1s + 250us});
  EXPECT_EQ(tick.first_from(kDue, SendTick::kStep), RunTime{1s + 125us});
  EXPECT_EQ(tick.last_by(kDue, SendTick::kStep), RunTime{1s - 125us});

  tick.count(0, RunTime{3 * SendTick::kCountFor});
  EXPECT_EQ(tick.first_from(kDue), kDue);
}

}  // namespace
}  // namespace skein
