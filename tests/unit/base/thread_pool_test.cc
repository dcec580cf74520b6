#include "base/thread_pool.hh"

#include <gtest/gtest.h>

#include <latch>

#include "base/huge_array.hh"

namespace skein {
namespace {

TEST(ThreadPool, RangesCoverEachItemOnce) {
  ThreadPool pool{3};
  for (const size_t count : {size_t{0}, size_t{1}, ThreadPool::kRange, 5 * ThreadPool::kRange + 7}) {
    std::vector<int> visits(count);
    pool.run_ranges(count, [&](size_t first, size_t end) {
      for (size_t at = first; at < end; ++at) ++visits[at];
    });
    EXPECT_EQ(visits, std::vector(count, 1));
  }
}

TEST(ThreadPool, EveryThreadWorksBeforeAndAfterItShrinks) {
  ThreadPool pool{1, 4};
  for (const unsigned size : {4U, 2U, 1U}) {
    if (size < pool.size()) pool.shrink(size);
    ASSERT_EQ(pool.size(), size);
    std::latch together{size};
    std::vector<int> tasks_of(size);
    pool.run(size, [&](size_t, unsigned thread) {
      ++tasks_of.at(thread);
      together.arrive_and_wait();
    });
    EXPECT_EQ(tasks_of, std::vector(size, 1));
  }
}

TEST(ReserveHuge, KeepsWhatTheVectorHolds) {
  std::vector<char> items(3 * 4096 + 5, 'x');
  const std::vector<char> before = items;
  reserve_huge(items, 70 << 20);
  EXPECT_EQ(items, before);
}

}  // namespace
}  // namespace skein
