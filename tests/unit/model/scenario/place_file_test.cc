#include "model/scenario/place_file.hh"

#include "model/scenario/migration.hh"
#include "model/scenario/support.hh"

namespace skein {
namespace {

using testing::HasSubstr;

std::string places_in(std::string_view text, const ColumnChoice& choice = {}) {
  std::string found;
  InputFile file{"p.csv", text};
  for (const auto& row : parse_places(file, choice)) {
    found += fmt::format("{} {} {};", row.place.lat_deg, row.place.lon_deg, row.weight);
  }
  return found;
}

TEST(PlaceFile, GivesTheCleanFilesResultHoweverItWasSaved) {
  for (const char* text : {"lat,lon,weight\n1.5,-2.25,3\n-90,180,0.5\n",
                           "\xef\xbb\xbflat,lon,weight\r\n1.5,-2.25,3\r\n-90,180,0.5",
                           "lat;lon;weight\n1,5;-2,25;3\n-90;180;0,5\n",
                           "Weight\tName\tlng\tLatitude (deg)\n3\ta\t-2.25\t1.5\n.5\tb\t180\t-90\n",
                           "Our users,,\n\nLAT, LON, WEIGHT\n\"1.5\", 357.75, 3\n,,\n\n-90,180,5e-1\n\n"}) {
    EXPECT_EQ(places_in(text), "1.5 -2.25 3;-90 180 0.5;") << text;
  }
  EXPECT_EQ(places_in("lat,lon\n1,2\n"), "1 2 1;");
}

TEST(PlaceFile, TakesOtherHeadingsAndFormats) {
  for (
      const char* text :
      {"id,latitude_degree,longitude_degree,pop\n0,1.5,-2.25,3\n", "Lat|Long|Population\n1.5|-2.25|3\n",
       "# lat lon weight\n1.5   -2.25 3\n", "lat (deg) lon [deg] weight\n1.5 -2.25 3\n",
       "[Sites]\nlat,lon,weight\n1.5\u00b0 N,2.25W,3\n", "lat,lon,weight\n1.5,\u22122.25,3\n#4,5,6\n",
       R"([{"Lat": 1.5, "lng": "-2.25", "weight": 3}])",
       R"({"updated": 1, "stations": [{"lat": 1.5, "lon": -2.25, "pop": 3}]})",
       R"({"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {"weight": 3, "LAT": 9},
            "geometry": {"type": "Point", "coordinates": [-2.25, 1.5, 100]}}]})",
       R"(<kml><Folder><Placemark><ExtendedData><Data name="pop"><value>3</value></Data></ExtendedData>
            <Point><coordinates> -2.25,1.5,0 </coordinates></Point></Placemark></Folder></kml>)"}) {
    EXPECT_EQ(places_in(text), "1.5 -2.25 3;") << text;
  }
}

TEST(PlaceFile, AListThatIsThereTwiceIsRefusedThoughEarlierFormatsTakeTheLast) {
  constexpr std::string_view kText =
      R"({"sites": [{"lat": 1, "lon": 2}, {"lat": 3, "lon": 4}], "sites": [{"lat": 5, "lon": 6}]})";
  EXPECT_THAT([&] { places_in(kText); }, testing::ThrowsMessage<InputError>(HasSubstr("is there twice")));
  InputFile file{"p.json", kText};
  file.waivers = waivers_of(3);
  const auto rows = parse_places(file, {});
  ASSERT_EQ(rows.size(), 1U);
  EXPECT_EQ(rows.front().place.lat_deg, 5);
}

// A cost that grew as the square would pass the test's time limit.
TEST(PlaceFile, ManyObjectsOutsideTheListTakeLittleTime) {
  std::string text = R"({"sites": [{"lat": 1, "lon": 2}], "notes": {"": {})";
  for (int note = 0; note < 400'000; ++note) text += fmt::format(R"(, "{}": {{}})", note);
  EXPECT_EQ(places_in(text + "}}"), "1 2 1;");
}

TEST(PlaceFile, AnEntrysPlaceMayBeNestedOrStandBesideOtherCoordinates) {
  for (const char* text :
       {R"([{"weight": 3, "coordinates": {"lat": 48, "lon": 9}}])",
        R"([{"weight": 3, "location": {"latitude": 48, "lng": 9}}])",
        R"([{"weight": 3, "lat": 48, "lon": 9, "type": "dish", "coordinates": "48 N 9 E"}])"})
    EXPECT_EQ(places_in(text), "48 9 3;") << text;
}

TEST(PlaceFile, AFileWithNoUsablePointIsRefusedForItsTrueCause) {
  const auto refusal = [](const std::string& text) { return refusal_of([&] { places_in(text); }); };
  const auto in_crs = [](const std::string& name, const std::string& point) {
    return R"({"crs": {"properties": {"name": ")" + name + R"("}}, "type": "Point", "coordinates": )" +
           point + "}";
  };
  EXPECT_THAT(refusal(in_crs("EPSG:25832", "[500000, 5300000]")), HasSubstr(R"(crs is "EPSG:25832")"));
  EXPECT_EQ(places_in(in_crs("EPSG:4258", "[9, 48]")), "48 9 1;");
  EXPECT_THAT(refusal(R"({"type": "MultiPoint", "coordinates": [[9, 48], [1, 50]]})"),
              HasSubstr("MultiPoint"));
  EXPECT_THAT(refusal(R"([{"coordinates": [48, 9]}])"), HasSubstr("which is the latitude"));
  EXPECT_THAT(refusal("<kml><Placemark><coordinates>1,2 3,4</coordinates></Placemark></kml>"),
              HasSubstr("is a line"));
}

TEST(PlaceFile, ReadsThousandsWhereTheyCannotBeDecimals) {
  for (const char* text : {"lat,lon,pop\n1.5,2,\"3,600\"\n", "lat;lon;pop\n1,5;2;3.600\n",
                           "lat;lon;pop\n1,5;2;3\u00a0600\n", "lat,lon,pop\n1.5,2,\"3,600.0\"\n"})
    EXPECT_EQ(places_in(text), "1.5 2 3600;") << text;
  EXPECT_EQ(places_in("lat,lon,pop\n1,2,\"35,676,000\"\n"), "1 2 35676000;");
  EXPECT_EQ(places_in("lat,lon,pop\n1,2,3.600\n"), "1 2 3.6;");
  EXPECT_EQ(places_in("lat;lon;pop\n1;2;3,600\n1,5;2;1\n"), "1 2 3.6;1.5 2 1;");
  EXPECT_EQ(places_in("lat;lon\n52,060;13,400\n"), "52.06 13.4 1;");
}

Scenario load_gateways(const std::string& text, const std::string& columns = "") {
  const LoadedScenario loaded =
      resolve_bundle({{"scenario.toml", kOneShell + "[[gateways]]\nfile = 'g'\n" + columns}, {"g", text}});
  EXPECT_EQ(fingerprint(load_bundle(loaded.bundle)), fingerprint(loaded.scenario));
  return loaded.scenario;
}

std::string gateways_in(const std::string& text, const std::string& columns = "") {
  std::string found;
  for (const Gateway& each : load_gateways(text, columns).gateways)
    found += fmt::format("{} {} {};", each.name, each.place.lat_deg, each.place.lon_deg);
  return found;
}

TEST(PlaceFile, GatewaysAreNamedByTheBestColumnOrNumbered) {
  EXPECT_EQ(gateways_in("id,Location,lat,lon\n7,\"A, B\",1,2\n"), "A, B 1 2;");
  EXPECT_EQ(gateways_in("type,id,lat,lon\nGW,7,1,2\n"), "7 1 2;");
  EXPECT_EQ(gateways_in("lat,lon\n1,2\n3,4\n"), "gateway0 1 2;gateway1 3 4;");
  EXPECT_EQ(gateways_in("name,lat,lon\n\"#1\",1,2\n#2,3,4\n"), "#1 1 2;");
  EXPECT_EQ(gateways_in("<kml><Placemark><name>A &amp; B</name><Point><coordinates>2,1</coordinates></Point>"
                        "</Placemark><Folder><name>C</name></Folder></kml>"),
            "A & B 1 2;");
}

TEST(PlaceFile, ColumnsSayWhichIsWhich) {
  const std::string positions = "columns = { name = 2, lat = 3, lon = 4 }";
  for (const char* text : {"0,A,1.5,2,0\n1,B,3,4,0\n", "id,n,y,x,z\n0,A,1.5,2,0\n#9,C,5,6,0\n1,B,3,4,0",
                           "0;A;1,5;2;0\n1;B;3;4;0\n", "0 A 1.5  2 0\n1 B 3 4 0\n"})
    EXPECT_EQ(gateways_in(text, positions), "A 1.5 2;B 3 4;") << text;
  EXPECT_EQ(gateways_in("1,5;2,5\n", "columns = { lat = 1, lon = 2 }"), "gateway0 1.5 2.5;");
  EXPECT_EQ(gateways_in("name,X,Y\nA,2,1\n", "columns = { lat = 'y', lon = 'x' }"), "A 1 2;");
  EXPECT_EQ(gateways_in("name,lat,lon\nA,1,2\nA,3,4\n", "columns.name = ''"), "gateway0 1 2;gateway1 3 4;");
  EXPECT_EQ(places_in("lat,lon,pop (2020),pop (2025)\n1,2,3,4\n", {{"weight", "pop (2025)"}}), "1 2 4;");
  EXPECT_EQ(places_in("lat,lon,pop\n1,2,Frankfurt\n", {{"weight", ""}}), "1 2 1;");

  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"columns = { lat = 1, lon = 'x' }", "only headings, or only positions"},
      {"columns = { lat = 2, lon = 2 }", "given twice"},
      {"columns = { lat = 0, lon = 1 }", "from 1 to"},
      {"columns = { lat = 8, lon = 9 }", "no row has numbers in those columns"},
      {"columns.lat = ''", "a place needs this"},
      {"columns.name = 'site'", "no header row names site"},
      {"columns.weight = 'w'", "unknown key"}};
  for (const auto& mistake : mistakes)
    EXPECT_THAT(refusal_of([&] { load_gateways("name,lat,lon\nA,1,2\n", mistake.first); }),
                HasSubstr(mistake.second));
}

TEST(PlaceFile, WarnsOfWhatItDoesNotUse) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"name,lat,lon\nA,1,2\n# closed\n#B,3,4\n", "g: rows that start with # are left out (line 4)"},
      {"nmae,lat,lon\nA,1,2\n", R"(nothing reads the column "nmae"; no column gives the name)"},
      {R"([{"lat": 1, "lon": 2, "census": {"population": 3}}])", R"(nothing reads the column "census")"},
      {"name,lat,lon,antennas,height\nA,1,2,4,0\n", R"(nothing reads the column "antennas";)"},
      {R"({"features": [{"geometry": {"type": "Point", "coordinates": [1, 2]}}, {"geometry": null}]})",
       "not single points are left out (2)"},
      {"<kml><NetworkLink><Link><href>more.kml</href></Link></NetworkLink>"
       "<Placemark><Point><coordinates>2,1</coordinates></Point></Placemark></kml>",
       R"(links to are left out ("more.kml"))"},
      {R"({"properties": {"lat": 2, "lon": -1}, "geometry": {"type": "Point", "coordinates": [1, 2]}})",
       "properties give another place (1)"}};
  for (const auto& [text, warning] : cases)
    EXPECT_THAT(load_gateways(text).warnings, testing::ElementsAre(HasSubstr(warning)));
  EXPECT_THAT(load_gateways("id,name,country,lat,lon,elevation_m\n# Europe, 2026\n1,A,DE,1,2,0.0\n").warnings,
              testing::IsEmpty());
  EXPECT_THAT(load_gateways("name,lat,lon,antennas\nA,1,2,4\n", "columns.name = 'name'").warnings,
              testing::IsEmpty());
  EXPECT_THAT(load_gateways(R"({"properties": {"lat": 2.01, "lon": 359},
                                "geometry": {"type": "Point", "coordinates": [-1, 2]}})")
                  .warnings,
              testing::IsEmpty());

  InputFile misspelt{"p.csv", "lat,lon,wieght\n1,2,3\n"};
  parse_places(misspelt);
  EXPECT_THAT(misspelt.warnings, testing::ElementsAre(HasSubstr("\"wieght\"; no column gives the weight")));
}

TEST(PlaceFile, HemispheresMayHaveColumnsOfTheirOwn) {
  for (const char* text : {"name,lat,N/S,lon,E/W\nS,33.5,S,70.25,W\n",
                           R"([{"name": "S", "lat": 33.5, "latRef": "S", "lon": 70.25, "lonRef": "W"}])"}) {
    EXPECT_EQ(gateways_in(text), "S -33.5 -70.25;") << text;
    EXPECT_THAT(load_gateways(text).warnings, testing::IsEmpty()) << text;
  }
  EXPECT_EQ(gateways_in("A,33.5,S,70.25,W\n", "columns = { name = 1, lat = 2, lon = 4 }"), "A -33.5 -70.25;");
  EXPECT_EQ(gateways_in("name,lat,lon,hemisphere\nA,-33.5,-70.25,Southern\n"), "A -33.5 -70.25;");
  EXPECT_EQ(places_in("lat (south negative),lon (east/west)\n1,2\n"), "1 2 1;");
}

TEST(PlaceFile, CodesOfCountriesAndRegionsAreNoHemispheres) {
  for (const char* heading : {"country", "State", "region_code", "cc", "zone"}) {
    for (const char* code : {"SE", "SW", "NE", "NW", "S", "W"}) {
      const std::string text =
          fmt::format("name,{},lat,lon\nA,{},41.5,-95.5\nB,{},67.5,20.5\n", heading, code, code);
      EXPECT_EQ(gateways_in(text), "A 41.5 -95.5;B 67.5 20.5;") << text;
      EXPECT_THAT(load_gateways(text).warnings, testing::Not(testing::Contains(HasSubstr("hemisphere"))))
          << text;
    }
  }
  EXPECT_EQ(gateways_in("name,region,zone,lat,lon\nA,South,West,50,5\n"), "A 50 5;");
  EXPECT_EQ(gateways_in("name,a,b,lat,lon\nA,SE,E,50,5\n"), "A 50 5;");
  EXPECT_THAT(load_gateways("name,x,lat,lon\nA,SW,50,5\n").warnings,
              testing::Contains(HasSubstr("is not taken for a hemisphere")));
  EXPECT_EQ(gateways_in("name,quadrant,lat,lon\nA,SW,50,5\n"), "A -50 -5;");
}

TEST(PlaceFile, APlaceholderAtZeroZeroIsNoPlace) {
  const std::string text = "name,lat,lon\nA,50.1,8.7\n,0,0\n";
  EXPECT_EQ(gateways_in(text), "A 50.1 8.7;");
  EXPECT_EQ(gateways_in(text, "columns.name = ''"), "gateway0 50.1 8.7;");
  EXPECT_EQ(places_in(text), "50.1 8.7 1;");
  InputFile stored{"p.csv", text, waivers_of(3)};
  EXPECT_EQ(parse_places(stored).size(), 2U);
  EXPECT_THAT(stored.warnings, testing::Contains(HasSubstr("still count")));
  EXPECT_THAT(load_gateways(text).warnings, testing::ElementsAre(HasSubstr("left out (line 3)")));
  EXPECT_EQ(places_in("lat,lon\n0,0\n10,20\n"), "0 0 1;10 20 1;");
  EXPECT_EQ(places_in("lat,lon\n0,0\n0,0.5\n"), "0 0 1;0 0.5 1;");
}

TEST(PlaceFile, WhatFormat4RefusesFormat3StillOpens) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"lat,lon\n50.1,8.7\n0,0\n", "what has no place (line 3)"},
      {R"([{"lat": 0, "lon": 0}, {"lat": 50.1, "lon": 8.7}])", "what has no place (entry 1)"},
      {"lat,lon\n1,\u22122 W\n", "both a minus and a hemisphere"},
      {"lat,lon (positive west)\n1,2\n", "not in degrees north or east"},
      {"lat (DD.MMSS dms),lon\n1,2\n", "not in degrees north or east"},
      {"city,lat,lon\nA,1,2\nSubtotal,1,2\nB,4,5\n", "line 3 is a total"}};
  for (const auto& each : cases) {
    EXPECT_THAT(refusal_of([&] { places_in(each.first); }), HasSubstr(each.second));
    InputFile stored{"p.csv", each.first, waivers_of(3)};
    EXPECT_FALSE(parse_places(stored).empty());
    EXPECT_THAT(stored.warnings, testing::Contains(HasSubstr(each.second)));
  }
}

TEST(PlaceFile, NamesTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "p.csv:1: no header row"},
      {"1,2\n3,4\n", "p.csv:1: no header row"},
      {"lat,lon\n", "lists no places"},
      {"lat,lon\n1,2\n139.7,35.6\n", "p.csv:3: lat is 139.7"},
      {"lat,lon\n1,5,2,5\n", "p.csv:2: this row has 4 values"},
      {"lat,lon,weight\n1.5,2,\"1,23\"\n", "thousands separators"},
      {"lat,lon,weight\n1,2,\"3,600\"\n", "weight is \"3,600\" on line 2, which could be 3600 or 3.600"},
      {"lat;lon;pop\n1;2;3.600\n", "pop is \"3.600\" on line 2"},
      {"lat (rad),lon (rad)\n1,2\n", "not in degrees north or east"},
      {"lat,lon (deg W)\n1,2\n", "not in degrees north or east"},
      {"lat,lon\n-1 S,2\n", "lat is \"-1 S\""},
      {"Sites\nid,breite,lon\n1,2,3\n", R"(names lat; line 2 has "id", "breite", "lon")"},
      {"0,North,52.06,9.33,0\n", "columns = { lat = 3, lon = 4 }"},
      {"PK\3\4....", "workbook"},
      {"<html><p>Not found</p></html>", "this is XML with no points"},
      {R"([{"y": 1, "x": 2}])", R"(no entry has lat; the keys are "x", "y")"},
      {R"({"a": [{"lat": 1, "lon": 2}], "b": [{}]})", R"(the lists "a", "b")"},
      {R"([{"lat": 1, "lon": 2}, {"lat": 1}])", "p.csv: entry 2: lon is"},
      {R"({"type": "Point", "coordinates": [null, 2]})", "entry 1: lon is \"null\""},
      {R"({"properties": {"lat": 1, "lng": 2}, "geometry": {"type": "Point", "coordinates": [1, 2]}})",
       "coordinates have the latitude first"},
      {"<kml><Placemark><MultiGeometry><Point><coordinates>2,1</coordinates></Point>"
       "<Point><coordinates>4,3</coordinates></Point></MultiGeometry></Placemark></kml>",
       "entry 1 has 2 points"},
      {"city,lat,lon,pop\nA,1,2,3\nB,4,5,6\nTotal,5,7,9\n,,,\n", "line 4 is a total"},
      {"lat,lon,pop\n1,2,3\n#N/A,#N/A,6\n", "line 3 starts with a spreadsheet's error"},
      {"lat,lon,weight\n1,2,-99\n", "p.csv:2: weight is -99"},
      {"lat,lon,weight\n1,2,0\n", "every weight is 0"}};
  for (const auto& mistake : cases) {
    EXPECT_THAT(refusal_of([&] { places_in(mistake.first); }), HasSubstr(mistake.second));
  }
}

TEST(PlaceFile, GatewayNamesAreUniqueUtf8) {
  const auto refusal = [](const std::string& rows) {
    return refusal_of([&] {
      load_bundle({{"scenario.toml", kOneShell + "gateways = [{ file = 'g.csv' }]"},
                   {"g.csv", "name,lat,lon\n" + rows}});
    });
  };
  EXPECT_THAT(refusal("a,1,2\na,3,4\n"),
              HasSubstr("g.csv:3: the name \"a\" is taken by the gateway at g.csv:2"));
  EXPECT_THAT(refusal("M\xfcnchen,1,2\n"), HasSubstr("save the file as UTF-8"));
}

}  // namespace
}  // namespace skein
