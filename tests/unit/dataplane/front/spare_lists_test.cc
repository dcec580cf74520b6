#include "dataplane/front/spare_lists.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

TEST(SpareLists, MemoryGoesFromAnIdleWorkersPageToABusyOnes) {
  SpareLists spares;
  std::vector<Copy> idle(1000), busy(10);
  const Copy* const memory = idle.data();
  spares.renew(idle, 800);
  EXPECT_TRUE(idle.empty());
  EXPECT_EQ(idle.data(), memory);
  spares.renew(idle, 0);
  EXPECT_EQ(idle.capacity(), 0U);
  spares.renew(busy, 900);
  EXPECT_TRUE(busy.empty());
  EXPECT_EQ(busy.data(), memory);
  spares.renew(idle, 900);
  EXPECT_GE(idle.capacity(), 900U);
}

}  // namespace
}  // namespace skein
