#include <set>

#include "model/scenario/followed_file.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(TraceFile, UnitsMayBeInTheHeadingOrTheCell) {
  for (const char* text :
       {"time_s,up_mbps,down_mbps,delay_ms,loss\n0,5,50,20,0\n1.5,6,0,30,0.02\n",
        "\xEF\xBB\xBFTime (ms);Uplink [kbit/s];Downlink (Mbit/s);Delay (us);Loss (%)\r\n"
        "0;5000;50;20000;0\r\n1500;6000;0;30000;2,0\r\n",
        "time,up_rate,down_rate,delay,loss\n0 s,5 Mbit/s,50 Mbps,20 ms,0 %\n1.5 s,6 Mbps,0 bps,30ms,2%\n",
        "timestamp_s,rate_bps,down_mbps,delay_ns,loss\n1723489200,5e6,50,2e7,0\n1723489201.5,6e6,0,3e7,0."
        "02\n"}) {
    SCOPED_TRACE(text);
    const Endpoint endpoint = endpoint_with(kHeldTrace, text);
    EXPECT_EQ(endpoint.up_trace.rate_bps.at(RunTime{1499ms}).value, 5e6);
    EXPECT_EQ(endpoint.up_trace.rate_bps.at(RunTime{1501ms}).value, 6e6);
    EXPECT_EQ(endpoint.down_trace.rate_bps.at(RunTime{}).value, 50e6);
    EXPECT_EQ(endpoint.down_trace.rate_bps.at(RunTime{1h}).value, 0);
    EXPECT_EQ(endpoint.down_trace.delay_ns.at(RunTime{2s}).value, 30e6);
    EXPECT_DOUBLE_EQ(endpoint.up_trace.loss.at(RunTime{2s}).value, 0.02);
  }
}

TEST(TraceFile, AHeadingsUnitKeepsItsCaseAndItsSigns) {
  const std::vector<std::pair<std::string, double>> rates{
      {"rate_MBps", 40e6}, {"rate_Bps", 40},         {"Rate kB/s", 40e3},        {"rate (MB/s)", 40e6},
      {"rateMbps", 5e6},   {"RATE_MBPS", 5e6},       {"rate (mbps)", 5e6},       {"rate_Mbit/s", 5e6},
      {"rate_KBps", 40e3}, {"rate_MiB/s", 40 << 20}, {"rate_kbps (kbit/s)", 5e3}};
  for (const auto& [heading, rate_bps] : rates)
    EXPECT_EQ(endpoint_with(kHeldTrace, "time_s," + heading + "\n0,5000\n").up_trace.rate_bps.greatest(),
              1000 * rate_bps)
        << heading;
  for (const std::string heading : {"loss_%", "Loss %", "% loss", "loss%", "LOSS_PCT", "loss [percent]"})
    EXPECT_EQ(endpoint_with(kHeldTrace, "time_s," + heading + "\n0,0.5\n").up_trace.loss.greatest(), 0.005)
        << heading;
  const std::vector<std::pair<std::string, Nanos>> times{{"time_\u00b5s", 7us},  {"t/\u03bcs", 7us},
                                                         {"# TimeMs", 7ms},      {"time_stamp_sec", 7s},
                                                         {"Time (Seconds)", 7s}, {"time_min", 7min}};
  for (const auto& [heading, time] : times)
    EXPECT_EQ(endpoint_with(kHeldTrace, heading + ",loss\n0,0\n7,1\n").up_trace.loss.at(RunTime{}).end,
              RunTime{time})
        << heading;

  const LinkTrace spaced = endpoint_with(kHeldTrace, "time (s) loss % delay (ms)\n0 0.5 20\n").up_trace;
  EXPECT_EQ(spaced.loss.greatest(), 0.005);
  EXPECT_EQ(spaced.delay_ns.greatest(), 20e6);
}

TEST(TraceFile, AHeadingThatMayMeanSomethingElseIsNamed) {
  for (const std::string heading : {"ts", "times", "time_s (ms)", "time (ticks)"}) {
    EXPECT_THAT(refusal_of([&] { traced(heading + ",loss\n0,0\n"); }), HasSubstr('"' + heading + '"'));
  }
  EXPECT_THAT(refusal_of([] { traced("\u0394t_ms,loss\n0,0\n"); }), HasSubstr("no header row names time"));
  for (const std::string heading :
       {"rate_mb/s", "RATE_MB/S", "rate_mBps", "loss_\u2030", "delay_min", "rate (Mbps) up"}) {
    const Scenario scenario = scenario_with(kTraced, "time_s,delay_ms," + heading + "\n0,20,1\n");
    EXPECT_THAT(scenario.warnings, Contains(HasSubstr("not used: \"" + heading)));
    EXPECT_EQ(scenario.endpoints[0].up_trace.delay_ns.greatest(), 20e6);
  }
}

TEST(TraceFile, ACellForBothWaysChangesBothWhateverCameBefore) {
  const Endpoint traced = endpoint_with(kHeldTrace, "time_s,rate_mbps,up_mbps\n0,9,2\n1,,3\n2,5,\n");
  for (const auto& [second, up, down] : {std::tuple{0s, 2e6, 9e6}, {1s, 3e6, 9e6}, {2s, 5e6, 5e6}}) {
    EXPECT_EQ(traced.up_trace.rate_bps.at(RunTime{second}).value, up);
    EXPECT_EQ(traced.down_trace.rate_bps.at(RunTime{second}).value, down);
  }
}

TEST(TraceFile, InAStoredScenarioADirectionKeepsItsOwnValue) {
  const Scenario stored = scenario_with(kTraced, "time_s,rate_mbps,up_mbps\n0,9,2\n1,5,\n", {{"format=8"}});
  EXPECT_EQ(stored.endpoints[0].up_trace.rate_bps.at(RunTime{1s}).value, 2e6);
  EXPECT_THAT(stored.warnings, Contains(HasSubstr("has had its own (line 3)")));
}

const std::string kLateCells = "time_s,up_mbps,delay_ms,loss\n0,,,\n30,1,20,1\n40,,,\n";

TEST(TraceFile, EmptyCellsAboveAColumnsFirstValueLeaveTheLinkAsItIs) {
  const LinkTrace trace = endpoint_with(kTraced + "up_rate = '7 Mbit/s'\nloss = '2 %'", kLateCells).up_trace;
  EXPECT_EQ(trace.rate_bps.at(RunTime{29s}).value, 7e6);
  EXPECT_EQ(trace.loss.at(RunTime{29s}).value, 0.02);
  EXPECT_EQ(trace.delay_ns.at(RunTime{29s}).value, 0);
  for (const RunTime time : {RunTime{30s}, RunTime{50s}}) {
    EXPECT_EQ(trace.rate_bps.at(time).value, 1e6);
    EXPECT_EQ(trace.loss.at(time).value, 1);
    EXPECT_EQ(trace.delay_ns.at(time).value, 20e6);
  }
}

TEST(TraceFile, Format2KeepsWhatItReadAndSaysSo) {
  const auto stored = [](const std::string& text) { return scenario_with(kTraced, text, {{"format=2"}}); };
  const Scenario units = stored("ts,rate_MBps,loss_%\n0,5,0.5\n3,5,0\n");
  EXPECT_EQ(units.endpoints[0].up_trace.rate_bps.greatest(), 5e6);
  EXPECT_EQ(units.endpoints[0].up_trace.loss.greatest(), 0.5);
  EXPECT_EQ(units.endpoints[0].up_trace.loss.at(RunTime{}).end, RunTime{3s});
  for (const char* heading : {R"("ts")", R"("rate_MBps")", R"("loss_%")"})
    EXPECT_THAT(units.warnings, Contains(HasSubstr(heading)));
  const Scenario cells = stored(kLateCells);
  EXPECT_EQ(cells.endpoints[0].up_trace.loss.at(RunTime{}).value, 1);
  EXPECT_THAT(cells.warnings, Contains(HasSubstr("line 3 also fills the empty cells")));
  EXPECT_THAT(stored("time_s,rate_mbps,Delay (ms),loss\n0,5,20,0\n").warnings, testing::IsEmpty());
}

TEST(TraceFile, WhatCannotBeMeantIsRefusedAndOnlyWarnedOfInFormat2) {
  const std::string rates = "city = 'Rome'\ntrace.up = 'f'", delays = "city = 'Rome'\ntrace.delay = 'f'";
  const std::vector<std::array<std::string, 3>> cases{
      {kTraced, "time_s,rate_mbps\n36000,5\n36001,6\n",
       "f: this starts at 36000 s, and the run is over at 60 s"},
      {kTracked, "time_s,lat,lon\n60,1,2\n70,1,2\n", "f: this starts at 60 s"},
      {rates, "70000\n70001\n", "f: this starts at 70 s"},
      {rates, "0.1\n0.2\n2.0\n", "f: 0.1 is not whole"},
      {delays, "0.025\n0.031\n", "f: every delay is under 1 ms"},
      {kTracked, "time_s,lat,lon\n0,48,9\n600,0,0\n1200,48,9\n", "where a GPS had no fix"},
      {kTracked, "time_s,lat,lon\n0,0,0\n1,48,9\n", "where a GPS had no fix"},
      {kTracked, "time_s,lat,lon\n0,48,9\n1,49,9\n", "f: line 3 is 111 km from the row before, in 1 s"}};
  for (const auto& each : cases) {
    EXPECT_THAT(refusal_of([&] { scenario_with(each[0], each[1]); }), HasSubstr(each[2]));
    EXPECT_THAT(scenario_with(each[0], each[1], {{"format=2"}}).warnings, Contains(HasSubstr(each[2])));
  }
}

TEST(TrackFile, AFlightMayCrossZeroZeroOrLeaveLateInOrbitTime) {
  EXPECT_EQ(endpoint_with(kTracked, "time_s,lat,lon\n0,0,-1\n450,0,0\n900,0,1\n").track.size(), 3U);
  const Scenario dilated =
      scenario_with(kTracked, "time_s,lat,lon\n300,1,2\n900,1,3\n", {{"time.dilation=10"}});
  EXPECT_EQ(dilated.endpoints[0].track.front().time, 300s);
}

TEST(TraceFile, ItReplacesWhatThePresetWouldAddAgain) {
  const TerminalSettings settings = traced("time_s,delay_ms\n0,20\n").settings;
  EXPECT_EQ(settings.access_delay + settings.up_noise.jitter + settings.down_noise.jitter, 0ms);
}

TEST(TraceFile, OutagesThatItSwitchesOffAreStatedAndWarnedOf) {
  const auto has_outages = [](const std::string& text, const std::string& keys,
                              const char* format = "format=6") {
    const Scenario scenario = scenario_with(kTraced + keys, text, {.sets = {"handover.outage=80ms", format}});
    const bool has = scenario.endpoints[0].settings.outages.has_outages();
    EXPECT_THAT(
        scenario.warnings,
        testing::Contains(HasSubstr("switches off the outages at handovers of a")).Times(has ? 0 : 1));
    return has;
  };
  for (const char* text : {"time_s,rate_mbps\n0,20\n", "time_s,delay_ms\n0,20\n"}) {
    EXPECT_FALSE(has_outages(text, ""));
    EXPECT_FALSE(has_outages(text, "", "format=5"));
    EXPECT_TRUE(has_outages(text, "handover = {}"));
  }
  EXPECT_TRUE(has_outages("time_s,loss\n0,0.1\n", ""));
}

TEST(TraceFile, InFormat9ItsLastRowWeighsInTheMeanUntilTheRunEnds) {
  const Scenario stored = scenario_with(kTraced, "time_s,rate_mbps\n0,1\n6,101\n", {{"format=9"}});
  EXPECT_DOUBLE_EQ(stored.endpoints[0].settings.up.rate_bps, 91e6);
  EXPECT_FALSE(stored.endpoints[0].up_trace.tail);
  EXPECT_THAT(stored.warnings, testing::Contains(HasSubstr("depends on duration")));
}

TEST(TraceFile, MahimahisLinesAreChancesToSendThatRepeat) {
  const Endpoint endpoint = traced("2\n2\n5\n10\n", R"({ up = "f", delay = "f" })");
  const StepSeries& rates = endpoint.up_trace.rate_bps;
  std::vector<double> chances;
  for (RunTime time{10ms}; time < RunTime{21ms}; time += 1ms) chances.push_back(rates.at(time).value / 12e6);
  EXPECT_THAT(chances, testing::ElementsAre(1, 0, 2, 0, 0, 1, 0, 0, 0, 0, 1));
  EXPECT_DOUBLE_EQ(endpoint.settings.up.rate_bps, 4 * 12'000 / 0.010);
  EXPECT_TRUE(endpoint.down_trace.rate_bps.empty());
  EXPECT_EQ(endpoint.down_trace.delay_ns.at(RunTime{65ms}).value, 5e6);
}

TEST(TraceFile, AMistakeIsNamedWithItsLine) {
  const auto refuses = [](const std::string& text, const char* trace, const char* message) {
    EXPECT_THAT([&] { traced(text, trace); }, ThrowsMessage<InputError>(HasSubstr(message))) << text;
  };
  refuses("time_s,rate\n0,5\n", R"("f")", "needs a unit");
  refuses("time_s,rate (ms)\n0,5\n", R"("f")", "needs a unit");
  refuses("time_s,rate_mbps\n1,5\n1,6\n", R"("f")", "f:3: this time is not after");
  refuses("time_s,loss\n0,3\n", R"("f")", "is not from 0 % to 100 %");
  refuses("time_s,rate_mbps\n", R"("f")", "no rows");
  refuses("time_s,colour\n0,red\n", R"("f")", "nothing to follow");
  refuses("time_s,up_delay_ms\n0,3\n", R"("f")", "one direction only");
  refuses("1\n2\n3\n", R"("f")", "for Mahimahi's format");
  refuses("5\n4\n", R"({ up = "f" })", "f:2:");
  refuses("0\n", R"({ up = "f" })", "lasts no time");
  refuses("time,rate\n", R"({ down = "f" })", "for a CSV file");
  refuses("\n", R"({ delay = "f" })", "is empty");
}

TEST(TraceFile, ItMayStartAtAnOffset) {
  const std::string rows = "time_s,rate_mbps\n0,1\n100,2\n130,5\n";
  const Endpoint endpoint = traced(rows, "'f'\ntrace_offset = '90 s'");
  EXPECT_THAT(endpoint.up_trace.rate_bps.at(RunTime{}), testing::FieldsAre(1e6, RunTime{-90s}, RunTime{10s}));
  EXPECT_THAT(endpoint.down_trace.rate_bps.at(RunTime{40s}), testing::FieldsAre(5e6, RunTime{40s}, kNever));
  EXPECT_DOUBLE_EQ(endpoint.settings.up.rate_bps, (100 * 1e6 + 30 * 2e6) / 130);
  const Scenario stored = scenario_with(kTraced + "trace_offset = '90 s'", rows, {{"format=9"}});
  EXPECT_DOUBLE_EQ(stored.endpoints[0].settings.up.rate_bps, (100 * 1e6 + 30 * 2e6 + 20 * 5e6) / 150);
  EXPECT_EQ(endpoint.settings.up_noise.rate_spread_bps, 0);

  const Endpoint repeating = traced("2\n2\n5\n10\n", "{ up = 'f' }\ntrace_offset = '27 ms'");
  EXPECT_THAT(repeating.up_trace.rate_bps.at(RunTime{5ms}),
              testing::FieldsAre(24e6, RunTime{5ms}, RunTime{6ms}));
  EXPECT_NO_THROW(traced("time_s,rate_mbps\n500,1\n600,2\n", "'f'\ntrace_offset = '500 s'"));
  EXPECT_THAT([&] { traced(rows, "'f'\ntrace_offset = ['0 s', '131 s']"); },
              ThrowsMessage<InputError>(HasSubstr("ends at 130 s")));
  EXPECT_THAT([&] { endpoint_with("city = 'Rome'\ntrace_offset = '1 s'", rows); },
              ThrowsMessage<InputError>(HasSubstr("add trace")));
}

TEST(TrackFile, AnOffsetStartsItOnTheWay) {
  const Endpoint endpoint =
      endpoint_with("track = 'f'\ntrack_offset = '250 s'", "time_s,lat,lon\n0,0,10\n1000,0,12\n");
  EXPECT_NEAR(endpoint.place.lon_deg, 10.5, 1e-9);
  EXPECT_EQ(endpoint.track[1].time, 750s);
}

TEST(TrackFile, EachSeedDrawsOneOffsetForItAndItsTrace) {
  std::set<Nanos> ends;
  for (const char* seed : {"seed=1", "seed=2", "seed=3"}) {
    const Endpoint endpoint =
        scenario_with("track = 'f'\ntrace = 'f'\ntrack_offset = [0, '900 s']\ntrace_offset = [0, '900 s']",
                      "time_s,lat,lon,rate_mbps\n0,0,10,1\n1000,0,12,2\n", {{seed}})
            .endpoints[0];
    EXPECT_EQ(endpoint.up_trace.rate_bps.at(RunTime{}).end, RunTime{endpoint.track[1].time});
    EXPECT_GE(endpoint.track[1].time, 100s);
    ends.insert(endpoint.track[1].time);
  }
  EXPECT_EQ(ends.size(), 3U);
}

TEST(TraceFile, TimesMayBeDates) {
  for (const char* text :
       {"timestamp,loss\n2026-01-31 23:59:59,0\n2026-02-01 00:00:00.5,1\n",
        "Time (UTC),loss\n2026-01-01T10:00:00Z,0\n2026-01-01T11:00:01.500+01:00,1\n",
        "datetime;loss\n2026/01/01 10:00:00 UTC;0\n2026/01/01 04:30:01,5 -0530;1\n",
        "date,time,loss\n2025-12-31,23:59:59,0\n2026-01-01,00:00:00.5,1\n",
        "time,loss\n2026/01/01 11:59:59 AM,0\n2026/01/01 12:00:00.5 PM,1\n",
        "time,loss\n20260101T100000Z,0\n2026-01-01 11:00:01.5 +0100 UTC,1\n",
        "time,loss\n1767261600,0\n1767261601.5,1\n", "timestamp,loss\n1767261600000,0\n1767261601500,1\n"})
    EXPECT_NEAR(to_ns(endpoint_with(kHeldTrace, text).up_trace.loss.at(RunTime{}).end), 1.5e9, 256) << text;
  for (const std::string time :
       {"01/02/2026 10:00:00", "2026-02-30 10:00:00", "2026-01-01 13:00:00 PM", "10:00:00"})
    EXPECT_THAT(refusal_of([&] { traced("time,loss\n" + time + ",0\n"); }),
                HasSubstr(time + "\" is not a date"));
  EXPECT_THAT(refusal_of([] { traced("time,loss\n1200000000,0\n1200100000,1\n"); }),
              HasSubstr("as a Unix time"));
}

TEST(TraceFile, ARoundTripIsHalfEachWayUnlessADelayIsGiven) {
  const std::string text = "time_s,rate_mbps,RTT (ms)\n0,5,41\n";
  EXPECT_EQ(traced(text).up_trace.delay_ns.greatest(), 20.5e6);
  EXPECT_EQ(traced(text).down_trace.delay_ns.greatest(), 20.5e6);
  EXPECT_EQ(traced("time_s,rtt_ms,delay_ms\n0,41,15\n").up_trace.delay_ns.greatest(), 15e6);
  EXPECT_TRUE(scenario_with(kTraced, text, {{"format=2"}}).endpoints[0].up_trace.delay_ns.empty());
}

TEST(TraceFile, EndpointsShareOneFilesStepsButNotTheirOffsetsOrOwnRates) {
  const std::string second = "\n[[endpoints]]\nname = 'b'\n",
                    rates = "city = 'Rome'\ntrace = { up = 'f', down = 'f' }\n";
  const Scenario lines = scenario_with(rates + second + rates + "trace_offset = '2 ms'", "2\n2\n5\n10\n");
  const StepSeries &first = lines.endpoints[0].up_trace.rate_bps,
                   &shifted = lines.endpoints[1].up_trace.rate_bps;
  EXPECT_EQ(first.own_bytes(), 6 * 16 / 4);
  EXPECT_EQ(first.at(RunTime{}).value, 12e6);
  EXPECT_EQ(shifted.at(RunTime{}).value, 24e6);
  const Scenario table =
      scenario_with(kTraced + "up_rate = '7 Mbit/s'" + second + kTraced + "up_rate = '8 Mbit/s'", kLateCells);
  EXPECT_EQ(table.endpoints[1].up_trace.rate_bps.at(RunTime{}).value, 8e6);
}

TEST(TrackFile, LoggersAndFlightTrackersGiveTheSameTrack) {
  for (const char* text :
       {"time,lat,lon,altitude (ft)\n2026-01-01T10:00:00Z,48,9,0\n2026-01-01T10:01:00Z,48,9.25,10000\n",
        "Timestamp,UTC,Callsign,Position,Altitude\n1767261600,2026-01-01T10:00:00Z,A1,\"48,9\",0\n"
        "1767261600,2026-01-01T10:00:00Z,A1,\"48,9.001\",0\n1767261660,2026-01-01T10:01:00Z,A1,\"48,9.25\","
        "10000\n",
        "time,lat,lon,baroaltitude,geoaltitude\n1767261600,48,9,5,0\n1767261630,,,,\n1767261660,48,9.25,5,"
        "3048\n",
        R"(<gpx><metadata><time>2020-01-01T00:00:00Z</time></metadata><wpt lat="1" lon="1"/><trk>
              <trkseg><trkpt lon="9" lat="48"><time>2026-01-01T10:00:00Z</time></trkpt></trkseg><trkseg>
              <trkpt lat="48" lon="9.25"><ele>3048</ele><time>2026-01-01T10:01:00Z</time></trkpt></trkseg></trk></gpx>)",
        R"(<kml><Placemark><Point><coordinates>1,1</coordinates></Point></Placemark><Placemark><gx:Track>
              <when>2026-01-01T10:00:00Z</when><when>2026-01-01T10:00:30Z</when><when>2026-01-01T10:01:00Z</when>
              <gx:coord>9 48 0</gx:coord><gx:coord/><gx:coord>9.25  48 3048</gx:coord></gx:Track></Placemark></kml>)",
        R"(<kml><Placemark><TimeStamp><when>2026-01-01T10:00:00+00:00</when></TimeStamp>
              <Point><coordinates>9,48</coordinates></Point></Placemark>
              <Placemark><TimeStamp><when>2026-01-01T10:01:00+00:00</when></TimeStamp>
              <Point><coordinates>9.25, 48, 3048</coordinates></Point></Placemark>
              <Placemark><LineString><coordinates>9,48 9.25,48</coordinates></LineString></Placemark></kml>)"}) {
    const auto point = [](Nanos time, double lon, double altitude_m) {
      return testing::FieldsAre(time, testing::FieldsAre(48, lon), testing::DoubleEq(altitude_m));
    };
    EXPECT_THAT(endpoint_with(kTracked, text).track,
                testing::ElementsAre(point(0s, 9, 0), point(60s, 9.25, 3048)))
        << text;
  }
}

TEST(TrackFile, AMistakeIsNamedWithItsPoint) {
  const auto gpx = [](const char* lat, const char* time) {
    return fmt::format(R"(<gpx><trkpt lat="48" lon="9"><time>2026-01-01T10:00:00Z</time></trkpt>
                          <trkpt lat="{}" lon="9"><time>{}</time></trkpt></gpx>)",
                       lat, time);
  };
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"(<gpx><rtept lat="48" lon="9"/><rtept lat="49" lon="9"/></gpx>)", "point 1 has no time"},
      {gpx("48", "noon"), R"(point 2 has the time "noon")"},
      {gpx("48", "2026-01-01T09:00:00Z"), "point 2 is timed before"},
      {gpx("98", "2026-01-01T11:00:00Z"), R"(point 2 has the latitude "98")"},
      {gpx("49", "2026-01-01T10:00:00Z"), "point 2 is 111 km from"},
      {"<kml><Track><coord>9 48 0</coord></Track></kml>", "0 <when> and 1 <gx:coord>"},
      {"<kml><Placemark><coordinates>9,48 10,48</coordinates></Placemark></kml>", "no points with times"},
      {"time_s,lat,lon\n0,,\n", "no line has a place"},
      {"time_s,position,altitude\n0,\"48,9\",100\n", "needs a unit"}};
  for (const auto& each : cases)
    EXPECT_THAT(refusal_of([&] { endpoint_with(kTracked, each.first); }), HasSubstr(each.second));
}

TEST(TrackFile, AnEndpointStartsAtItsFirstRow) {
  const Endpoint endpoint =
      endpoint_with(R"(track = "f")", "time_s,lat,lon,altitude (km)\n0,50,350,\n60,51,-9,11\n");
  EXPECT_EQ(endpoint.place.lon_deg, -10);
  ASSERT_EQ(endpoint.track.size(), 2U);
  EXPECT_EQ(endpoint.track[1].time, 60s);
  EXPECT_EQ(endpoint.track[1].altitude_m, 11e3);
}

}  // namespace
}  // namespace skein
