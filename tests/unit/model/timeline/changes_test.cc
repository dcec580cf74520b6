#include "model/scenario/changes.hh"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/errors.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/section.hh"
#include "model/timeline/known_events.hh"
#include "model/timeline/timeline.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

constexpr std::string_view kTwoEndpoints = R"(
time = { dilation = 10, epoch = "100 ms" }
handover.policy = "sticky"
endpoints = [{ name = "a", lat = 50, lon = 0 }, { name = "b", lat = 40, lon = -74 }]
)";

class Changes : public testing::Test {
 protected:
  // Takes down the satellite that `a` has in that epoch, and at once, as the loss of its host does.
  Change take_satellite(uint64_t epoch) const {
    const NodeId satellite = unchanged[epoch].endpoints[0].satellite;
    return ChangeReader{network.scenario()}.read(take_down("h", {network.name(satellite)}),
                                                 network.epoch_start(epoch));
  }

  const Network network{parse(kStarlink, kTwoEndpoints)};
  const std::vector<Epoch> unchanged = first_epochs(network, 80);
  Timeline timeline{network, {}};
  EpochCursor cursor{timeline};
};

TEST_F(Changes, AHoldBeginsAfterTheLastEpochThatWasUsedAndKeepsCursorsOut) {
  timeline.wait_until_ready();
  cursor.at(at_ms(450));
  cursor.links_at(at_ms(1500));
  cursor.peek(at_ms(1500));
  EXPECT_EQ(timeline.hold(2), 5);
  EXPECT_NE(cursor.try_at(at_ms(499)), nullptr);
  EXPECT_EQ(cursor.try_at(at_ms(500)), nullptr);
  timeline.release({});
  EXPECT_EQ(cursor.at(at_ms(500)).digest, unchanged[5].digest);
}

TEST_F(Changes, EachOfManySatellitesThatGoDownTakesLittleMemory) {
  std::vector<std::string> names, quoted;
  for (uint32_t satellite = 0; satellite < 1000; ++satellite)
    quoted.push_back(fmt::format("'{}'", names.emplace_back(network.name(NodeId{satellite}))));
  const Change loss = ChangeReader{network.scenario()}.read(take_down("h", names), at_ms(500));
  const toml::table typed =
      stack_layers("", "file", {fmt::format("satellites=[{}]", fmt::join(quoted, ","))});
  ASSERT_EQ(loss.events.size(), names.size());
  EXPECT_LT(loss.events.back().where.capacity(), 500);
  EXPECT_THAT(origin_of(*typed.get("satellites")),
              testing::AllOf(testing::StartsWith("--set satellites=[" + quoted[0]), testing::EndsWith(",..."),
                             testing::SizeIs(testing::Lt(500))));
}

TEST_F(Changes, ALiveChangeAndItsLogGiveTheSameEpochs) {
  timeline.wait_until_ready();
  const Change change = take_satellite(timeline.hold(7));
  timeline.release(change.events);

  const Network rerun{parse(kStarlink, std::string{kTwoEndpoints} + change.text)};
  Timeline logged{rerun, {}};
  EpochCursor again{logged};
  const std::vector<Epoch> foreseen = first_epochs(rerun, unchanged.size());
  for (size_t number = 0; number < unchanged.size(); ++number) {
    const Epoch& epoch = cursor.at(unchanged[number].start);
    EXPECT_EQ(epoch.digest, again.at(epoch.start).digest);
    EXPECT_EQ(epoch.digest == unchanged[number].digest, number < 7);
    EXPECT_EQ(epoch.slot->satellite_of, foreseen[number].slot->satellite_of);
    EXPECT_EQ(epoch.delay_ns, foreseen[number].delay_ns);
  }
  EXPECT_EQ(cursor.sure_until(*cursor.at(at_ms(600)).slot), at_ms(700));
}

TEST(KnownEvents, ForgetsEndlessChangesOnceReplacedAndKeepsWhatTheySet) {
  std::string changes = R"(terminals = [{ name = "users", count = 5, lat = 50, lon = 0 }]
      changes = [{ known = "100 ms", node = "a", loss = "3 %", rate = "5 Mbit/s" },
                 { known = "100 ms", node = "b", rate = "6 Mbit/s" },)";
  for (int step = 2; step < 200; ++step) {
    changes +=
        fmt::format(R"({{ known = "{}00 ms", {}, {} = "{} Mbit/s" {} }},)", step,
                    step % 2 == 0 ? "node = 'a'" : "group = 'users'", step % 3 == 0 ? "rate" : "up_rate",
                    10 + step % 7, step % 5 == 0 ? ", for = '300 ms'" : "");
  }
  const Network network{parse(kStarlink, std::string{kTwoEndpoints} + changes + "]")};
  KnownEvents known{network};
  while (const std::optional<uint64_t> epoch = known.next_change()) {
    known.apply(*epoch, known.take_next());
    const Calendar& calendar = *known.version().calendar;
    ASSERT_LE(calendar.events().size(), 12U);
    for (const Direction direction : {Direction::kUp, Direction::kDown}) {
      for (uint32_t terminal = 0; terminal < 3; ++terminal) {
        const auto settings = [&](const Calendar& from) {
          const NodeId node = network.terminal_node(terminal);
          const auto found = from.changes().of_terminal(network.epoch_start(*epoch), {}, direction, node,
                                                        NodeId{0}, from.areas().around(node));
          return std::pair{found.new_rate_bps, found.loss};
        };
        ASSERT_EQ(settings(calendar), settings(network.calendar())) << *epoch;
      }
    }
  }
  EXPECT_EQ(known.version().number, 199U);
}

// The later epochs of the old sky were never built before the change.
TEST_F(Changes, FromBeforeAChangeTheFutureLooksAsItWouldHaveBeen) {
  const Epoch& before = cursor.at(at_ms(600));
  timeline.release(take_satellite(timeline.hold(7)).events);
  const Epoch& after = cursor.at(at_ms(700));
  EXPECT_NE(after.endpoints[0].satellite, unchanged[7].endpoints[0].satellite);

  cursor.stand_at(before);
  for (const Epoch& old : unchanged) EXPECT_EQ(cursor.links_at(old.start).digest, old.digest);
  cursor.stand_at(after);
  EXPECT_EQ(&cursor.links_at(at_ms(700)), &after);
}

TEST_F(Changes, FarEpochsAreTheSameInAnyOrderAndTheTimelineBuildsNoneOfThem) {
  const std::vector<Epoch> all = first_epochs(network, 500, {.routes = false});
  timeline.wait_until_ready();
  const Epoch& before = cursor.at(at_ms(600));
  cursor.stand_at(before);
  Random random{key_of(1)};
  const auto look_far = [&] {
    for (int look = 0; look < 60; ++look) {
      const Epoch& expected = all[100 + random.below(400)];
      EXPECT_EQ(cursor.links_at(expected.start).digest, expected.digest);
    }
  };
  look_far();
  EXPECT_EQ(EpochCursor(timeline, EpochCursor::Needs::kLinks).peek(all[100].start), nullptr);

  timeline.release(take_satellite(timeline.hold(7)).events);
  cursor.at(at_ms(700));
  look_far();
}

TEST_F(Changes, AWrittenHandoverIsRefusedOutOfReachButNotForAnotherChange) {
  const auto handover_to = [&](NodeId satellite) {
    return parse(kStarlink, fmt::format(R"({}changes = [{{ known = "500 ms", node = "{}", down = true }},
                                             {{ known = "700 ms", node = "a", handover_to = "{}" }}])",
                                        kTwoEndpoints, network.name(satellite), network.name(satellite)));
  };
  EXPECT_NO_THROW(Network{handover_to(unchanged[7].endpoints[0].satellite)});
  EXPECT_THAT([&] { Network{handover_to(unchanged[7].endpoints[1].satellite)}; },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("a cannot use")));
}

}  // namespace
}  // namespace skein
