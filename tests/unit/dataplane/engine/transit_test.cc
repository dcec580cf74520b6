#include "dataplane/peers/transit.hh"

#include <gtest/gtest.h>

#include "dataplane/frame/frame.hh"

namespace skein {
namespace {

constexpr HostId kGiver{0}, kTaker{1}, kThird{2};
constexpr Transit::Shipment kShipment{run_time(1'000'000), Transit::Cargo::kTheRest};

TEST(Transit, GivesALongShipmentOnlyOnceItIsWhole) {
  Transit giver{3}, taker{3};
  std::vector<MovedQueue> queues(100'000);
  queues.back().number = 7;
  giver.send(kTaker, kShipment, queues);
  for (std::string frame; giver.collect(kTaker, frame);) {
    EXPECT_FALSE(taker.take(only(kGiver), kShipment));
    ASSERT_TRUE(Transit::is_its(frame) && taker.receive(kGiver, frame));
  }
  queues = taker.take(only(kGiver), kShipment).value_or(std::vector<MovedQueue>{});
  ASSERT_EQ(queues.size(), 100'000U);
  EXPECT_EQ(queues.back().number, 7U);
}

TEST(Transit, WaitsForEachGiverUntilItIsLost) {
  Transit taker{3};
  taker.lose(kThird);
  EXPECT_FALSE(taker.take(only(kGiver) | only(kThird), kShipment));
  taker.lose(kGiver);
  EXPECT_TRUE(taker.take(only(kGiver) | only(kThird), kShipment));
}

TEST(Transit, RefusesAFrameThatIsCutShortOrRepeatedAndLeavesOthersAlone) {
  Transit giver{2}, taker{2};
  giver.send(kTaker, kShipment, std::vector<MovedQueue>(1));
  std::string frame, other;
  ASSERT_TRUE(giver.collect(kTaker, frame));
  EXPECT_FALSE(taker.receive(kGiver, frame.substr(0, frame.size() - 1)));
  EXPECT_TRUE(taker.receive(kGiver, frame));
  EXPECT_FALSE(taker.receive(kGiver, frame));
  begin_frame({}, other);
  EXPECT_FALSE(Transit::is_its(other));
}

}  // namespace
}  // namespace skein
