#include <gtest/gtest.h>

#include <thread>

#include "model/timeline/build_ahead.hh"
#include "model/timeline/change_spacing.hh"
#include "model/timeline/timeline.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kCrowd = R"(terminals = [{ name = "t", count = 200_000, lat_range = [-50, 50] }])";

TEST(SlowSlots, AreBegunTwiceTheirTimeAheadWithinAQuarterMoreMemory) {
  const Network network{parse(kStarlink, kCrowd)};
  const BuildAhead ahead = epochs_ahead(network, 2s);
  const SlotSize size{.stride = 50'000, .links = 6000};
  EXPECT_EQ(epochs_early(network, ahead, size, 1s), 0);
  EXPECT_EQ(network.epoch_start(epochs_early(network, ahead, size, 3s)), RunTime{4s});
  const uint64_t most = epochs_early(network, ahead, size, 1h);
  EXPECT_GT(network.epoch_start(most), RunTime{4s});
  EXPECT_LE(timeline_bytes(network, {ahead.links + most, ahead.routes + most}, size),
            timeline_bytes(network, ahead, size) * 5 / 4);
}

TEST(SlowSlots, AreBuiltBeforeATimelineIsReadyUnlessAnOfflineRunEndsFirst) {
  const auto slowly = [](const Slot&) {
    std::this_thread::sleep_for(200ms);
    return std::vector<uint8_t>{};
  };
  for (const auto& [keeps_time, duration] : {std::pair{true, 100ms}, {false, 100ms}, {false, 1000ms}}) {
    Scenario scenario = parse(kStarlink, fmt::format("handover.phase = '300 ms'\n{}", kCrowd));
    scenario.duration = duration;
    const Network network{std::move(scenario)};
    Timeline timeline{network, {.keeps_time = keeps_time, .ahead = 0s, .assign_workers = slowly}};
    EpochCursor cursor{timeline};
    timeline.wait_until_ready();
    EXPECT_EQ(cursor.peek(RunTime{300ms}) != nullptr, keeps_time || duration > 300ms);
  }
}

TEST(SlowSlots, AreBegunEarlierStillOnceTheirCoresAreShared) {
  const Network network{
      parse(kStarlink, fmt::format("time.epoch = '300 ms'\nhandover.phase = '1200 ms'\n{}", kCrowd))};
  const auto slowly = [](const Slot&) {
    std::this_thread::sleep_for(250ms);
    return std::vector<uint8_t>{};
  };
  Timeline timeline{network, {.keeps_time = true, .ahead = 0s, .assign_workers = slowly}};
  EpochCursor cursor{timeline};
  const auto give_up = std::chrono::steady_clock::now() + 60s;
  while (cursor.peek(RunTime{1200ms}) == nullptr && std::chrono::steady_clock::now() < give_up)
    std::this_thread::sleep_for(5ms);
  EXPECT_NE(cursor.peek(RunTime{1200ms}), nullptr);
}

TEST(SlowSlots, AreTheSameFromTheThreadsOfTheStartAndAfterThem) {
  const Network network{parse(kStarlink, fmt::format(R"(
    handover = {{ slot = "300 ms", policy = "spread", outage = "10 ms", outage_max = "50 ms" }}
    {})",
                                                     kCrowd))};
  Timeline timeline{network, {.start_threads = 4, .ahead = 200ms}};
  EpochCursor cursor{timeline};
  timeline.wait_until_ready();
  for (const Epoch& plain : first_epochs(network, 10)) {
    const Epoch& epoch = cursor.at(plain.start);
    ASSERT_EQ(epoch.digest, plain.digest);
    ASSERT_EQ(epoch.slot->handovers, plain.slot->handovers);
  }
}

// One is asked for in every epoch, and each would take five to build.
TEST(SlowSlots, ChangesThatComeFasterThanTheyAreBuiltShareEpochs) {
  ChangeSpacing changes;
  const auto make = [&](uint64_t soonest) {
    const uint64_t epoch = changes.next(soonest, 5);
    changes.note(epoch, 5);
    return epoch;
  };
  std::vector<uint64_t> epochs;
  for (uint64_t soonest = 20; soonest < 31; ++soonest) epochs.push_back(make(soonest));
  EXPECT_EQ(epochs, (std::vector<uint64_t>{20, 21, 22, 23, 28, 28, 28, 28, 28, 33, 33}));
  EXPECT_EQ(make(60), 60);
  EXPECT_EQ(make(61), 61);
}

}  // namespace
}  // namespace skein
