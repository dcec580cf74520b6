#include "base/tally_map.hh"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace skein {
namespace {

TEST(TallyMap, SumsAsAMapDoesThroughGrowingAndClearing) {
  using Key = std::tuple<int64_t, uint32_t>;
  std::mt19937_64 random(1);
  TallyMap<Key, uint64_t> tally;
  for (const int count : {3, 20'000, 10, 0, 500}) {
    std::map<Key, uint64_t> expected;
    for (int added = 0; added < count; ++added) {
      const Key key{static_cast<int64_t>(random() % 100) - 50, random() % 100};
      tally.at(key, 7) += 2;
      expected.try_emplace(key, 7).first->second += 2;
    }
    EXPECT_EQ(tally.sorted(), (std::vector<std::pair<Key, uint64_t>>(expected.begin(), expected.end())));
    tally.clear();
  }
}

}  // namespace
}  // namespace skein
