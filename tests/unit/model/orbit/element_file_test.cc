#include "model/orbit/element_file.hh"

#include <regex>

#include "base/random.hh"
#include "model/orbit/sky.hh"

namespace skein {
namespace {

// Object 6251 of the SGP4 verification cases, in each format.
const std::string kOne = "1 06251U 62025E   06176.82412014  .00008885  00000-0  12808-3 0  3985\n";
const std::string kTwo = "2 06251  58.0579  54.0425 0030035 139.1568 221.1854 15.56387291  6774\n";
const std::string kTle = "DELTA 1 DEB\n" + kOne + kTwo;
const std::string kCsv =
    "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,"
    "NORAD_CAT_ID,BSTAR\n"
    "DELTA 1 "
    "DEB,2006-06-25T19:46:43.980096,15.56387291,.0030035,58.0579,54.0425,139.1568,221.1854,6251,.12808E-3\n";
const std::string kJson = R"([{"OBJECT_NAME":"DELTA 1 DEB","EPOCH":"2006-06-25T19:46:43.980096Z",
  "MEAN_MOTION":15.56387291,"ECCENTRICITY":"0.0030035","INCLINATION":58.0579,"RA_OF_ASC_NODE":54.0425,
  "ARG_OF_PERICENTER":139.1568,"MEAN_ANOMALY":221.1854,"NORAD_CAT_ID":6251,"BSTAR":0.00012808}])";

const std::string kXml = R"(<?xml version="1.0"?>
<ndm><omm><body><segment><metadata><OBJECT_NAME>DELTA 1 DEB</OBJECT_NAME></metadata><data><meanElements>
<EPOCH>2006-06-25T19:46:43.980096</EPOCH><MEAN_MOTION units="rev/day">15.56387291</MEAN_MOTION>
<ECCENTRICITY>.0030035</ECCENTRICITY><INCLINATION>58.0579</INCLINATION><RA_OF_ASC_NODE>54.0425</RA_OF_ASC_NODE>
<ARG_OF_PERICENTER>139.1568</ARG_OF_PERICENTER><MEAN_ANOMALY>221.1854</MEAN_ANOMALY></meanElements>
<tleParameters><NORAD_CAT_ID>6251</NORAD_CAT_ID><BSTAR>.12808E-3</BSTAR></tleParameters></data></segment>
</body></omm></ndm>)";
const std::string kKvn = R"(CCSDS_OMM_VERS = 2.0
COMMENT a = b
OBJECT_NAME    = DELTA 1 DEB
EPOCH          = 2006-06-25T19:46:43.980096
MEAN_MOTION    = 15.56387291 [rev/day]
ECCENTRICITY   = .0030035
INCLINATION    = 58.0579 [deg]
RA_OF_ASC_NODE = 54.0425
ARG_OF_PERICENTER = 139.1568
MEAN_ANOMALY   = 221.1854
NORAD_CAT_ID   = 6251
BSTAR          = .12808E-3
)";
const std::string kBulletin =
    "ELEMENTS OF THE WEEK\nTHE COLUMNS ARE:\n"
    "1 AAAAAU 00  0  0 BBBBB.BBBBBBBB  .CCCCCCCC  00000-0  00000-0 0  DDDZ\n"
    "2 AAAAA EEE.EEEE FFF.FFFF GGGGGGG HHH.HHHH III.IIII JJ.JJJJJJJJKKKKKZ\nTO ALL\n\n" +
    kTle + "/EX\n";

std::string with(const std::string& text, const char* pattern, const char* replacement) {
  return std::regex_replace(text, std::regex(pattern), replacement);
}

std::string without_checksums(const std::string& text) { return with(text, "\\d\n", "\n"); }

TEST(ElementFile, EveryFormGivesTheSameSet) {
  for (const std::string& text : {kTle,
                                  kCsv,
                                  kJson,
                                  kXml,
                                  with(kXml, "<(/?)(?=[a-zA-Z])", "<$1n:"),
                                  kKvn,
                                  kBulletin,
                                  kBulletin + "Bye\n",
                                  without_checksums(with(kTle, " 58.0579", "58.05790")),
                                  kCsv + "#" + kCsv.substr(kCsv.find('\n') + 1),
                                  "0 " + kTle,
                                  "\xEF\xBB\xBF" + kTle,
                                  "\xEF\xBB\xBF" + kJson,
                                  with(kTle, "\n", "   \r\n\r\n"),
                                  with(kTle, "\n", "\r"),
                                  "My satellites\n# comment\n" + kTle,
                                  without_checksums(kTle),
                                  with(kTle, " 06251", "  6251"),
                                  kTle.substr(0, kTle.size() - 1),
                                  with(with(kCsv, ",", ";"), "\\.(?!980096)", ","),
                                  "Title\n\n" + with(kCsv, ",", "\t"),
                                  with(kCsv, "T19", " 19"),
                                  with(kCsv, "BSTAR", "B_STAR"),
                                  with(kJson, "[\\[\\]]", "")}) {
    SCOPED_TRACE(text);
    const std::vector<ElementSet> sets = parse_elements(text, "f");
    ASSERT_EQ(sets.size(), 1);
    EXPECT_THAT(sets[0],
                testing::FieldsAre("DELTA 1 DEB", 6251, OrbitTime{Nanos{1'151'264'803'980'096'000}},
                                   15.56387291, 0.0030035, 58.0579, 54.0425, 139.1568, 221.1854, 0.00012808));
  }
}

TEST(ElementFile, EveryFormMayHoldSeveralSets) {
  for (const std::string& text : {kKvn + kKvn, kBulletin + kBulletin, with(kXml, "<omm>[^]*</omm>", "$&$&")})
    EXPECT_EQ(parse_elements(text, "f").size(), 2) << text;
}

TEST(ElementFile, ATinyDragTermMayTakeTheSignsColumnForItsExponent) {
  EXPECT_EQ(parse_elements(without_checksums(with(kTle, " 12808-3", "87000-10")), "f").at(0).bstar, 0.87e-10);
}

TEST(ElementFile, AnEpochMayGiveTheDayOfTheYear) {
  const auto epoch = [](const std::string& text) { return parse_elements(text, "f").at(0).epoch; };
  EXPECT_EQ(epoch(with(kCsv, "06-25T", "176T")), epoch(kCsv));
  EXPECT_THAT([&] { epoch(with(kCsv, "06-25T", "366T")); }, is_refused_with("f:2: EPOCH is"));
}

TEST(ElementFile, ElementsThatAreNotForSgp4AreRefused) {
  const auto json_with = [](const std::string& fields) { return "[{" + fields + "," + kJson.substr(2); };
  EXPECT_NO_THROW(parse_elements(json_with(R"("MEAN_ELEMENT_THEORY":"SGP/SGP4","TIME_SYSTEM":"UTC",
      "REF_FRAME":"TEME","CENTER_NAME":"Earth","EPHEMERIS_TYPE":0)"),
                                 "f"));
  const std::vector<std::pair<std::string, std::string>> cases{
      {without_checksums(with(kTle, "-3 0 ", "-3 4 ")), "f:2: the ephemeris type"},
      {with(with(kCsv, "BSTAR", "BSTAR,EPHEMERIS_TYPE"), "E-3", "E-3,4"), "f:2: EPHEMERIS_TYPE is"},
      {json_with(R"("MEAN_ELEMENT_THEORY":"DSST")"), "MEAN_ELEMENT_THEORY is"},
      {json_with(R"("TIME_SYSTEM":"TAI")"), "TIME_SYSTEM is"},
      {json_with(R"("REF_FRAME":"ITRF2014")"), "REF_FRAME is"},
      {json_with(R"("CENTER_NAME":"MOON")"), "CENTER_NAME is"}};
  for (const auto& each : cases)
    EXPECT_THAT([&] { parse_elements(each.first, "f"); }, is_refused_with(each.second));
}

TEST(ElementFile, ReadsLongCatalogueNumbers) {
  const auto number = [](const std::string& text) {
    return parse_elements(text, "f").at(0).catalogue_number;
  };
  EXPECT_EQ(number(without_checksums(with(kTle, "06251", "A0001"))), 100'001);
  EXPECT_EQ(number(without_checksums(with(kTle, "06251", "J0000"))), 180'000);
  EXPECT_EQ(number(without_checksums(with(kTle, "06251", "Z9999"))), 339'999);
  EXPECT_EQ(number(with(kCsv, "6251", "799501234")), 799'501'234);
  EXPECT_EQ(number(with(kJson, "6251", "799501234")), 799'501'234);
}

TEST(ElementFile, NamesAreOptionalAndMayLookLikeLines) {
  const std::vector<ElementSet> sets =
      parse_elements(kOne + kTwo + "1 KUNS\n" + kOne + kTwo + kOne + kTwo, "f");
  ASSERT_EQ(sets.size(), 3);
  EXPECT_EQ(sets[1].name, "1 KUNS");
  EXPECT_EQ(sets[2].name, "");
}

TEST(ElementFile, RefusalsNameThePlaceAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "f:1: the file holds no element sets"},
      {"[]", "f:1: the file holds no element sets"},
      {"<!DOCTYPE html>", "f:1: this is XML"},
      {kXml.substr(0, 200), "f:3: this is XML"},
      {with(kXml, "<metadata>", "$&<REF_FRAME>ITRF</REF_FRAME>"), "f: entry 1: REF_FRAME is"},
      {kKvn + "EPOCH = 1", "\"EPOCH\" is given twice"},
      {"No GP data found", "f:1: this is neither"},
      {std::string("\xFF\xFE"
                   "1\0",
                   4),
       "f:1: this is UTF-16"},
      {kTle + kOne, "f:4: the file ends before"},
      {kTle + "NEXT\n", "f:4: \"NEXT\" has no element lines"},
      {kTle + kTwo, "f:4: this line 2 has no line 1"},
      {kOne + kTle, "f:2: line 2 of a set should be here"},
      {with(kTle, " +", " "), "f:2: this line is cut short or its columns have moved"},
      {with(kTle, "58.0579", "58.0578"), "f:3: the checksum"},
      {with(kTle, "2 06251", "2 06215"), "f:3: this line 2 is for object 6215"},
      {with(kTle, "0030035", "0O30035"), "f:3: columns 27-33 should hold the eccentricity"},
      {with(kCsv, "58.0579", "258"), "f:2: the inclination of object 6251 is 258"},
      {with(kCsv, "06-25T19:46:43.980096", "06-25 19:46"), "f:2: EPOCH is"},
      {with(kCsv, "06-25", "02-30"), "f:2: EPOCH is"},
      {with(kCsv, "BSTAR", "DRAG"), "no header row names BSTAR"},
      {with(kJson, "BSTAR", "DRAG"), "f: entry 1: BSTAR is"},
      {with(kJson, "6251", "1e10"), "f: entry 1: NORAD_CAT_ID"},
      {with(kCsv, ",(BSTAR|.12808E-3)", ""), "no header row names BSTAR"},
      {with(kJson, ",.BSTAR.*8", ""), "f: entry 1: BSTAR"},
      {with(kXml, "<BSTAR.*BSTAR>", ""), "f: entry 1: BSTAR"},
      {with(kKvn, "BSTAR.*", ""), "f: entry 1: BSTAR"},
      {kJson.substr(0, 90), "line 2"}};
  for (const auto& each : cases)
    EXPECT_THAT([&] { parse_elements(each.first, "f"); }, is_refused_with(each.second));
}

void mutate(std::string& text, Random& random) {
  constexpr std::string_view kBytes = "0123456789 0123456789-+.eE,;\"[]{}:\n\r\tA\xFF";
  const size_t at = random.below(static_cast<uint32_t>(text.size()));
  const char byte = kBytes[random.below(kBytes.size())];
  const uint32_t kind = random.below(8);
  if (kind == 0) {
    text.insert(at, 1 + random.below(3), byte);
  } else if (kind == 1) {
    text.erase(at, 1 + random.below(5));
  } else {
    text[at] = byte;
  }
}

TEST(ElementFile, MutantsAreRefusedOrFly) {
  Random random(6);
  int flown = 0;
  for (const std::string& clean : {without_checksums(kTle + kTle), kCsv, kJson, kXml, kKvn}) {
    for (int turn = 0; turn < 4000; ++turn) {
      std::string text = clean;
      for (uint32_t edits = 1 + random.below(3); edits > 0; --edits) mutate(text, random);
      try {
        const ElementOrbits orbits{parse_elements(text, "f")};
        const OrbitTime start = median_epoch(orbits.objects);
        for (const Vec3 position : positions_at(sky_of({"s", orbits}, start), start + std::chrono::days{9})) {
          ASSERT_LT(distance(position, {}), 1e8) << text;
        }
        ++flown;
      } catch (const InputError& error) {
        ASSERT_THAT(error.what(), testing::AnyOf(testing::StartsWith("f:"), testing::StartsWith("shell")));
      }
    }
  }
  EXPECT_GT(flown, 500);
}

}  // namespace
}  // namespace skein
