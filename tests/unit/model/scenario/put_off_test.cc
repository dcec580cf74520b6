#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/errors.hh"
#include "model/scenario/changes.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kWorld = R"(
time.epoch = "10 ms"
shells = [{ name = "s", altitude = "550 km", inclination = 53, planes = 3, per_plane = 3 }]
gateways = [{ name = "g", lat = 50, lon = 0 }]
endpoints = [{ name = "a", lat = 50, lon = 0, queue = "5 s" }, { name = "v", gateway = "g" }]
terminals = [{ name = "users", count = 2, lat = 50, lon = 0, queue = "300 ms" },
             { name = "idle", count = 2, lat = 50, lon = 0, queue = "9 s" }]
traffic = [{ from = "users", to = "gateway", rate = "1 Mbit/s" }]
isl.queue = "100 ms"
gateway.queue = "50 ms"
)";

LoadedScenario with_changes(std::string_view changes, std::string_view more = "") {
  return resolve_bundle({{"scenario.toml", fmt::format("{}{}\nchanges = [{}]", kWorld, more, changes)}});
}

Nanos wait_of(std::string_view change) {
  return with_changes(fmt::format("{{ known = '1 s', {} }}", change)).scenario.events.back().at - RunTime{1s};
}

TEST(PutOff, AChangeWaitsOnlyForTheQueuesThatItConcernsAndThatFixTimes) {
  for (const char* at_once :
       {"node = 'a', down = true", "node = 'a', rate = '1 Mbit/s'", "node = 'v', down = true",
        "node = 'a', handover_to = 's/0/0'", "link = ['a', 's/0/0'], down = true",
        "group = 'users', loss = '5 %', delay = '5 ms'", "group = 'idle', down = true",
        "group = 'users', down_rate = '1 Mbit/s'"})
    EXPECT_EQ(wait_of(at_once), 0ms) << at_once;
  EXPECT_EQ(wait_of("node = 's/0/0', rate = '1 Gbit/s'"), 30ms);
  EXPECT_EQ(wait_of("node = 'g', down = true"), 80ms);
  EXPECT_EQ(wait_of("link = ['s/0/0', 's/0/1'], down = true"), 130ms);
  EXPECT_EQ(wait_of("group = 'users', up_rate = '1 Mbit/s'"), 310ms);
  EXPECT_EQ(wait_of("satellites = ['s/0/0', 's/0/1']"), 310ms);
  EXPECT_EQ(wait_of("satellites = ['s/0/0'], by = 'the loss of h'"), 0ms);
  EXPECT_EQ(wait_of("node = 'g', down = true, at = '2 s'"), 1s);
}

TEST(PutOff, NeitherATakeoverNorAGapInTheBirthsWaits) {
  const LoadedScenario loaded = with_changes(
      "{ known = '1 s', by = 'the loss of h', satellites = ['s/0/0'], until = '1010 ms' },"
      "{ known = '1 s', by = 'catching up after a loss', no_births_until = '3 s' }");
  for (const Scenario& scenario : {loaded.scenario, load_bundle(loaded.bundle)}) {
    ASSERT_EQ(scenario.events.size(), 1U);
    EXPECT_EQ(scenario.events[0].at, RunTime{1s});
    EXPECT_EQ(scenario.events[0].until, RunTime{1010ms});
    ASSERT_EQ(scenario.birth_gaps.size(), 1U);
    EXPECT_EQ(scenario.birth_gaps[0].from, RunTime{1s});
    EXPECT_EQ(scenario.birth_gaps[0].until, RunTime{3s});
  }
}

TEST(PutOff, OnlyARunSkipsBirthsAndNoGapEndsBeforeItStarts) {
  for (const char* bad :
       {"{ known = '1 s', no_births_until = '3 s' }",
        "{ known = '1 s', by = 'catching up after a loss', no_births_until = '1 s' }",
        "{ known = '1 s', by = 'catching up after a loss', no_births_until = '3 s', node = 'a' }",
        "{ known = '1 s', satellites = ['s/0/0'], until = '1 s' }"})
    EXPECT_THROW(with_changes(bad), InputError) << bad;
  const ChangeReader reader{with_changes("").scenario};
  EXPECT_THROW(reader.read({"skein event", {"node=a", "down=true", "no_births_until=3s"}}, RunTime{1s}),
               InputError);
}

// The 200 Gbit/s of 20 ms take 2 s at 2 Gbit/s.
TEST(PutOff, AFadeStretchesTheWaitUntilItsBacklogHasGone) {
  const auto end_of_fade = [](std::string_view known) {
    return with_changes(fmt::format("{{ known = '{}', node = 's/0/0', rate = '200 Gbit/s' }}", known),
                        "events = [{ at = '1 s', node = 's/0/0', rate = '2 Gbit/s' }]")
        .scenario.events.back()
        .at;
  };
  EXPECT_EQ(end_of_fade("1500 ms"), RunTime{3010ms});
  EXPECT_EQ(end_of_fade("4 s"), RunTime{4030ms});
}

TEST(PutOff, TheResolvedScenarioSaysWhenAndKeepsTheLengthAndTheOrder) {
  const LoadedScenario loaded =
      with_changes(R"({ known = "1 s", group = "users", rate = "50 Mbit/s", loss = "5 %", for = "200 ms" },
                      { known = "1100 ms", group = "users", loss = "0 %" })");
  EXPECT_THAT(loaded.scenario.warnings, testing::ElementsAre(HasSubstr("until 1.31 s")));
  for (const Scenario& scenario : {loaded.scenario, load_bundle(loaded.bundle)}) {
    EXPECT_EQ(scenario.events.at(0).at, RunTime{1310ms});
    EXPECT_EQ(scenario.events.at(0).until, RunTime{1510ms});
    EXPECT_EQ(scenario.events.at(1).at, RunTime{1310ms});
  }
  EXPECT_THAT(loaded.bundle.at("scenario.toml"), HasSubstr(R"(at = "1310 ms")"));
}

TEST(PutOff, AStoredScenarioOfAnEarlierFormatKeepsItsTimes) {
  const Scenario old = with_changes("{ known = '1 s', node = 'g', down = true }", "format = 3").scenario;
  EXPECT_EQ(old.events.at(0).at, RunTime{1s});
  EXPECT_THAT(old.warnings, testing::ElementsAre(HasSubstr("format = 4")));
}

TEST(PutOff, ALiveChangeAndThoseThatItsRunBeganWithKeepTheirTimesInTheLog) {
  const LoadedScenario began = with_changes("{ known = '2 s', node = 'g', down = true }");
  ChangeReader reader{began.scenario};
  const Change fade = reader.read({"a test", {"node=g", "rate=200Mbit/s"}}, RunTime{1s});
  reader.note(fade);
  const Change end = reader.read({"a test", {"node=g", "rate=20Gbit/s"}}, RunTime{1500ms});
  EXPECT_EQ(fade.events.at(0).at, RunTime{1080ms});
  EXPECT_EQ(end.events.at(0).at, RunTime{6090ms});

  const Scenario rerun = scenario_from_toml(began.bundle.at("scenario.toml") + fade.text + end.text);
  std::vector<RunTime> times;
  for (const Event& event : rerun.events) times.push_back(event.at);
  EXPECT_THAT(times, testing::ElementsAre(RunTime{1080ms}, RunTime{6090ms}, RunTime{2080ms}));
}

// The 300 ms of 50 Mbit/s would take 50 s at the fade's rate. Once it ends they take 300 ms, and two outages.
TEST(PutOff, AFadeWithAnEndStretchesNoWaitBeyondItWhenOutagesHold) {
  const LoadedScenario loaded = with_changes("{ known = '1500 ms', group = 'users', down = true }", R"(
format = 6
handover = { outage = '40 ms', during_outage = 'hold' }
events = [{ at = '1 s', until = '2 s', group = 'users', up_rate = '300 kbit/s' }])");
  EXPECT_EQ(loaded.scenario.events.back().at, RunTime{2380ms});
}

// What the fade has stretched is 300 ms of 50 Mbit/s, at 1 Mbit/s.
TEST(PutOff, AChangeToAGroupWaitsNoLongerThanItsReachButASatellitesDownDoes) {
  const std::string fade = "{ known = '1 s', group = 'users', up_rate = '1 Mbit/s' }, ";
  const auto holds_at = [&](const std::string& change) {
    return with_changes(fade + "{ known = '2 s', " + change + " }").scenario.events.back().at;
  };
  EXPECT_EQ(holds_at("group = 'users', up_rate = '50 Mbit/s'"), RunTime{2400ms});
  EXPECT_EQ(holds_at("region = { lat = 0, lon = 0, radius = '9000 km' }, down = true"), RunTime{2400ms});
  EXPECT_GT(holds_at("node = 's/0/0', down = true"), RunTime{16s});
}

TEST(PutOff, InFormat6AChangeToAGroupWaitsForItsWholeQueuesAndTimesNoneAgain) {
  const auto lifted = [](std::string_view keys, int format) {
    return with_changes(
               fmt::format("{{ known = '2 s', group = 'users', up_rate = '50 Mbit/s'{} }}", keys),
               fmt::format("format = {}\nevents = [{{ at = '1 s', group = 'users', up_rate = '1 Mbit/s' }}]",
                           format))
        .scenario;
  };
  EXPECT_GT(lifted("", 6).events.back().at, RunTime{15s});
  EXPECT_THAT(lifted("", 6).warnings, testing::Contains(HasSubstr("set format = 12")));
  EXPECT_EQ(lifted("", 7).events.back().at, RunTime{2400ms});
  EXPECT_THAT(lifted("", 7).warnings, testing::Not(testing::Contains(HasSubstr("set format"))));
  // It would also apply a lost host's outage to packets that were timed before that was known.
  EXPECT_FALSE(lifted(", at = '17 s', settled = true", 6).events.back().times_again);
  EXPECT_TRUE(lifted(", at = '17 s', settled = true", 7).events.back().times_again);
}

// The queue takes 300 ms and two outages. An event that may move its terminal starts two slots meanwhile.
TEST(PutOff, OnlyAnEventThatMayHandATerminalOverAddsOutagesToTheWait) {
  const auto holds_at = [](std::string_view subject, int format) {
    const std::string more = fmt::format(R"(format = {}
      handover = {{ outage = '40 ms', during_outage = 'hold' }}
      events = [{{ at = '1100 ms', until = '1200 ms', down = true, {} }}])",
                                         format, subject);
    return with_changes("{ known = '1 s', group = 'users', down = true }", more).scenario.events.back().at;
  };
  for (const char* subject :
       {"node = 'g'", "node = 'a'", "node = 'v'", "group = 'idle'", "link = ['s/0/0', 's/0/1']",
        "link = ['g', 's/0/0']", "link = ['a', 's/0/0']"}) {
    EXPECT_EQ(holds_at(subject, 5), RunTime{1390ms}) << subject;
    EXPECT_EQ(holds_at(subject, 4), RunTime{1470ms}) << subject;
  }
  EXPECT_EQ(holds_at("node = 's/0/0'", 5), RunTime{1470ms});
}

TEST(PutOff, ALiveChangeWaitsForNoBacklogThatTheHostsHaveNotSeen) {
  ChangeReader reader{with_changes("").scenario};
  reader.note(reader.read({"a test", {"node=g", "rate=200Mbit/s"}}, RunTime{1s}));
  const auto end_with = [&](SeenQueues seen) {
    return reader.read({"a test", {"node=g", "rate=20Gbit/s"}}, RunTime{1500ms}, seen).events.at(0).at;
  };
  EXPECT_EQ(end_with({RunTime{1300ms}, RunTime{1100ms}}), RunTime{1580ms});
  EXPECT_EQ(end_with({RunTime{1300ms}, RunTime{3s}}), RunTime{3010ms});
  EXPECT_EQ(end_with({RunTime{1300ms}, RunTime{50s}}), RunTime{6090ms});
  EXPECT_EQ(end_with({RunTime{1050ms}, RunTime{1100ms}}), RunTime{6090ms});
}

TEST(PutOff, ARequestThatWouldBeOverBeforeItCanHoldIsRefused) {
  const ChangeReader reader{with_changes("").scenario};
  EXPECT_THAT(
      [&] {
        reader.read({"a test", {"node=g", "down=true", "until=1050ms"}}, RunTime{1s});
      },
      testing::ThrowsMessage<InputError>(HasSubstr("only from 1.08 s")));
}

}  // namespace
}  // namespace skein
