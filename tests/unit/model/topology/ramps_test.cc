#include <gmock/gmock.h>

#include "base/errors.hh"
#include "model/scenario/rain.hh"
#include "model/timeline/timeline.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using testing::DoubleNear;
using testing::Pointwise;
using Rates = std::vector<double>;

// Endpoint "a" has 200 Mbit/s down, and epochs last a second.
Scenario with_events(std::string_view events, std::string_view own = "lat = 50, lon = 8",
                     const std::string& file = "") {
  const std::string toml = fmt::format(
      "{}time.epoch = '1 s'\nterminals = [{{ name = 't', count = 1, lat = 50, lon = 8, radius = '1 km' }}]\n"
      "endpoints = [{{ name = 'a', {} }}]\n{}",
      kStarlink, own, events);
  return load_bundle(resolve_bundle({{"scenario.toml", toml}, {"f", file}}).bundle);
}

// In Mbit/s for each epoch, as a run comes to know them.
Rates down_rates(Scenario scenario, uint64_t epochs, uint32_t terminal = 0) {
  const Network network{std::move(scenario)};
  Timeline timeline{network, {.ahead = Nanos{0}}};
  EpochCursor cursor{timeline};
  Rates rates;
  for (uint64_t number = 0; number < epochs; ++number) {
    const Epoch& epoch = cursor.at(network.epoch_start(number));
    const KnownNetwork known{network, *epoch.slot->version.calendar};
    rates.push_back((terminal == 0
                         ? epoch.endpoints[0].down_link.rate_bps
                         : terminal_limiter(known, number, &epoch, terminal, Direction::kDown).rate_bps()) /
                    1e6);
  }
  return rates;
}

void expect_down_rates(const Scenario& scenario, const Rates& expected, uint32_t terminal = 0) {
  EXPECT_THAT(down_rates(scenario, expected.size(), terminal), Pointwise(DoubleNear(1e-6), expected));
}

double in_rain(double mm_h) { return 200 * share_in_rain(Direction::kDown, mm_h); }

TEST(Shares, AreOfTheLinksOwnRateAndTheLastEventWins) {
  expect_down_rates(with_events(R"(events = [
    { at = "1 s", node = "a", rate = "10 Mbit/s" },
    { at = "2 s", until = "5 s", node = "a", rate = "1 Mbit/s", down_rate = "50 %" },
    { at = "3 s", until = "4 s", node = "a", rate = "150 %" }])"),
                    {200, 10, 100, 300, 100, 10});
}

TEST(Shares, FollowEachSlotsDrawTheElevationAndATrace) {
  const std::string own = "lat = 50, lon = 8, down_rate_max = '400 Mbit/s', rate_at_min_elevation = '30 %'";
  const std::string half = "events = [{ at = '0 s', node = 'a', rate = '50 %' }]";
  Rates expected = down_rates(with_events("", own), 20);
  for (double& rate : expected) rate /= 2;
  expect_down_rates(with_events(half, own), expected);
  expect_down_rates(with_events("", own + ", trace = 'f'", "time_s,rate (%)\n0,50\n"), expected);
  for (double& rate : expected) rate /= 4;
  expect_down_rates(with_events(half, own + ", trace = 'f'", "time_s,down_rate\n0,25 %\n"), expected);
  expect_down_rates(
      with_events(half, own + ", trace = 'f', trace_end = 'hold'", "time_s,rate_mbps\n0,8\n1,0\n1.5,4\n"),
      {4, 1, 2});
}

TEST(Shares, AreNotScaled) {
  const Network network{scenario_from_toml(
      fmt::format("{}events = [{{ at = '0 s', node = 's/0/0', rate = '10 %' }}]", kStarlink),
      {.scale = 0.5})};
  EXPECT_NEAR(satellite_limiter(network, 0, NodeId{0}).rate_bps(), 10e9, 1);
}

TEST(Ramps, StartFromWhatHeldJustBefore) {
  const std::string steps = R"([
    { at = "1 s", until = "4 s", node = "a", rate = "40 Mbit/s", ramp = "2 s" },
    { at = "4 s", node = "a", rate = "100 %", ramp = "4 s" },
    { at = "5 s", node = "a", delay = "1 ms" },
    { at = "6 s", node = "a", rate = "10 %", ramp = "4 s" },
    { at = "8 s", node = "a", delay = "2 ms" }])";
  const Rates expected{200, 160, 80, 40, 60, 100, 90, 70, 50, 30, 20};
  expect_down_rates(with_events("events = " + steps), expected);

  // A run forgets the changes that are over or replaced, but not those that a ramp still needs.
  Scenario live = with_events("events = " + steps);
  for (Event& event : live.events) event.known = event.at;
  expect_down_rates(live, expected);
}

TEST(Ramps, StartFromAnEarlierEventOfTheirOwnEpoch) {
  Scenario scenario = with_events(R"(events = [
    { at = "0 s", region = { lat = 50, lon = 8, radius = "9 km" }, rain = "8 mm/h" },
    { at = "0 s", node = "a", rain = "0 mm/h", ramp = "2 s" },
    { at = "3 s", node = "a", rate = "1 Mbit/s" },
    { at = "3 s", node = "a", rate = "10 Mbit/s" },
    { at = "3 s", node = "a", rate = "99 Mbit/s", ramp = "1 s" },
    { at = "3 s", node = "a", rate = "50 Mbit/s", ramp = "4 s" },
    { at = "5 s", node = "a", delay = "1 ms" }])");
  const Rates expected{in_rain(6), in_rain(2), 200, 15, 25, 35, 45, 50};
  expect_down_rates(scenario, expected);
  for (Event& event : std::span{scenario.events}.subspan(2)) event.known = event.at;
  expect_down_rates(scenario, expected);
}

TEST(Ramps, BringLossAndDelayByDegrees) {
  const Network network{
      with_events("events = [{ at = '1 s', node = 'a', loss = '8 %', delay = '40 ms', ramp = '2 s' }]")};
  Rates losses, delays;
  for (const Epoch& epoch : first_epochs(network, 4)) {
    losses.push_back(epoch.endpoints[0].loss.value_or(0));
    delays.push_back(to_seconds(epoch.endpoints[0].added_delay));
  }
  EXPECT_THAT(losses, Pointwise(DoubleNear(1e-12), Rates{0, 0.02, 0.06, 0.08}));
  EXPECT_THAT(delays, Pointwise(DoubleNear(1e-12), Rates{0, 0.01, 0.03, 0.04}));
}

TEST(Rain, ComesOnTopOfAnyRateForEveryTerminalInItsRegion) {
  const Scenario scenario = with_events(R"(events = [
    { at = "0 s", region = { lat = 0, lon = 0, radius = "50 km" }, rain = "50 mm/h" },
    { at = "1 s", until = "6 s", region = { lat = 50, lon = 8, radius = "50 km" }, rain = "4 mm/h" },
    { at = "2 s", until = "6 s", region = { lat = 50, lon = 8, radius = "9 km" }, rain = "12 mm/h", ramp = "2 s" },
    { at = "5 s", region = { lat = 50, lon = 8, radius = "9 km" }, rate = "100 Mbit/s" }])");
  for (const uint32_t terminal : {0, 1})
    expect_down_rates(scenario, {200, in_rain(4), in_rain(6), in_rain(10), in_rain(12), in_rain(12) / 2, 100},
                      terminal);
}

TEST(Rain, FallsOnAMovingEndpointWhileItIsInTheRegion) {
  // It passes through twice. The rain that began later still wins, wherever it stands in the file.
  const Scenario scenario = with_events(
      R"(events = [{ at = "1 s", until = "7 s", region = { lat = 50, lon = 8, radius = "1.5 km" }, rain = "9 mm/h" },
                   { at = "0 s", region = { lat = 50, lon = 8, radius = "1.5 km" }, rain = "2 mm/h" }])",
      "track = 'f', track_end = 'hold'", "time_s,lat,lon\n0,49.97,8\n5,50.02,8\n10,49.97,8\n");
  const double heavy = in_rain(9), light = in_rain(2);
  expect_down_rates(scenario, {200, 200, heavy, heavy, heavy, 200, heavy, light, light, 200, 200});
}

TEST(Rain, IsTheSameForAnEndpointThatArrivesAsForOneThatStands) {
  // It is within 3 km from 2 s, and within 1.5 km from 3 s.
  const std::string track = "time_s,lat,lon\n0,49.96,8\n4,50,8\n";
  for (const std::string_view two :
       {"at = '0 s', rain = '20 mm/h', {0} }}, {{ at = '1 s', rain = 0, ramp = '5 s', {0}",
        "at = '0 s', rain = '20 mm/h', {0} }}, {{ at = '0 s', rain = 0, ramp = '5 s', {0}",
        "at = 0, until = '1s', rain = '9mm/h', ramp = '2s', {0} }}, {{ at = '1s', rain = 0, ramp = '5s', {0}",
        "at = '0 s', rain = '4 mm/h', {1} }}, {{ at = '1 s', rain = '20 mm/h', ramp = '5 s', {0}",
        "at = '0 s', rain = '20 mm/h', {0} }}, {{ at = '0 s', rain = '2 mm/h', {1}"}) {
    const std::string events =
        fmt::format(fmt::runtime(two), "region = { lat = 50, lon = 8, radius = '1.5 km' }",
                    "region = { lat = 50, lon = 8, radius = '3 km' }");
    SCOPED_TRACE(events);
    const Scenario scenario =
        with_events(fmt::format("events = [{{ {} }}]", events), "track = 'f', track_end = 'hold'", track);
    Rates expected = down_rates(scenario, 8, 1);
    const Rates moving = down_rates(scenario, 8);
    std::copy_n(moving.begin(), 3, expected.begin());
    EXPECT_LT(expected[3], 190);
    EXPECT_THAT(moving, Pointwise(DoubleNear(1e-6), expected));
  }
}

TEST(Ramps, WhatCannotBeIsRefused) {
  for (const auto& [keys, cause] : std::initializer_list<std::pair<std::string, std::string>>{
           {"node = 'a', down = true, ramp = '1 s'", "come by degrees"},
           {"node = 'a', queue = '5 ms', ramp = '1 s'", "come by degrees"},
           {"node = 'a', rate = '0 %'", "out of range"},
           {"node = 'a', rain = 5", "5 mm/h"},
           {"node = 'a', rain = '5 mm/h', down = true", "carries nothing"},
           {"node = 's/0/0', rain = '5 mm/h'", "only terminals"}}) {
    EXPECT_THAT([&keys = keys] { with_events("events = [{ at = '1 s', " + keys + " }]"); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(cause)));
  }
  EXPECT_THAT(
      [] {
        with_events("events = [{ at = '1 s', node = 'a.lte', rain = '5 mm/h' }]",
                    "lat = 1, lon = 1, links = [{ name = 'dish' }, { name = 'lte', ground = true }]");
      },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("only a dish")));
  EXPECT_THAT([] { with_events("", "lat = 1, lon = 1, trace = 'f'", "time_s,rate\n0,50 %\n1,5 Mbit/s\n"); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("both rates and shares")));
}

}  // namespace
}  // namespace skein
