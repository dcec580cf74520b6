#include "base/random.hh"
#include "model/scenario/endpoint_track.hh"
#include "model/scenario/followed_file.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

Scenario as_stored(const std::string& keys, const std::string& text) {
  return scenario_with(keys, text, {{"format=3"}});
}

// Format 3 opens the file, and warns of it in the same words.
void expect_refused_since_format_4(const std::string& keys, const std::string& text,
                                   const std::string& cause) {
  EXPECT_THAT(refusal_of([&] { scenario_with(keys, text); }), HasSubstr(cause)) << text;
  EXPECT_THAT(as_stored(keys, text).warnings, Contains(HasSubstr(cause))) << text;
}

TEST(RecordedTrace, TheLinkIsItsOwnUntilTheFirstRow) {
  const std::string text = "time_s,loss,up_rate,down_rate,delay_ms\n5,1,1 Mbit/s,10 %,80\n7,0,,,\n";
  const Endpoint late = endpoint_with(kHeldTrace, text);
  for (const StepSeries& series : {late.up_trace.loss, late.up_trace.rate_bps, late.up_trace.delay_ns})
    EXPECT_EQ(series.measured_from(), RunTime{5s});
  EXPECT_EQ(late.down_trace.rate_bps.at(RunTime{4s}).value, 1);

  const Scenario stored = scenario_with(kHeldTrace, text, {{"format=8"}});
  EXPECT_EQ(stored.endpoints[0].up_trace.loss.at(RunTime{}).value, 1);
  EXPECT_THAT(stored.warnings, Contains(HasSubstr("until the value on line 2")));
}

TEST(RecordedTrace, PingsHaveTheirOwnHolesBesideARate) {
  for (const auto& [every, back_at] : {std::pair{1, 150}, {1, 450}, {10, 300}}) {
    std::string text = "time_s,rtt_ms,down_mbps\n";
    for (int row = 0; row < 600; ++row)
      text += fmt::format("{},{},50\n", row / 10.0,
                          (row >= 100 && row < back_at) || row % every != 0 ? "" : "40");
    const std::string keys = kTraced + "trace_holes = 'outage'";
    const StepSeries loss = endpoint_with(keys, text).down_trace.loss;
    ASSERT_FALSE(loss.empty());
    EXPECT_NEAR(loss.mean(RunTime{}, RunTime{60s}), (back_at - 100) / 600.0,
                1e-3);  // The preset loses a little too.
    EXPECT_THAT(refusal_of([&] { traced(text); }), HasSubstr("set trace_holes"));
    EXPECT_THAT(scenario_with(kTraced, text, {{"format=10"}}).warnings, Contains(HasSubstr("no round trip")));
    EXPECT_TRUE(scenario_with(keys, text, {{"format=8"}}).endpoints[0].down_trace.loss.empty());
  }
}

TEST(RecordedTrace, RowsWithNoRateDoNotSetThePaceOfPings) {
  std::string text = "time_s,rtt_ms,down_mbps\n";
  for (int row = 0; row < 600; ++row) {
    const bool is_answered = row % 10 == 0 && (row < 200 || row >= 300);
    text += fmt::format("{},{},{}\n", row / 10.0, is_answered ? "40" : "", row >= 200 && row < 250 ? 0 : 50);
  }
  for (const auto& [format, start] : {std::pair{"format=9", 26s}, {"format=10", 25s}}) {
    const Scenario scenario = scenario_with(kTraced + "trace_holes = 'outage'", text, {{format}});
    const StepSeries& loss = scenario.endpoints[0].down_trace.loss;
    EXPECT_EQ(loss.at(RunTime{}).end, RunTime{start});
    EXPECT_EQ(loss.at(RunTime{start}).end, RunTime{30s});
  }
}

TEST(RecordedTrace, InFormat10ARowWithNoRateAnswersNoPing) {
  // No ping is answered from 10 s until 15 s.
  const auto lost_s = [](const auto& has_no_rate) {
    std::string text = "time_s,rtt_ms,down_mbps\n";
    for (int row = 0; row < 400; ++row) {
      const bool is_answered = row % 10 == 0 && (row < 100 || row >= 150);
      text += fmt::format("{},{},{}\n", row / 10.0, is_answered ? "40" : "", has_no_rate(row) ? 0 : 50);
    }
    const StepSeries loss = scenario_with(kTraced + "loss = 0\ntrace_holes = 'outage'", text, {{"format=10"}})
                                .endpoints[0]
                                .down_trace.loss;
    return loss.empty() ? 0 : 40 * loss.mean(RunTime{}, RunTime{40s});
  };
  EXPECT_NEAR(lost_s([](int row) { return row == 103; }), 5, 1e-6);
  EXPECT_NEAR(lost_s([](int row) { return row % 10 == 5; }), 5, 1e-6);
  EXPECT_NEAR(lost_s([](int row) { return row == 110; }), 4.9, 1e-6);
  EXPECT_NEAR(lost_s([](int row) { return row >= 103 && row < 145; }), 1, 1e-6);
  EXPECT_NEAR(lost_s([](int row) { return row >= 97 && row < 145; }), 0, 1e-6);
}

TEST(RecordedTrace, TheStepsBetweenTwoLoggersRowsAreNoHoles) {
  for (const int after_ms : {50, 100, 200, 250, 300, 500, 800}) {
    for (const int every : {1, 2, 3, 10}) {
      SCOPED_TRACE(fmt::format("{} ms after every {}", after_ms, every));
      const auto merged = [&](int missing) {
        std::string text = "time_ms,rate_mbps,rtt_ms\n";
        for (int second = 0; second < 60; ++second) {
          if (second >= 30 && second < 30 + missing) continue;
          text += fmt::format("{},20,\n", 1000 * second);
          if (second % every == 0) text += fmt::format("{},,40\n", 1000 * second + after_ms);
        }
        return text;
      };
      const std::string keys = kTraced + "loss = 0\ntrace_holes = 'outage'";
      EXPECT_NO_THROW(traced(merged(0)));
      EXPECT_EQ(endpoint_with(keys, merged(0)).down_trace.loss.greatest(), 0);
      const StepSeries loss = endpoint_with(keys, merged(12)).down_trace.loss;
      ASSERT_FALSE(loss.empty());
      EXPECT_EQ(loss.mean(RunTime{}, RunTime{29s}), 0);
      EXPECT_EQ(loss.mean(RunTime{31s}, RunTime{42s}), 1);
    }
  }
}

TEST(RecordedTrace, TheFirstPingsMayGoUnansweredBesideARate) {
  std::string text = "time_s,rtt_ms,down_mbps\n";
  for (int row = 0; row < 60; ++row) text += fmt::format("{},{},50\n", row, row < 4 ? "" : "40");
  const StepSeries loss = endpoint_with(kTraced + "trace_holes = 'outage'", text).down_trace.loss;
  ASSERT_FALSE(loss.empty());
  EXPECT_EQ(loss.at(RunTime{}).value, 1);
  EXPECT_EQ(loss.at(RunTime{}).end, RunTime{4s});
}

TEST(RecordedTrace, NoHoleLiesBetweenAPingAndTheNext) {
  std::string text = "timestamp,icmp_seq,rtt_ms\n";
  for (int ping = 0; ping < 60; ++ping) {
    if (ping != 51) text += fmt::format("{},{},40\n", 1'769'853'600 + ping * 6 / 5, ping);
  }
  const StepSeries loss = endpoint_with(kTraced + "trace_holes = 'outage'", text).up_trace.loss;
  EXPECT_EQ(loss.at(RunTime{}).end, RunTime{61s});
  EXPECT_EQ(loss.at(RunTime{62s}).end, kNever);
}

TEST(RecordedTrace, AnEmptyColumnHidesNoOther) {
  for (const char* text :
       {"time_s,rate_mbps,up_mbps\n0,10,\n1,20,\n", "time_s,rate_mbps,up_mbps\n0,10,\n1,30,20\n",
        "time_s,rate_mbps,capacity_mbps\n0,,10\n1,,20\n",
        "time_ms,time_s,rate_kbps,rate_mbps\n,0,,10\n,1,,20\n"}) {
    const Scenario scenario = scenario_with(kHeldTrace, text);
    EXPECT_EQ(scenario.endpoints[0].up_trace.rate_bps.at(RunTime{}).value, 10e6) << text;
    EXPECT_EQ(scenario.endpoints[0].up_trace.rate_bps.at(RunTime{1s}).value, 20e6) << text;
    EXPECT_THAT(scenario.warnings, Each(HasSubstr(R"(are empty: "up_mbps")"))) << text;
  }
  EXPECT_THAT(scenario_with(kTracked, "time_s,lat,lon,alt_m\n0,48,9,\n").warnings,
              ElementsAre(HasSubstr(R"(are empty: "alt_m")")));
  EXPECT_EQ(endpoint_with(kHeldTrace, "time_s,delay_ms,rtt_ms\n0,,40\n").down_trace.delay_ns.greatest(),
            20e6);

  const Scenario stored = as_stored(kHeldTrace, "time_s,rate_mbps,up_mbps,delay_ms,rtt_ms\n0,10,,,40\n");
  EXPECT_TRUE(stored.endpoints[0].up_trace.rate_bps.empty());
  EXPECT_TRUE(stored.endpoints[0].up_trace.delay_ns.empty());
  EXPECT_THAT(stored.warnings, Contains(HasSubstr("set format = 12")));
}

TEST(RecordedTrace, AColumnThatLosesToAnotherIsNamed) {
  EXPECT_THAT(scenario_with(kTraced,
                            "date,time_s,rate_mbps,up_mbps,down_mbps,delay_ms,rtt_ms\n"
                            "2026-01-01,0,1,2,3,4,5\n")
                  .warnings,
              ElementsAre(HasSubstr(R"(not used: "rate_mbps", "rtt_ms", "date")")));
}

// Pings each second from `first_second`, with no reply from the fourth until the ninth.
std::string pings(const std::string& no_reply, int64_t first_second = 1'767'261'600) {
  std::string text = "time_s,rtt_ms\n";
  for (int64_t second = 0; second < 12; ++second) {
    const bool is_down = second >= 3 && second < 8;
    if (!is_down || no_reply != "no row")
      text += fmt::format("{},{}\n", first_second + second, is_down ? no_reply : "40");
  }
  return text;
}

TEST(RecordedTrace, AHoleIsAnOutageOrHoldsAsTheScenarioSays) {
  for (const char* no_reply : {"no row", "", "0"}) {
    const std::string text = pings(no_reply);
    EXPECT_THAT(refusal_of([&] { traced(text); }),
                HasSubstr("every 1 s, but leave a hole, of 5 s after line 4"));
    const Endpoint dish = endpoint_with(kHeldTrace + "loss = '1 %'\ntrace_holes = 'outage'", text);
    EXPECT_THAT(dish.down_trace.loss.at(RunTime{4s}), testing::FieldsAre(1, RunTime{3040ms}, RunTime{8s}));
    const LinkTrace& lost = dish.up_trace;
    EXPECT_THAT(lost.loss.at(RunTime{4s}), testing::FieldsAre(1, RunTime{3s}, RunTime{8s}));
    EXPECT_EQ(lost.loss.at(RunTime{2s}).value, 0.01);
    EXPECT_EQ(lost.loss.at(RunTime{8s}).value, 0.01);
    const LinkTrace held = endpoint_with(kHeldTrace + "trace_holes = 'hold'", text).down_trace;
    EXPECT_TRUE(held.loss.empty());
    EXPECT_EQ(held.delay_ns.at(RunTime{4s}).value, 20e6);
  }
  expect_refused_since_format_4(kTraced, pings("no row"), "a hole");
  EXPECT_EQ(as_stored(kTraced, pings("0")).endpoints[0].up_trace.delay_ns.at(RunTime{4s}).value, 0);
  EXPECT_THAT(scenario_with(kHeldTrace, pings("no row", 0), {{"format=10"}}).warnings,
              ElementsAre(HasSubstr("a hole")));
}

TEST(RecordedTrace, ALongLogWithoutDatesMustSayWhatItsHoleMeans) {
  std::string text = pings("no row", 0);
  for (int second = 12; second < 60; ++second) text += fmt::format("{},40\n", second);
  EXPECT_THAT(refusal_of([&] { traced(text); }), HasSubstr("a hole, of 5 s after line 4"));
  EXPECT_THAT(scenario_with(kTraced, text, {{"format=7"}}).warnings, ElementsAre(HasSubstr("a hole")));
}

TEST(RecordedTrace, ALogMustSayWhatItsShortHolesMean) {
  const auto lacking = [](int rows) {
    std::string text = "time_ms,rtt_ms\n";
    for (int row = 0; row < 200; row += row == 50 ? 1 + rows : 1) text += fmt::format("{},40\n", 10 * row);
    return text;
  };
  EXPECT_THAT(refusal_of([&] { traced(lacking(90)); }), HasSubstr("a hole, of 0.9 s"));
  EXPECT_THAT(scenario_with(kHeldTrace, lacking(90), {{"format=8"}}).warnings,
              ElementsAre(HasSubstr("a hole")));
  EXPECT_THAT(refusal_of([&] { traced(lacking(2)); }), HasSubstr("a hole, of 0.02 s"));
  EXPECT_THAT(scenario_with(kHeldTrace, lacking(2), {{"format=10"}}).warnings,
              ElementsAre(HasSubstr("a hole")));
}

TEST(RecordedTrace, ALogOfPingsLosesAsMuchAsItLacks) {
  for (const uint32_t percent : {25, 40, 60, 80}) {
    for (const uint32_t jitter_us : {1, 3000}) {
      Random random{percent};
      std::string text = "time_us,rtt_ms\n";
      for (uint32_t row = 0; row < 3000; ++row) {
        if (row == 0 || random.below(100) >= percent)
          text += fmt::format("{},40\n", 20'000 * row + random.below(jitter_us));
      }
      const std::string keys = kHeldTrace + "trace_holes = 'outage'";
      const auto lost = [&](const char* more, const char* format) {
        return scenario_with(keys + more, text, {{format}}).endpoints[0].up_trace.loss.mean();
      };
      EXPECT_NEAR(lost(percent < 50 ? "" : "\ntrace_step = '20 ms'", "format=11"), percent / 100.0, 0.03)
          << jitter_us;
      EXPECT_NEAR(lost("", "format=10"), percent / 100.0, 0.03) << jitter_us;
      if (percent > 50) {
        EXPECT_THAT(refusal_of([&] { lost("", "format=11"); }), HasSubstr("set trace_step"));
      }
      EXPECT_THAT(refusal_of([&] { traced(text); }), HasSubstr("set trace_holes"));
      if (percent > 25) {
        EXPECT_THAT(scenario_with(keys, text, {{"format=8"}}).warnings,
                    Contains(HasSubstr("set format = 12")));
      }
    }
  }
}

TEST(RecordedTrace, AnOutageKeepsTheLossAroundIt) {
  const StepSeries loss = endpoint_with(kHeldTrace + "trace_holes = 'outage'\ntrace_offset = '11 s'",
                                        "time_s,loss\n0,0.1\n1,0.2\n2,0.3\n9,0.4\n10,0.5\n11,0.5\n")
                              .up_trace.loss;
  std::vector<double> shares;
  for (const auto time : {0s, 2s, 3s, 8s, 9s, 10s}) shares.push_back(loss.at(RunTime{time - 11s}).value);
  EXPECT_THAT(shares, ElementsAre(0.1, 0.3, 1, 1, 0.4, 0.5));
}

TEST(RecordedTrace, ALogMayEndInAnOutage) {
  const Endpoint endpoint =
      endpoint_with(kHeldTrace + "trace_holes = 'outage'", "time_s,rtt_ms\n0,40\n1,41\n2,\n3,\n");
  EXPECT_THAT(endpoint.up_trace.loss.at(RunTime{2s}), testing::FieldsAre(1, RunTime{2s}, kNever));
}

TEST(RecordedTrace, UnevenStepsAStatedOutageAndAHoleOutsideTheRunNeedNoWord) {
  for (const char* text :
       {"time_s,rate_mbps\n0,1\n1.5,2\n7,3\n30,4\n31,5\n", "time_s,rate_mbps\n0,1\n1,2\n2,0\n30,4\n31,5\n"})
    EXPECT_THAT(scenario_with(kHeldTrace, text).warnings, IsEmpty()) << text;
  EXPECT_THAT(scenario_with(kHeldTrace + "trace_offset = '8 s'", pings("no row")).warnings, IsEmpty());
}

TEST(RecordedLog, WhatIsPossibleButUnlikelyIsNamed) {
  const std::vector<std::array<std::string, 3>> cases{
      {kHeldTrace, "time,loss\n1767261600,0\n1767261600.1,0\n1767261600.5,0\n1767261601.5,0\n1767261641,0\n",
       "a hole, of 38.5 s after line 5"},
      {kHeldTrace, "time_s,rate_mbps,rtt_ms\n0,5,40\n1,5,\n2,5,40\n",
       "no round trip keep the one before (lines 3)"},
      {kHeldTrace, "time_s,delay_ms\n0,0.025\n", "under 1 ms"},
      {kHeldTrack, "time,lat,lon,alt_m\n1767261600,48,9,11000\n1767261602,48,9,0\n",
       "line 3 is 11000 m above or below"},
      {kHeldTrack, "time,lat,lon\n1767261600,48,9\n1767262200,48,9\n1767262800,49,9\n1767263400,48,9\n",
       "line 4 is 111 km"},
      {kHeldTrack, "time,lat,lon\n1767261600,48,9\n1767261610,48,9\n1767261620,48.02,9\n1767261630,48.02,9\n",
       "line 4 is 2 km"}};
  for (const auto& [keys, text, doubt] : cases)
    EXPECT_THAT(scenario_with(keys, text, {{"format=10"}}).warnings, Contains(HasSubstr(doubt)));
  // The present format refuses the first two for their holes, or takes them for no log.
  for (size_t at = 2; at < cases.size(); ++at)
    EXPECT_THAT(scenario_with(cases[at][0], cases[at][1]).warnings, ElementsAre(HasSubstr(cases[at][2])));
  // An airliner that was out of the receivers' reach.
  EXPECT_THAT(
      scenario_with(
          kTracked,
          "time,lat,lon\n1767261600,48,9\n1767261601,48.002,9\n1767262101,49.002,9\n1767262102,49.004,9\n")
          .warnings,
      IsEmpty());
}

TEST(RecordedLog, TimesThatCannotBeMeantAreRefused) {
  const auto log = [](const char* first, const char* second) {
    return fmt::format("time,lat,lon,loss\n{},48,9,0\n{},48,9,0\n", first, second);
  };
  for (const std::string& keys : {kTraced, kTracked}) {
    expect_refused_since_format_4(keys, log("2026-03-29 01:59:59", "2026-03-29 03:00:00"),
                                  "clocks go forward");
    expect_refused_since_format_4(keys, log("0 s", "2026-03-29 03:00:00"), "over a year after");
    expect_refused_since_format_4(keys, log("2026-01-01 10:00:00+02:00", "2026-01-01 10:00:01"),
                                  "only one has a time zone");
    EXPECT_THAT(refusal_of([&] { scenario_with(keys, log("2026-10-25 02:59:59", "2026-10-25 02:00:00")); }),
                HasSubstr("clocks went back"));
    EXPECT_NO_THROW(scenario_with(keys, log("2026-03-29 01:59:59Z", "2026-03-29 03:00:00Z")));
  }
  EXPECT_EQ(endpoint_with(kTracked,
                          "time,utc,lat,lon\n1767261600,2026-01-01T10:00:00Z,48,9\n"
                          "1767268800,2026-01-01T12:00:00Z,48,19\n")
                .track[1]
                .time,
            2h);
}

TEST(RecordedLog, RowsThatMayBeCutOrShiftedAreRefused) {
  expect_refused_since_format_4(kHeldTrace, "time_s rate_mbps delay_ms\n0 50 20\n1 20\n",
                                "line 3 has 2 of the 3");
  expect_refused_since_format_4(kHeldTrace, "time_s,rate_mbps,delay_ms\n0,50,20\n1,5", "may be cut short");
  expect_refused_since_format_4(kTracked, "time_s,position\n0,\"48,9,100\"\n", "over two numbers");
  EXPECT_THAT(scenario_with(kHeldTrace, "time_s,rate_mbps,delay_ms\n0,50,20\n1,5\n").warnings,
              ElementsAre(HasSubstr("too few values")));
}

TEST(RecordedLog, ACommaTooManyInEveryRowIsRefusedOnlyIfItMaySplitANumber) {
  for (const auto& [text, cause] :
       {std::pair{"time_s,up_kbps,down_kbps\n0,2,500,\n1,1,500.5,\n", R"("up_kbps" may have a thousands)"},
        {"time_s,up_kbps,down_kbps\n0,2,30\n1,1,500,\n", "line 3 has more values"},
        {"time_s,up_mbps,note\n0,10,5,\n1,9,25,\n", "where a remark belongs"}}) {
    EXPECT_THAT(refusal_of([&, &text = text] { endpoint_with(kHeldTrace, text); }), HasSubstr(cause)) << text;
    EXPECT_THAT(scenario_with(kHeldTrace, text, {{"format=9"}}).warnings, Contains(HasSubstr(cause)));
  }
  for (const char* const text :
       {"time_s,up_kbps,down_kbps\n0,2,500,\n1,2,50,\n", "time_s,up_kbps,down_kbps\n0,2.0,500,\n",
        "time_s;up_kbps;down_kbps\n0;2;500;\n", "time_s,up_kbps,down_kbps,\n0,2,500,\n",
        "time_s,up_kbps,error\n0,2,0,\n", "time_s,up_kbps,note\n0,2,a,\n"})
    EXPECT_EQ(endpoint_with(kHeldTrace, text).settings.up.rate_bps, 2000) << text;
}

TEST(RecordedTrace, AHoleMayFollowARowInWhichOnlyOneDirectionIsDown) {
  const auto loss_in_gap = [](const std::string& headings, const std::string& working,
                              const std::string& last, int format) {
    std::string text = "time_s," + headings + '\n';
    for (int row = 0; row < 40; ++row)
      if (row <= 10 || row >= 15) text += fmt::format("{},{}\n", row, row == 10 ? last : working);
    const Scenario scenario = scenario_with(std::string{kTraced} + "\ntrace_holes = 'outage'", text,
                                            {{fmt::format("format={}", format)}});
    const StepSeries& loss = scenario.endpoints[0].down_trace.loss;
    return loss.empty() ? 0 : loss.at(RunTime{13s}).value;
  };
  EXPECT_EQ(loss_in_gap("up_mbps,down_mbps", "5,50", "0,50", 10), 1);
  EXPECT_EQ(loss_in_gap("up_loss,down_loss", "0,0", "1,0", 10), 1);
  EXPECT_EQ(loss_in_gap("up_mbps,down_mbps", "5,50", "5,0", 10), 1);
  EXPECT_EQ(loss_in_gap("up_mbps,down_mbps", "5,50", "0,50", 9), 0);
  EXPECT_EQ(loss_in_gap("up_mbps,down_mbps", "5,50", "0,0", 10), 0);
  EXPECT_EQ(loss_in_gap("up_mbps,rtt_ms", "5,50", "0,", 10), 0);
}

TEST(RecordedLog, SeveralVehiclesOrLinksAreRefused) {
  expect_refused_since_format_4(kTracked, "MMSI,time_s,lat,lon\n1,0,48,9\n2,10,48,9.001\n", "several tracks");
  expect_refused_since_format_4(kTracked, "vehicle_id,time_s,lat,lon\na,0,48,9\nb,1,48,9\na,2,48,9\n",
                                "several tracks");
  expect_refused_since_format_4(kTraced, "time_s,direction,rate_mbps\n0,up,5\n1,down,90\n2,up,6\n",
                                "several links");
  EXPECT_THAT(refusal_of([] { endpoint_with(kTracked, "time_s,icao24,lat,lon\n9,a,48,9\n0,b,51,3\n"); }),
              HasSubstr(R"("icao24" goes from "a" to "b" on line 3)"));
  EXPECT_NO_THROW(
      endpoint_with(kHeldTrack, "id,callsign,time_s,lat,lon\n1,A,0,48,9\n2,,1,48,9\n3,B,2,48,9\n"));
}

TEST(RecordedTrack, AStrayFixIsRefusedAndALeapIsNamed) {
  const auto log = [](int64_t start, std::initializer_list<double> latitudes) {
    std::string text = "time_s,lat,lon\n";
    for (const double lat : latitudes) text += fmt::format("{},{},9\n", start += 60, lat);
    return text;
  };
  constexpr int64_t kRecorded = 1'767'261'600, kMadeUp = -60;
  expect_refused_since_format_4(kTracked, log(kRecorded, {44, 39, 44}),
                                "line 3 is 555 km from the row before");
  expect_refused_since_format_4(kTracked, log(kRecorded, {44, 44.001, 44.1, 44.003, 44.004}),
                                "line 4 is 11 km");
  EXPECT_THAT(scenario_with(kTracked, log(kMadeUp, {44, 39, 44})).warnings, ElementsAre(HasSubstr("stray")));
  EXPECT_THAT(scenario_with(kTracked, log(kRecorded, {39, 44, 44})).warnings,
              ElementsAre(HasSubstr("airliner")));
  EXPECT_THAT(scenario_with(kTracked, log(kMadeUp, {44, 44, 44, 39})).warnings,
              ElementsAre(HasSubstr("airliner")));
  EXPECT_THAT(scenario_with(kTracked, log(kMadeUp, {34, 39, 44})).warnings, IsEmpty());
  EXPECT_THAT(scenario_with(kTracked, log(kRecorded, {44, 44.1, 44.2, 44.1, 44})).warnings, IsEmpty());
}

TEST(RecordedTrack, HemispheresGiveTheSigns) {
  for (const char* text :
       {"time_s,LATITUDE,N/S,LONGITUDE,E/W\n0,33.5,S,70.25,W\n",
        "time_s,lat,lon,GPSLongitudeRef,lat_dir\n0,33.5,-70.25,West,south\n",
        "time_s,lat,a,lon,b\n0,33.5,S,70.25,W\n", "time_s,lat,lon,hemisphere\n0,33.5,70.25,SW\n",
        "time_s,lat,lon\n0,33.5 S,70.25W\n"}) {
    const Scenario scenario = scenario_with(kTracked, text);
    EXPECT_THAT(scenario.endpoints[0].place, testing::FieldsAre(-33.5, -70.25)) << text;
    EXPECT_THAT(scenario.warnings, IsEmpty()) << text;
  }
  EXPECT_EQ(endpoint_with(kTracked, "time_s,lat,lon,fixed,course\n0,48,9,N,W\n").place.lon_deg, 9);
  EXPECT_THAT(scenario_with(kTracked, "time_s,lat,lon,x\n0,48,9,W\n").warnings,
              Contains(HasSubstr("head it E/W")));
  EXPECT_THAT(refusal_of([] { endpoint_with(kTracked, "time_s,lat,lon,E/W\n0,48,-9,E\n"); }),
              HasSubstr(R"(f:2: "E" under "E/W")"));
  const Scenario stored = as_stored(kTracked, "time_s,lat,lon,E/W\n0,48,9,W\n");
  EXPECT_EQ(stored.endpoints[0].place.lon_deg, 9);
  EXPECT_THAT(stored.warnings, Contains(HasSubstr("hemispheres under \"E/W\" are not read")));
}

TEST(RecordedTrack, AnAltitudeIsTakenFromWhereThereIsOne) {
  for (const char* text : {"time_s,lat,lon,baroaltitude,geoaltitude\n0,48,9,900,\n60,48,9,900,\n",
                           "time_s,lat,lon,baroaltitude,geoaltitude\n0,48,9,900,\n5,48,9,850,900\n",
                           "time_s,lat,lon,altitude_m\n0,48,9,\n5,48,9,900\n"}) {
    EXPECT_THAT(endpoint_with(kHeldTrack, text).track, Each(Field(&Waypoint::altitude_m, 900))) << text;
    const Scenario stored = as_stored(kHeldTrack, text);
    EXPECT_EQ(stored.endpoints[0].track[0].altitude_m, 0) << text;
    EXPECT_THAT(stored.warnings, Contains(HasSubstr("set format = 12"))) << text;
  }
}

TEST(RecordedTrack, OpenSkysHeadingsOverFeetAreNotReadAsMetres) {
  for (const char* rows : {"0,48,9,38000\n60,48,9.2,38000\n", "0,48,9,1025\n60,48,9,1575\n120,48,9,2125\n"}) {
    for (const std::string heading : {"geoaltitude", "baroaltitude"}) {
      const auto table = [&](const char* unit) {
        return fmt::format("time_s,lat,lon,{}{}\n{}", heading, unit, rows);
      };
      EXPECT_THAT(refusal_of([&] { scenario_with(kTracked, table("")); }), HasSubstr("may be in feet"));
      EXPECT_NEAR(endpoint_with(kTracked, table(" (ft)")).track[0].altitude_m,
                  0.3048 * endpoint_with(kTracked, table(" (m)")).track[0].altitude_m, 1e-6);
    }
  }
  EXPECT_EQ(
      as_stored(kTracked, "time_s,lat,lon,geoaltitude\n0,48,9,38000\n").endpoints[0].track[0].altitude_m,
      38000);
}

TEST(RecordedTrack, ABareAltitudeBesideOneInFeetIsNotReadAsMetres) {
  const auto table = [](const char* headings, const char* first) {
    return fmt::format("time_s,lat,lon,{}\n0,48,9,{},3010\n60,48,9,,3010\n", headings, first);
  };
  for (const char* first : {"3010", ""}) {
    const std::string mixed = table("geoaltitude (ft),baroaltitude", first);
    EXPECT_THAT(refusal_of([&] { scenario_with(kTracked, mixed); }), HasSubstr("may be in feet"));
    const Scenario stored = scenario_with(kTracked, mixed, {{"format=4"}});
    EXPECT_EQ(stored.endpoints[0].track.back().altitude_m, 3010);
    EXPECT_THAT(stored.warnings, Contains(HasSubstr("may be in feet")));
    EXPECT_EQ(endpoint_with(kTracked, table("geoaltitude (m),baroaltitude", first)).track.back().altitude_m,
              3010);
  }
  // A column that no row needs does no harm.
  EXPECT_NEAR(endpoint_with(kTracked, "time_s,lat,lon,geoaltitude (ft),baroaltitude\n0,48,9,1000,990\n")
                  .track[0]
                  .altitude_m,
              304.8, 1e-6);
}

std::string kml_part(int minute, const std::string& coordinates, const std::string& mode = "") {
  return fmt::format("<gx:Track>{}<when>2026-01-01T10:0{}:00Z</when><gx:coord>{}</gx:coord></gx:Track>", mode,
                     minute, coordinates);
}

TEST(RecordedTrack, KmlsAltitudeModeIsObeyed) {
  const std::string clamp = "<altitudeMode>clampToGround</altitudeMode>";
  const std::string absolute = "<altitudeMode>absolute</altitudeMode>";
  const auto whole = [](const std::string& inner) { return "<gx:MultiTrack>" + inner + "</gx:MultiTrack>"; };
  for (const std::string& text :
       {kml_part(0, "9 48 900", clamp), whole(clamp + kml_part(0, "9 48 900")),
        "<Placemark><TimeStamp><when>2026-01-01T10:00:00Z</when></TimeStamp><Point>" + clamp +
            "<coordinates>9,48,900</coordinates></Point></Placemark>"}) {
    EXPECT_EQ(endpoint_with(kTracked, text).track[0].altitude_m, 0) << text;
    EXPECT_EQ(as_stored(kTracked, text).endpoints[0].track[0].altitude_m, 900) << text;
  }
  const Scenario flown = scenario_with(kTracked, whole(clamp + kml_part(0, "9 48 900", absolute)));
  EXPECT_EQ(flown.endpoints[0].track[0].altitude_m, 900);
  EXPECT_THAT(flown.warnings, IsEmpty());
  EXPECT_THAT(scenario_with(kTracked, kml_part(0, "9 48 900")).warnings,
              ElementsAre(HasSubstr("not absolute")));
}

TEST(RecordedTrack, ItWaitsBetweenTheTracksOfAMultiTrackUnlessThatInterpolates) {
  const auto halfway = [](const std::string& flag, const char* format) {
    const std::string text =
        "<gx:MultiTrack>" + flag + kml_part(0, "9 0") + kml_part(2, "9.2 0") + "</gx:MultiTrack>";
    const Endpoint endpoint = scenario_with(kTracked, text, {{format}}).endpoints[0];
    return place_below(EarthModel::kSphere, site_on_track(EarthModel::kSphere, endpoint.track, 60s).position)
        .lon_deg;
  };
  EXPECT_NEAR(halfway("<gx:interpolate>0</gx:interpolate>", "format=4"), 9, 1e-9);
  EXPECT_NEAR(halfway("", "format=4"), 9, 1e-9);
  EXPECT_NEAR(halfway("<gx:interpolate>1</gx:interpolate>", "format=4"), 9.1, 1e-9);
  EXPECT_NEAR(halfway("", "format=3"), 9.1, 1e-9);
}

TEST(RecordedTrack, APointHasOnlyItsOwnTimeAndPlace) {
  const std::string noon = "2026-01-01T12:00:00Z", first = "2026-01-01T12:10:00Z",
                    last = "2026-01-01T12:11:00Z";
  const auto mark = [](const std::string& before, const std::string& time) {
    return fmt::format(
        "<Placemark>{}<TimeStamp><when>{}</when></TimeStamp><Point><coordinates>9,48</coordinates>"
        "</Point></Placemark>",
        before, time);
  };
  const auto point = [](const std::string& kind, const std::string& before, const std::string& time) {
    return fmt::format(R"(<{0} lat="48" lon="9">{1}<time>{2}</time></{0}>)", kind, before, time);
  };
  const std::string camera = "<LookAt><gx:TimeStamp><when>" + noon + "</when></gx:TimeStamp></LookAt>";
  for (const std::string& inner :
       {mark(camera, first) + mark("", last), mark(camera, "") + mark("", first) + mark("", last),
        point("trkpt", "<extensions><x:time>" + noon + "</x:time></extensions>", first) +
            point("trkpt", "", last),
        point("trkpt", "", first) + point("trkpt", "", "") + point("trkpt", "", last),
        point("trkpt", "", first) + point("trkpt", "<fix>none</fix>", "2026-01-01T12:10:30Z") +
            point("trkpt", "", last),
        point("wpt", "", first) + point("wpt", "", last) + point("trkpt", "", "")}) {
    EXPECT_THAT(endpoint_with(kTracked, "<file>" + inner + "</file>").track,
                ElementsAre(Field(&Waypoint::time, 0s), Field(&Waypoint::time, 60s)))
        << inner;
  }
  const Scenario stored = as_stored(kTracked, "<kml>" + mark(camera, first) + mark("", last) + "</kml>");
  EXPECT_EQ(stored.endpoints[0].track[1].time, 11min);
  EXPECT_THAT(stored.warnings, ElementsAre(HasSubstr("set format = 12")));
}

// The track "k" lasts 100 s from 10:00:00. The trace "r" changes 50 s after it starts, at `trace_start`.
Scenario drive(int64_t trace_start, const std::string& keys = "", const std::string& format = "format=4") {
  constexpr int64_t kTen = 1'767'261'600;
  return load_bundle(
      resolve_bundle(
          {{"scenario.toml", kOneShell + "[[endpoints]]\nname = 'a'\ntrack = 'k'\n" + keys},
           {"k", "time,lat,lon\n2026-01-01T10:00:00Z,0,9\n2026-01-01T10:01:40Z,0,9.01\n"},
           {"r", fmt::format("time,loss\n{},0\n{},1\n", kTen + trace_start, kTen + trace_start + 50)}},
          {{format}})
          .bundle);
}

TEST(RecordedDrive, ATrackAndATraceAreKeptInStepByTheirDates) {
  // When the trace changes, and when the track ends.
  const auto times = [](const Scenario& scenario) {
    const Endpoint& car = scenario.endpoints[0];
    return std::pair{car.up_trace.loss.at(RunTime{}).end.time_since_epoch(), car.track.back().time};
  };
  using testing::Pair;
  const std::string trace = "trace = 'r'\n";
  EXPECT_THAT(times(drive(30, trace)), Pair(50s, 70s));
  EXPECT_THAT(times(drive(-30, trace)), Pair(20s, 100s));
  EXPECT_THAT(times(drive(30, trace + "track_offset = '5 s'\ntrace_offset = '5 s'")), Pair(45s, 65s));
  EXPECT_THAT(drive(30, trace).warnings, ElementsAre(HasSubstr("r: this starts 30 s after inputs/k")));
  EXPECT_THAT(drive(0, trace).warnings, IsEmpty());

  const Scenario by_hand = drive(30, trace + "track_offset = '30 s'");
  EXPECT_THAT(times(by_hand), Pair(50s, 70s));
  EXPECT_THAT(by_hand.warnings, IsEmpty());
  for (const Scenario& apart :
       {drive(30, trace, "format=3"), drive(86'400, trace), drive(30, trace + "trace_offset = 0")}) {
    EXPECT_THAT(times(apart), Pair(50s, 100s));
    EXPECT_THAT(apart.warnings, ElementsAre(HasSubstr("s after inputs/k")));
  }
  EXPECT_THAT(drive(30, "[[endpoints]]\nname = 'b'\ncity = 'Rome'\n" + trace).warnings,
              ElementsAre(AllOf(HasSubstr("30 s out of step"), HasSubstr("inputs/k"))));
}

}  // namespace
}  // namespace skein
