#include "model/traffic/birth_gaps.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

TEST(BirthGaps, AHoldStartsPastWhatIsSettledAndLastsUntilItsGapIsAdded) {
  using namespace std::chrono_literals;
  Scenario scenario;
  scenario.time.epoch = 100ms;
  scenario.birth_gaps = {{RunTime{30ms}, RunTime{130ms}}};
  BirthGaps gaps{scenario};
  ASSERT_TRUE(gaps.settle(RunTime{250ms}));
  EXPECT_EQ(gaps.hold(RunTime{120ms}), RunTime{300ms});
  EXPECT_TRUE(gaps.settle(RunTime{300ms}));
  EXPECT_FALSE(gaps.settle(RunTime{301ms}));
  gaps.add({RunTime{300ms}, RunTime{500ms}});
  gaps.release();
  ASSERT_TRUE(gaps.settle(RunTime{600ms}));
  for (const Nanos time : {100ms, 199ms, 300ms, 499ms}) EXPECT_TRUE(gaps.cover(RunTime{time}));
  for (const Nanos time : {99ms, 200ms, 299ms, 500ms}) EXPECT_FALSE(gaps.cover(RunTime{time}));
}

}  // namespace
}  // namespace skein
