#include <gmock/gmock.h>

#include "model/topology/link_rates.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// The epochs at which the first four slots end.
std::vector<uint64_t> slot_ends(std::string_view settings) {
  const Network network{parse(kStarlink, settings)};
  const Calendar& calendar = network.calendar();
  std::vector<uint64_t> ends;
  for (uint64_t start = 0; ends.size() < 4; start = ends.back()) {
    ends.push_back(calendar.slot_end(start));
    EXPECT_EQ(calendar.stretch_start(ends.back() - 1), start);
  }
  return ends;
}

TEST(Phase, SetsWhereSlotsBegin) {
  EXPECT_THAT(slot_ends("handover.phase = '8.695 s'"), ElementsAre(87, 237, 387, 537));
  EXPECT_THAT(slot_ends("handover.phase = '57 s'"), ElementsAre(120, 270, 420, 570));
  EXPECT_THAT(slot_ends("handover.phase = '14.99 s'"), ElementsAre(150, 300, 450, 600));
  EXPECT_THAT(slot_ends("handover.phase = '12 s'\ntime.dilation = 10"), ElementsAre(12, 27, 42, 57));
  // A long slot is cut by the minute from where it began, before the run.
  EXPECT_THAT(slot_ends("handover = { slot = '150 s', phase = '50 s' }"), ElementsAre(200, 500, 1100, 1700));
  EXPECT_EQ(slot_ends("handover.phase = '1 s'\ntime.dilation = 0"), slot_ends("time.dilation = 0"));
}

constexpr std::string_view kVarying = R"(
  handover = { slot = "1 s", phase = "300 ms" }
  terminal = { up_rate = "10 Mbps", up_rate_max = "30 Mbps", access_delay = "6 ms", access_delay_max = "9 ms" }
  gateways = [{ name = "g", lat = 50, lon = 1 }]
  endpoints = [{ name = "a", lat = 50, lon = 0 }, { name = "server", gateway = "g" }]
  terminals = [{ name = "u", count = 2, lat = 50, lon = 0 }]
  events = [{ at = "0 s", until = "200 ms", node = "a", up_rate = "1 Mbps", delay = "50 ms" }])";

BucketChanges::Settings link_in(const Network& network, uint64_t epoch, uint32_t terminal,
                                Direction direction = Direction::kUp) {
  return terminal_changes(network, epoch, terminal, kNoNode, direction);
}

TEST(SlotDraws, AreEvenAndHoldForARegularSlot) {
  const Network network{parse(kStarlink, kVarying)};
  for (const uint32_t terminal : {0U, 2U}) {
    std::array<int, 4> rates{};
    std::array<int, 3> delays{};
    for (uint64_t start = 3; start < 12'003; start += 10) {
      const BucketChanges::Settings first = link_in(network, start, terminal),
                                    last = link_in(network, start + 9, terminal);
      ASSERT_EQ(first.end_epoch, start + 10);
      ASSERT_EQ(first.bucket.rate_bps, last.bucket.rate_bps);
      ASSERT_EQ(first.added_delay, last.added_delay);
      ASSERT_NE(first.bucket.rate_bps, link_in(network, start, 3).bucket.rate_bps);
      ASSERT_EQ(link_in(network, start, terminal, Direction::kDown).bucket.rate_bps, 200e6);
      ++rates.at(static_cast<size_t>(first.bucket.rate_bps / 5e6) - 2);
      ++delays.at(static_cast<size_t>(first.added_delay / 1ms));
    }
    for (const int count : rates) EXPECT_NEAR(count, 300, 60);
    for (const int count : delays) EXPECT_NEAR(count, 400, 60);
  }
}

TEST(SlotDraws, GiveWayToAnEventsRateAndSpareAServer) {
  const Network network{parse(kStarlink, kVarying)};
  EXPECT_EQ(link_in(network, 1, 0).bucket.rate_bps, 1e6);
  EXPECT_EQ(link_in(network, 1, 0).added_delay, link_in(network, 2, 0).added_delay + 50ms);
  EXPECT_EQ(link_in(network, 1, 1).added_delay, 0ms);
}

}  // namespace
}  // namespace skein
