#include "tools/client/progress.hh"

#include <gmock/gmock.h>

#include "results/verdict/summary.hh"

namespace skein {
namespace {

using testing::HasSubstr;

std::string described(uint64_t delivered, uint64_t expired = 0) {
  constexpr uint64_t kOffered = 100'000;
  Summary summary;
  summary.totals.real = {.offered = kOffered, .delivered = delivered, .no_link = kOffered - delivered};
  summary.packet_notes.expired = expired;
  return describe_summary(nlohmann::json::parse(to_json(summary)));
}

TEST(Progress, AShareIsRoundedToTheNearestButNotToTheWhole) {
  EXPECT_THAT(described(99'456), HasSubstr(" 99.46% delivered"));
  EXPECT_THAT(described(99'999), HasSubstr(" 99.99% delivered"));
  EXPECT_THAT(described(100'000), HasSubstr(" 100.00% delivered"));
}

TEST(Progress, APacketWhoseTtlRanOutIsLost) {
  EXPECT_THAT(described(65'000, 30'000),
              HasSubstr("100 k packets, 65.00% delivered, 35 k no_link (30 k whose TTL ran out)\n"));
}

}  // namespace
}  // namespace skein
