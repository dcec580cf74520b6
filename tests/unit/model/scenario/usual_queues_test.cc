#include "model/bucket/limiter.hh"
#include "model/scenario/support.hh"

namespace skein {
namespace {

using testing::HasSubstr;

Scenario slow_world(const std::string& rest) {
  return load_bundle(resolve_bundle({{"scenario.toml", kOneShell + R"(
satellite.rate = "64 kbit/s"
isl.rate = "64 kbit/s"
gateway.rate = "64 kbit/s"
terminal = { up_rate = "64 kbit/s", down_rate = "64 kbit/s" }
gateways = [{ name = "g", lat = 50, lon = 0 }]
endpoints = [{ name = "a", lat = 50, lon = 0 }]
cells = [{ name = "c", members = "a", up_rate = "64 kbit/s", down_rate = "64 kbit/s" }]
)" + rest}}).bundle);
}

// Of satellites, links between them, antennas, a group's uplinks, a cell and an endpoint.
std::vector<int64_t> queue_bytes(const Scenario& scenario, double rate_fraction = 1) {
  const Cell& cell = scenario.cells.at(0);
  std::vector<int64_t> sizes;
  for (const BucketSpec& bucket :
       {scenario.satellite, scenario.isl, scenario.gateway.bucket, scenario.terminal_groups.at(0).settings.up,
        BucketSpec{cell.up.least_bps, cell.queue}, scenario.endpoints.at(0).settings.down}) {
    const Limiter limiter = Limiter::of(bucket, rate_fraction);
    sizes.push_back(std::llround(limiter.bytes_in(limiter.queue)));
  }
  return sizes;
}

TEST(UsualQueues, HoldTheLargestPacketThatCanReachThem) {
  EXPECT_THAT(queue_bytes(slow_world("")), testing::Each(1500));
  EXPECT_THAT(queue_bytes(slow_world(""), 0.1), testing::Each(1500));
  EXPECT_THAT(
      queue_bytes(slow_world("traffic = [{ cell = 'c', direction = 'up', busy = 1, size = '9000 B' }]")),
      testing::ElementsAre(9000, 9000, 9000, 9000, 9000, 1500));
}

TEST(UsualQueues, AreTimesOnAFastLinkAndInAnEarlierFormat) {
  EXPECT_THAT(queue_bytes(slow_world(""), 100),
              testing::ElementsAre(16'000, 16'000, 16'000, 40'000, 40'000, 40'000));
  EXPECT_THAT(queue_bytes(slow_world("format = 5")), testing::ElementsAre(160, 160, 160, 400, 400, 400));
}

TEST(UsualQueues, OneThatIsWrittenIsAsWritten) {
  EXPECT_EQ(queue_bytes(slow_world("isl.queue = '20 ms'"))[1], 160);
  EXPECT_EQ(queue_bytes(slow_world("isl.queue = '1 s or 1 packet'"))[1], 8000);
  EXPECT_THAT(refusal_of([] { slow_world("isl.queue = '9 kB or 1 packet'"); }),
              HasSubstr("start this with a time"));
}

}  // namespace
}  // namespace skein
