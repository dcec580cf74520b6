#include <gmock/gmock.h>

#include "base/errors.hh"
#include "model/link/link_outlook.hh"
#include "model/routing/path.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A frozen ring over the equator, with s/0/N above longitude 10 N. Terminals also see the next one each way.
Scenario ring(std::string_view events, std::string_view rest = "time.dilation = 0") {
  return parse(fmt::format(R"(
    shells = [{{ name = "s", altitude = "1200 km", inclination = 0, planes = 1, per_plane = 36 }}]
    gateways = [{{ name = "g", lat = 0, lon = 50 }}]
    endpoints = [{{ name = "a", lat = 0, lon = 1 }}, {{ name = "b", lat = 0, lon = 30 }}, {{ name = "server", gateway = "g" }}]
    events = [{}]
  )",
                           events),
               rest);
}

// For each epoch, the path's nodes or the reason.
std::vector<std::string> paths(const Scenario& scenario, size_t epochs, std::string_view to = "b") {
  const Network network{scenario};
  std::vector<std::string> texts;
  for (const Epoch& epoch : first_epochs(network, epochs)) {
    const Path path = trace_path(network, epoch, node(network, "a"), node(network, to));
    std::string text = path.why_not;
    for (const NodeId step : path.nodes)
      text += network.is_satellite(step) ? std::to_string(index_of(step)) : network.name(step);
    texts.push_back(text);
  }
  return texts;
}

std::vector<uint32_t> slot_numbers(const Scenario& scenario, size_t epochs) {
  const Network network{scenario};
  std::vector<uint32_t> numbers;
  for (const Epoch& epoch : first_epochs(network, epochs)) numbers.push_back(epoch.slot->number);
  return numbers;
}

TEST(Slots, LastAWholeNumberOfEpochs) {
  EXPECT_THAT(slot_numbers(ring("", "time.dilation = 60"), 7), ElementsAre(0, 0, 0, 0, 0, 1, 1));
  EXPECT_THAT(slot_numbers(ring("", "time.dilation = 60\nformat = 5"), 7), ElementsAre(0, 0, 0, 1, 1, 1, 2));
  EXPECT_THAT(slot_numbers(ring("", "time.dilation = 1000\nformat = 5"), 3), ElementsAre(0, 1, 2));
  EXPECT_EQ(slot_numbers(ring(""), 400).back(), 0);
}

TEST(Slots, OnlyEventsThatChangeLinksAddOneAndTheRestKeepTheirTimes) {
  const char* const events = R"({ at = "150 ms", until = "250 ms", node = "s/0/9", down = true },
                                { at = "500 ms", node = "s/0/9", rate = "1 Mbit/s" })";
  EXPECT_THAT(slot_numbers(ring(events, "time.dilation = 37.5"), 9), ElementsAre(0, 0, 1, 2, 3, 3, 3, 3, 4));
}

TEST(Events, TakeNodesAndLinksDownAndBringThemBack) {
  const auto down = [](std::string_view what) {
    return ring(fmt::format(R"({{ at = "1 ms", until = "101 ms", {}, down = true }})", what));
  };
  EXPECT_THAT(paths(down(R"(node = "s/0/0")"), 3), ElementsAre("a0123b", "a123b", "a0123b"));
  EXPECT_THAT(paths(down(R"(link = ["a", "s/0/0"])"), 3), ElementsAre("a0123b", "a123b", "a0123b"));
  EXPECT_THAT(paths(down(R"(link = ["s/0/2", "s/0/1"])"), 3),
              ElementsAre("a0123b", testing::StartsWith("a03534"), "a0123b"));
  EXPECT_THAT(paths(down(R"(node = "b")"), 3), ElementsAre("a0123b", "b is down", "a0123b"));
  EXPECT_THAT(paths(down(R"(node = "g")"), 3, "server"),
              ElementsAre("a01234gserver", "g is down", "a01234gserver"));
  EXPECT_EQ(paths(down(R"(link = ["g", "s/0/4"])"), 2, "g")[1], "a012345g");
  EXPECT_EQ(paths(down(R"(link = ["g", "server"])"), 2, "server")[1], "the link from server to g is down");
}

TEST(Events, ThatOverlapKeepANodeDownUntilTheLastEnds) {
  const Network network{ring(R"({ at = "100 ms", until = "500 ms", node = "b", down = true },
                                { at = "200 ms", until = "300 ms", node = "b", down = true },
                                { at = "400 ms", until = "600 ms", node = "b", down = true },
                                { at = "700 ms", node = "b", down = true })")};
  std::string states;
  for (const Epoch& epoch : first_epochs(network, 9)) states += epoch.endpoints[1].down ? 'x' : '.';
  EXPECT_EQ(states, ".xxxxx.xx");
}

TEST(Events, ADownGatewayIsUnreachableAndADownEndpointHasOnlyItsRoutes) {
  const Network network{
      ring(R"({ at = "0 s", node = "g", down = true }, { at = "0 s", node = "b", down = true })")};
  const Epoch epoch = first_epochs(network, 1)[0];
  for (const char* name : {"g", "server"})
    EXPECT_EQ(epoch.slot->column_of[index_of(node(network, name))], RouteTable::kUnreachable);
  const Epoch usual = first_epochs(Network{ring("")}, 1)[0];
  EXPECT_EQ(epoch.slot->satellite_of[1], kNoNode);
  EXPECT_EQ(epoch.slot->column_of[index_of(node(network, "b"))],
            epoch.slot->column_of.at(index_of(usual.endpoints[1].satellite)));
  EXPECT_NE(epoch.slot->column_of[index_of(node(network, "b"))], RouteTable::kUnreachable);
  EXPECT_THAT((std::array{epoch.endpoints[0].down, epoch.endpoints[1].down, epoch.endpoints[2].down}),
              ElementsAre(false, true, true));
}

TEST(Events, InAnEarlierFormatADownDestinationIsUnreachable) {
  const Network network{ring(
      R"({ at = "0 s", node = "g", down = true }, { at = "0 s", node = "b", down = true })", "format = 5")};
  const Epoch epoch = first_epochs(network, 1)[0];
  for (const char* name : {"g", "server", "b"})
    EXPECT_EQ(epoch.slot->column_of[index_of(node(network, name))], RouteTable::kUnreachable);
}

TEST(Events, ForceAHandover) {
  const char* const event = R"({ at = "100 ms", until = "300 ms", node = "a", handover_to = "s/0/1" })";
  EXPECT_THAT(paths(ring(event), 4), ElementsAre("a0123b", "a123b", "a123b", "a0123b"));
  EXPECT_EQ(paths(ring(event, "time.dilation = 0\nhandover.policy = \"sticky\""), 4)[3], "a123b");
}

TEST(Events, ChangeEachKindOfBucketAndTheLaterOneWins) {
  const Network network{ring(R"(
    { at = "500 ms", node = "a", rate = "5 Mbit/s" },
    { at = "100 ms", node = "s/0/1", rate = "9 Mbit/s" },
    { at = "200 ms", link = ["s/0/2", "s/0/1"], rate = "8 Mbit/s" },
    { at = "300 ms", until = "700 ms", node = "g", rate = "7 Mbit/s", queue = "3 ms" },
    { at = "400 ms", until = "600 ms", link = ["g", "s/0/4"], rate = "6 Mbit/s", burst = "2000 B" },
    { at = "600 ms", link = ["a", "s/0/0"], rate = "50 Mbit/s" },
  )",
                             "time.dilation = 0\nterminal.up_rate = \"20 Mbit/s\"")};
  const std::vector<Epoch> epochs = first_epochs(network, 8);
  std::vector<double> rates;
  rates.reserve(epochs.size());
  for (const Epoch& epoch : epochs)
    rates.push_back(trace_path(network, epoch, node(network, "a"), node(network, "g")).rate_bps);
  EXPECT_THAT(rates, ElementsAre(20e6, 9e6, 8e6, 7e6, 6e6, 5e6, 7e6, 8e6));
  EXPECT_EQ(epochs[4].link_limiter(epochs[4].slot->find_link(node(network, "g"), NodeId{4})),
            Limiter::of({6e6, {QueueLimit::Unit::kNanoseconds, 3'000'000}, 2000}, 1, at_ms(600)));
  EXPECT_EQ(epochs[4].satellite_limiter(NodeId{2}), Limiter::of(network.scenario().satellite));
}

class EveryPolicy : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Slots, EveryPolicy, testing::Values("highest", "sticky", "longest", "spread"));

TEST_P(EveryPolicy, AnEventChangesNothingThatItDoesNotTouch) {
  const auto scenario = [](std::string_view events) {
    return parse(kStarlink, fmt::format(R"(
      time.dilation = 10
      handover = {{ policy = "{}", outage = "70 ms" }}
      gateways = [{{ name = "g", lat = 50, lon = 9 }}, {{ name = "far", lat = -30, lon = 140 }}]
      endpoints = [{{ name = "a", lat = 51, lon = 0 }}, {{ name = "idle", lat = -34, lon = 151 }}]
      terminals = [{{ name = "t", count = 300, lat = 45, lon = 5, radius = "900 km" }}]
      events = [{}])",
                                        GetParam(), events));
  };
  const Network plain{scenario("")};
  const Network eventful{scenario(R"({ at = "500 ms", until = "1100 ms", node = "idle", down = true },
                                     { at = "800 ms", until = "2200 ms", node = "far", down = true })")};
  const std::vector<Epoch> expected = first_epochs(plain, 32), epochs = first_epochs(eventful, 32);
  ASSERT_GT(epochs.back().slot->number, expected.back().slot->number);
  for (size_t at = 0; at < epochs.size(); ++at) {
    for (uint32_t terminal = plain.endpoints(); terminal < plain.terminals(); ++terminal) {
      const NodeId from = plain.terminal_node(terminal);
      for (const char* to : {"a", "g"}) {
        const Path want = trace_path(plain, expected[at], from, node(plain, to));
        const Path got = trace_path(eventful, epochs[at], from, node(plain, to));
        ASSERT_EQ(std::tie(got.nodes, got.delay, got.opens), std::tie(want.nodes, want.delay, want.opens))
            << at;
      }
    }
  }
}

TEST_P(EveryPolicy, ALongSlotUsesNoLinkBelowItsElevationAndMovesNobodyWithoutCause) {
  const Network network{parse(kStarlink, fmt::format(R"(
    time.dilation = 100
    handover = {{ slot = "24 h", policy = "{}" }}
    terminal.min_elevation = 25
    gateway.min_elevation = 25
    gateways = [{{ name = "g", lat = 50, lon = 9 }}]
    endpoints = [{{ name = "a", lat = 51, lon = 0 }}])",
                                                     GetParam()))};
  const std::vector<Epoch> epochs = first_epochs(network, 300, {.routes = false});
  const Horizon& horizon = network.gateway_horizon();
  int handovers = 0;
  for (size_t at = 1; at < epochs.size(); ++at) {
    const Epoch& epoch = epochs[at];
    ASSERT_GE(epoch.endpoints[0].elevation_deg, 25);
    for (const NodeId satellite : neighbours(*epoch.slot, node(network, "g")))
      ASSERT_TRUE(horizon.admits({network.gateway_site(0), epoch.positions[index_of(satellite)]}));
    const NodeId before = epochs[at - 1].endpoints[0].satellite;
    if (before == epoch.endpoints[0].satellite) continue;
    ++handovers;
    EXPECT_FALSE(horizon.admits(
        {network.terminal_site(0), network.position(network.epoch_at(epoch.slot->end), before)}));
  }
  EXPECT_GT(handovers, 5);
}

TEST(Events, ThatCannotHappenAreRefusedWithTheirLine) {
  for (const auto& [event, message] :
       {std::pair{R"(node = "s/0/36", down = true)", "did you mean"},
        {R"(link = ["s/0/0", "s/0/2"], down = true)", "never have a link"},
        {R"(link = ["a", "b"], down = true)", "never have a link"},
        {R"(node = "server", rate = "1 Mbit/s")", "is a server"},
        {R"(node = "a", handover_to = "g")", "not a satellite"},
        {R"(node = "a", handover_to = "s/0/18")", "it can use s/0/0, s/0/1"}}) {
    const Scenario scenario = ring(fmt::format(R"({{ at = "1 s", {} }})", event));
    EXPECT_THAT([&] { Network{scenario}; },
                testing::ThrowsMessage<InputError>(testing::AllOf(HasSubstr(":5"), HasSubstr(message))));
  }
}

TEST(Outages, FollowAHandoverButNoFirstAttachmentAndMayOutlastASlot) {
  const Network network{ring(R"({ at = "0 s", until = "100 ms", node = "b", down = true },
                                { at = "200 ms", node = "a", handover_to = "s/0/1" })",
                             "handover = { slot = \"100 ms\", outage = \"250 ms\" }")};
  std::vector<RunTime> ends;
  std::vector<uint64_t> handovers;
  for (const Epoch& epoch :
       first_epochs(network, 5, {.host_of_satellite = {HostId{0}, HostId{1}, HostId{1}, HostId{1}}})) {
    EXPECT_LE(epoch.slot->outage_end(1), epoch.start);
    EXPECT_EQ(epoch.slot->cross_host_handovers, epoch.slot->handovers);
    ends.push_back(epoch.slot->outage_end(0));
    handovers.push_back(epoch.slot->handovers);
  }
  EXPECT_THAT(ends, ElementsAre(at_ms(0), at_ms(0), at_ms(450), at_ms(450), at_ms(450)));
  EXPECT_THAT(handovers, ElementsAre(0, 0, 1, 0, 0));
}

TEST(Outages, AtEveryRegularSlotAreDrawnFromTheirRange) {
  const Network network{ring(R"({ at = "100 ms", node = "s/0/20", down = true })", R"(
    handover = { slot = "200 ms", policy = "sticky", outage = "60 ms", outage_max = "140 ms", outage_every_slot = true }
    terminals = [{ name = "t", count = 1000, lat = 0, lon = 0, radius = "50 km" }]
  )")};
  const std::vector<Epoch> epochs = first_epochs(network, 3);
  EXPECT_EQ(epochs[2].slot->handovers, 0);
  int short_ones = 0;
  for (uint32_t terminal = network.endpoints(); terminal < network.terminals(); ++terminal) {
    ASSERT_LE(epochs[1].slot->outage_end(terminal), at_ms(0));
    const RunTime end = epochs[2].slot->outage_end(terminal);
    ASSERT_TRUE(end >= at_ms(260) && end <= at_ms(340));
    short_ones += end < at_ms(280);
  }
  EXPECT_NEAR(short_ones, 250, 50);
}

// Whether a packet booked at time 0 is cut if it leaves just before 200 ms, at 200 ms and at 900 ms.
std::vector<bool> cuts(const Scenario& scenario, std::string_view from, std::string_view to) {
  const Network network{scenario};
  Timeline timeline{network, {}};
  EpochCursor cursor{timeline};
  std::vector<bool> answers;
  for (const RunTime leaves : {at_ms(200) - Nanos{1}, at_ms(200), at_ms(900)}) {
    LinkOutlook outlook{cursor, node(network, from), node(network, to), RunTime{}, {}};
    answers.push_back(outlook.is_cut(cursor.at(RunTime{}).slot->end, leaves));
  }
  return answers;
}

TEST(Cuts, AnOldLinkDrainsUnlessPacketsDropOrThereIsAnOutage) {
  const char* const away_and_back =
      R"({ at = "200 ms", until = "400 ms", node = "a", handover_to = "s/0/1" })";
  EXPECT_THAT(cuts(ring(away_and_back), "a", "s/0/0"), ElementsAre(false, false, false));
  for (const char* setting : {R"(handover.in_flight = "drop")", R"(handover.outage = "5 ms")"}) {
    EXPECT_THAT(cuts(ring(away_and_back, setting), "s/0/0", "a"), ElementsAre(false, true, true));
    EXPECT_THAT(cuts(ring(away_and_back, setting), "s/0/3", "b"), ElementsAre(false, false, false));
    EXPECT_THAT(cuts(ring(away_and_back, setting), "s/0/0", "s/0/1"), ElementsAre(false, false, false));
  }
}

TEST(Cuts, ADownCutsEveryLinkOfItsNode) {
  const Scenario scenario = ring(R"({ at = "200 ms", until = "400 ms", node = "s/0/0", down = true })");
  EXPECT_THAT(cuts(scenario, "a", "s/0/0"), ElementsAre(false, true, true));
  EXPECT_THAT(cuts(scenario, "s/0/0", "s/0/1"), ElementsAre(false, true, true));
  EXPECT_THAT(cuts(scenario, "s/0/1", "s/0/2"), ElementsAre(false, false, false));
}

TEST(Cuts, AnAntennaThatTurnsAwayCutsOnlyIfPacketsDrop) {
  EXPECT_FALSE(cuts(ring("", "time.dilation = 500"), "g", "s/0/6").back());
  EXPECT_TRUE(cuts(ring("", "time.dilation = 500\nhandover.in_flight = \"drop\""), "g", "s/0/6").back());
}

}  // namespace
}  // namespace skein
