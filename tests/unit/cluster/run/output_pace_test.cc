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

}  // namespace
}  // namespace skein
