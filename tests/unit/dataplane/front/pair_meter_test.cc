#include "dataplane/front/pair_meter.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(PairMeter, TellsOfAPairAgainOnlyAsItSendsFaster) {
  PairMeter meter;
  RunTime now{};
  float told_bps = 0;
  // Returns how often it told, in a second of 1,250 B packets.
  const auto send = [&](TalkingPair pair, Nanos gap) {
    int times = 0;
    for (const RunTime end = now + 1s; now < end; now += gap) {
      if (const std::optional<PairRate> seen = meter.count(pair, 1250, now)) {
        EXPECT_EQ(seen->pair, pair);
        told_bps = seen->bps;
        ++times;
      }
    }
    return times;
  };
  const TalkingPair there{NodeId{1}, NodeId{2}}, back{NodeId{2}, NodeId{1}};
  EXPECT_EQ(send(there, 20ms), 1);
  EXPECT_LT(send(there, 100us), 20);
  EXPECT_GE(told_bps, 100e6);
  EXPECT_LE(told_bps, 125e6);
  EXPECT_EQ(send(there, 1ms), 0);
  EXPECT_EQ(send(back, 20ms), 1);
}

}  // namespace
}  // namespace skein
