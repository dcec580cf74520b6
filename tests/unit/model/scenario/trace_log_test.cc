// Logs are read by what they state, and must last as long as the run.
#include <algorithm>

#include "base/random.hh"
#include "model/scenario/endpoint_track.hh"
#include "model/scenario/followed_file.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string kOutages = kTraced + "loss = 0\ntrace_holes = 'outage'\n",
                  kArrivals = "trace_times = 'arrival'\n";

std::string refusal(const std::string& keys, const std::string& text) {
  return refusal_of([&] { scenario_with(keys, text); });
}

// A minute of pings, 10 ms apart. Replies overtake each other, some come twice, and a handover holds 30.
struct Pings {
  struct Line {
    int64_t us = 0, number = 0, trip_us = 0;  // With no trip, it says that there is no answer yet.
  };

  Pings(uint32_t lost_percent, int64_t first_number) {
    Random random{lost_percent};
    for (int64_t ping = 0; ping < 6000; ++ping) {
      const int64_t sent_us = 1'772'359'200'000'000 + 10'000 * ping, number = (first_number + ping) % 65536;
      const int64_t held_us = ping >= 700 && ping < 730 ? 10'000 * (730 - ping) : 0;
      const bool is_lost = ping > 0 && ping < 5999 && random.below(100) < lost_percent;
      trips_us.push_back(is_lost ? 0 : held_us + 35'000 + random.below(20'000));
      lines.push_back({sent_us + 10'000, number});
      if (is_lost) continue;
      lines.push_back({sent_us + trips_us.back(), number, trips_us.back()});
      if (ping % 50 == 0)
        lines.push_back({sent_us + trips_us.back() + 25'000, number, trips_us.back() + 25'000});
    }
    std::ranges::stable_sort(lines, {}, &Line::us);
  }

  std::string text(bool is_table, bool with_unanswered) const {
    std::string text = is_table ? "time_us,icmp_seq,rtt_us\n" : "";
    for (const auto& [us, number, trip_us] : lines) {
      if (trip_us == 0 && !with_unanswered) continue;
      const std::string stamp = fmt::format("[{}.{:06}]", us / 1'000'000, us % 1'000'000);
      text += is_table ? fmt::format("{},{},{}\n", us, number, trip_us > 0 ? fmt::to_string(trip_us) : "")
              : trip_us == 0 ? fmt::format("{} no answer yet for icmp_seq={}\n", stamp, number)
                             : fmt::format("{} 64 bytes from 10.0.0.1: icmp_seq={} ttl=63 time={:.3f} ms\n",
                                           stamp, number, static_cast<double>(trip_us) / 1e3);
    }
    return text;
  }

  // How many the link treats otherwise than the log says.
  size_t misread(const Endpoint& dish) const {
    size_t wrong = 0;
    for (size_t ping = 0; ping < trips_us.size(); ++ping) {
      const RunTime time{10ms * static_cast<int64_t>(ping) + 5ms};
      for (const LinkTrace* const link : {&dish.up_trace, &dish.down_trace}) {
        const int64_t trip_us =
            is_cut_either_way(dish, time) ? 0 : std::llround(link->delay_ns.at(time).value / 500);
        wrong += trip_us != trips_us[ping] ? 1 : 0;
      }
    }
    return wrong;
  }

  std::vector<Line> lines;
  std::vector<int64_t> trips_us;
};

TEST(PingLog, EachPingHasItsOwnFateFromWhenItWasSent) {
  for (const auto& [percent, first_number] : {std::pair{0U, 1}, {4U, 63'000}, {70U, 30'000}}) {
    const Pings pings{percent, first_number};
    for (const bool with_unanswered : {false, true}) {
      SCOPED_TRACE(fmt::format("{}% lost, -O {}", percent, with_unanswered));
      EXPECT_EQ(pings.misread(endpoint_with(kOutages, pings.text(false, with_unanswered))), 0U);
      EXPECT_EQ(pings.misread(endpoint_with(kOutages + kArrivals, pings.text(true, with_unanswered))), 0U);
    }
  }
}

TEST(PingLog, WhatItDoesNotStateTheScenarioMust) {
  const Pings pings{4, 1};
  EXPECT_THAT(refusal(kOutages, pings.text(true, false)), HasSubstr("set trace_times"));
  EXPECT_THAT(refusal(kTraced, pings.text(false, false)), HasSubstr("set trace_holes"));
  EXPECT_TRUE(
      endpoint_with(kTraced + "trace_holes = 'hold'", pings.text(false, false)).up_trace.loss.empty());
}

TEST(PingLog, OneSpikeShowsThatTimesAreOfArrivalWithoutNumbersToo) {
  std::string arrived = "time_us,rtt_us\n";
  for (int ping = 0; ping < 6010; ++ping) {
    const int sent_us = 10'000 * ping, us = ping >= 700 && ping < 730 ? 7'339'000 + ping : sent_us + 40'000;
    arrived += fmt::format("{},{}\n", us, us - sent_us);
  }
  EXPECT_THAT(refusal(kOutages, arrived), HasSubstr("set trace_times"));
  const LinkTrace link = endpoint_with(kOutages + kArrivals, arrived).up_trace;
  EXPECT_NEAR(link.delay_ns.at(RunTime{7105ms}).value, 120e6, 1e6);
  EXPECT_TRUE(link.loss.empty());
  EXPECT_THAT(scenario_with(kOutages, arrived, {{"format=10"}}).warnings,
              Contains(HasSubstr("set format = 12")));
}

std::string replies(std::initializer_list<std::pair<double, int>> times_and_numbers) {
  std::string text;
  for (const auto& [time_s, number] : times_and_numbers)
    text +=
        fmt::format("[{:.6f}] 64 bytes from h: icmp_seq={} ttl=63 time=40.0 ms\n", 1.7e9 + time_s, number);
  return text;
}

TEST(PingLog, AnOutageMayOutlastHalfOfTheNumbersButARestartIsNone) {
  const std::string start = replies({{0, 1}, {0.01, 2}, {0.02, 3}});
  EXPECT_THAT(endpoint_with(kOutages, start + replies({{500, 50'001}})).up_trace.loss.at(RunTime{9s}),
              FieldsAre(1, RunTime{30ms}, RunTime{500s}));
  for (const int last : {3, 200, 40'000}) {
    const std::string first_run = replies({{0, last - 2}, {0.01, last - 1}, {0.02, last}});
    const std::string text = first_run + replies({{0.1, 1}, {0.11, 2}});
    const LinkTrace link = endpoint_with(kOutages + "trace_end = 'repeat'", text).up_trace;
    EXPECT_TRUE(link.loss.empty());
    EXPECT_THAT(refusal(kOutages, text), HasSubstr("ends at 0.12 s"));
  }
}

TEST(PingLog, ItsFirstAndLastPingsMayBeLost) {
  const std::string text = "[1700000001.0] no answer yet for icmp_seq=1\n" + replies({{1.04, 2}, {2.04, 3}}) +
                           "[1700000003.1] From 10.0.0.1 icmp_seq=4 Destination Host Unreachable\n";
  const StepSeries loss = endpoint_with(kOutages + "trace_end = 'repeat'", text).up_trace.loss;
  std::vector<double> lost;
  for (RunTime time{500ms}; time < RunTime{6s}; time += 1s) lost.push_back(loss.at(time).value);
  EXPECT_THAT(lost, testing::ElementsAre(1, 0, 0, 1, 1, 0));
}

TEST(PingLog, AMistakeIsNamed) {
  EXPECT_THAT(refusal(kTraced, "64 bytes from h: icmp_seq=1 ttl=63 time=40 ms\n"), HasSubstr("ping -D"));
  EXPECT_THAT(
      refusal(kTraced, replies({{0, 1}}) + "[1700000001.0] 64 bytes from h: icmp_seq=2 ttl=63 time=4"),
      HasSubstr("f:2: this has no sequence number or no round trip"));
  EXPECT_THAT(refusal(kTraced, "time_s,seq,rtt_ms\n0,1,40\n0,2,40\n"), HasSubstr("give finer times"));
  EXPECT_THAT(refusal(kTraced, "time_s,seq,rtt_ms\n0,1,40\n1,,40\n"), HasSubstr("f:3: this has no sequence"));
  EXPECT_THAT(refusal(kTraced, R"({ "version": {}, "round_trips": [] })"), HasSubstr("f is JSON"));
}

// A row a second, whose rate is 1 Mbit/s more than its time.
std::string rates(int rows, int64_t first = 0) {
  std::string text = "time_s,rate_mbps\n";
  for (int row = 0; row < rows; ++row) text += fmt::format("{},{}\n", first + row, row + 1);
  return text;
}

TEST(TraceEnd, ALogThatEndsBeforeTheRunIsRefused) {
  for (const auto& [text, end] :
       {std::pair{rates(30), "30"}, {rates(3, 1'772'359'200), "3"}, {rates(59), "59"}}) {
    const std::string problem = fmt::format("f: this ends at {} s, and the run needs it until 60 s", end);
    EXPECT_THAT(refusal(kTraced, text), HasSubstr(problem));
    EXPECT_THAT(scenario_with(kTraced, text, {{"format=10"}}).warnings, Contains(HasSubstr(problem)));
  }
  EXPECT_THAT(scenario_with(kTraced, rates(60)).warnings, IsEmpty());
  EXPECT_THAT(refusal(kTraced + "trace_offset = [0, '31 s']", rates(90)), HasSubstr("until 91 s"));
}

TEST(TraceEnd, SoIsAShortTableUnlessItHasOneRow) {
  for (const int rows : {2, 10}) {
    EXPECT_THAT(refusal(kTraced, rates(rows)), HasSubstr(fmt::format("ends at {} s", rows)));
    EXPECT_EQ(endpoint_with(kHeldTrace, rates(rows)).up_trace.rate_bps.at(RunTime{50s}).value, rows * 1e6);
    const Scenario stored = scenario_with(kTraced, rates(rows), {{"format=10"}});
    EXPECT_EQ(stored.endpoints[0].up_trace.rate_bps.at(RunTime{50s}).value, rows * 1e6);
  }
  EXPECT_EQ(traced(rates(1)).up_trace.rate_bps.at(RunTime{50s}).value, 1e6);
}

TEST(TraceEnd, SoIsOneWhoseOtherColumnsGoOn) {
  std::string text = "time_s,rtt_ms,rate_mbps\n";
  for (int row = 0; row < 60; ++row) text += fmt::format("{},40,{}\n", row, row < 20 ? "5" : "");
  EXPECT_THAT(refusal(kOutages, text), HasSubstr("ends at 20 s"));
}

TEST(TraceEnd, ItMayHoldOrRepeat) {
  const auto at = [](const std::string& keys, Nanos time) {
    return endpoint_with(kTraced + keys, rates(30)).up_trace.rate_bps.at(RunTime{time});
  };
  EXPECT_THAT(at("trace_end = 'hold'", 45s), FieldsAre(30e6, RunTime{29s}, kNever));
  EXPECT_THAT(at("trace_end = 'repeat'", 45s), FieldsAre(16e6, RunTime{45s}, RunTime{46s}));
  EXPECT_EQ(at("trace_end = 'repeat'\ntrace_offset = '20 s'", 10s).value, 1e6);
}

TEST(TraceEnd, AColumnThatStartsLateKeepsItsLastValueIntoTheNextRound) {
  const StepSeries delays =
      endpoint_with(kTraced + "trace_end = 'repeat'", "time_s,loss,delay_ms\n0,0,\n1,0,20\n2,0,30\n")
          .up_trace.delay_ns;
  EXPECT_FALSE(delays.is_measured(RunTime{}));
  EXPECT_THAT(delays.at(RunTime{3s}), FieldsAre(30e6, RunTime{3s}, RunTime{4s}));
  EXPECT_EQ(delays.at(RunTime{4s}).value, 20e6);
}

// A round trip a second for 20 s, and a rate in those rows for which `has_rate` holds.
std::string pings_and_rates(bool (*has_rate)(int)) {
  std::string text = "time_s,rtt_ms,rate_mbps\n";
  for (int row = 0; row < 20; ++row)
    text += fmt::format("{},{},{}\n", row, 40 + 2 * row, has_rate(row) ? fmt::to_string(row + 1) : "");
  return text;
}

TEST(TraceEnd, ASparseColumnDoesNotLengthenARound) {
  const std::string text = pings_and_rates([](int row) { return row % 18 == 0; });
  const LinkTrace trace = endpoint_with(kTraced + "trace_end = 'repeat'", text).up_trace;
  EXPECT_THAT(trace.delay_ns.at(RunTime{21s}), FieldsAre(21e6, RunTime{21s}, RunTime{22s}));
  EXPECT_EQ(trace.rate_bps.at(RunTime{21s}).value, 1e6);
}

TEST(TraceEnd, TheLastRepliesFlightDoesNotLengthenARound) {
  const std::string text =
      "[1700000000.01] no answer yet for icmp_seq=1\n" + replies({{0.04, 1}, {0.05, 2}, {0.06, 3}});
  const StepSeries loss =
      endpoint_with(kOutages + "trace_end = 'repeat'", text + replies({{0.08, 5}})).up_trace.loss;
  EXPECT_EQ(loss.at(RunTime{535ms}).value, 1);
  EXPECT_NEAR(loss.mean(RunTime{}, RunTime{10s}), 0.2, 1e-3);
}

TEST(TraceEnd, AnEmptyLastRowIsALostPingThoughItCameEarly) {
  const StepSeries loss =
      endpoint_with(kOutages + "trace_end = 'repeat'", "time_s,rtt_ms\n0,40\n1,40\n2,40\n2.99,\n")
          .up_trace.loss;
  EXPECT_THAT(loss.at(RunTime{7500ms}), FieldsAre(1, RunTime{7s}, RunTime{8s}));
}

TEST(TraceEnd, AColumnThatEndsBeforeItsRoundHasAHole) {
  const std::string keys = kTraced + "trace_end = 'repeat'\n",
                    text = pings_and_rates([](int row) { return row < 5; });
  EXPECT_THAT(refusal(keys, text), HasSubstr("a column ends at 5 s, and others at 20 s"));
  EXPECT_EQ(endpoint_with(keys + "trace_holes = 'hold'", text).up_trace.rate_bps.at(RunTime{15s}).value, 5e6);
}

TEST(TraceEnd, ARepeatMeetsTheHolesBeforeItsOffset) {
  std::string text = rates(30);
  text.erase(text.find("\n5,6"), 4);
  EXPECT_THAT(refusal(kTraced + "trace_end = 'repeat'\ntrace_offset = '20 s'", text), HasSubstr("a hole"));
}

TEST(TrackEnd, OneThatEndsBeforeTheRunIsRefusedUnlessItHolds) {
  const std::string half = "time_s,lat,lon\n0,48,9\n30,48,9.02\n", whole = half + "59,48,9.04\n";
  EXPECT_THAT(refusal(kTracked, half), HasSubstr("f: this ends at 30 s, and the run needs it until 60 s"));
  EXPECT_THAT(scenario_with(kTracked, half, {{"format=10"}}).warnings, Contains(HasSubstr("ends at 30 s")));
  EXPECT_EQ(endpoint_with(kTracked + "track_end = 'hold'", half).track.size(), 2U);
  EXPECT_THAT(refusal(kTracked + "track_end = 'repeat'", half), HasSubstr("1.5 km from its start"));
  EXPECT_NO_THROW(scenario_with(kTracked, whole));
  EXPECT_THAT(refusal(kTracked + "track_offset = '5 s'", whole), HasSubstr("until 65 s"));
  EXPECT_THAT(refusal_of([&] { scenario_with(kTracked, whole, {{"time.dilation=2"}}); }),
              HasSubstr("until 120 s"));
}

TEST(TrackEnd, ALoopMayRepeat) {
  const Endpoint car = endpoint_with(kTracked + "track_end = 'repeat'\ntrack_offset = '5 s'",
                                     "time_s,lat,lon\n0,0,9\n10,0,9.002\n20,0,9\n");
  for (const auto& [time, lon] : {std::pair{5s, 9.002}, {45s, 9.002}, {55s, 9.0}, {60s, 9.001}}) {
    const Vec3 position = site_on_track(EarthModel::kSphere, car.track, time).position;
    EXPECT_NEAR(place_below(EarthModel::kSphere, position).lon_deg, lon, 1e-9);
  }
}

TEST(TrackFile, AFormatThatIsNotReadIsNamed) {
  const std::string remedy = ", which is not read here; convert it to GPX, KML, or a table";
  for (const char* json :
       {"{ \"type\": \"FeatureCollection\",\n\"features\": [] }", "[\n {\n \"lat\": 48 }]"})
    EXPECT_THAT(refusal(kTracked, json), HasSubstr("f is JSON or GeoJSON" + remedy));
  EXPECT_THAT(
      refusal(kTracked, "0,M,,*47\r\n$GNRMC,100000.00,A,5230.000,N,01000.000,E,0.0,,010326,,,A*6A\r\n"),
      HasSubstr("f is NMEA" + remedy));
}

}  // namespace
}  // namespace skein
