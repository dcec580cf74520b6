#include "dataplane/access/access.hh"

#include <gmock/gmock.h>

#include "support/kept_records.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;

// One direction of an endpoint's link, on which 1,000 bytes take a millisecond.
class OneWay {
 public:
  explicit OneWay(std::string_view settings, EndpointId endpoint = EndpointId{0},
                  Direction direction = Direction::kUp, const std::string& trace = "")
      : network(load_bundle(
            {{"trace.csv", trace},
             {"scenario.toml",
              fmt::format(R"({}
          gateways = [{{ name = "g", lat = 50, lon = 9 }}]
          endpoints = [{{ name = "a", lat = 50, lon = 0{} }}, {{ name = "server", gateway = "g", ground_delay = "5 ms" }}]
          time.dilation = 30
          record.hops = true
          terminal.up_rate = "8 Mbit/s"
          terminal.down_rate = "8 Mbit/s"
          terminal.queue = "200 ms"
          {})",
                          kStarlink, trace.empty() ? "" : ", trace = 'trace.csv', trace_end = 'hold'",
                          settings)}})),
        endpoint_(endpoint),
        direction_(direction) {}

  void send(RunTime time, int count = 1, NodeId sender = NodeId{0}, uint16_t bytes = 1000, Nanos wait = 0ns) {
    for (; count > 0; --count) {
      RealHandle packet = pool_.take();
      packet->entry = {.from = sender, .bytes = bytes, .sent = time};
      packet->node =
          direction_ == Direction::kUp ? network.endpoint_node(endpoint_) : link_at(time).satellite;
      packet->reached = time;
      packet->time = time + wait;
      accounts_.enter(packet->entry);
      access.offer(std::move(packet));
    }
  }

  // For one that reaches its satellite at `time`, and waits for that one's own bucket.
  void send_after_waiting(RunTime time, Nanos wait) { send(time, 1, NodeId{0}, 1000, wait); }

  const EndpointLink& link_at(RunTime time) { return cursor.at(time).endpoints[0]; }
  RunTime first_handover() {
    RunTime time{};
    while (link_at(time).satellite == link_at(RunTime{}).satellite) time = cursor.at(time).end;
    return time;
  }
  size_t dropped(Detail detail) const {
    return std::count_if(records.endings.begin(), records.endings.end(),
                         [&](const Ending& ending) { return ending.detail == detail; });
  }
  std::vector<RealPacket> packets() const {
    std::vector<RealPacket> copies;
    for (const RealHandle& packet : arrived) copies.push_back(*packet);
    return copies;
  }
  uint32_t held() const { return pool_.in_use() - static_cast<uint32_t>(arrived.size()); }

  Network network;
  KeptRecords records;

 private:
  EndpointId endpoint_;
  Direction direction_;
  Timeline timeline_{network, {}};
  RealPool pool_{1 << 16};
  Accounts accounts_{HostId{0}, records};

 public:
  std::vector<RealHandle> arrived;
  EpochCursor cursor{timeline_};
  Access access{{network, cursor, accounts_, records}, endpoint_, direction_, arrived};
};

TEST(Access, AHopIsSerialisationThenPropagationAndAccessDelay) {
  OneWay up{R"(terminal.access_delay = "7 ms")"};
  up.send(RunTime{250ms});
  const EndpointLink& link = up.link_at(RunTime{250ms});
  ASSERT_THAT(up.arrived, SizeIs(1));
  EXPECT_EQ(up.arrived[0]->node, link.satellite);
  EXPECT_EQ(up.arrived[0]->propagation, link.propagation + 7ms);
  EXPECT_EQ(up.arrived[0]->time, RunTime{251ms} + link.propagation + 7ms);
  const Hop& hop = up.records.hops.at(0);
  EXPECT_EQ(std::tuple(hop.hop, hop.epoch, hop.left + hop.delay),
            std::tuple(1, EpochId{2}, up.arrived[0]->time));
}

TEST(Access, AServersLinkHasNoBucketAndNoLoss) {
  OneWay up{R"(terminal.loss = "50 %")", EndpointId{1}};
  up.send(RunTime{1ms}, 500);
  ASSERT_THAT(up.arrived, SizeIs(500));
  EXPECT_EQ(up.arrived.back()->node, up.network.gateway_node(0));
  EXPECT_EQ(up.arrived.back()->time, RunTime{6ms + 499ns});
}

TEST(Access, APacketForAServerDoesNotWaitForALaterOneThatWasKnownFirst) {
  OneWay down{"", EndpointId{1}, Direction::kDown};
  down.send(RunTime{20ms});
  down.send(RunTime{3ms});
  EXPECT_EQ(down.arrived.at(1)->time, RunTime{8ms});
}

TEST(Access, ABacklogLeavesOutPacketsThatAreKnownButStillToCome) {
  OneWay down{"", EndpointId{0}, Direction::kDown};
  down.send(RunTime{95ms}, 8);
  down.send(RunTime{115ms}, 90);
  EXPECT_EQ(down.access.backlog(down.cursor.at(RunTime{100ms})), 3ms);
  EXPECT_EQ(down.access.backlog(down.cursor.at(RunTime{200ms})), 5ms);
}

TEST(Access, JitterNeverReordersAndLossIsSeeded) {
  const auto arrivals = [](int seed) {
    OneWay up{fmt::format("seed = {}\nterminal.access_jitter = \"5 ms\"\nterminal.loss = \"10 %\"", seed)};
    for (int packet = 0; packet < 1000; ++packet) up.send(RunTime{packet * 2ms});
    EXPECT_NEAR(up.dropped(Detail::kLoss), 100, 35);
    std::vector<RunTime> times;
    for (const RealPacket& packet : up.packets()) {
      EXPECT_LE(packet.time - packet.entry.sent - packet.propagation, 6ms + 1ns);
      times.push_back(packet.time);
    }
    EXPECT_EQ(std::adjacent_find(times.begin(), times.end(), std::greater_equal{}), times.end());
    return times;
  };
  EXPECT_EQ(arrivals(1), arrivals(1));
  EXPECT_NE(arrivals(1), arrivals(2));
}

class Disciplines : public testing::TestWithParam<const char*> {
 protected:
  static std::string with(std::string_view rest) {
    return fmt::format("terminal.discipline = \"{}\"\n{}", GetParam(), rest);
  }
};

INSTANTIATE_TEST_SUITE_P(Access, Disciplines, testing::Values("tail_drop", "head_drop", "fq_codel"));

TEST_P(Disciplines, ANewLinkWaitsForTheOldOneToDrain) {
  OneWay up{with("")};
  const RunTime handover = up.first_handover();
  up.send(handover - 10500us, 50);
  EXPECT_EQ(up.access.backlog(up.cursor.at(handover)), 39'500us);
  up.send(handover);
  up.access.advance(handover + 1s);
  ASSERT_THAT(up.arrived, SizeIs(51));
  for (const RealPacket& packet : up.packets())
    EXPECT_EQ(packet.node, up.link_at(packet.entry.sent).satellite);
  EXPECT_GE(up.arrived.back()->time - up.arrived.back()->propagation, handover + 40'500us);
}

TEST_P(Disciplines, ALinkThatWasCutLeavesNoQueueBehind) {
  OneWay up{with(R"(handover.in_flight = "drop")")};
  const RunTime handover = up.first_handover();
  up.send(handover - 10500us, 50);
  up.send(handover + 100us);
  up.access.advance(handover + 1s);
  ASSERT_THAT(up.arrived, SizeIs(11));
  EXPECT_EQ(up.arrived.back()->time - up.arrived.back()->propagation, handover + 1100us);
}

// 150 packets are queued for the old satellite, which goes down 100 ms after the handover. Each is a flow of
// its own, which CoDel leaves alone.
TEST_P(Disciplines, AnOldSatelliteServesItsQueueUntilItGoesDown) {
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    OneWay plain{""};
    const RunTime handover = plain.first_handover(), down = handover + 100ms;
    OneWay way{with(fmt::format("events = [{{ at = '{} ns', node = '{}', down = true }}]", to_ns(down),
                                plain.network.name(plain.link_at(RunTime{}).satellite))),
               EndpointId{0}, direction};
    for (uint32_t sender = 0; sender < 150; ++sender) way.send(handover - 500us, 1, NodeId{sender});
    way.send(handover + 1ms, 1, NodeId{150});
    way.access.advance(handover + 1s);
    ASSERT_THAT(way.records.hops, SizeIs(101));
    EXPECT_EQ(way.records.hops[99].left, down - 500us);
    EXPECT_EQ(way.records.hops[100].left, down + 1ms);
    ASSERT_THAT(way.records.endings, SizeIs(50));
    // FQ-CoDel finds a few only after it has sent the newcomer.
    for (const Ending& ending : way.records.endings)
      EXPECT_THAT(ending.due, testing::AnyOf(down, down + 1ms));
  }
}

TEST(Access, ANewSatelliteThatGoesDownLeavesTheOldOnesQueueInPlace) {
  OneWay plain{""};
  const RunTime handover = plain.first_handover();
  OneWay up{fmt::format("events = [{{ at = '{} ns', node = '{}', down = true }}]", to_ns(handover + 100ms),
                        plain.network.name(plain.link_at(handover).satellite))};
  up.send(handover - 500us, 150);
  up.send(handover + 1ms, 20);
  up.send(handover + 101ms);
  ASSERT_THAT(up.records.hops, SizeIs(151));
  EXPECT_EQ(up.records.hops.back().left, handover + 150'500us);
}

TEST_P(Disciplines, ABacklogDoesNotDependOnHowFarTheQueueHasRunAhead) {
  const auto backlogs = [&](Nanos ahead) {
    OneWay up{with("terminal.up_queue = '900 packets'")};
    up.send(RunTime{10ms}, 800);
    std::vector<Nanos> found;
    for (RunTime start{100ms}; start < RunTime{1s}; start += 100ms) {
      up.access.advance(start + ahead);
      found.push_back(up.access.backlog(up.cursor.at(start)));
    }
    return found;
  };
  EXPECT_EQ(backlogs(0ms).front(), 710ms);
  EXPECT_EQ(backlogs(0ms), backlogs(60ms));
  EXPECT_EQ(backlogs(0ms), backlogs(2s));
}

// There is a handover and a new elevation in every epoch.
TEST_P(Disciplines, AFullLinkCarriesWhatItsRatesAllowInEverySecond) {
  for (const char* queue : {"150 ms", "100 kB", "100 packets"}) {
    for (const Direction direction : {Direction::kUp, Direction::kDown}) {
      SCOPED_TRACE(queue);
      OneWay link{with(fmt::format(R"(
        handover.slot = "3 s"
        terminal.rate_at_min_elevation = "30 %"
        events = [{{ at = "0 s", node = "a", queue = "{}" }},
                  {{ at = "1 s", until = "2500 ms", node = "a", rate = "3 Mbit/s" }}])",
                                   queue)),
                  EndpointId{0}, direction};
      for (RunTime time{}; time < RunTime{5s}; time += 100us) link.send(time, 1, NodeId{0}, 200);
      link.access.advance(RunTime{10s});
      for (RunTime from{}; from <= RunTime{4s}; from += 100ms) {
        double allowed = 0;
        for (RunTime time = from; time < from + 1s; time += 100ms)
          allowed += link.link_at(time).up.rate_bps / 80;
        const double sent = 200.0 * std::ranges::count_if(link.records.hops, [&](const Hop& hop) {
                              return from <= hop.left && hop.left < from + 1s;
                            });
        ASSERT_NEAR(sent, allowed, 0.005 * allowed) << to_ns(from);
      }
    }
  }
}

// Not for fq_codel, which drops from a queue that stands for so long.
TEST(Access, AQueueInBytesIsNotFullBeforeItsFadeNorAfter) {
  for (const char* discipline : {"tail_drop", "head_drop"}) {
    OneWay up{fmt::format(R"(terminal.discipline = "{}"
      terminal.up_queue = "100 kB"
      events = [{{ at = "100 ms", until = "300 ms", node = "a", rate = "80 kbit/s" }}])",
                          discipline)};
    up.send(RunTime{99ms}, 90);
    up.send(RunTime{301ms}, 5);
    up.access.advance(RunTime{1s});
    ASSERT_EQ(up.arrived.size(), 95);
    // One is sent before the fade, and two in it.
    EXPECT_NEAR(to_ns(up.records.hops.at(89).left), 387e6, 1);
  }
}

TEST_P(Disciplines, DroppingInFlightCutsWhatWouldLeaveAfterTheHandover) {
  OneWay up{with(R"(handover.in_flight = "drop")")};
  const RunTime handover = up.first_handover();
  up.send(handover - 10500us, 50);
  up.access.advance(handover + 1s);
  EXPECT_THAT(up.arrived, SizeIs(10));
  EXPECT_EQ(up.dropped(Detail::kHandover), 40);
}

TEST_P(Disciplines, AQueueThatAnObstructionCutsIsNotLostToAHandover) {
  OneWay up{with(R"(handover.outage = "130 ms"
                    events = [{ at = "200 ms", until = "300 ms", node = "a", down = true }])")};
  up.send(at_ms(200) - 10500us, 50);
  up.access.advance(at_ms(1000));
  EXPECT_THAT(up.arrived, SizeIs(10));
  EXPECT_EQ(up.dropped(Detail::kNoRoute), 40);
}

// The packet takes 9 s to send, by when the endpoint has a satellite again.
TEST_P(Disciplines, AQueueThatAShortGapInCoverageCutsIsNotLostToAHandover) {
  OneWay up{with(R"(handover.in_flight = "drop"
                    terminal.min_elevation = 62
                    events = [{ at = "0 s", node = "a", rate = "1 kbit/s" }])")};
  const auto is_covered = [&](RunTime time) { return up.link_at(time).satellite != kNoNode; };
  RunTime gap = at_ms(500);
  while (!is_covered(gap - 1ms) || is_covered(gap) || !is_covered(gap + 9s)) {
    ASSERT_LT(gap += 500ms, RunTime{40s});
  }
  up.send(gap - 1ms, 1, NodeId{0}, 1126);
  up.access.advance(gap + 10s);
  EXPECT_EQ(up.dropped(Detail::kNoRoute), 1);
}

// Slots last 500 ms. The third packet is half sent when the outages begin.
TEST_P(Disciplines, OutagesThatNeverEndLetNothingThrough) {
  OneWay up{with("handover = { outage = '600 ms', during_outage = 'hold', outage_every_slot = true }")};
  up.send(RunTime{497500us}, 4);
  up.send(at_ms(2000));
  up.access.advance(at_ms(2000));
  EXPECT_THAT(up.arrived, SizeIs(2));
  EXPECT_EQ(std::ranges::count(up.records.endings, Fate::kQueueFull, &Ending::fate), 3);
  EXPECT_EQ(up.held(), 0);
}

TEST_P(Disciplines, AnOutageLosesJustItsWorth) {
  OneWay up{with(R"(handover.outage = "130 ms")")};
  const RunTime handover = up.first_handover();
  for (RunTime time = handover - 99ms; time < handover + 300ms; time += 2ms) up.send(time - 100us);
  EXPECT_EQ(up.dropped(Detail::kHandover), 65);
  EXPECT_THAT(up.arrived, SizeIs(200 - 65));
}

// Sends a packet every 2 ms, at half the link's rate, round the first handover.
RunTime send_through_handover(OneWay& way) {
  const RunTime handover = way.first_handover();
  for (RunTime time = handover - 99ms; time < handover + 300ms; time += 2ms) way.send(time - 100us);
  way.access.advance(handover + 1s);
  return handover;
}

TEST(Access, AHeldOutageLosesNothingAndSendsItsQueueAtTheLinksRate) {
  for (const char* discipline : {"tail_drop", "head_drop"}) {
    OneWay up{
        fmt::format("terminal.discipline = '{}'\nhandover = {{ outage = '130 ms', during_outage = 'hold' }}",
                    discipline)};
    const RunTime handover = send_through_handover(up);
    ASSERT_THAT(up.arrived, SizeIs(200));
    EXPECT_EQ(up.records.hops[49].left, handover - 100us);
    for (int held = 0; held < 65; ++held)
      EXPECT_EQ(up.records.hops[50 + held].left, handover + 131ms + held * 1ms);
  }
}

TEST(Access, AHeldQueueFillsByItsBytesNotByItsWait) {
  OneWay up{R"(handover = { outage = "450 ms", during_outage = "hold" })"};
  up.send(up.first_handover() + 1ms, 300);
  up.access.advance(up.first_handover() + 1s);
  EXPECT_THAT(up.arrived, SizeIs(201));
}

TEST(Access, AShareOfAnOutagesPacketsIsHeld) {
  OneWay up{R"(handover = { outage = "130 ms", during_outage = "75 %" })"};
  send_through_handover(up);
  EXPECT_NEAR(static_cast<double>(up.dropped(Detail::kHandover)), 65 * 0.25, 10);
}

TEST(Access, AnOverlapShortensAnOutageOrLeavesNone) {
  OneWay shorter{R"(handover = { outage = "130 ms", overlap = "100 ms" })"};
  send_through_handover(shorter);
  EXPECT_EQ(shorter.dropped(Detail::kHandover), 15);
  OneWay seamless{R"(handover = { outage = "130 ms", overlap = "130 ms" })"};
  seamless.send(seamless.first_handover() - 10ms, 100);
  EXPECT_THAT(seamless.arrived, SizeIs(100));
}

TEST(Access, AnEventImpairsOneDirectionOfTheEndpointsInItsRegion) {
  const auto settings = [](int radius_km) {
    return fmt::format(
        R"(events = [{{ at = "100 ms", until = "300 ms", region = {{ lat = 51, lon = 0, radius = "{} km" }}, up_rate = "2 Mbit/s", delay = "9 ms" }},
                                    {{ at = "400 ms", node = "a", loss = "100 %" }}])",
        radius_km);
  };
  const auto time_taken = [&](int radius_km, Direction direction, RunTime sent) {
    OneWay way{settings(radius_km), EndpointId{0}, direction};
    way.send(sent);
    return way.arrived.empty() ? Nanos{-1} : way.arrived[0]->time - sent - way.link_at(sent).propagation;
  };
  EXPECT_EQ(time_taken(115, Direction::kUp, RunTime{150ms}), 13ms);
  EXPECT_EQ(time_taken(115, Direction::kDown, RunTime{150ms}), 10ms);
  EXPECT_EQ(time_taken(105, Direction::kUp, RunTime{150ms}), 1ms);
  EXPECT_EQ(time_taken(115, Direction::kUp, RunTime{300ms}), 1ms);
  EXPECT_EQ(time_taken(115, Direction::kUp, RunTime{400ms}), Nanos{-1});
}

TEST(Access, WaitingPacketsKeepTheEpochOfTheirNextTurnUntilTheyAreAbandoned) {
  OneWay up{R"(terminal.discipline = "head_drop")"};
  up.send(RunTime{10ms}, 100);
  EXPECT_EQ(up.access.forget_before(RunTime{50ms}), RunTime{11ms});
  up.access.abandon();
  EXPECT_EQ(up.access.forget_before(RunTime{50ms}), RunTime{50ms});
  ASSERT_THAT(up.records.endings, SizeIs(99));
  EXPECT_EQ(up.records.endings.back().fate, Fate::kHostLost);
  EXPECT_EQ(up.held(), 0);
}

TEST(Access, AnOutageIsMetWhenThePacketEntersTheLink) {
  OneWay down{R"(handover.outage = "30 ms")", EndpointId{0}, Direction::kDown};
  const RunTime handover = down.first_handover();
  down.send_after_waiting(handover + 10ms, 19ms);
  down.send_after_waiting(handover + 11ms, 19ms);
  EXPECT_EQ(down.dropped(Detail::kHandover), 1);
  EXPECT_THAT(down.arrived, SizeIs(1));
}

TEST(Access, APacketThatTheOldSatelliteStillHoldsDoesNotBlockTheNewOnes) {
  OneWay down{"", EndpointId{0}, Direction::kDown};
  const RunTime handover = down.first_handover();
  down.send_after_waiting(handover - 1ms, 300ms);
  down.send(handover + 1ms);
  down.access.advance(handover + 1s);
  ASSERT_THAT(down.records.hops, SizeIs(2));
  EXPECT_EQ(down.records.hops[0].left, handover + 2ms);
  EXPECT_EQ(down.records.hops[1].left, handover + 300ms);
}

TEST(Access, JitterIsTheSameAtAnyLoadAndIsRecorded) {
  const auto probes = [](int between) {
    OneWay up{R"(terminal.access_jitter = "10 ms")"};
    for (RunTime time{}; time < RunTime{450ms}; time += 13ms) {
      up.send(time, 1, NodeId{1});
      for (int packet = 1; packet <= between; ++packet) up.send(time + packet * 1ms, 1, NodeId{2}, 500);
    }
    std::vector<RunTime> times;
    for (const RealPacket& packet : up.packets()) {
      if (packet.entry.from != NodeId{1}) continue;
      EXPECT_EQ(packet.time - packet.entry.sent - packet.propagation, 1ms + packet.jitter);
      times.push_back(packet.time);
    }
    return times;
  };
  EXPECT_EQ(probes(0), probes(12));
}

TEST(Access, PacketsThatAreSentAtOneInstantAreLostOneByOne) {
  OneWay up{R"(terminal.loss = "50 %")"};
  up.send(RunTime{1ms}, 200);
  up.access.advance(RunTime{1s});
  EXPECT_NEAR(up.dropped(Detail::kLoss), 100, 30);
}

OneWay traced(std::string_view settings, const std::string& trace, Direction direction = Direction::kUp) {
  return OneWay{settings, EndpointId{0}, direction, trace};
}

// The mean is 8 Mbit/s only if the last row counts, though it changes nothing.
TEST(Access, AQueueInTimeHasItsSizeAtTheMeanOfTheWholeTrace) {
  OneWay up = traced("", "time_s,up_mbps\n0,404\n1,4\n100,4\n");
  up.send(RunTime{2s}, 300);
  up.access.advance(RunTime{3s});
  EXPECT_THAT(up.arrived, SizeIs(201));
}

TEST(Access, UntilATracesFirstValuesALinkIsAsWithNoTrace) {
  const std::string own = R"(terminal.up_rate_max = "20 Mbit/s"
                             terminal.rate_at_min_elevation = "30 %"
                             terminal.loss = "20 %"
                             terminal.loss_burst = "20 ms")";
  OneWay plain{own}, late = traced(own, "time_ms,up_mbps,loss\n0,,\n2050,80,0.5\n");
  for (OneWay* const up : {&plain, &late}) {
    for (RunTime time{}; time < RunTime{2300ms}; time += 250us) up->send(time);
  }
  const auto left_between = [](const OneWay& up, Nanos from, Nanos until) {
    std::vector<RunTime> times;
    for (const Hop& hop : up.records.hops) {
      if (RunTime{from} <= hop.left && hop.left < RunTime{until}) times.push_back(hop.left);
    }
    return times;
  };
  EXPECT_THAT(left_between(late, 0s, 2050ms), SizeIs(testing::Gt(500)));
  EXPECT_EQ(left_between(late, 0s, 2050ms), left_between(plain, 0s, 2050ms));
  EXPECT_EQ(late.link_at(RunTime{1s}).up.rate_bps, plain.link_at(RunTime{1s}).up.rate_bps);
  EXPECT_NEAR(late.link_at(RunTime{2s}).up.rate_bps, (plain.link_at(RunTime{2s}).up.rate_bps + 80e6) / 2, 1);
  // Then 200 packets are sent in 20 ms, and lost one by one.
  EXPECT_NEAR(static_cast<double>(left_between(late, 2050ms, 2070ms).size()), 100, 25);
}

// At the dip's rate, or at the mean, a minute carries far less than the queue holds.
TEST(Access, AQueueInBytesOrPacketsKeepsItsSizeAtAnyRate) {
  for (const char* discipline : {"tail_drop", "head_drop"}) {
    for (const char* queue : {"500 kB", "500 packets"}) {
      const auto settings =
          fmt::format("terminal.discipline = '{}'\nterminal.up_queue = '{}'\n", discipline, queue);
      const auto count_sent = [](OneWay&& up) {
        up.send(RunTime{150ms}, 600);
        up.access.advance(RunTime{2s});
        return up.arrived.size();
      };
      SCOPED_TRACE(settings);
      EXPECT_EQ(count_sent(traced(settings, "time_ms,up_mbps\n0,8\n100,0.01\n300,8\n")), 501);
      EXPECT_EQ(count_sent(traced(settings, "time_ms,up_mbps\n0,0\n300,8\n")), 501);
    }
  }
}

TEST_P(Disciplines, AShrunkenQueueLosesOnlyAPacketForEachThatComes) {
  for (const char* change : {"rate = '400 kbit/s'", "queue = '3 kB'", "queue = '3 packets'"}) {
    OneWay up{with(fmt::format("events = [{{ at = '100 ms', node = 'a', {} }}]", change))};
    up.send(RunTime{99ms}, 90);
    up.send(RunTime{101ms}, 2);
    EXPECT_THAT(up.records.endings, SizeIs(2)) << change;
  }
}

// A packet takes a second from the fade on. Each is a flow of its own, which CoDel leaves alone.
TEST_P(Disciplines, NoPacketWaitsOverAMinuteForItsTurn) {
  OneWay up = traced(with("terminal.up_queue = '500 packets'"), "time_ms,up_kbps\n0,8000\n100,8\n");
  for (uint32_t sender = 0; sender < 200; ++sender) up.send(RunTime{99ms}, 1, NodeId{sender});
  up.access.advance(RunTime{62s});
  EXPECT_EQ(up.held(), 0);
  EXPECT_THAT(up.arrived, SizeIs(61));
}

TEST_P(Disciplines, ABacklogFollowsTheRatesToCome) {
  OneWay up = traced(with("terminal.up_queue = '500 packets'"), "time_ms,up_mbps\n0,2\n140,0\n200,8\n");
  up.send(RunTime{96ms}, 31);
  EXPECT_EQ(up.access.backlog(up.cursor.at(RunTime{100ms})), 120ms);
}

TEST(Access, ATracesDelayCoversTheRoutesQueuesButNotTheEndpointsOwn) {
  OneWay down = traced("", "time_s,delay_ms\n0,50\n", Direction::kDown);
  down.send(RunTime{10ms}, 2, NodeId{0}, 1000, 20ms);
  EXPECT_EQ(down.arrived.at(0)->time, RunTime{61ms});
  EXPECT_EQ(down.arrived.at(1)->time, RunTime{62ms});
}

TEST(Access, ATracedPacketWaitsOnlyForEarlierOnesOfItsOwnSender) {
  OneWay down = traced("", "time_ms,delay_ms\n0,90\n20,30\n", Direction::kDown);
  down.send(RunTime{10ms}, 1, NodeId{1});
  down.send(RunTime{25ms}, 1, NodeId{2});
  down.send(RunTime{30ms}, 1, NodeId{1});
  EXPECT_EQ(down.arrived.at(1)->time, RunTime{56ms});
  EXPECT_EQ(down.arrived.at(2)->time, RunTime{101ms + 1ns});
}

// The fade books 100 packets up to 10.1 s. At 300 ms, 98 are left.
TEST(Access, ALiveFadeEndsWhenItsEndIsKnown) {
  for (const char* discipline : {"tail_drop", "head_drop"}) {
    for (const char* queue : {"150 kB", "150 packets"}) {
      OneWay up{fmt::format(R"(terminal.discipline = "{}"
        terminal.up_queue = "{}"
        changes = [{{ known = "100 ms", node = "a", rate = "80 kbit/s" }},
                   {{ known = "300 ms", node = "a", rate = "8 Mbit/s" }}])",
                            discipline, queue)};
      up.send(RunTime{100ms}, 100);
      up.send(RunTime{310ms}, 1, NodeId{1});
      up.access.advance(RunTime{11s});
      ASSERT_THAT(up.arrived, SizeIs(101));
      const std::vector<RealPacket> packets = up.packets();
      const RealPacket& next =
          *std::ranges::find(packets, NodeId{1}, [](const auto& one) { return one.entry.from; });
      EXPECT_NEAR(to_ns(next.time - next.propagation), 399e6, 1) << discipline << ", " << queue;
    }
  }
}

TEST(Access, AnUnrelatedChangeDoesNotSaveAPacketThatWasCutOff) {
  OneWay down{R"(events = [{ at = "100 ms", until = "200 ms", node = "a", down = true }]
                 changes = [{ known = "400 ms", node = "g", rate = "1 Gbit/s" }])",
              EndpointId{0}, Direction::kDown};
  down.send_after_waiting(RunTime{50ms}, 400ms);
  down.access.advance(RunTime{1s});
  EXPECT_EQ(down.dropped(Detail::kNoRoute), 1);
}

TEST(Access, ADownEndpointHasNoLink) {
  OneWay up{R"(events = [{ at = "100 ms", node = "a", down = true }])"};
  up.send(RunTime{300ms});
  EXPECT_THAT(up.arrived, IsEmpty());
  EXPECT_EQ(up.dropped(Detail::kNoRoute), 1);
}

}  // namespace
}  // namespace skein
