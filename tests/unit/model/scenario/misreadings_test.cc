// Files that could be read as something other than what they mean.
#include "model/scenario/changes.hh"
#include "model/scenario/followed_file.hh"
#include "model/scenario/layers.hh"
#include "model/scenario/migration.hh"
#include "model/scenario/place_file.hh"

namespace skein {
namespace {

using testing::Contains;
using testing::HasSubstr;

std::string weighted(std::string_view text, const ColumnChoice& choice = {}, int format = kScenarioFormat) {
  InputFile file{"f", text, waivers_of(format)};
  std::string found;
  for (const WeightedPlace& row : parse_places(file, choice))
    found += fmt::format("{} {} {};", row.place.lat_deg, row.place.lon_deg, row.weight);
  return found;
}

void expect_refused_unless_stored(std::string_view text, const char* why, const ColumnChoice& choice = {}) {
  SCOPED_TRACE(text);
  EXPECT_THAT(refusal_of([&] { weighted(text, choice); }), HasSubstr(why));
  InputFile stored{"f", text, waivers_of(3)};
  parse_places(stored, choice);
  EXPECT_THAT(stored.warnings, Contains(HasSubstr(why)));
}

TEST(Misreading, ALastRowThatEndsInAValueThatIsReadMayBeCutShort) {
  expect_refused_unless_stored("lat,lon,country\n48,9,DE\n47.6,-1", "cut short");
  EXPECT_EQ(weighted("lat,lon,country\n48,9,DE\n47.6,-1\n"), "48 9 1;47.6 -1 1;");
  EXPECT_EQ(weighted("lat,lon,country,note\n48,9,DE,x\n47.6,-1,U"), "48 9 1;47.6 -1 1;");
  EXPECT_EQ(weighted("lat,lon\n47.6,-1"), "47.6 -1 1;");
}

TEST(Misreading, MinutesInColumnsOfTheirOwnAreNotDropped) {
  const ColumnChoice by_position{{"lat", size_t{1}}, {"lon", size_t{4}}};
  expect_refused_unless_stored("Latitude,,,,Longitude,,,\n47,36,0,N,122,21,0,W\n", "minutes");
  expect_refused_unless_stored("lat_deg,lon_deg,lat_min,lon_min\n47,8,36.5,21\n", "minutes");
  expect_refused_unless_stored("47,36,N,8,21,E\n", "minutes", by_position);
  expect_refused_unless_stored(R"([{"latDeg": 47, "latMinutes": 36, "lonDeg": 8, "lonMinutes": 2}])",
                               "minutes");
  EXPECT_THAT(refusal_of([] { endpoint_with(kTracked, "time_s,lat,m,lon,m2\n0,47,36.2,8,21.5\n"); }),
              HasSubstr("minutes"));
  EXPECT_EQ(weighted("lat,lon,lat_min,lat_max\n47.5,8.5,47,48\n"), "47.5 8.5 1;");
  EXPECT_EQ(weighted("lat,lon,latency_min\n47,8,20\n"), "47 8 1;");
  EXPECT_EQ(weighted("lat_s,lon_s\n47,8\n", {{"lat", "lat_s"}, {"lon", "lon_s"}}), "47 8 1;");
  EXPECT_EQ(weighted("lat,lon,antennas\n47,8,4\n"), "47 8 1;");
}

TEST(Misreading, AHeadingThatSaysWestIsHeeded) {
  const char* const why = "not in degrees north or east";
  expect_refused_unless_stored("lat (decimal degrees N),lon (decimal degrees W)\n47.6,122.35\n", why);
  for (const char* heading : {"Longitude W", "lonW", "W_long", "lon °W"})
    expect_refused_unless_stored(fmt::format("lat,{}\n1,2\n", heading), why, {{"lon", heading}});
  expect_refused_unless_stored("Lat S,lon\n1,2\n", why, {{"lat", "Lat S"}});
  const ColumnChoice by_position{{"lat", size_t{1}}, {"lon", size_t{2}}};
  for (const char* header : {"lat (rad),lon (rad)", "# lat,lon W"})
    expect_refused_unless_stored(fmt::format("{}\n0.8,2.1\n", header), why, by_position);
  for (const char* header :
       {"lat (N/S),lon (E/W)", "lat (S neg),lon (W neg)", "lat,lon (WGS)", "Sites in the west"})
    EXPECT_EQ(weighted(fmt::format("{}\n1,2\n", header), by_position), "1 2 1;") << header;
}

TEST(Misreading, OneOddCellHidesNoHemispheres) {
  EXPECT_THAT(refusal_of([] { weighted("lat,,lon,\n33.5,S,70.5,W\n1.5,n/a,2.5,n/a\n"); }),
              HasSubstr(R"(f:3: "n/a")"));
}

TEST(Misreading, KmlValuesAreWholeAndMayHaveANamespace) {
  const std::string_view text = R"(<kml xmlns:my="urn:example"><Placemark><name>Gate <![CDATA[A & B]]></name>
    <ExtendedData><my:weight>9<!-- x -->9</my:weight></ExtendedData>
    <Point><coordinates>7,47</coordinates></Point></Placemark></kml>)";
  EXPECT_EQ(weighted(text), "47 7 99;");
  EXPECT_EQ(weighted(text, {}, 3), "47 7 1;");
  InputFile file{"f", text}, stored{"f", text, waivers_of(3)};
  EXPECT_EQ(parse_gateways(file).at(0).gateway.name, "Gate A & B");
  EXPECT_EQ(parse_gateways(stored).at(0).gateway.name, "Gate");
  EXPECT_THAT(stored.warnings, Contains(HasSubstr("set format = 12")));
}

TEST(Misreading, AWeightWithinAnObjectMustBeChosenOrDeclined) {
  const std::string_view text = R"([{"lat": 1, "lon": 2, "tags": {"population": "90000"}}])";
  expect_refused_unless_stored(text, R"(weight = "tags.population")");
  EXPECT_EQ(weighted(text, {{"weight", "tags.population"}}), "1 2 90000;");
  EXPECT_EQ(weighted(text, {{"weight", ""}}), "1 2 1;");
  EXPECT_EQ(weighted(R"([{"lat": 1, "lon": 2, "pop": 3, "country": {"population": 9}}])"), "1 2 3;");
}

TEST(Misreading, TextInOtherCellsDoesNotSettleAPointBetweenSemicolons) {
  for (const char* text : {"Timestamp;Callsign;Position;Altitude\n1772359200;A;48.2,9.3;36.000\n",
                           "time_s;lat;lon;altitude_ft\n0;48.2;9.3;975\n600;48.2;9.3;12.500\n"}) {
    EXPECT_THAT(refusal_of([&] { endpoint_with(kTracked, text); }), HasSubstr("which could be")) << text;
    EXPECT_THAT(scenario_with(kTracked, text, {.sets = {"format=3"}}).warnings,
                Contains(HasSubstr("which could be")));
  }
  EXPECT_EQ(endpoint_with(kTracked, "time_s;lat;lon;altitude_m\n0;48.2;9.3;36.125\n").track[0].altitude_m,
            36.125);
}

TEST(Misreading, AFixThatIsRepeatedIsNoStop) {
  const char* const text =
      "time,lat,lon,lastposupdate\n1767225600,48,9,1767225599.8\n1767225605,48,9,1767225599.8\n"
      "1767225610,48.02,9,1767225609.9\n1767225615,48.02,9,1767225614.9\n";
  const std::vector<Waypoint> track = endpoint_with(kHeldTrack, text).track;
  ASSERT_EQ(track.size(), 3U);
  EXPECT_EQ(track[1].place.lat_deg, 48.02);
  const Scenario stored = scenario_with(kHeldTrack, text, {.sets = {"format=3"}});
  EXPECT_EQ(stored.endpoints[0].track.size(), 4U);
  EXPECT_THAT(stored.warnings, Contains(HasSubstr("set format = 12")));
}

TEST(Misreading, ATableThatIsSetLiesOverThePresetsAsOneInTheFileDoes) {
  const std::string presets = "presets = ['iridium', 'starlink']\n";
  for (const std::string table :
       {"handover = { during_outage = 'drop' }", "terminal = { up_rate = '3 Mbit/s' }",
        "terminal = { queue = '9 ms', up_queue = '7 ms' }"}) {
    EXPECT_EQ(fingerprint(scenario_from_toml(presets, {.sets = {table}})),
              fingerprint(scenario_from_toml(presets + table)))
        << table;
  }
  EXPECT_EQ(fingerprint(scenario_from_toml(presets, {.sets = {"shells.iridium={altitude='800 km'}"}})),
            fingerprint(scenario_from_toml(presets, {.sets = {"shells.iridium.altitude=800km"}})));
}

TEST(Misreading, WhatIsVariedLiesOverWhatIsSet) {
  const auto with = [](const Overrides& overrides) {
    return fingerprint(scenario_from_toml("presets = ['iridium']", overrides));
  };
  EXPECT_EQ(with({.sets = {"terminal.up_queue=50ms"}, .varied = {"terminal.queue=9ms"}}),
            with({.sets = {"terminal.queue=9ms"}}));
  EXPECT_EQ(with({.sets = {"terminal.queue=9ms"}, .varied = {"terminal.up_queue=50ms"}}),
            with({.sets = {"terminal.up_queue=50ms", "terminal.queue=9ms"}}));
}

TEST(Misreading, WhatIsVariedKeepsTheBurstOrMaximumThatIsSet) {
  for (const auto& [set, varied] : {std::pair{"terminal.loss_burst=100ms", "terminal.loss=1%"},
                                    {"handover.outage_max=100ms", "handover.outage=9ms"}}) {
    EXPECT_EQ(stack_layers("", "f", {set}, {varied}), stack_layers("", "f", {set, varied}));
    EXPECT_NE(stack_layers("", "f", {set}, {varied}), stack_layers("", "f", {varied}));
  }
  EXPECT_EQ(stack_layers("", "f", {"terminal.up_loss_burst=50ms"}, {"terminal.loss_burst=100ms"}),
            stack_layers("", "f", {"terminal.loss_burst=100ms"}));
}

TEST(Misreading, AVariableIsNoAlternativeToAnother) {
  const auto with = [](int value, const std::vector<std::string>& sets) {
    return stack_layers(fmt::format("variables = {{ size = {0}, sizes = 2 }}\n"
                                    "apps = [{{ env = {{ loss = {0}, up_loss = 2 }} }}]",
                                    value),
                        "f", sets);
  };
  EXPECT_EQ(with(1, {"variables.size=7", "apps.0.env.loss=7"}), with(7, {}));
  EXPECT_EQ(with(1, {"variables={size=7}", "apps.0={env={loss=7}}"}), with(7, {}));
  EXPECT_EQ(stack_layers("endpoints = [{ name = 'env', up_loss = 2 }]", "f", {"endpoints.env.loss=7"}),
            stack_layers("endpoints = [{ name = 'env', loss = 7 }]", "f", {}));
}

TEST(Misreading, ANumberThatNamesOneEntryAndCountsAnotherIsRefused) {
  const auto moved = [](const std::string& entry) {
    const Scenario scenario = scenario_from_toml(
        "presets = ['iridium']\n"
        "gateways = [{ name = '1', lat = 0, lon = 5 }, { name = '2', lat = 0, lon = 6 }]",
        {.sets = {"gateways." + entry + ".lat=9"}});
    return std::ranges::find(scenario.gateways, 9, [](const auto& each) { return each.place.lat_deg; })->name;
  };
  EXPECT_EQ(moved("0"), "1");
  EXPECT_EQ(moved("2"), "2");
  EXPECT_THAT(refusal_of([&] { moved("1"); }), HasSubstr("is both the name"));
}

TEST(Misreading, APointBetweenTabsMayGroupThousands) {
  const char* const text = "lat\tlon\tweight\n1\t2\t36.000\n3\t4\t975\n";
  expect_refused_unless_stored(text, "which could be");
  EXPECT_EQ(weighted(text, {}, 4), "1 2 36;3 4 975;");
  EXPECT_THAT(weighted("lat\tlon\tweight\n1\t2\t36.000\n3\t4\t0\n"), HasSubstr("1 2 36;"));
  const char* const track = "time_s\tlat\tlon\taltitude_m\n0\t48\t9\t36.500\n600\t48\t9\t-1\n";
  EXPECT_EQ(endpoint_with(kTracked, track).track[0].altitude_m, 36.5);
  EXPECT_EQ(weighted("lat\tlon\tweight\n1\t2\t36.000\n3\t4\t9.750\n"), "1 2 36;3 4 9.75;");
  EXPECT_EQ(weighted("lat\tlon\tweight\n1\t2\t36.000\n3\t4\t975\n5\t6\t0.5\n"), "1 2 36;3 4 975;5 6 0.5;");
}

TEST(Misreading, ATrackAndATraceOfOneDriveDoNotPartUnasked) {
  const auto load = [](std::vector<std::string> sets) {
    return resolve_bundle({{"scenario.toml",
                            "presets = ['iridium']\nendpoints = [{ name = 'a', track = 'f', track_end = "
                            "'hold', trace = 'g' }]"},
                           {"f", "time,lat,lon\n2026-01-31T10:00:00Z,40,1\n2026-01-31T10:09:00Z,40.1,1\n"},
                           {"g", "time,rate_mbps\n2026-01-31T10:00:00Z,5\n2026-01-31T10:09:00Z,6\n"}},
                          {.sets = std::move(sets)})
        .scenario;
  };
  EXPECT_THAT(refusal_of([&] { load({"time.dilation=10"}); }), HasSubstr("set time.dilation = 1"));
  EXPECT_THAT(load({"time.dilation=10", "format=3"}).warnings, Contains(HasSubstr("time.dilation")));
  EXPECT_THAT(load({"time.dilation=10", "endpoints.a.trace_offset=0s"}).warnings, testing::IsEmpty());
  EXPECT_THAT(load({"time.dilation=1"}).warnings, testing::IsEmpty());
}

TEST(Misreading, EmptyRowsAtALogsStartAreAHole) {
  const Endpoint endpoint =
      endpoint_with(kHeldTrace + "trace_holes = 'outage'", "time_s,rtt_ms\n0,\n1,\n2,40\n3,41\n4,42\n");
  const StepSeries& loss = endpoint.up_trace.loss;
  ASSERT_FALSE(loss.empty());
  EXPECT_EQ(loss.at(RunTime{std::chrono::milliseconds{1999}}).value, 1);
  EXPECT_LT(loss.at(RunTime{std::chrono::seconds{2}}).value, 1);
}

std::string refusal_of_request(std::vector<std::string> keys) {
  const ChangeReader reader{
      load_with_shell("endpoints = [{ name = 'a', city = 'Rome' }, { name = 'b', city = 'Oslo' }]")};
  return refusal_of([&] { reader.read({"a test", keys}, RunTime{std::chrono::seconds{1}}, {}); });
}

TEST(Misreading, AnEventDropsNoKey) {
  EXPECT_THAT(refusal_of_request({"node=a", "node=b", "down=true"}), HasSubstr(R"("node" is given twice)"));
  EXPECT_THAT(refusal_of_request({"node=a", "loss=1%", " loss =2%"}), HasSubstr(R"("loss" is given twice)"));
  EXPECT_EQ(refusal_of_request({"node=a", "loss=1%", "delay=2ms"}), "nothing was refused");
}

TEST(Misreading, AnEventsTimeIsNeverTakenForOneFromNow) {
  for (const char* time : {"at=+40s", "until=+40s", "at=' +40 s'"})
    EXPECT_THAT(refusal_of_request({"node=a", "down=true", time}), HasSubstr("from the run's start")) << time;
  EXPECT_EQ(refusal_of_request({"node=a", "down=true", "at=40s", "for=+2s"}), "nothing was refused");
}

TEST(Misreading, ASlipInAnEventsSubjectIsNotBlamedOnItsKey) {
  EXPECT_THAT(refusal_of_request({"node=aa", "loss=1%"}), HasSubstr(R"(no endpoint is named "aa")"));
}

}  // namespace
}  // namespace skein
