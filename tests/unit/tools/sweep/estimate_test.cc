#include "tools/sweep/estimate.hh"

#include <gtest/gtest.h>

#include <vector>

namespace skein {
namespace {

std::string text_of(const std::vector<double>& values) { return Estimate(values).text(); }

// Student's t is 4.3027 for three values, so the margin of 1, 2 and 3 is 2.484.
TEST(Estimate, KeepsTwoDigitsOfTheMarginAtAnySize) {
  EXPECT_EQ(text_of({1, 2, 3}), "2.0 ± 2.5");
  EXPECT_EQ(text_of({1e-5, 2e-5, 3e-5}), "0.000020 ± 0.000025");
  EXPECT_EQ(text_of({100.001, 100.002, 100.003}), "100.0020 ± 0.0025");
  EXPECT_EQ(text_of({1000, 2000, 3000}), "2000 ± 2484");
  EXPECT_EQ(text_of({1e-20, 2e-20, 3e-20}), "2e-20 ± 2.5e-20");
}

TEST(Estimate, HasNoMarginForOneValueAndNoneFromRounding) {
  EXPECT_EQ(text_of({0.00012345}), "0.0001234");
  EXPECT_EQ(text_of({0.3 - 0.1, 0.4 - 0.2, 0.7 - 0.5}), "0.2000 ± 0");
  EXPECT_EQ(text_of({250918, 250918}), "250918 ± 0");
  EXPECT_EQ(text_of({0, 0}), "0 ± 0");
}

}  // namespace
}  // namespace skein
