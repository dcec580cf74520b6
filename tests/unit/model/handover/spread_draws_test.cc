#include "model/handover/spread_draws.hh"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <numeric>
#include <vector>

namespace skein {
namespace {

// Satellites repeat, so that some draws are equal.
void expect_the_order_of_plain_draws(size_t count) {
  Random random{count};
  const uint64_t key = random.bits();
  std::vector<uint32_t> satellites(count);
  for (uint32_t& satellite : satellites) satellite = random.below(3000);
  std::vector<size_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{},
                           [&](size_t at) { return Random{key_of(key, satellites[at])}.uniform(); });
  SpreadDraws draws{key, satellites};
  for (size_t place = 0; place < count; ++place) {
    if (place > 0) draws.drop_top();
    ASSERT_EQ(draws.top(), order[place]) << place << " of " << count;
  }
}

TEST(SpreadDraws, RankAsPlainDrawsDoWithEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (size_t count = 1; count < 40; ++count) expect_the_order_of_plain_draws(count);
    expect_the_order_of_plain_draws(SpreadDraws::kMost);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace skein
