#include "cluster/run/output_pace.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

using namespace std::chrono_literals;

Nanos time_on_wire(size_t bytes, int64_t megabits) {
  return Nanos{static_cast<int64_t>(bytes) * 8000 / megabits};
}

TEST(OutputPace, KeepsSlicesShortOnAThinNetwork) {
  for (const int64_t megabits : {20, 50, 100, 300}) {
    OutputPace pace;
    for (int count = 0; count < 1000; ++count) {
      const Nanos wire = time_on_wire(pace.slice(), megabits);
      ASSERT_LT(wire, 1ms) << megabits;
      pace.rest_after(300us + wire);
    }
  }
}

TEST(OutputPace, IsNotSlowedByAThreadThatWakesLate) {
  OutputPace pace;
  for (int count = 0; count < 100; ++count) EXPECT_EQ(pace.rest_after(count % 3 == 0 ? 100us : 5000us), 0s);
  EXPECT_EQ(pace.slice(), OutputPace::kGreatestSlice);
}

TEST(OutputPace, YieldsToAQueueOfOtherTraffic) {
  OutputPace pace;
  for (int count = 0; count < 100; ++count) pace.rest_after(100us);
  for (int count = 0; count < 5; ++count) pace.rest_after(2100us);
  EXPECT_EQ(pace.slice(), OutputPace::kLeastSlice);
  EXPECT_GE(pace.rest_after(2100us), 6ms);
}

TEST(OutputPace, ATurnIsAsLargeAsASecondCanCarry) {
  OutputPace pace;
  for (int trip = 0; trip < 50; ++trip) pace.rest_after(200us);
  EXPECT_EQ(pace.turn(100ms), OutputPace::kGreatestTurn);
  Nanos rest{};
  for (int trip = 0; trip < 50; ++trip) rest = pace.rest_after(5ms);
  EXPECT_LT(static_cast<int64_t>(pace.turn(100ms) / pace.slice()) * (5ms + rest), 1s);
}

}  // namespace
}  // namespace skein
