#include "model/scenario/changes.hh"
#include "model/scenario/support.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

const std::string kSetEpoch = "time.epoch = '100 ms'\n";

LoadedScenario timed_world(const std::string& rest, const Overrides& overrides = {}) {
  return resolve_bundle({{"scenario.toml", kOneShell + R"(duration = "20 s"
gateways = [{ name = "g", lat = 50, lon = 0 }]
endpoints = [{ name = "a", lat = 50, lon = 0 }, { name = "v", gateway = "g" }]
terminals = [{ name = "users", count = 2, lat = 50, lon = 0 }]
)" + rest}},
                        overrides);
}

std::string one_event(std::string_view what, int at_ms, int until_ms) {
  return fmt::format("[[events]]\nat = '{} ms'\nuntil = '{} ms'\n{}\n", at_ms, until_ms, what);
}

std::vector<std::pair<Nanos, Nanos>> spans_of(const Scenario& scenario) {
  std::vector<std::pair<Nanos, Nanos>> spans;
  for (const Event& event : scenario.events)
    spans.emplace_back(event.at.time_since_epoch(), event.until.time_since_epoch());
  return spans;
}

// The resolved scenario says what held, so reading it changes nothing more.
Scenario with_held_times(const std::string& rest, const Overrides& overrides = {}) {
  const LoadedScenario loaded = timed_world(rest, overrides);
  const LoadedScenario again = resolve_bundle(loaded.bundle);
  EXPECT_EQ(fingerprint(again.scenario), fingerprint(loaded.scenario));
  EXPECT_EQ(spans_of(again.scenario), spans_of(loaded.scenario));
  const Scenario finely = resolve_bundle(loaded.bundle, {.sets = {"time.epoch=1ms"}}).scenario;
  EXPECT_EQ(spans_of(finely), spans_of(loaded.scenario));
  EXPECT_EQ(finely.handover.slot, loaded.scenario.handover.slot);
  return loaded.scenario;
}

std::string timing_refusal(const std::string& rest, const Overrides& overrides = {}) {
  return refusal_of([&] { timed_world(rest, overrides); });
}

TEST(HeldTimes, AnEndpointsOutageKeepsItsLengthAtAnyEpoch) {
  for (const char* what : {"node = 'a'\ndown = true", "node = 'a'\nloss = 1", "node = 'v'\ndown = true"}) {
    for (const std::string& epoch : {std::string{}, kSetEpoch}) {
      const Scenario scenario =
          with_held_times(epoch + one_event(what, 2000, 2020) + one_event(what, 5005, 5195));
      EXPECT_EQ(scenario.time.epoch, 100ms);
      EXPECT_THAT(spans_of(scenario), ElementsAre(Pair(2000ms, 2020ms), Pair(5100ms, 5290ms))) << what;
    }
  }
}

TEST(HeldTimes, AnyOtherEventGetsAnEpochThatFitsOrIsRefusedWithOne) {
  for (const char* what : {"node = 'a'\nrate = '1 Mbit/s'", "node = 'a'\nloss = 1\ndelay = '5 ms'",
                           "node = 'g'\ndown = true", "link = ['a', 's/0/0']\ndown = true",
                           "group = 'users'\nloss = 1", "node = 'a'\nhandover_to = 's/0/0'"}) {
    const Scenario scenario = with_held_times(one_event(what, 3010, 3050));
    EXPECT_EQ(scenario.time.epoch, 20ms);
    EXPECT_THAT(spans_of(scenario), ElementsAre(Pair(3020ms, 3060ms))) << what;
    EXPECT_THAT(timing_refusal(kSetEpoch + one_event(what, 3010, 3050)),
                AllOf(HasSubstr("of 40 ms would last 100 ms"), HasSubstr(R"(time.epoch = "20 ms")")));
  }
}

TEST(HeldTimes, FivePercentIsAllowedAndAStartMayMove) {
  const auto held = [](int at_ms, int until_ms) {
    return spans_of(with_held_times(kSetEpoch + one_event("node = 'g'\ndown = true", at_ms, until_ms)));
  };
  EXPECT_THAT(held(1010, 1210), ElementsAre(Pair(1100ms, 1300ms)));
  EXPECT_THAT(held(1000, 1205), ElementsAre(Pair(1000ms, 1200ms)));
  EXPECT_THAT(held(1005, 1200), ElementsAre(Pair(1100ms, 1300ms)));
  EXPECT_THAT(held(19'850, 20'020), ElementsAre(Pair(19'900ms, 20'100ms)));
  EXPECT_THAT(timing_refusal(kSetEpoch + one_event("node = 'g'\ndown = true", 1000, 1212)),
              HasSubstr("would last 200 ms"));
}

TEST(HeldTimes, RepeatedEventsStayApartAndOneThatIsReplacedKeepsItsLength) {
  const std::string flapping =
      one_event("node = 'a'\ndown = true", 1010, 1030) + one_event("node = 'a'\ndown = true", 1060, 1080);
  const std::string steps = R"(events = [{ at = "1 s", node = "a", rate = "1 Mbit/s" },
                                         { at = "1020 ms", node = "a", up_rate = "9 Mbit/s" }])";
  const std::string last_moment = "events = [{ at = '19950 ms', node = 'g', down = true }]";
  EXPECT_THAT(spans_of(with_held_times(flapping)), ElementsAre(Pair(1050ms, 1070ms), Pair(1100ms, 1120ms)));
  EXPECT_EQ(with_held_times(steps).time.epoch, 20ms);
  EXPECT_EQ(with_held_times(last_moment).time.epoch, 50ms);
  for (const std::string& events : {flapping, steps, last_moment})
    EXPECT_THAT(timing_refusal(kSetEpoch + events), HasSubstr("set time.epoch = ")) << events;
}

TEST(HeldTimes, SlotsFollowTheSameRuleUnderDilation) {
  EXPECT_EQ(with_held_times("handover.slot = '250 ms'").time.epoch, 50ms);
  EXPECT_EQ(with_held_times("", {.sets = {"time.dilation=40"}}).time.epoch, 25ms);
  EXPECT_EQ(with_held_times("time.dilation = 0\nhandover.slot = '250 ms'").time.epoch, 100ms);
  const HandoverSettings rounded = with_held_times("time.dilation = 7\nhandover.phase = '1 s'").handover;
  EXPECT_EQ(rounded.slot, 14'700ms);
  EXPECT_EQ(rounded.phase, 700ms);
  EXPECT_THAT(timing_refusal("time.dilation = 40", {.varied = {"time.epoch=100ms"}}),
              AllOf(HasSubstr("375 ms of the run, but would last 400 ms"), HasSubstr(R"("25 ms")")));
  EXPECT_THAT(timing_refusal("time.dilation = 10000"), HasSubstr("no epoch is shorter than 1 ms"));
}

TEST(HeldTimes, AChangeInAFileKeepsItsLengthWhenItIsPutOff) {
  const Scenario scenario =
      timed_world("changes = [{ known = '1 s', until = '1200 ms', node = 'g', down = true }]").scenario;
  EXPECT_THAT(spans_of(scenario), ElementsAre(Pair(1100ms, 1300ms)));
  EXPECT_EQ(
      with_held_times("changes = [{ known = '1 s', for = '30 ms', node = 'a', delay = '5 ms' }]").time.epoch,
      10ms);
}

TEST(HeldTimes, ALiveChangeHoldsAsWrittenOrIsRefusedAndItsLogSaysWhen) {
  const LoadedScenario began = timed_world("");
  const ChangeReader reader{began.scenario};
  const auto held = [&](std::vector<std::string> keys) {
    const Change change = reader.read({"a test", std::move(keys)}, RunTime{1s});
    const Scenario rerun = scenario_from_toml(began.bundle.at("scenario.toml") + change.text);
    EXPECT_EQ(spans_of(rerun), spans_of({.events = change.events}));
    return spans_of(rerun);
  };
  EXPECT_THAT(held({"node=a", "down=true", "for=20ms"}), ElementsAre(Pair(1000ms, 1020ms)));
  EXPECT_THAT(held({"node=a", "loss=1", "at=2050ms", "until=2070ms"}), ElementsAre(Pair(2100ms, 2120ms)));
  EXPECT_THAT(held({"node=a", "rate=1Mbit/s", "for=1020ms"}), ElementsAre(Pair(1000ms, 2000ms)));
  EXPECT_THAT(held({"node=g", "down=true", "at=1s", "until=1500ms"}), ElementsAre(Pair(1100ms, 1600ms)));
  EXPECT_THAT(held({"node=g", "down=true", "until=1450ms"}), ElementsAre(Pair(1100ms, 1500ms)));
  EXPECT_THAT(refusal_of([&] {
                held({"node=a", "rate=1Mbit/s", "for=20ms"});
              }),
              AllOf(HasSubstr("of 20 ms would last 100 ms"), HasSubstr(R"(time.epoch = "20 ms")")));
}

TEST(HeldTimes, ALiveChangeOnWholeEpochsIsToldToKeepItsDistance) {
  ChangeReader reader{timed_world(one_event("node = 'a'\nrate = '1 Mbit/s'", 2000, 6010)).scenario};
  const auto make = [&](const std::string& at) {
    reader.note(reader.read({"a test", {"node=a", "rate=2Mbit/s", at}}, RunTime{1s}));
  };
  EXPECT_THAT(refusal_of([&] { make("at=6100ms"); }), HasSubstr("leave more time between them"));
  EXPECT_NO_THROW(make("at=6200ms"));
}

TEST(HeldTimes, RoundingMergesALiveChangeWithNoOtherOnItsSubject) {
  ChangeReader reader{timed_world(one_event("node = 'a'\ndown = true", 5000, 6000)).scenario};
  const auto make = [&](std::vector<std::string> keys) {
    reader.note(reader.read({"a test", std::move(keys)}, RunTime{1s}));
  };
  make({"node=a", "rate=1Mbit/s", "at=3010ms"});
  EXPECT_THAT(refusal_of([&] {
                make({"node=a", "rate=2Mbit/s", "at=3060ms"});
              }),
              HasSubstr("this comes 50 ms after the start of the event at 3.01 s, but would come 0 ms"));
  EXPECT_THAT(refusal_of([&] {
                make({"node=a", "down=true", "at=4860ms", "for=100ms"});
              }),
              HasSubstr("comes 40 ms after the end of this, but would come 0 ms"));
  make({"node=a", "loss=1", "at=3060ms"});
  make({"node=a", "down=true", "at=4900ms", "for=100ms"});
  make({"node=a", "rate=3Mbit/s"});
  make({"node=a", "rate=4Mbit/s"});
}

TEST(HeldTimes, AnEarlierFormatKeepsItsMeaningAndWarns) {
  const Scenario stored =
      timed_world("format = 5\ntime.dilation = 40\n" + one_event("node = 'a'\ndown = true", 3010, 3050))
          .scenario;
  EXPECT_EQ(stored.time.epoch, 100ms);
  EXPECT_THAT(spans_of(stored), ElementsAre(Pair(3010ms, 3050ms)));
  EXPECT_FALSE(stored.events.at(0).ends_exactly);
  EXPECT_THAT(stored.warnings, ElementsAre(HasSubstr("set format = 12 to keep them"),
                                           HasSubstr("set format = 12 to lose them at its link")));
  EXPECT_THAT(timed_world("format = 5\n" + one_event("node = 'a'\nloss = 1", 3000, 3500)).scenario.warnings,
              IsEmpty());
}

}  // namespace
}  // namespace skein
