#include "dataplane/peers/transit.hh"

#include <gtest/gtest.h>

#include "model/scenario/load.hh"

namespace skein {
namespace {

constexpr HostId kGiver{0}, kTaker{1}, kThird{2};
constexpr RunTime kSlotStart = run_time(1'000'000), kLater = run_time(2'000'000);
constexpr uint32_t kEpoch = 1;

class Transits : public testing::Test {
 protected:
  void send(Transit::Queues queues) { giver_.send({{}, std::move(queues)}); }

  // Moves one frame's queues and marks. False if more are left.
  bool carry() {
    const CargoMarks closed = giver_.closed(kTaker);
    std::string frame;
    const bool has_all = giver_.append(kTaker, frame);
    std::string_view rest = frame;
    Transit::Queues queues;
    EXPECT_TRUE(take_queues(rest, network_, queues) && rest.empty());
    EXPECT_TRUE(taker_.receive(network_, kGiver, std::move(queues), has_all ? closed : CargoMarks{}));
    return has_all;
  }

  bool is_sound(std::string_view frame) const {
    Transit::Queues queues;
    return take_queues(frame, network_, queues);
  }

  const Network network_{scenario_from_toml(R"(
    shells = [{name = "s", altitude = "1200 km", inclination = 60, planes = 8, per_plane = 12}]
    terminals = [{name = "users", count = 10, lat_range = [-45, 45]}])")};
  Transit giver_{3}, taker_{3};
};

TEST_F(Transits, GiveALongShipmentOnlyOnceItIsWhole) {
  Transit::Queues queues(100'000, {.cargo = Cargo::kMoves, .epoch = kEpoch});
  queues.back().number = 7;
  send(queues);
  giver_.close(only(kTaker), Cargo::kMoves, kLater);
  int frames = 1;
  for (; !carry(); ++frames) EXPECT_FALSE(taker_.has_come(only(kGiver), Cargo::kMoves, kSlotStart));
  EXPECT_GT(frames, 1);
  EXPECT_TRUE(taker_.has_come(only(kGiver), Cargo::kMoves, kSlotStart));
  EXPECT_FALSE(taker_.has_come(only(kGiver), Cargo::kMoves, kLater));
  EXPECT_FALSE(taker_.has_come(only(kGiver), Cargo::kUplinks, kSlotStart));
  queues = taker_.take(Cargo::kMoves, kEpoch);
  ASSERT_EQ(queues.size(), 100'000U);
  EXPECT_EQ(queues.back().number, 7U);
}

TEST_F(Transits, CarryAQueueThatIsLargerThanAFrame) {
  std::string bytes;
  for (int number = 0; bytes.size() < 3 * kFullFrame; ++number) bytes += std::to_string(number);
  send({{.epoch = kEpoch, .number = 3, .bytes = bytes}, {.epoch = kEpoch, .number = 4, .bytes = "short"}});
  int frames = 1;
  while (!carry()) ++frames;
  EXPECT_EQ(frames, 4);
  const Transit::Queues queues = taker_.take(Cargo::kUplinks, kEpoch);
  ASSERT_EQ(queues.size(), 2U);
  EXPECT_TRUE(queues[0].bytes == bytes);
  EXPECT_EQ(queues[1].bytes, "short");
}

TEST_F(Transits, CarryQueuesOfAnySizeAfterEarlierShipmentsAreClosed) {
  uint32_t epoch = 0;
  for (const Cargo cargo : {Cargo::kUplinks, Cargo::kMoves, Cargo::kDownlinks}) {
    for (const size_t size : {size_t{1}, kFullFrame - 1, kFullFrame, kFullFrame + 1, 2 * kFullFrame,
                              2 * kFullFrame + 1, 17 * kFullFrame}) {
      std::string bytes;
      for (int number = 0; bytes.size() < size; ++number) bytes += std::to_string(number);
      bytes.resize(size);
      send(Transit::Queues(2, {.cargo = cargo, .epoch = ++epoch, .bytes = bytes}));
      if (cargo != Cargo::kDownlinks) giver_.close(only(kTaker), cargo, network_.epoch_start(epoch + 1));
      while (!carry()) continue;
      const Transit::Queues queues = taker_.take(cargo, epoch);
      ASSERT_EQ(queues.size(), 2U) << size;
      EXPECT_TRUE(queues[0].bytes == bytes && queues[1].bytes == bytes) << size;
    }
  }
}

TEST_F(Transits, WaitForEachGiverUntilItIsLost) {
  taker_.lose(kThird);
  EXPECT_FALSE(taker_.has_come(only(kGiver) | only(kThird), Cargo::kUplinks, kSlotStart));
  taker_.lose(kGiver);
  EXPECT_TRUE(taker_.has_come(only(kGiver) | only(kThird), Cargo::kUplinks, kSlotStart));
}

TEST_F(Transits, KeepWhatComesEarlyAndCountWhatComesLate) {
  send({{.epoch = kEpoch + 1}});
  carry();
  EXPECT_TRUE(taker_.take(Cargo::kUplinks, kEpoch).empty());
  send({{.epoch = kEpoch}, {.cargo = Cargo::kDownlinks, .epoch = kEpoch}});
  carry();
  EXPECT_EQ(taker_.late(), 1U);
  EXPECT_EQ(taker_.take(Cargo::kUplinks, kEpoch + 1).size(), 2U);
}

TEST_F(Transits, RefuseAFrameThatIsRepeated) {
  const RunTime end = network_.epoch_start(kEpoch + 1);
  for (const Cargo cargo : {Cargo::kUplinks, Cargo::kMoves}) {
    Transit taker{3};
    const Transit::Queues queues{{.cargo = cargo, .epoch = kEpoch}};
    EXPECT_TRUE(taker.receive(network_, kGiver, queues, {end, end}));
    EXPECT_FALSE(taker.receive(network_, kGiver, queues, {end, end}));
    EXPECT_TRUE(taker.receive(network_, kThird, queues, {end, end}));
    EXPECT_TRUE(taker.receive(network_, kGiver, {{.cargo = cargo, .epoch = kEpoch + 1}}, {end, end}));
    EXPECT_EQ(taker.take(cargo, kEpoch).size(), 2U);
  }
}

TEST_F(Transits, CarryEveryFieldOfAQueue) {
  const LinkQueue queue{TickTime{Ticks{123'456'789}}, run_time(77)};
  send({{Cargo::kDownlinks,
         QueueState::Of::kTerminal,
         true,
         kEpoch,
         9,
         queue,
         {kLater, {{kSlotStart, true, {1e9, 3}}}}}});
  carry();
  const QueueState got = taker_.take(Cargo::kDownlinks, kEpoch).at(0);
  EXPECT_EQ(
      std::tuple(got.outlasts_slot, got.number, got.queue.busy_until, got.queue.last_arrival, got.cut.from),
      std::tuple(true, 9U, queue.busy_until, queue.last_arrival, kLater));
  const auto& [lost_at, is_passed, room] = got.cut.batches.at(0);
  EXPECT_EQ(std::tuple(lost_at, is_passed, room.bytes, room.packets), std::tuple(kSlotStart, true, 1e9, 3));
}

TEST_F(Transits, RefuseAQueueThatIsCutShortOrOfNothingAndLeaveRealPacketsAlone) {
  const auto bytes = [](const QueueState& state) {
    std::string frame;
    append_queue(state, frame);
    return frame;
  };
  const std::string whole = bytes({.cut = {kLater, {{kLater}}}});
  EXPECT_TRUE(is_sound(whole));
  for (size_t size = 1; size < whole.size(); ++size) EXPECT_FALSE(is_sound(whole.substr(0, size))) << size;
  EXPECT_FALSE(is_sound(bytes({.number = network_.terminals()})));
  EXPECT_FALSE(is_sound(bytes({.cargo = Cargo{kCargoes}})));
  EXPECT_FALSE(is_sound(bytes({.of = QueueState::Of::kLink})));
  EXPECT_FALSE(is_sound(bytes({.cargo = Cargo::kMoves, .of = QueueState::Of::kSatellite, .number = 96})));

  std::string frame;
  append_real({}, Bound::kPayload, frame);
  std::string_view rest = frame;
  Transit::Queues queues;
  EXPECT_TRUE(take_queues(rest, network_, queues) && queues.empty() && rest == frame);
}

}  // namespace
}  // namespace skein
