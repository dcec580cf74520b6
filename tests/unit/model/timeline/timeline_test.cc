#include "model/timeline/timeline.hh"

#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "base/errors.hh"
#include "model/timeline/build_ahead.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

TEST(Timeline, EveryCursorSeesEveryEpochInOrder) {
  const Network network{random_scenario(4)};
  const std::vector<Epoch> expected = first_epochs(network, 60);
  uint32_t assigned = 0;
  const auto assign_workers = [&](const Slot& slot) {
    EXPECT_EQ(slot.number, assigned++);
    return std::vector<uint8_t>(network.satellites(), static_cast<uint8_t>(slot.number));
  };
  Timeline timeline{network, {.threads = 2, .assign_workers = assign_workers}};
  std::deque<EpochCursor> cursors;
  for (int count = 0; count < 3; ++count) cursors.emplace_back(timeline);
  std::vector<std::jthread> readers;
  readers.reserve(cursors.size());
  for (EpochCursor& cursor : cursors) {
    readers.emplace_back([&expected, &cursor] {
      for (const Epoch& plain : expected) {
        cursor.move_to(plain.start);
        const Epoch& epoch = cursor.at(plain.end - Nanos{1});
        EXPECT_EQ(cursor.at(plain.end).start, plain.end);
        EXPECT_EQ(epoch.digest, plain.digest);
        EXPECT_EQ(epoch.slot->satellite_of, plain.slot->satellite_of);
        EXPECT_EQ(epoch.slot->worker_of.back(), plain.slot->number);
      }
    });
  }
}

TEST(Timeline, MovesChangeNoEpochsDigest) {
  const Network network{parse(kStarlink, R"(
    time = { dilation = 15, epoch = "100 ms" }
    gateways = [{ name = "g", lat = 48, lon = 2 }]
    terminals = [{ name = "u", count = 200, lat_range = [-50, 50] }]
    events = [{ at = "1300 ms", until = "2500 ms", node = "s/3/4", down = true }]
  )")};
  Timeline timeline{network, {.held_from = 1}};
  EpochCursor cursor{timeline};
  for (const uint64_t epoch : {1, 2, 7, 13, 20, 24})
    timeline.place_from(epoch, std::vector<HostId>(network.satellites(), static_cast<HostId>(epoch % 3)));
  timeline.release({});
  for (const Epoch& plain : first_epochs(network, 40))
    ASSERT_EQ(cursor.at(plain.start).digest, plain.digest) << "in epoch " << index_of(plain.id);
}

// Any change may forget them, and a replay does not make its changes in the run's own steps.
TEST(Timeline, ForgettingEventsThatAreOverChangesNoEpochsDigest) {
  for (const std::string_view subject : {R"(node = "s/3/4")", R"(link = ["s/3/4", "s/3/5"])", R"(node = "g")",
                                         R"(node = "a")", R"(group = "u")"}) {
    const Network network{parse(kStarlink, fmt::format(R"(
      gateways = [{{ name = "g", lat = 48, lon = 2 }}]
      endpoints = [{{ name = "a", lat = 50, lon = 0 }}]
      terminals = [{{ name = "u", count = 20, lat_range = [-50, 50] }}]
      time.epoch = "5 s"
      duration = "100 s"
      events = [{{ at = "5 s", until = "10 s", {}, rate = "5 Mbit/s" }}]
    )",
                                                       subject))};
    Timeline timeline{network, {.held_from = 1}};
    EpochCursor cursor{timeline};
    timeline.place_from(17, std::vector<HostId>(network.satellites(), HostId{1}));
    timeline.release({});
    for (const Epoch& plain : first_epochs(network, 19))
      EXPECT_EQ(cursor.at(plain.start).digest, plain.digest) << subject << ", epoch " << index_of(plain.id);
  }
}

TEST(Timeline, AStaggerHoldsUpNeitherTheStartNorACursor) {
  const Network network{parse(kStarlink)};
  Timeline timeline{network, {.stagger = std::chrono::hours{1}}};
  EpochCursor cursor{timeline};
  timeline.wait_until_ready();
  for (uint32_t epoch = 0; epoch < 100; ++epoch)
    EXPECT_EQ(cursor.at(network.epoch_start(epoch)).id, EpochId{epoch});
}

TEST(Timeline, IsReadyAheadAndBuildsFurtherOnDemand) {
  const Network network{parse(kStarlink)};
  Timeline timeline{network, {}};
  EpochCursor cursor{timeline};
  timeline.wait_until_ready();
  EXPECT_NE(cursor.try_at(at_ms(2000)), nullptr);
  EXPECT_EQ(cursor.waits(), 0);
  EXPECT_EQ(cursor.try_at(at_ms(9000)), nullptr);
  EXPECT_EQ(cursor.at(at_ms(20'050)).id, EpochId{200});
  EXPECT_EQ(cursor.waits(), 1);
  EXPECT_EQ(cursor.at(at_ms(-5)).id, EpochId{0});
}

TEST(Timeline, ItsMemoryIsForeseenWithTheSlotsThatEventsStart) {
  std::string text = "endpoints = [{ name = 'a', lat = 50, lon = 0 }]\n";
  const std::string satellite = Network{parse(kStarlink, text)}.name(NodeId{0});
  for (int ms = 200; ms < 2000; ms += 200) {
    text += fmt::format("[[events]]\nat = '{} ms'\nuntil = '{} ms'\nnode = '{}'\ndown = true\n", ms, ms + 100,
                        satellite);
  }
  const Network network{parse(kStarlink, text)};
  const BuildAhead ahead = epochs_ahead(network, TimelineOptions{}.ahead);
  const std::vector<Epoch> epochs = first_epochs(network, ahead.routes);
  const uint64_t held = epochs.back().slot->number + 1;
  ASSERT_GT(held, 10);
  const SlotSize size = size_of(network, *epochs.front().slot);
  const uint64_t tables =
      timeline_bytes(network, ahead, size) - timeline_bytes(network, ahead, {0, size.links, size.antennas});
  EXPECT_GE(tables, held * network.routers() * size.stride);
}

TEST(Timeline, LooksAheadAsFarAsNoticesNeed) {
  const Network network{parse(kStarlink, R"(
    notices.lead = "5 s"
    handover.slot = "1 s"
    endpoints = [{ name = "e", lat = 0, lon = 0 }]
  )")};
  Timeline timeline{network, {}};
  EpochCursor cursor{timeline, EpochCursor::Needs::kLinks}, with_routes{timeline};
  timeline.wait_until_ready();
  EXPECT_NE(cursor.try_at(at_ms(7000)), nullptr);
  EXPECT_EQ(with_routes.try_at(at_ms(7000)), nullptr);
}

TEST(Timeline, KeepsNoRoutesForACursorThatNeedsOnlyLinks) {
  const Network network{random_scenario(4)};
  const std::vector<Epoch> expected = first_epochs(network, 100);
  Timeline timeline{network, {}};
  EpochCursor cursor{timeline}, behind{timeline, EpochCursor::Needs::kLinks};
  behind.at(expected.back().start);
  std::set<const void*> tables;
  for (const Epoch& plain : expected) {
    cursor.move_to(plain.start);
    const Slot& slot = *cursor.at(plain.start).slot;
    tables.insert(slot.routes.ports.data());
    for (uint32_t router = 0; router < network.routers(); ++router) {
      for (const uint32_t column : slot.column_of)
        ASSERT_EQ(slot.routes.port(NodeId{router}, column), plain.slot->routes.port(NodeId{router}, column));
    }
  }
  EXPECT_LE(tables.size(), epochs_ahead(network, TimelineOptions{}.ahead).routes + 2);
  for (const Epoch& plain : expected)
    EXPECT_EQ(behind.at(plain.start).slot->satellite_of, plain.slot->satellite_of);
}

TEST(Timeline, LooksAheadAsFarAsAQueueThatAnOutageCanCut) {
  const Network network{parse(kStarlink, R"(
    handover.outage = "50 ms"
    terminals = [{ name = "t", count = 1, lat_range = [0, 1], queue = "10 s" }]
  )")};
  EXPECT_GE(network.epoch_start(epochs_ahead(network, std::chrono::seconds{2}).links), at_ms(12'000));
}

TEST(Timeline, ReusesAFewBuffersHoweverLongItRuns) {
  const Network network{random_scenario(4)};
  Timeline timeline{network, {}};
  EpochCursor cursor{timeline};
  { const EpochCursor gone{timeline}; }
  std::set<const void*> tables, delays;
  for (int64_t time = 0; time < 30'000; time += 100) {
    cursor.move_to(at_ms(time));
    tables.insert(cursor.at(at_ms(time)).slot->routes.ports.data());
    delays.insert(cursor.at(at_ms(time)).positions.data());
  }
  EXPECT_LE(tables.size(), epochs_ahead(network, TimelineOptions{}.ahead).routes + 2);
  EXPECT_LE(delays.size(), epochs_ahead(network, TimelineOptions{}.ahead).links + 2);
}

TEST(Timeline, RefusesTablesThatCannotFit) {
  Scenario scenario = parse(kStarlink, R"(
    time.epoch = "1 ms"
    handover.slot = "1 ms"
    endpoints = [{ name = "e", lat = 0, lon = 0 }]
    terminals = [{ name = "t", count = 20000, lat_range = [-50, 50] }]
  )");
  scenario.notices.lead = std::chrono::minutes{30};
  const Network network{scenario};
  EXPECT_THAT([&] { Timeline(network, {}); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("notices.lead")));
}

TEST(Digest, ChangesWithAnyPartOfTheLinkState) {
  std::set<uint64_t> digests;
  const std::vector<std::string> settings{"",
                                          R"(time.offset = "1 ms")",
                                          R"(isl.queue = "7 ms")",
                                          R"(satellite.burst = "3000 B")",
                                          R"(gateway.antennas = 1)",
                                          R"(gateway.relay = false)",
                                          R"(gateway.delay = "9 ms")",
                                          R"(terminal.up_rate = "3 Mbit/s")",
                                          R"(terminals = [{ name = "t", count = 1, lat_range = [0, 1] }])"};
  for (const std::string& setting : settings) {
    const Network network{parse(kStarlink, setting + R"(
      gateways = [{ name = "g", lat = 50, lon = 0 }]
      endpoints = [{ name = "e", lat = 40, lon = 0 }]
    )")};
    for (const Epoch& epoch : first_epochs(network, 2)) digests.insert(epoch.digest);
  }
  EXPECT_EQ(digests.size(), 2 * settings.size());
}

}  // namespace
}  // namespace skein
