#include <fmt/format.h>
#include <gtest/gtest.h>

#include "dataplane/engine/reference_model.hh"
#include "dataplane/engine/test_cluster.hh"
#include "dataplane/frame/frame.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr Nanos kTimeToSend = 1ms;  // At 10 Mbit/s.
constexpr int64_t kPacketsInRun = 3000;

// One terminal beside a gateway with one antenna, and ten slots a second. It is offered 40 Mbit/s.
Network lone_terminal(Direction direction, const Overrides& overrides, std::string_view more = "") {
  const bool up = direction == Direction::kUp;
  const std::string toml = fmt::format(R"(
duration = "3 s"
shells = [{{name = "s", altitude = "550 km", inclination = 53, planes = 36, per_plane = 22, phasing = 7}}]
gateways = [{{name = "g", lat = 50, lon = 1}}]
terminals = [{{name = "u", count = 1, lat = 50, lon = 0, radius = "0 km"}}]
traffic = [{{from = "{}", to = "{}", rate = "40 Mbit/s", size = "1250 B"}}]
time = {{dilation = 600}}
handover = {{slot = "60 s"}}
gateway = {{antennas = 1, min_elevation = 10, burst = "0 B"}}
terminal = {{min_elevation = 10, up_rate = "100 Mbit/s", down_rate = "100 Mbit/s", burst = "0 B"}}
{})",
                                       up ? "u" : "gateway", up ? "gateway" : "u", more);
  return Network{resolve_bundle({{"scenario.toml", toml}}, overrides).scenario};
}

// What the reference model says, having checked that the engine does the same to the nanosecond.
ReferenceRun run_everywhere(const Network& network) {
  ReferenceRun run = run_reference_model(network);
  for (const auto& [hosts, workers] : {std::pair{1U, 2U}, {3U, 1U}}) {
    TestCluster cluster{network, hosts, workers};
    EXPECT_EQ(!cluster.move_at_random(network, Random{hosts}).empty(), hosts > 1);
    const Totals totals = cluster.run_offline();
    EXPECT_EQ(totals.synthetic_digest, run.totals.synthetic_digest) << hosts << " hosts";
    EXPECT_EQ(totals.releases.total, run.totals.synthetic_hops);
    EXPECT_EQ(totals.in_flight, 0U);
  }
  return run;
}

// Returns how often the satellite changed.
int count_changes(const std::vector<Passage>& passages) {
  int changes = 0;
  for (size_t at = 1; at < passages.size(); ++at)
    changes += passages[at].satellite != passages[at - 1].satellite ? 1 : 0;
  return changes;
}

int64_t count_sent_in_run(const std::vector<Passage>& passages) {
  return std::ranges::count_if(
      passages, [](const Passage& one) { return one.leaves <= RunTime{kPacketsInRun * kTimeToSend}; });
}

class QueueMs : public testing::TestWithParam<int> {
 protected:
  static std::vector<Passage> through_antenna(Direction of_terminal) {
    const Overrides slow{{"gateway.rate=10 Mbit/s", fmt::format("gateway.queue={} ms", GetParam())}};
    const ReferenceRun run = run_everywhere(lone_terminal(of_terminal, slow));
    const std::vector<Passage>& sent = run.by_antennas;
    EXPECT_GE(count_changes(sent), 20);
    // A packet that a turn interrupts is sent whole or not at all, and those roundings cancel.
    constexpr int64_t kRounding = 2;
    RunTime soonest{};
    for (size_t at = 1; at < sent.size() && !HasFailure(); ++at) {
      soonest = std::max(soonest, sent[at].enters) + kTimeToSend;
      EXPECT_GE(sent[at].leaves, soonest - kRounding * kTimeToSend) << at;
      EXPECT_LE(sent[at].leaves, std::max(sent[at].enters, sent[at - 1].leaves) + kTimeToSend) << at;
    }
    // Old links hide no more than the last one's queue.
    EXPECT_LE(std::ssize(sent), kPacketsInRun + GetParam() + 20);
    return sent;
  }
};

// Each packet is sent as soon as it has come and the one before has gone, whichever satellites they came by.
TEST_P(QueueMs, ADownlinkIsOneQueueThroughHandovers) {
  const Overrides slow{{"terminal.down_rate=10 Mbit/s", fmt::format("terminal.queue={} ms", GetParam())}};
  const std::vector<Passage> sent = run_everywhere(lone_terminal(Direction::kDown, slow)).by_downlinks;
  EXPECT_GE(count_changes(sent), 20);
  for (size_t at = 1; at < sent.size(); ++at) {
    ASSERT_EQ(sent[at].leaves, std::max(sent[at].enters, sent[at - 1].leaves) + kTimeToSend) << at;
    ASSERT_GT(sent[at].lands, sent[at - 1].lands) << at;
  }
  // Only the deepest queue outlasts every wait for packets to come by their new route.
  EXPECT_GE(count_sent_in_run(sent), GetParam() == 500 ? kPacketsInRun - 5 : kPacketsInRun * 95 / 100);
}

// The sky stands still, so no queue was to outlast its slot. Each change takes the terminal's satellite down
// without waiting for its queue, as the loss of a host does.
TEST_P(QueueMs, ADownlinkIsOneQueueThroughHandoversThatNothingForesaw) {
  const Overrides slow{{"time.dilation=0", "duration=1 s", "terminal.down_rate=10 Mbit/s",
                        fmt::format("terminal.queue={} ms", GetParam())}};
  std::string changes;
  for (const int known_ms : {200, 400, 600, 800}) {
    const Network network = lone_terminal(Direction::kDown, slow, changes);
    const NodeId satellite = run_reference_model(network).by_downlinks.back().satellite;
    changes +=
        fmt::format("[[changes]]\nknown = '{} ms'\nat = '{} ms'\nnode = '{}'\ndown = true\nsettled = true\n",
                    known_ms, known_ms + (known_ms == 600 ? 100 : 0), network.name(satellite));
  }
  EXPECT_EQ(count_changes(run_everywhere(lone_terminal(Direction::kDown, slow, changes)).by_downlinks), 4);
}

TEST_P(QueueMs, AnAntennaSendsAtItsRateAsItTurns) {
  const int64_t sent = count_sent_in_run(through_antenna(Direction::kDown));
  // All of a queue of under 10 ms comes late to the new link, which waits 0.25 ms for another packet.
  EXPECT_GE(sent, kPacketsInRun - (GetParam() < 10 ? 15 : 2));
  EXPECT_LE(sent, kPacketsInRun + 2);
}

// It is idle only while packets are on their way to the new satellite.
TEST_P(QueueMs, AnAntennaReceivesAtItsRateAsItTurns) {
  const int64_t sent = count_sent_in_run(through_antenna(Direction::kUp));
  EXPECT_GE(sent, kPacketsInRun * 9 / 10);
  EXPECT_LE(sent, kPacketsInRun);
}

// The satellite that has the link just before 1 s is left then, and goes down at 1.2 s for a moment.
ReferenceRun with_old_satellite_down(const Overrides& slow, std::vector<Passage> ReferenceRun::*link) {
  const Network plain = lone_terminal(Direction::kDown, slow);
  const std::vector<Passage> sent = run_reference_model(plain).*link;
  const Passage& last = *std::ranges::find_if(sent, [](auto& one) { return one.enters > RunTime{980ms}; });
  return run_everywhere(
      lone_terminal(Direction::kDown, slow,
                    fmt::format("[[events]]\nat = '1200 ms'\nuntil = '1300 ms'\nnode = '{}'\ndown = true",
                                plain.name(last.satellite))));
}

TEST(Handovers, ADownlinkKeepsItsRateWhenAnOldSatelliteGoesDown) {
  const ReferenceRun run = with_old_satellite_down(
      {{"terminal.down_rate=10 Mbit/s", "terminal.queue=500 ms"}}, &ReferenceRun::by_downlinks);
  EXPECT_GT(run.totals.synthetic.no_link, 50);
  const std::vector<Passage>& sent = run.by_downlinks;
  for (size_t at = 1; at < sent.size(); ++at)
    ASSERT_NEAR(to_ns(sent[at].leaves), to_ns(std::max(sent[at].enters, sent[at - 1].leaves) + kTimeToSend),
                1);
}

TEST(Handovers, AnAntennaLosesNothingWhenASatelliteThatItHasLeftGoesDown) {
  const ReferenceRun run = with_old_satellite_down({{"gateway.rate=10 Mbit/s", "gateway.queue=500 ms"}},
                                                   &ReferenceRun::by_antennas);
  EXPECT_EQ(run.totals.synthetic.no_link, 0);
}

// The satellites of the terminal's first slots, in turn.
std::vector<std::string> first_satellites(const Network& network) {
  Timeline timeline{network, {.ahead = Nanos{0}}};
  EpochCursor cursor{timeline};
  std::vector<std::string> names;
  for (RunTime time{}; time < RunTime{1500ms}; time += 100ms)
    names.emplace_back(network.name(cursor.at(time).slot->satellite_of[0]));
  return names;
}

std::string brief_down(const std::string& satellite, uint32_t epoch) {
  return fmt::format("[[events]]\nat = '{} ms'\nuntil = '{} ms'\nnode = '{}'\ndown = true\n", 100 * epoch,
                     100 * (epoch + 1), satellite);
}

// The queue holds 600 kB, which is several slots' packets. No packet is born after the `down`.
TEST(Handovers, ADownFreesNoRoomInATerminalsQueueBeforeItStarts) {
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    const Overrides slow{{"terminal.up_rate=10 Mbit/s", "terminal.down_rate=10 Mbit/s",
                          "terminal.queue=600 kB", "duration=1150 ms"}};
    const Network plain = lone_terminal(direction, slow);
    const std::string down =
        fmt::format("[[events]]\nat = '1200 ms'\nnode = '{}'\ndown = true", first_satellites(plain)[8]);
    const Totals without = run_everywhere(plain).totals;
    const Totals with = run_everywhere(lone_terminal(direction, slow, down)).totals;
    EXPECT_GT(with.synthetic.no_link, without.synthetic.no_link + 20);
    EXPECT_EQ(with.synthetic.queue_full, without.synthetic.queue_full);
  }
}

// Packets for several old satellites wait to be lost at different times, while the queue goes from host to
// host.
TEST(Handovers, SatellitesThatGoDownUnderATerminalsQueueEndAsInThePlainModel) {
  // In 5, 7, 25 and 49 a satellite moves with such packets. In the last two, some of those have been passed.
  for (const uint64_t seed : {2, 3, 4, 5, 6, 7, 8, 25, 49}) {
    Random random{seed};
    const Direction direction = seed % 3 == 0 ? Direction::kUp : Direction::kDown;
    // In the slower sky a link outlasts slots, and so moves with its satellite.
    const bool is_slow = seed % 2 == 1;
    const Overrides slow{{"terminal.up_rate=15 Mbit/s", "terminal.down_rate=15 Mbit/s", "terminal.queue=2 MB",
                          "duration=2 s", is_slow ? "time.dilation=300" : "time.dilation=600",
                          is_slow ? "handover.slot=30 s" : "handover.slot=60 s"}};
    const std::vector<std::string> used = first_satellites(lone_terminal(direction, slow));
    std::string events;
    for (uint32_t slot = 3; slot + 1 < used.size(); ++slot) {
      if (used[slot] == used[slot + 1] || random.below(4) == 0) continue;
      events += brief_down(used[slot], slot + 2 + random.below(9));
    }
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, events));
    EXPECT_GT(run_everywhere(lone_terminal(direction, slow, events)).totals.synthetic.no_link, 0);
  }
}

// The uplink's packets are held for 800 ms, by a slab that may have no link left by then. The `down`s cut the
// slabs afresh. A wrong watermark shows only if one thread is held up while the other runs ahead.
TEST(Handovers, APacketThatIsHeldForAnotherSlabComesBeforeItsWindow) {
  const Overrides slow{
      {"terminal.up_rate=25 Mbit/s", "terminal.queue=2500 kB", "duration=2 s", "handover.slot=120 s"}};
  const std::vector<std::string> used = first_satellites(lone_terminal(Direction::kUp, slow));
  Random random{3};
  std::string events;
  for (uint32_t slot = 3; slot < used.size(); slot += 1 + random.below(2))
    events += brief_down(used[slot], slot + 2 + random.below(6));
  run_everywhere(lone_terminal(Direction::kUp, slow, events));
}

// Every terminal has packets in the air at each handover. But its new link has the same access delay, so only
// those that it has just sent could be overtaken.
TEST(Handovers, OnlyADownlinkThatCouldBeOvertakenIsHandedOff) {
  const Network network{scenario_from_toml(R"(
    duration = "500 ms"
    shells = [{name = "s", altitude = "1200 km", inclination = 53, planes = 12, per_plane = 12, phasing = 1}]
    time = {dilation = 900}
    handover = {slot = "90 s"}
    terminal = {min_elevation = 5, access_delay = "40 ms"}
    terminals = [{name = "u", count = 400, lat_range = [-45, 45]}]
    traffic = [{from = "u", to = "u", rate = "16 Mbit/s", size = "100 B"}])")};
  TestCluster cluster{network, 4, 1};
  int64_t handed_off = 0;
  cluster.look_at_frame = [&](unsigned, std::string_view frame) {
    std::vector<Crossing> crossings;
    std::vector<QueueState> queues;
    ASSERT_TRUE(open_frame(frame, crossings) && take_queues(frame, network, queues));
    handed_off += std::ranges::count(queues, Cargo::kDownlinks, &QueueState::cargo);
  };
  EXPECT_EQ(cluster.run_offline().synthetic_digest, run_reference_model(network).totals.synthetic_digest);
  EXPECT_GT(handed_off, 0);
  EXPECT_LT(handed_off, 80);
}

INSTANTIATE_TEST_SUITE_P(Handovers, QueueMs, testing::Values(2, 20, 500));

// A link's state has 32 bits for each, which is 4.29 s.
TEST(Handovers, ADelayOrAnOutageOfManySecondsEndsAsInThePlainModel) {
  const auto mean_delay = [](Direction direction, const Overrides& overrides) {
    const Network network = lone_terminal(direction, overrides);
    const Totals totals = TestCluster{network, 1, 1}.run_offline();
    EXPECT_EQ(totals.synthetic_digest, run_reference_model(network).totals.synthetic_digest);
    return Nanos{totals.synthetic_delay_ns / std::max<uint64_t>(1, totals.synthetic.delivered)};
  };
  EXPECT_GT(
      mean_delay(Direction::kUp, {{"duration=100 ms", "time.dilation=0", "terminal.access_delay=4500 ms"}}),
      4500ms);
  // The first slot lasts 100 ms, so half of the packets are held.
  EXPECT_GT(mean_delay(Direction::kDown, {{"duration=200 ms", "time.dilation=12", "handover.phase=1.2 s",
                                           "handover.outage=4500 ms", "handover.outage_every_slot=true",
                                           "handover.during_outage=hold", "terminal.queue=1 s"}}),
            2s);
}

}  // namespace
}  // namespace skein
