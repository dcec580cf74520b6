#include "base/fence.hh"

#include <gmock/gmock.h>

#include <future>

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(Fence, OneThreadsLongWaitIsNoPauseWhileAnotherLooks) {
  Fence fence;
  for (RunTime now{}; now < RunTime{10s}; now += 10ms) ASSERT_TRUE(fence.is_open(now));
  EXPECT_THAT(fence.take_stalls(), testing::Each(testing::Field(&HostStall::length, 10ms)));
}

TEST(Fence, NotesAStallOnceThoughAThreadWakesWithAnOlderTime) {
  Fence fence;
  for (const Nanos now : {999ms, 9999ms, 1001ms, 10000ms}) EXPECT_TRUE(fence.is_open(RunTime{now}));
  EXPECT_THAT(fence.take_stalls(), testing::ElementsAre(HostStall{{}, 999ms}, HostStall{RunTime{999ms}, 9s}));
  EXPECT_THAT(fence.take_stalls(), testing::IsEmpty());
}

TEST(Fence, HoldsEveryThreadWhileInDoubtAndClosesForGoodOnALoss) {
  for (const Tenure outcome : {Tenure::kHeld, Tenure::kLost}) {
    std::atomic tenure = Tenure::kInDoubt;
    Fence fence{[&] { return tenure.load(); }};
    const auto look = [&] { return fence.is_open(RunTime{3s}); };
    std::array looks{std::async(std::launch::async, look), std::async(std::launch::async, look)};
    for (const auto& each : looks) EXPECT_EQ(each.wait_for(10ms), std::future_status::timeout);
    tenure = outcome;
    for (auto& each : looks) EXPECT_EQ(each.get(), outcome == Tenure::kHeld);
    tenure = Tenure::kHeld;
    EXPECT_EQ(fence.is_open(RunTime{4s}), outcome == Tenure::kHeld);
  }
}

}  // namespace
}  // namespace skein
