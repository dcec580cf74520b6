#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "apps/api/api_rig.hh"
#include "apps/api/notice_publisher.hh"
#include "model/scenario/changes.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr EndpointId kA{0}, kServer{2};

struct Heard {
  RunTime when, at;
  json line;
};

// Wakes the board only when it asks, and returns what endpoint a hears of times before `until`, by kind.
std::map<std::string, std::vector<Heard>> listen(ApiRig& rig, RunTime until = RunTime{10s}) {
  std::map<std::string, std::vector<Heard>> heard;
  NoticePublisher board(rig.setup(), {kA, kServer}, [&](EndpointId to, std::string_view text) {
    EXPECT_EQ(to, kA);
    const json line = json::parse(text);
    heard[line["kind"]].push_back(
        {rig.now(), run_time(line["at_unix_ns"].get<int64_t>() - kApiStartUnixNs), line});
  });
  board.set_start(kApiStartUnixNs);
  while (rig.now() < RunTime{10'500ms}) rig.time = board.advance();
  for (auto& [kind, lines] : heard) std::erase_if(lines, [&](const Heard& each) { return each.at >= until; });
  std::erase_if(rig.notices, [&](const Notice& notice) { return notice.at >= until; });
  std::erase_if(rig.handovers, [&](const Handover& handover) { return handover.time >= until; });
  return heard;
}

const EndpointLink& link_at(ApiRig& rig, RunTime time) { return rig.truth.at(time).endpoints[0]; }

size_t count_handovers(ApiRig& rig) {
  size_t count = 0;
  for (RunTime time{100ms}; time < RunTime{10s}; time += 100ms) {
    if (link_at(rig, time).satellite != link_at(rig, time - 100ms).satellite) ++count;
  }
  return count;
}

TEST(Notices, ForetellEveryHandoverExactly) {
  ApiRig rig(R"(notices.lead = "700 ms"
                handover.outage = "30 ms")");
  auto heard = listen(rig);
  const size_t count = count_handovers(rig);
  ASSERT_GT(count, 5);
  ASSERT_EQ(heard["planned"].size(), count);
  ASSERT_EQ(heard["done"].size(), count);
  ASSERT_EQ(rig.handovers.size(), count);
  EXPECT_EQ(rig.notices.size(), 2 * count);
  for (size_t at = 0; at < count; ++at) {
    const Heard& planned = heard["planned"][at];
    const EndpointLink &before = link_at(rig, planned.at - 1ns), &after = link_at(rig, planned.at);
    EXPECT_EQ(planned.when, std::max(planned.at - 700ms, RunTime{}));
    EXPECT_EQ(heard["done"][at].when, planned.at + 30ms);
    EXPECT_EQ(planned.line["from"], rig.network.name(before.satellite));
    EXPECT_EQ(planned.line["to"], rig.network.name(after.satellite));
    EXPECT_EQ(planned.line["outage_ns"], 30'000'000);
    EXPECT_EQ(planned.line["delay_ns"], (after.propagation + 3ms).count());
    EXPECT_EQ(planned.line["up_bps"], std::llround(after.up.rate_bps));
    EXPECT_THAT(rig.handovers[at],
                testing::FieldsAre(planned.at, kA, before.satellite, after.satellite, 30ms, planned.when,
                                   index_of(before.satellite) % 2 != index_of(after.satellite) % 2));
  }
}

TEST(Notices, MayBeOfATracesGapsInPlaceOfHandovers) {
  // A gap at the start, a short one, two that overlap, one of loss, one under an event, and one with no end.
  const std::string trace =
      "time_ms,up_mbps,down_mbps,loss\n0,0,1,0\n300,1,1,0\n1500,0,1,0\n1510,1,1,0\n2050,0,1,0\n2150,0,0,0\n"
      "2250,1,0,0\n2400,1,1,0\n4130,1,1,1\n4160,1,1,0\n6200,0,0,0\n6300,1,1,0\n9600,0,1,0\n";
  const std::string toml =
      ApiRig::toml(R"(events = [{at = "5 s", until = "7 s", node = "a", rate = "1 Mbps"}])");
  ApiRig rig(
      resolve_bundle({{"scenario.toml", toml}, {"f", trace}},
                     {{"endpoints.a.trace=f", "endpoints.a.trace_holes=hold", "endpoints.a.trace_end=hold",
                       "endpoints.a.notice_gaps=30 ms", "endpoints.a.trace_offset=100 ms"}})
          .scenario);
  auto heard = listen(rig);
  std::vector<std::pair<RunTime, Nanos>> gaps;
  for (const Heard& planned : heard["planned"]) {
    gaps.emplace_back(planned.at, planned.line["outage_ns"].get<int64_t>());
    EXPECT_EQ(planned.when, planned.at - 1s);
    EXPECT_EQ(planned.line["from"], planned.line["to"]);
  }
  EXPECT_THAT(gaps, testing::ElementsAre(std::pair{RunTime{1950ms}, 350ms}, std::pair{RunTime{4030ms}, 30ms},
                                         std::pair{RunTime{9500ms}, 500ms + rig.network.scenario().grace}));
  ASSERT_EQ(heard["done"].size(), 2U);
  EXPECT_EQ(heard["done"][0].when, RunTime{2300ms});
  // The rates are those that follow the gap.
  EXPECT_EQ(heard["planned"][0].line["up_bps"], 1'000'000);
  EXPECT_EQ(heard["planned"][0].line["down_bps"], 1'000'000);
  ASSERT_GT(count_handovers(rig), 5);
  EXPECT_EQ(rig.handovers.size(), count_handovers(rig) + 3);
}

TEST(Notices, JitterMovesTheWarningButNeverPastTheHandover) {
  ApiRig rig(R"(notices = {lead = "200 ms", jitter = "400 ms"})");
  auto heard = listen(rig);
  std::set<Nanos> leads;
  for (const Heard& planned : heard["planned"]) leads.insert(planned.at - planned.when);
  EXPECT_EQ(heard["planned"].size(), count_handovers(rig));
  ASSERT_GT(leads.size(), 3);
  EXPECT_EQ(*leads.begin(), 0ms);
  EXPECT_GT(*leads.rbegin(), 200ms);
  EXPECT_LE(*leads.rbegin(), 600ms);
}

TEST(Notices, AMissWithholdsTheWarningAndIsLogged) {
  ApiRig rig(R"(notices.miss = "50 %")");
  auto heard = listen(rig);
  const auto missed = std::ranges::count_if(rig.notices, [](const Notice& notice) { return notice.missed; });
  EXPECT_GT(missed, 0);
  EXPECT_GT(heard["planned"].size(), 0);
  EXPECT_EQ(heard["planned"].size() + missed, count_handovers(rig));
  EXPECT_EQ(heard["done"].size(), count_handovers(rig));
  EXPECT_EQ(std::ranges::count(rig.handovers, kNever, &Handover::notice), missed);
}

TEST(Notices, FalseAlarmsAreCancelledAndAreNoHandovers) {
  ApiRig rig(R"(notices.false_alarm = "100 %")");
  auto heard = listen(rig);
  EXPECT_EQ(heard["cancelled"].size(), 20);
  EXPECT_EQ(heard["planned"].size(), 20 + count_handovers(rig));
  EXPECT_EQ(rig.handovers.size(), count_handovers(rig));
  for (const Heard& cancelled : heard["cancelled"]) {
    EXPECT_EQ(cancelled.when, cancelled.at);
    EXPECT_NE(cancelled.line["from"], cancelled.line["to"]);
    EXPECT_EQ(link_at(rig, cancelled.at).satellite, link_at(rig, cancelled.at - 1ns).satellite);
  }
}

TEST(Notices, AFalseAlarmsDelayHasWhatEventsAndSlotsAdd) {
  ApiRig rig(R"(notices.false_alarm = "100 %"
                events = [{at = "0 s", node = "a", delay = "50 ms"}])");
  auto heard = listen(rig);
  ASSERT_FALSE(heard["cancelled"].empty());
  for (const Heard& cancelled : heard["cancelled"]) EXPECT_GT(cancelled.line["delay_ns"], 51'000'000);
}

TEST(Notices, AnOutageOnTheSameSatelliteIsForetoldToo) {
  ApiRig rig(R"(handover.outage = "60 ms"
                handover.policy = "sticky"
                handover.outage_every_slot = true)",
             1);
  auto heard = listen(rig);
  ASSERT_EQ(heard["planned"].size(), 19);
  EXPECT_EQ(heard["planned"][0].line["from"], heard["planned"][0].line["to"]);
  EXPECT_EQ(heard["planned"][0].line["outage_ns"], 60'000'000);
  EXPECT_EQ(rig.handovers.size(), 19);
}

TEST(Notices, AWarningMayBeWrongAboutTheOutageButTheOutcomeIsNot) {
  ApiRig rig(R"(handover.outage = "60 ms"
                handover.outage_every_slot = true
                notices.outage_error = "50 %")",
             1);
  auto heard = listen(rig);
  std::vector<int64_t> told;
  for (const auto& planned : heard["planned"]) told.push_back(planned.line["outage_ns"]);
  ASSERT_EQ(told.size(), 19);
  EXPECT_NEAR(static_cast<double>(std::ranges::min(told)), 40e6, 10e6);
  EXPECT_NEAR(static_cast<double>(std::ranges::max(told)), 80e6, 10e6);
  for (const auto& done : heard["done"]) EXPECT_EQ(done.line["outage_ns"], 60'000'000);
}

TEST(Notices, AnUnannouncedEventGivesNoWarning) {
  ApiRig rig(R"(handover.policy = "sticky"
                events = [{at = "2 s", until = "3 s", node = "a", down = true, announced = false}])",
             1);
  auto heard = listen(rig);
  EXPECT_EQ(heard["planned"].size(), rig.handovers.size());
  EXPECT_EQ(heard["done"].size(), 2 + rig.handovers.size());
}

TEST(Notices, HandoversAreRecordedWhileTheRunDrains) {
  ApiRig rig(R"(handover.outage = "60 ms"
                handover.outage_every_slot = true)");
  listen(rig, kNever);
  EXPECT_EQ(rig.handovers.back().time, RunTime{10s});
}

TEST(Notices, LosingAndRegainingTheLinkAreNoHandovers) {
  ApiRig rig(R"(handover.policy = "sticky"
                events = [{at = "2 s", until = "3 s", node = "a", down = true}])",
             1);
  auto heard = listen(rig);
  ASSERT_EQ(heard["planned"].size(), 2 + rig.handovers.size());
  EXPECT_TRUE(heard["planned"][0].line["to"].is_null());
  EXPECT_TRUE(heard["planned"][1].line["from"].is_null());
}

// Endpoint a's notices of 2 s to 3 s, if the publisher stalls from 1.25 s to 1.35 s while `node` is taken
// down from 1.5 s. Slots start each 500 ms, and their warnings are due 700 ms before.
std::vector<Notice> notices_after_a_stall(const std::string& node) {
  ApiRig rig(R"(notices.lead = "700 ms"
                handover.outage = "30 ms"
                handover.outage_every_slot = true)");
  Timeline timeline{rig.network, {}};
  EpochCursor builder{timeline};
  NoticePublisher board({rig.network, timeline, rig, rig}, {kA}, [](EndpointId, std::string_view) {});
  const auto advance_to = [&](RunTime until) {
    while (rig.now() < until) rig.time = board.advance();
  };
  builder.at(RunTime{1400ms});
  builder.links_at(RunTime{4s});
  advance_to(RunTime{1250ms});
  EXPECT_EQ(timeline.hold(15), 15U);
  const ChangeRequest request{"skein event", {"node=" + node, "down=true"}};
  timeline.release(ChangeReader(rig.network.scenario()).read(request, RunTime{1500ms}).events);
  builder.at(RunTime{4s});
  rig.time = RunTime{1350ms};
  advance_to(RunTime{2900ms});
  std::erase_if(rig.notices,
                [](const Notice& each) { return each.at < RunTime{2s} || each.at >= RunTime{3s}; });
  return rig.notices;
}

auto is_notice(Notice::Kind kind, Nanos at, Nanos due, Nanos sent) {
  using testing::Field;
  return AllOf(Field(&Notice::kind, kind), Field(&Notice::at, RunTime{at}), Field(&Notice::due, RunTime{due}),
               Field(&Notice::sent, RunTime{sent}));
}

TEST(Notices, AChangeElsewhereNeitherExcusesALateWarningNorRepeatsOne) {
  using enum Notice::Kind;
  EXPECT_THAT(notices_after_a_stall("b"), testing::ElementsAre(is_notice(kPlanned, 2s, 1300ms, 1350ms),
                                                               is_notice(kPlanned, 2500ms, 1800ms, 1800ms),
                                                               is_notice(kDone, 2s, 2030ms, 2030ms),
                                                               is_notice(kDone, 2500ms, 2530ms, 2530ms)));
}

TEST(Notices, AWarningThatAChangeOvertakesIsCancelledOrNeverSent) {
  using enum Notice::Kind;
  EXPECT_THAT(notices_after_a_stall("a"), testing::ElementsAre(is_notice(kPlanned, 2s, 1300ms, 1350ms),
                                                               is_notice(kCancelled, 2s, 1350ms, 1350ms)));
}

TEST(Notices, AChangesWarningIsDueOnceThatIsKnownHoweverLateItIsSent) {
  ApiRig rig(R"(notices.lead = "2 s")");
  Timeline timeline{rig.network, {}};
  EpochCursor builder{timeline};
  NoticePublisher board({rig.network, timeline, rig, rig}, {kA}, [](EndpointId, std::string_view) {});
  builder.at(RunTime{1400ms});
  builder.links_at(RunTime{4s});
  while (rig.now() < RunTime{1250ms}) rig.time = board.advance();
  EXPECT_EQ(timeline.hold(15), 15U);
  const ChangeRequest request{"skein event", {"node=a", "down=true", "at=3100ms"}};
  timeline.release(ChangeReader(rig.network.scenario()).read(request, RunTime{1500ms}).events);
  builder.at(RunTime{4s});
  rig.time = RunTime{1900ms};
  board.advance();
  EXPECT_THAT(rig.notices, testing::Contains(is_notice(Notice::Kind::kPlanned, 3100ms, 1500ms, 1900ms)));
}

// One change announces a link's return at 3 s, and a second alters it. The publisher wakes `late` for that.
std::vector<Notice> notices_of_an_altered_plan(Nanos late) {
  ApiRig rig(R"(notices.lead = "2 s")");
  Timeline timeline{rig.network, {}};
  EpochCursor builder{timeline};
  NoticePublisher board({rig.network, timeline, rig, rig}, {kA}, [](EndpointId, std::string_view) {});
  ChangeReader reader(rig.network.scenario());
  const auto change = [&](unsigned epoch, const ChangeRequest& request, Nanos stall) {
    const RunTime known{epoch * 100ms};
    builder.at(known - 100ms);
    builder.links_at(RunTime{5s});
    while (rig.now() < known - 250ms) rig.time = board.advance();
    EXPECT_EQ(timeline.hold(epoch), epoch);
    timeline.release(reader.read(request, known).events);
    builder.at(known);
    builder.links_at(RunTime{5s});
    rig.time = known + stall;
    while (board.advance() <= known + stall + 1ms) std::this_thread::yield();  // Until it has read all again.
  };
  change(15, {"skein event", {"node=a", "down=true", "at=1700ms", "until=3s"}}, 0ms);
  change(25, {"skein event", {"node=a", "delay=20ms"}}, late);
  std::erase_if(rig.notices, [](const Notice& notice) { return notice.at != RunTime{3s}; });
  return rig.notices;
}

TEST(Notices, APlanThatASecondChangeAltersIsDueOnceThatIsKnown) {
  for (const Nanos late : {0ms, 30ms}) {
    EXPECT_THAT(notices_of_an_altered_plan(late),
                testing::ElementsAre(is_notice(Notice::Kind::kPlanned, 3s, 1s, 1s),  // A handover.
                                     is_notice(Notice::Kind::kCancelled, 3s, 1500ms, 1500ms),
                                     is_notice(Notice::Kind::kPlanned, 3s, 1500ms, 1500ms),
                                     is_notice(Notice::Kind::kCancelled, 3s, 2500ms, 2500ms + late),
                                     is_notice(Notice::Kind::kPlanned, 3s, 2500ms, 2500ms + late)));
  }
}

}  // namespace
}  // namespace skein
