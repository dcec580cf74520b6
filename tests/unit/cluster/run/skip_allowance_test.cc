#include "cluster/run/skip_allowance.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

using namespace std::chrono_literals;

class Skipping : public testing::Test {
 protected:
  void run(Nanos length, int percent_of_pace) {
    for (const RunTime end = now_ + length; now_ < end;) {
      now_ += 10ms;
      progress_ = std::min(now_, progress_ + 100us * percent_of_pace);
      allowance_.look(now_, progress_);
    }
  }
  Nanos left_at_a_loss() {
    allowance_.open_until(now_ + 1s);
    return allowance_.left();
  }

  SkipAllowance allowance_;
  RunTime now_{}, progress_{};
};

TEST_F(Skipping, AStandstillCountsOnceAndOnlyAfterALoss) {
  run(1s, 100);
  run(2s, 0);
  EXPECT_EQ(allowance_.left(), 0s);
  EXPECT_EQ(left_at_a_loss(), 2500ms);
  allowance_.spend(2400ms);
  run(10ms, 100);
  EXPECT_EQ(left_at_a_loss(), 100ms);
}

TEST_F(Skipping, SlownessEarnsNothingBeforeALossOrAfter) {
  run(4s, 50);
  EXPECT_EQ(left_at_a_loss(), 500ms);
  allowance_.spend(400ms);
  run(900ms, 50);
  EXPECT_EQ(allowance_.left(), 100ms);
  run(100ms, 50);
  EXPECT_EQ(allowance_.left(), 0s);
}

TEST_F(Skipping, AStandstillThatWasMadeUpOrSkippedEarnsNothingAtTheNextLoss) {
  run(2s, 0);
  run(3s, 200);
  run(2s, 50);
  EXPECT_EQ(left_at_a_loss(), 500ms);
  run(800ms, 0);
  allowance_.spend(allowance_.left());
  run(2s, 50);
  EXPECT_EQ(left_at_a_loss(), 500ms);
}

}  // namespace
}  // namespace skein
