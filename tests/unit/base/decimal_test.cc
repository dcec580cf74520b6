#include "base/decimal.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

TEST(Decimal, OnlyTheLeadingZerosOfANumericAddressGo) {
  EXPECT_EQ(without_leading_zeros("192.168.000.010"), "192.168.0.10");
  for (const char* plain : {"10.0.100.0", "0.0.0.0", "0", "", "007.example", "::0010"})
    EXPECT_EQ(without_leading_zeros(plain), plain);
}

}  // namespace
}  // namespace skein
