#include "record/waits.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(Waits, ShrinkAlikeToTheTimeBehind) {
  Waits waits{.for_workers = 600ms, .for_edge = 100ms, .behind = 250ms, .self_made = 40ms};
  waits.for_peer[3] = 300ms;
  const Waits part = waits.while_behind();
  EXPECT_EQ(part.for_workers, 150ms);
  EXPECT_EQ(part.for_edge, 25ms);
  EXPECT_EQ(part.for_peer[3], 75ms);
  EXPECT_EQ(part.self_made, 10ms);
}

TEST(Waits, ShrinkEvenIfADamagedRecordMakesThemAbsurd) {
  Waits waits{.for_workers = Nanos::max(), .behind = Nanos::max()};
  EXPECT_EQ(waits.while_behind().for_workers, Nanos::max());
  waits.behind -= 1ns;
  EXPECT_EQ(waits.while_behind().for_workers, waits.behind);
  EXPECT_EQ(Waits{.behind = -1s}.while_behind().in_all(), 0s);
}

}  // namespace
}  // namespace skein
