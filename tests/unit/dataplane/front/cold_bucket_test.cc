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

  ColdBucket bucket;
  bool is_rough = false;

 private:
  const Limiter limiter_{.ticks_per_byte = Limiter::kTicksPerByteAtOneBps / 100e6};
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
  link.bucket.note_summary(RunTime{1s});
  link.send(1s + kSummaryEvery - 1ns);
  EXPECT_TRUE(link.is_rough);
  link.send(1s + kSummaryEvery);
  EXPECT_FALSE(link.is_rough);
}

}  // namespace
}  // namespace skein
