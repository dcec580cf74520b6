#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zlib.h>

#include "base/errors.hh"
#include "base/files.hh"
#include "model/scenario/load.hh"
#include "support/scratch_folder.hh"
#include "tools/sweep/app_measures.hh"
#include "tools/sweep/comparison.hh"
#include "tools/sweep/measure_notes.hh"
#include "tools/sweep/pair_measures.hh"
#include "tools/sweep/run_figures.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Numbers = std::map<std::string, double>;

Numbers by_label(const Measurements& measurements) {
  Numbers numbers;
  for (const auto& [measure, value] : measurements)
    numbers[fmt::format("{}|{}|{}", measure.subject, measure.name, measure.unit)] = value;
  return numbers;
}

std::optional<double> mean_of(const AppMeasurements& found, const std::string& name) {
  for (const auto& [measure, value] : found.measurements) {
    if (measure.name == name) return value;
  }
  return std::nullopt;
}

class Measures : public testing::Test {
 protected:
  // `line` is the application's `measures`.
  AppMeasurements of_file(const std::string& name, std::string_view bytes, const std::string& line = "") {
    std::filesystem::remove_all(result_.path() / "apps");
    std::filesystem::create_directories(result_.path() / "apps/a");
    write_file(result_.path() / "apps/a.out", "printed 1\n");
    write_file(result_.path() / "apps/a" / name, bytes);
    if (line.empty()) return measure_apps(result_.path(), {});
    const Scenario scenario = scenario_from_toml(R"(
        shells = [{ name = "s", altitude = "1000 km", inclination = 60, planes = 4, per_plane = 4 }]
        endpoints = [{ name = "e", lat = 0, lon = 0 }]
        [[apps]]
        on = "e"
        command = "true"
        )" + line);
    return measure_apps(result_.path(), {{"a", scenario.apps.at(0).measures}});
  }

  AppMeasurements told(const std::string& name, std::string_view bytes, const std::string& keys) {
    return of_file(name, bytes, fmt::format("measures = [{{ file = '{}', {} }}]", name, keys));
  }

  // With the line that the page offers for that number.
  AppMeasurements as_offered(const std::string& name, std::string_view bytes, const std::string& number) {
    const std::vector<UnsureNumber> unsure = of_file(name, bytes).unsure;
    const auto offer = std::ranges::find(unsure, number, &UnsureNumber::name);
    EXPECT_TRUE(offer != unsure.end()) << bytes;
    return offer == unsure.end() ? AppMeasurements{} : of_file(name, bytes, offer->line);
  }

  // It has none of its own accord, and the page says so.
  void expect_no_mean(const std::string& name, const std::string& bytes, const std::string& number) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_FALSE(mean_of(found, number)) << bytes;
    EXPECT_TRUE(std::ranges::count(found.unsure, number, &UnsureNumber::name) > 0 || !found.unread.empty())
        << bytes;
  }

  Numbers numbers_in(const std::string& name, std::string_view bytes) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_THAT(found.unread, testing::IsEmpty());
    return by_label(found.measurements);
  }

  Numbers of_pairs(const std::string& flows, const std::string& delays) {
    write_file(result_.path() / "flows.csv",
               "time_ns,interval_ns,from,to,packets,delivered,arrived_bytes\n" + flows);
    write_file(result_.path() / "delays.csv", "from,to,delay_ns,packets\n" + delays);
    return by_label(measure_pairs(result_.path()));
  }

  ScratchFolder result_;
};

TEST_F(Measures, APairsDirectionsAreApartAndShareTheirTime) {
  const Numbers numbers = of_pairs(
      "1000000000,100000000,b,a,1,1,250\n1500000000,100000000,a,b,60,50,250000\n"
      "2900000000,100000000,a,b,65,50,250000\n2900000000,100000000,a,,7,0,0\n",
      "a,b,10000000,50\na,b,20000000,45\na,b,30000000,3\na,b,40000000,2\nb,a,5000000,1\n");
  EXPECT_EQ(numbers, (Numbers{{"all pairs|throughput|Mbit/s", 2.001},
                              {"all pairs|packets lost|%", 100.0 * 25 / 126},
                              {"a → b|throughput|Mbit/s", 2},
                              {"a → b|volume delivered|MB", 0.5},
                              {"a → b|packets lost|%", 20},
                              {"a → b|delay p50|ms", 10},
                              {"a → b|delay p95|ms", 20},
                              {"a → b|delay p99|ms", 40},
                              {"b → a|throughput|Mbit/s", 0.001},
                              {"b → a|volume delivered|MB", 0.00025},
                              {"b → a|packets lost|%", 0},
                              {"b → a|delay p50|ms", 5},
                              {"b → a|delay p95|ms", 5},
                              {"b → a|delay p99|ms", 5}}));
}

TEST_F(Measures, ATransferThatTakesLongerIsSlowerThoughItSendsMore) {
  const auto rate = [&](const std::string& last_row) {
    return of_pairs("0,100000000,a,b,1,1,1000\n" + last_row, "").at("a → b|throughput|Mbit/s");
  };
  EXPECT_GT(rate("100000000,100000000,a,b,1,1,1000\n"), rate("900000000,100000000,a,b,2,2,2000\n"));
}

TEST_F(Measures, ExpiredPacketsAreLostEvenIfAnOldResultsFlowsLackThem) {
  of_pairs("0,100000000,a,b,3,3,1500\n", "");
  EXPECT_FALSE(by_label(measure_pairs(result_.path(), true)).contains("a → b|packets lost|%"));
  write_file(result_.path() / "packets.csv",
             "from,to,sent_ns,released_ns,detail\na,b,1,,ttl\na,c,2,,ttl\na,b,3,6,\na,b,4,7,\na,b,5,8,\n");
  const Numbers numbers = by_label(measure_pairs(result_.path(), true));
  EXPECT_DOUBLE_EQ(numbers.at("a → b|packets lost|%"), 25);
  EXPECT_DOUBLE_EQ(numbers.at("a → c|packets lost|%"), 100);
  EXPECT_DOUBLE_EQ(numbers.at("all pairs|packets lost|%"), 40);
}

TEST(RunFigures, ExpiredPacketsAreLost) {
  const RunFigures run{.cells = {{"real.offered", "8"}, {"real.delivered", "6"}, {"real.expired", "2"}}};
  EXPECT_EQ(run.percent_lost("real"), 25);
}

TEST_F(Measures, AShortTransfersTimeIsNotRoundedToIntervals) {
  write_file(result_.path() / "packets.csv",
             "from,to,sent_ns,released_ns,detail\n"
             "a,,20000000,,no_route\na,c,30000000,,loss\n"
             "a,b,90000000,100000000,\nb,a,100000000,110000000,\n");
  const Numbers numbers = of_pairs(
      "0,100000000,a,b,1,1,0\n0,100000000,a,c,1,0,0\n0,100000000,a,,1,0,0\n"
      "100000000,100000000,a,b,0,0,1500\n100000000,100000000,b,a,1,1,500\n",
      "");
  EXPECT_DOUBLE_EQ(numbers.at("a → b|throughput|Mbit/s"), 0.6);
  EXPECT_DOUBLE_EQ(numbers.at("b → a|throughput|Mbit/s"), 0.2);
  EXPECT_DOUBLE_EQ(numbers.at("a → c|throughput|Mbit/s"), 0);
  EXPECT_DOUBLE_EQ(numbers.at("all pairs|throughput|Mbit/s"), 0.2);
  EXPECT_DOUBLE_EQ(numbers.at("all pairs|packets lost|%"), 100.0 / 3);
}

TEST_F(Measures, JsonGivesEachNumberThatComesOnceByItsPath) {
  const std::string report =
      R"({"end": {"bps": 5e6, "ok": true, "at": "10.0.0.1", "s": "7", "streams": [{"n": 2}]},
                                 "cookie": "3ijwl4hm", "steps": [{"ms": 1}, {"ms": 4}]})";
  EXPECT_EQ(numbers_in("r.json", report),
            (Numbers{{"a/r.json|end.bps|", 5e6}, {"a/r.json|end.s|", 7}, {"a/r.json|end.streams.n|", 2}}));
  const std::vector<UnsureNumber> unsure = of_file("r.json", report).unsure;
  ASSERT_EQ(unsure.size(), 1);
  EXPECT_EQ(unsure[0].line, R"(measures = [{ file = "r.json", pointer = "/steps/*/ms" }])");
  EXPECT_EQ(mean_of(as_offered("r.json", report, "steps.ms"), "steps.ms"), 2.5);
  EXPECT_EQ(numbers_in("r.json", "12"), (Numbers{{"a/r.json|value|", 12}}));
  EXPECT_EQ(numbers_in("r.json", R"({"a.b": 1, "a": {"b": 2}})"),
            (Numbers{{"a/r.json|/a.b|", 1}, {"a/r.json|/a/b|", 2}}));
}

TEST_F(Measures, JsonRowsThatAreAllNumbersAreATable) {
  for (const char* text : {"\xef\xbb\xbf{\"x\": 1}\r\n{\"x\": 2}\r\n", R"([{"x": 1}, {"x": 2}])"})
    EXPECT_EQ(numbers_in("r.jsonl", text), (Numbers{{"a/r.jsonl|x|", 1.5}}));
  for (const char* text :
       {R"({"x": 1} {"x": 2, "sum": 1})", R"({"x": 1} {})", R"({"x": 1} 3)", R"({"x": 1} {"x": null})",
        R"({"x": [1, 2]} {"x": [3]})", R"([{"x": 1}, {"x": 2}, []])"})
    expect_no_mean("r.json", text, "x");
}

TEST_F(Measures, APointerTakesAnEntryEveryEntryOrAnyKey) {
  const std::string text =
      R"({"by": {"a": {"n": 1}, "b": {"n": 3}, "all": {"n": 4}}, "l": [5, 7], "a/b~\"": [1, 3]})";
  EXPECT_EQ(mean_of(told("r.log", text, "pointer = '/l/1'"), "l.1"), 7);
  EXPECT_EQ(mean_of(told("r.log", text, "pointer = '/by/*/n', skip = 'all'"), "by.n"), 2);
  EXPECT_EQ(mean_of(as_offered("r.json", text, "a/b~\""), "a/b~\""), 2);
  for (const char* wrong : {"pointer = '/l'", "pointer = '/l/2'", "pointer = '/by/c'"})
    EXPECT_THAT(told("r.json", text, wrong).unread, ElementsAre(HasSubstr("no mean"))) << wrong;
}

TEST_F(Measures, AnEntryThatFindsNothingSaysSo) {
  EXPECT_THAT(told("t.csv", "a,b\n1,2\n", "column = 'c'").unread, ElementsAre(HasSubstr(R"(only "a", "b")")));
  EXPECT_THAT(told("t.csv", "a,b\n1,2\n", "column = 'a', failure = 'c'").unread,
              ElementsAre(HasSubstr("`failure`")));
  EXPECT_THAT(of_file("t.csv", "a\n1\n", "measures = [{ file = 'u.csv', column = 'a' }]").unread,
              ElementsAre(HasSubstr("no such file")));
  EXPECT_EQ(mean_of(of_file("t7.dat", "a\n1\n3\n", "measures = [{ file = 't*.dat', column = 'a' }]"), "a"),
            2);
  for (const char* keys : {"column = 'a', line = 'a'", "pointer = 'a'", "pointer = '/~2'", "skip = 'a'"})
    EXPECT_THROW(told("t.csv", "", keys), InputError) << keys;
}

TEST_F(Measures, AnErrorAtTheTopOfJsonIsQuoted) {
  const std::string refused = R"({"start": {}, "intervals": [], "error": "unable to connect"})";
  for (const std::string& text : {refused, refused + "\niperf3: error\n", R"({"n": 1} )" + refused})
    EXPECT_THAT(of_file("i.json", text).failures,
                ElementsAre(testing::StartsWith(R"(a/i.json reports error: "unable to connect")")));
  const std::string quote = of_file("i.json", refused).failures.at(0);
  ASSERT_THAT(quote, HasSubstr("measures = "));
  EXPECT_THAT(of_file("i.json", refused, quote.substr(quote.find("measures = "))).failures,
              testing::IsEmpty());
  EXPECT_THAT(of_file("i.json", R"({"error": {}})").failures, testing::SizeIs(1));
  EXPECT_THAT(of_file("i.json", R"({"error": {"code": 7}})").failures,
              ElementsAre(HasSubstr(R"({"code":7})")));
  EXPECT_THAT(told("i.json", refused, "failure = '/other'").failures, testing::SizeIs(1));
  EXPECT_THAT(told("i.json", refused, "failure = ''").failures, testing::IsEmpty());
  for (const std::string none : {"null", "false", "0", "\"\"", "[]"})
    EXPECT_THAT(of_file("i.json", R"({"in": {"error": "x"}, "error": )" + none + "}").failures,
                testing::IsEmpty());
}

TEST_F(Measures, AnErrorObjectFailsTheRunWhereverItIsWritten) {
  const std::string curl = R"({"errormsg":"Operation timed out","exitcode":28,"time_total":1.0})",
                    events = R"({"event":"start","data":{}})"
                             "\n"
                             R"({"event":"error","data":"timed out"})",
                    iperf = "{\n\t\"end\":\t{\n\t},\n\t\"error\":\t\"timed out\"\n}\n";
  for (const std::string name : {"c.json", "c.txt", "c.log", "../a.out"}) {
    for (const std::string& text : {curl, events, iperf, R"({"errormsg":null})" + curl}) {
      const std::vector<std::string> failures = of_file(name, text).failures;
      ASSERT_THAT(failures, ElementsAre(HasSubstr("timed out"))) << name << text;
      EXPECT_THAT(of_file(name, text, failures[0].substr(failures[0].find("measures = "))).failures,
                  testing::IsEmpty());
    }
    for (const char* text :
         {R"({"errormsg":null,"exitcode":0})", R"({"error_ms":3,"errors":2,"a":["error"]})",
          R"(["time","error"])", R"({"a":{"event":"error"}})"})
      EXPECT_THAT(of_file(name, text).failures, testing::IsEmpty()) << name << text;
  }
}

TEST_F(Measures, OnlyJsonInWhatAnApplicationPrintsCanFailIt) {
  const std::string error = R"({"errormsg":"gone"})";
  for (const std::string before : {"starting\n", "<p>half a page", "f() { g(", "\xff\"{["})
    EXPECT_THAT(of_file("../a.out", before + error).failures,
                ElementsAre(testing::StartsWith("a.out reports errormsg")))
        << before;
  const AppMeasurements found = of_file("../a.out", R"({"n": 1} f({error: e}); say("error"))");
  EXPECT_THAT(found.failures, testing::IsEmpty());
  EXPECT_THAT(found.measurements, testing::IsEmpty());
}

TEST_F(Measures, AnErrorObjectAfterOtherTextFailsTheRunButNotOneInACapture) {
  using namespace std::string_literals;
  const std::string error = R"({"errormsg":"gone"})";
  for (const std::string name : {"c.log", "c.txt", "c", "c.log.gz"}) {
    for (const std::string& before : {"starting\n"s, "[12:00:01] "s, "\0\0rotated\n"s})
      EXPECT_THAT(of_file(name, before + error).failures, ElementsAre(HasSubstr("gone"))) << name << before;
  }
  EXPECT_THAT(of_file("c.pcap", "\xd4\xc3\xb2\xa1\x02\0\x04\0"s + error).failures, testing::IsEmpty());
}

TEST_F(Measures, AnyOtherFailureCanBeNamed) {
  for (const auto& [name, good, bad, keys] : std::vector<std::array<std::string, 4>>{
           {"q.json", R"({"p": [{"rtt": 1, "fehler": null}]})", R"({"p": [{"fehler": "weg"}]})",
            "failure = 'fehler'"},
           {"q.log", R"({"p": [{"rtt": 1}]})", R"({"p": [{"fehler": "weg"}]})", "failure = '/p/*/fehler'"},
           {"q.csv", "rtt,fehler\n1,\n2,0\n", "rtt,fehler\n1,\n,weg\n", "column = 'rtt', failure = 'fehler'"},
           {"q.txt", "rtt 1\n", "rtt 1\nProbe 2 ist weg\n", "line = 'rtt', failure = 'ist weg'"}}) {
    EXPECT_THAT(told(name, good, keys).failures, testing::IsEmpty()) << good;
    EXPECT_THAT(told(name, bad, keys).failures, ElementsAre(HasSubstr("weg"))) << bad;
  }
}

TEST_F(Measures, AFailureIsSeenInWhatTheNumbersLeaveOut) {
  std::string rows = "n,ms,error\n", lines;
  for (int row = 0; row < 200; ++row) {
    rows += "1,2,\n";
    lines += "rtt: 2\n";
  }
  const std::string in_table = "column = 'ms', skip = 'Total', failure = 'error'";
  for (const char* last : {"3,0,gone, for good\n", "Total,30,gone\n", "3,0,gone", "#3,0,gone\n",
                           "# 3,,gone\n", "\"a\nb\",0,gone\n", "a, b,0,gone\n"})
    EXPECT_THAT(told("t.csv", rows + last, in_table).failures, ElementsAre(HasSubstr("gone"))) << last;
  EXPECT_THAT(told("t.csv", rows + "\"a\nb,c,d\",2,\n" + rows, in_table).failures, testing::IsEmpty());
  for (const char* last : {"# gone\n", "gone"})
    EXPECT_THAT(told("t.log", lines + last, "line = 'rtt', failure = 'gone'").failures,
                ElementsAre(HasSubstr("gone")));
  const std::string error = R"({"error": "gone"})";
  for (const std::string& text :
       {"warning: \"odd\n" + error, "[warn] " + error, "{\"ms\": \n" + error, "{\"ms\": \"a\n" + error,
        std::string(kLargestMeasuredFile, ' ') + error, std::string{R"({"error": "gone", "ms": [1, )"},
        std::string{R"({"error": "gone", "error": null})"}})
    EXPECT_THAT(of_file("t.json", text).failures, ElementsAre(HasSubstr("gone"))) << text.substr(0, 50);
  EXPECT_THAT(of_file("t.json", "{\"error\": \"\xe9\"}").failures, testing::SizeIs(1));
  for (const char* text : {R"({"in": {"error": "x"}, "ms": )", R"({"error": null)"})
    EXPECT_THAT(of_file("t.json", text).failures, testing::IsEmpty()) << text;
}

TEST_F(Measures, AFailureIsSeenInADamagedObjectAtItsOwnDepth) {
  for (const char* text : {R"({"ms": -nan, "error": "gone"})",
                           R"({"ms": , "in": {"a": [1]}, "error": "gone"})", "{'ms': None, 'error': 'gone'}"})
    EXPECT_THAT(of_file("t.json", text).failures, ElementsAre(HasSubstr("gone"))) << text;
  for (const char* text :
       {R"({"ms": nan, "fit": {"error": 0.02}})", R"({"ms": nan, "error": []})", "{'error': None}"})
    EXPECT_THAT(of_file("t.json", text).failures, testing::IsEmpty()) << text;
  EXPECT_THAT(told("t.json", "Traceback\n", "failure = 'failed'").failures,
              ElementsAre(HasSubstr("not JSON")));
}

TEST_F(Measures, AFailureIsSeenWhereverItFollowsACut) {
  for (const char* cut : {R"({"ms": )", R"({"ms": 1)", R"({"to": "a)", "  {\"ms\": [1,\n  "})
    EXPECT_THAT(of_file("t.json", fmt::format(R"({}{{"error": "gone"}})", cut)).failures,
                ElementsAre(HasSubstr("gone")))
        << cut;
}

TEST_F(Measures, AnOuterRowIsSkippedByItsOwnKey) {
  const char* const text = R"([{"n": [2]}, {"n": [9], "aborted": "timeout"}, {"n": [9], "aborted": 1}])";
  EXPECT_EQ(mean_of(told("t.json", text, "pointer = '/*/n/*', skip = 'aborted'"), "n"), 2);
}

TEST_F(Measures, ATablesCommentsAndSettingsAreNoRows) {
  const AppMeasurements found =
      told("t.csv", "# probe 1.2, to a, udp\nt,ms,err\n1,10,\n# 1 sent, 1 came, 0% loss, done\n",
           "column = 'ms', failure = 'err'");
  EXPECT_THAT(found.failures, testing::IsEmpty());
  EXPECT_EQ(mean_of(found, "ms"), 10);
  EXPECT_EQ(mean_of(told("t.csv", "# size,1200\nseed,1\nt,ms\n1,10\n", "column = 'ms'"), "ms"), 10);
}

TEST_F(Measures, ALineIsNotSkippedForTheTotalsThatItHolds) {
  const char* const text = R"({"n": {"a": 1, "total": 1}, "lost": {"total": 1}, "up": [{"id": "total"}]}
      {"n": {"a": 3, "total": 3}, "lost": {"total": 0}} {"n": {"a": 4}, "total": true})";
  EXPECT_EQ(mean_of(told("t.json", text, "pointer = '/n/*', skip = 'total'"), "n"), 2);
}

TEST_F(Measures, SkipTakesALineAlikeWhateverElseItsFileHas) {
  for (const auto& [name, label] :
       std::vector<std::array<std::string, 2>>{{"t.json", R"("phase": "aborted")"},
                                               {"t.json", R"("aborted": true)"},
                                               {"t.jsonl", R"("phase": "aborted")"},
                                               {"t.jsonl", R"("aborted": 1)"},
                                               {"t.ndjson", R"("meta": {"aborted": "timeout"})"}}) {
    const std::string line = "{" + label + R"(, "rtt": [900]})" + "\n";
    const std::string keys = "pointer = '/rtt/*', skip = 'aborted'";
    EXPECT_EQ(mean_of(told(name, line + R"({"rtt": [10]})", keys), "rtt"), 10) << line;
    EXPECT_FALSE(mean_of(told(name, line, keys), "rtt")) << line;
  }
}

TEST_F(Measures, ALinesSamplesNeverDecideWhetherItIsSkipped) {
  const std::string keys = "pointer = '/rtt/*', skip = 'timeout'";
  const char* const lines =
      R"({"set": {"timeout": 5}, "rtt": [10, 10]} {"set": {"timeout": 5}, "rtt": [100, "timeout"]})";
  EXPECT_EQ(mean_of(told("t.jsonl", lines, keys), "rtt"), 40);
  EXPECT_EQ(mean_of(told("t.json", R"({"timeout": 5, "rtt": [10]})", keys), "rtt"), 10);
}

TEST_F(Measures, OneAnswerAmongTimeoutsIsNoMean) {
  for (const std::string rest : {"probe: timeout\nprobe: timeout\n", "waited 5\nwaited 5\n"})
    EXPECT_FALSE(mean_of(told("t.txt", "rtt: 10\n" + rest, "line = 'rtt'"), "rtt")) << rest;
  expect_no_mean("t.txt", "rtt: 10\nprobe: timeout\nprobe: timeout\n", "rtt");
  EXPECT_EQ(mean_of(told("t.txt", "rtt: 10\nstalls: 2\ncc: bbr\n", "line = 'rtt'"), "rtt"), 10);
}

TEST_F(Measures, AnEmptyListOfErrorsIsNoFailure) {
  const std::string keys = "column = 'ms', failure = 'errors'";
  EXPECT_THAT(told("t.csv", "ms,errors\n1,[]\n", keys).failures, testing::IsEmpty());
  EXPECT_THAT(told("t.csv", "ms,errors\n1,['reset']\n", keys).failures, testing::SizeIs(1));
}

TEST_F(Measures, AnUnquotedSeparatorShiftsNoMean) {
  const auto mean = [&](const std::string& rows) {
    return mean_of(told("t.csv", "gateway,ms,bytes,error,note\n" + rows, "column = 'bytes'"), "bytes");
  };
  EXPECT_FALSE(mean("Usingen,30,1500,,\nAerzen,Germany,31,1500,,\n"));
  EXPECT_FALSE(mean("Jan 9, 2027,31,1500,,\n"));
  EXPECT_FALSE(mean("Aerzen, Germany,31,1500,,\n"));
  EXPECT_FALSE(mean("Usingen,30,2,500,,\nAerzen,31,1,500,,\n"));
  EXPECT_FALSE(mean("Usingen,30,5,1500,,\nAerzen,31,25,1500,,\n"));
  EXPECT_EQ(mean("Usingen,30,1500,,,\nAerzen,31,1500,,,\n"), 1500);
  EXPECT_EQ(mean("Usingen, 30, 1500, no, a,\nAerzen, 31, 1500, no, b\n"), 1500);
}

TEST_F(Measures, ACutQuoteHidesNoRow) {
  for (const std::string rest :
       {"900,Oslo,timeout\n20,\"Aerzen\",\n", "900,Oslo,timeout\n20,\"\n", ",Oslo,timeout\n"}) {
    for (const char* keys : {"failure = 'error'", "column = 'rtt'"})
      EXPECT_THAT(told("t.csv", "rtt,via,error\n10,\"Aer\n" + rest, keys).failures, testing::SizeIs(1))
          << rest;
  }
  EXPECT_EQ(mean_of(told("t.csv", "rtt,via,error\n10,\"a\nb, 2\",\n", "column = 'rtt'"), "rtt"), 10);
}

TEST_F(Measures, ZeroBytesHideNoError) {
  EXPECT_THAT(of_file("t.jsonl", std::string(9, '\0') + R"({"error": "gone"})").failures,
              ElementsAre(HasSubstr("gone")));
}

TEST_F(Measures, ACommaBesideWholeNumbersMayPartAList) {
  for (const std::string rows : {"64\t1\n92,64\t2\n", "92,64\t2\n64\t1\n"})
    EXPECT_FALSE(mean_of(told("t.tsv", "len\tttl\n" + rows, "column = 'len'"), "len")) << rows;
  EXPECT_EQ(mean_of(told("t.tsv", "ms\tn\n0\t1\n2,5\t2\n", "column = 'ms'"), "ms"), 1.25);
}

TEST_F(Measures, ANamedFileThatCannotBeReadFailsItsRun) {
  for (const std::string keys : {"failure = 'gone'", "line = 'rtt'"}) {
    EXPECT_THAT(of_file("t.txt", "1\n", "measures = [{ file = 'other.txt', " + keys + " }]").failures,
                ElementsAre(HasSubstr("no such file")));
  }
  for (const auto& [name, bytes, keys] :
       std::vector<std::array<std::string, 3>>{{"t.csv", "ms\n1\n", "failure = 'error'"},
                                               {"t.csv", "ms\n1\n", "column = 'rtt'"},
                                               {"t.json", R"({"ms": )", "pointer = '/ms'"},
                                               {"t.txt", "", "line = 'rtt'"}})
    EXPECT_THAT(told(name, bytes, keys).failures, testing::SizeIs(1)) << keys;
  for (const char* bytes : {"", "when,error\n"})
    EXPECT_THAT(told("errors.csv", bytes, "failure = 'error'").failures, testing::IsEmpty());
  EXPECT_THAT(of_file("t.txt", "1\n", "measures = [{ file = 'a.json', failure = '' }]").failures,
              testing::IsEmpty());
}

TEST_F(Measures, SkipSeesAllOfAJsonRowButTheRowsWithinIt) {
  for (const auto& [text, pointer] : std::vector<std::array<std::string, 2>>{
           {R"({"f":[{"n":1}]} {"f":[{"n":3},{"n":9,"of":"total"}]} {"of":"total","f":[{"n":4}]})", "/f/*/n"},
           {R"({"total":4,"f":[{"n":1},{"n":3},{"n":4,"tags":["total"]}]})", "/f/*/n"},
           {R"([["a",1],["b",3],["total",4]])", "/*/1"}}) {
    const Measurements found =
        told("t.json", text, "skip = 'total', pointer = '" + pointer + "'").measurements;
    ASSERT_FALSE(found.empty()) << text;
    EXPECT_EQ(found.begin()->second, 2) << text;
  }
  EXPECT_EQ(mean_of(told("t.csv", "of,n\na,2\n\"5\"\" total\",9\n", "column = 'n', skip = '5\" total'"), "n"),
            2);
}

TEST_F(Measures, WhatMayBeASampleIsNoGap) {
  for (const std::string odd : {"1,234", ">5000", "> 5000", "1 234", "~50 ms"}) {
    EXPECT_FALSE(mean_of(told("t.txt", "800\n" + odd + "\n", "line = '', skip = ''"), "value")) << odd;
    EXPECT_FALSE(mean_of(told("t.txt", "rtt 800\nrtt " + odd + "\n", "line = 'rtt', skip = ''"), "rtt"))
        << odd;
  }
  EXPECT_EQ(mean_of(told("t.txt", "rtt 8\nrtt2 1\nmin rtt 1\nrtt max 9\nrtt -\n", "line = 'rtt', skip = ''"),
                    "rtt"),
            8);
}

TEST_F(Measures, ASampleAboveTheHeaderIsNoTitle) {
  EXPECT_FALSE(mean_of(told("t.csv", "1,900\nseq,rtt\n2,10\n", "column = 'rtt'"), "rtt"));
  EXPECT_EQ(mean_of(told("t.csv", "version,3\nseq,rtt\n2,10\n", "column = 'rtt', skip = 'version'"), "rtt"),
            10);
}

TEST_F(Measures, AKeyThatComesTwiceHasNoMean) {
  EXPECT_EQ(numbers_in("t.json", R"({"mbps": 10, "mbps": 200, "n": 1})"), (Numbers{{"a/t.json|n|", 1}}));
}

TEST_F(Measures, ACommaInAnotherColumnMakesNoThousands) {
  for (const char* text :
       {"mbps,paths\n31.250,\"0,1\"\n32.750,\"0,1\"\n", "mbps\tpaths\n31.250\t0,1\n32.750\t0,1\n"}) {
    EXPECT_EQ(mean_of(of_file("t.csv", text), "mbps").value_or(32), 32);
    EXPECT_EQ(mean_of(told("t.csv", text, "column = 'mbps'"), "mbps"), 32);
  }
}

TEST_F(Measures, ATableThatIsAllNumbersGivesTheMeanOfEachColumn) {
  const Numbers expected{{"a/t.csv|ms|", 2}, {"a/t.csv|size (B)|", 10}};
  for (const char* text :
       {"ms,size (B)\n1.5,10\n2.5,10\n", "\xef\xbb\xbfms;size (B)\r\n1,5;10\r\n2,5;10\r\n",
        "ms,size (B),\n1.5,10,\n2.5,10,\n", "# made by a\n\nhost\tms\tsize (B)\nh1\t2\t10\n"})
    EXPECT_EQ(numbers_in("t.csv", text), expected) << text;
  EXPECT_EQ(numbers_in("t.csv", "load time\n1\n2\n"), (Numbers{{"a/t.csv|load time|", 1.5}}));
}

TEST_F(Measures, TextGivesEachNameThatComesOnceWithANumber) {
  EXPECT_EQ(numbers_in("s.txt", "stalls=4\nrtt 1\nrtt 2\nload time: 1.5 s\np99 -2e-3\nalgo: bbr\n"),
            (Numbers{{"a/s.txt|stalls|", 4}, {"a/s.txt|load time|s", 1.5}, {"a/s.txt|p99|", -0.002}}));
  EXPECT_EQ(numbers_in("score", "0.5\n"), (Numbers{{"a/score|value|", 0.5}}));
  EXPECT_EQ(numbers_in("score", "# in ms\n1\n2\n"), (Numbers{{"a/score|value|", 1.5}}));
  EXPECT_EQ(numbers_in("x.pcap", "1\n"), Numbers{});
  EXPECT_THAT(of_file("x.log", "1\n").other_files, ElementsAre("a/x.log"));
}

TEST_F(Measures, AUnitMayTouchItsNumberAndUnitsOfOneKindAreConverted) {
  for (const auto& [name, bytes] :
       std::vector<std::array<std::string, 2>>{{"q.csv", "peer,rtt\na,40ms\nb,0.06 s\n"},
                                               {"q.CSV", "peer;rtt\na;40 ms\nb;0,06s\n"},
                                               {"q.txt", "rtt 40ms\nrtt = 0.06 secs\n"},
                                               {"q.json", R"({"rtt": ["40ms", "0.06s"]})"}})
    EXPECT_EQ(by_label(as_offered(name, bytes, "rtt").measurements),
              (Numbers{{"a/" + name + "|rtt|ms", 50}}));
  EXPECT_EQ(by_label(as_offered("r", "rate 500 Kbits/sec\nrate 1.5 Mbits/sec\n", "rate").measurements),
            (Numbers{{"a/r|rate|Kbits/sec", 1000}}));
}

TEST_F(Measures, AWordAmongNumbersLeavesNoMeanEvenIfTheyAreNamed) {
  for (const auto& [name, bytes, keys, shown] : std::vector<std::array<std::string, 4>>{
           {"q.csv", "n,rtt\n1,40\n1,timeout\n", "column = 'rtt'", "timeout"},
           {"q.csv", "n,rtt\n1,<1ms\n", "column = 'rtt'", "<1ms"},
           {"q.csv", "n,rtt\n1,950\n1,\"1,234\"\n", "column = 'rtt'", "1,234"},
           {"q.tsv", "n\trtt\n1\t1m30s\n", "column = 'rtt'", "1m30s"},
           {"q.csv", "rtt\n40\n3 timeout\n", "column = 'rtt'", "timeout"},
           {"q.txt", "rtt: timed out\nrtt: 40\n", "line = 'rtt'", "timed out"},
           {"q.txt", "rtt 40\nrtt lost\n", "line = 'rtt'", "lost"},
           {"q.txt", "rtt 1,5 s\n", "line = 'rtt'", "1,5"},
           {"q.txt", "rtt: timeout after 1000 ms\nrtt: 40 ms\n", "line = 'rtt'", "timeout"},
           {"q.txt", "rtt 40 ms\nrtt 900 ms after 2 tries\n", "line = 'rtt'", "after"},
           {"q.txt", "rtt=40ms loss=0\n", "line = 'rtt'", "loss"},
           {"q.txt", "rtt=3,loss=4\n", "line = 'rtt'", "loss"},
           {"q.txt", "rtt=3; loss=4\n", "line = 'rtt'", "loss"},
           {"q.json", R"({"n": 1, "rtt": [40, "lost"]})", "pointer = '/rtt/*'", "lost"}}) {
    expect_no_mean(name, bytes, "rtt");
    const AppMeasurements found = told(name, bytes, keys + ", skip = ''");
    EXPECT_FALSE(mean_of(found, "rtt")) << bytes;
    EXPECT_THAT(found.unread, ElementsAre(testing::AllOf(HasSubstr(name), HasSubstr(shown))));
  }
}

TEST_F(Measures, ATablesHeaderAndSeparatorAreFoundAsAPersonWould) {
  for (const auto& [name, bytes] : std::vector<std::array<std::string, 2>>{
           {"t.csv", "Results,,\nhost,n,ms\na,1,40\nb,3,50\n"},
           {"t.csv", "Results\n\nhost;n;ms\na;1;40,0\nb;3;50,0\n"},
           {"t.csv", "# by a\n# host,n,ms\na,1,40\nb,3,50\n"},
           {"t.tsv", "host (a, b)\tn\tms\na\t1\t40\nb\t3\t50\n"},
           {"t.csv", "at,n,ms\n\"12:00:00,250\",1.0,40.0\n\"12:00:01,250\",3.0,50.0\n"}}) {
    EXPECT_EQ(mean_of(as_offered(name, bytes, "n"), "n"), 2) << bytes;
    EXPECT_EQ(mean_of(as_offered(name, bytes, "ms"), "ms"), 45) << bytes;
  }
  EXPECT_EQ(mean_of(told("t.csv", "Report,May\nhost,ms\na,40\nb,50\n", "column = 'ms'"), "ms"), 45);
  EXPECT_EQ(mean_of(as_offered("t.csv", "Total,n\na,1\nb,3\n", "n"), "n"), 2);
  EXPECT_THAT(of_file("t.csv", "flow,n\na,1\nb,3\nTotal,4\n").unsure, testing::SizeIs(1));
  EXPECT_EQ(numbers_in("t.csv", "ms,error\n40,\n50,\n"), (Numbers{{"a/t.csv|ms|", 45}}));
  EXPECT_EQ(numbers_in("t.csv", ",mean,50%\nrtt,42,40\n"),
            (Numbers{{"a/t.csv|mean|", 42}, {"a/t.csv|50%|", 40}}));
  EXPECT_EQ(numbers_in("t.csv", "ms,ms,,\n1,2,3,4\n"), (Numbers{{"a/t.csv|ms (column 1)|", 1},
                                                                {"a/t.csv|ms (column 2)|", 2},
                                                                {"a/t.csv|value (column 3)|", 3},
                                                                {"a/t.csv|value (column 4)|", 4}}));
}

TEST_F(Measures, ATableThatCannotBeReadSurelyIsLeftOut) {
  for (const auto& [bytes, reason] : std::vector<std::array<std::string, 2>>{
           {"10.0.0.1,5001,130000\n10.0.0.1,5001,120000\n", "name its columns"},
           {"a,40ms\nb,50ms\n", "name its columns"},
           {"host,n\na,1\nb,3\nTotal,4\n", "total"},
           {"d\xe9lai\n5\n", "UTF-8"},
           {"host;n\na;1,200\nb;800\n", "could be"},
           {"host;n\na;1.234\nb;987\n", "could be"},
           {"n,ms,lost\n1,40,0\n1,4", "cut short"}}) {
    const AppMeasurements found = of_file("t.csv", bytes);
    EXPECT_THAT(found.measurements, testing::IsEmpty()) << bytes;
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr(reason))) << bytes;
  }
}

TEST_F(Measures, NoTotalOrStatisticIsAveragedWhateverItIsCalled) {
  for (const auto& [text, label] : std::vector<std::array<std::string, 2>>{
           {",flow,n\n0,a,1\n1,b,3\n2,Total,4\n", "'Total'"},
           {"flow,n\na,1\nb,3\nTotal,4\n", "'Total'"},
           {"seed,flow,n\n1,total,4\n1,a,1\n1,b,3\n", "'total'"},
           {"id,flow,n\n1,a,1\n2,b,3\n,max,3\n", "'max'"},
           {"type,name,n\nGET,/a,2\n,Aggregated,1\n", "'Aggregated'"},
           {"flow,n\na,1\nb,3\nAll,4\n", "'All'"},
           {"flow,n\na,1\nb,3\n[SUM],4\n", "'[SUM]'"},
           {"n,flow\n1,\n3,\n4,sum\n", "'sum'"},
           {"flow,n\na,1\nb,3\nTotal bytes,4\n", "'Total bytes'"},
           {"flow,n\na,1\nb,3\nflows_total,4\n", "'flows_total'"},
           {"flow;n\na;1\nb;3\nSumme;4\n", "'Summe'"},
           {"try,n\n1,1\n2,3\nAverage,2\nMax,3\n", "['Average', 'Max']"},
           {",n\ncount,1000\nmean,2\nstd,7\n", "['count', 'std']"},
           {"seq,n\n1,1\n2,3\np99,600\n", "'p99'"},
           {"seq,n\n1,1\n2,3\n95th percentile,600\n", "'95th percentile'"},
           {"seq,n\n1,1\n2,3\n99%,600\n", "'99%'"}}) {
    expect_no_mean("t.csv", text, "n");
    EXPECT_EQ(mean_of(told("t.csv", text, "column = 'n', skip = " + label), "n"), 2) << text;
  }
  expect_no_mean("t.csv", "flow,n\na,1\nb,3\n,4\n", "n");
  expect_no_mean("t.csv", "flow,n\n1,1\n2,3\n,4\n", "n");
  for (const auto& [row, label] :
       std::vector<std::array<std::string, 2>>{{R"({"flow":"total","n":4})", "total"},
                                               {R"({"summary":true,"n":100})", "summary"},
                                               {R"({"n":100,"of":{"type":"Summe"}})", "Summe"}}) {
    const std::string text = R"({"n":1,"summary":false} {"n":3} )" + row;
    expect_no_mean("t.json", text, "n");
    EXPECT_EQ(mean_of(told("t.json", text, "pointer = '/n', skip = '" + label + "'"), "n"), 2) << text;
  }
}

TEST_F(Measures, ASingleRowIsNoTotalOfOthers) {
  for (const std::string label : {"total", "Average", "Summe"})
    EXPECT_EQ(numbers_in("t.csv", "of,n\n" + label + ",4\n"), (Numbers{{"a/t.csv|n|", 4}})) << label;
}

TEST_F(Measures, ANameThatReadsLikeAFailureIsStillAMeasure) {
  for (const std::string line : {"lost_at_handover=3", "failed_to_connect 3", "frames_lost_on_uplink=3",
                                 "lostAtHandover 3", "lost at handover = 3", "last_failed_seq=3"})
    EXPECT_EQ(numbers_in("q.txt", "rtt 40\n" + line + "\n").size(), 2) << line;
}

TEST_F(Measures, SamplesBesideWordsGetTheirMeanFromTheLineThatIsOffered) {
  for (const auto& [name, bytes] : std::vector<std::array<std::string, 2>>{
           {"t.json", R"({"ms":10,"all_acked":true} {"ms":30,"all_acked":false})"},
           {"t.json", R"({"event":"start"} {"ms":10} {"ms":30})"},
           {"t.csv", "limit,streams,ms\n10,1,10\n20,2,30\nunlimited,3,20\n"},
           {"t.csv", "flow,mode,ms\nmin-rtt,max,10\nhttp://a/total,max,30\n"},
           {"it's \"t\".csv", "peer,ms\np25,10\np26,20\np27,30\n"},
           {"t.txt", "ms 10\nloss 0\nms 30\nloss 1\n"},
           {"t.txt", "ms 20\nall done\n"}})
    EXPECT_EQ(mean_of(as_offered(name, bytes, "ms"), "ms"), 20) << bytes;
  const AppMeasurements both =
      of_file("t.txt", "ms 10\nloss 0\nms 30\nloss 1\n",
              "measures = [{ file = 't.txt', line = 'ms' }, { file = 't.txt', line = 'loss' }]");
  EXPECT_EQ(by_label(both.measurements), (Numbers{{"a/t.txt|ms|", 20}, {"a/t.txt|loss|", 0.5}}));
  EXPECT_EQ(mean_of(told("t.txt", "ms 20\nloss 0\n", "line = 'ms'"), "ms"), 20);
}

TEST_F(Measures, ARowThatLacksANumberLeavesItNoMeanEvenIfItIsNamed) {
  for (const std::string row :
       {R"({"error":"timeout"})", R"({"error":"ECONNRESET"})", R"({"status":"timed out"})",
        R"({"rtt":null,"lost":true})", R"({"ok":false})", R"({"error":{"text":"x"}})", R"("timeout")",
        R"({"fehler":"keine Antwort"})", R"({"n":2,"state":"dropped"})"}) {
    for (const auto& [text, pointer] :
         {std::pair{R"({"rtt":10} )" + row + R"( {"rtt":30})", "pointer = '/rtt'"},
          {R"([{"rtt":10},)" + row + R"(,{"rtt":30}])", "pointer = '/*/rtt'"},
          {R"([{"rtt":10},)" + row + "]", "pointer = '/*/rtt'"}}) {
      expect_no_mean("q.json", text, "rtt");
      const AppMeasurements found = told("q.json", text, pointer);
      EXPECT_FALSE(mean_of(found, "rtt")) << text;
      EXPECT_THAT(found.unread, ElementsAre(HasSubstr("no mean"))) << text;
    }
  }
  expect_no_mean("t.json", R"({"r":{"rtt":40,"ok":true}} {"r":{"ok":false}})", "r.rtt");
  for (const char* text : {"seq,rtt,status\n1,10,ok\n2,,timeout\n3,30,ok\n", "seq,rtt\n1,10\n2,\n3,30\n"}) {
    expect_no_mean("t.csv", text, "rtt");
    EXPECT_FALSE(mean_of(told("t.csv", text, "column = 'rtt'"), "rtt"));
  }
}

TEST_F(Measures, NoLineAmongSamplesIsPassedOverWhateverItSays) {
  for (const std::string failure : {"curl: (28) Connection timed out after 1001 milliseconds",
                                    "timeout after 1000 ms",
                                    "probe 3 failed",
                                    "Request timeout for icmp_seq 3",
                                    "no answer yet for icmp_seq=3",
                                    "TimeoutError: timed out",
                                    "error: connection reset by peer",
                                    "12:00:01 request timed out",
                                    "12:00:01: timeout",
                                    "error: code 7",
                                    "curl: (6) Could not resolve host: a",
                                    "ping: connect: Network is unreachable",
                                    "seq=3 timeout",
                                    "timeout seq=3",
                                    "3 timeout",
                                    "seq=3 timeout 1000 ms",
                                    "HTTP error 503",
                                    "connect: refused",
                                    "probe: timeout",
                                    "keine Antwort",
                                    "Fehler: keine Antwort",
                                    "upload: timed out",
                                    "not done",
                                    "WARNING: timeout",
                                    "Abbruch nach 1000 ms"}) {
    for (const auto& [name, samples, keys, number] : std::vector<std::array<std::string, 4>>{
             {"q.txt", "rtt 10 ms\nrtt 30 ms\n", "line = 'rtt'", "rtt"},
             {"q.txt", "10\n30\n", "line = ''", "value"},
             {"t.csv", "seq,rtt\n1,10\n2,30\n", "column = 'rtt'", "rtt"}}) {
      expect_no_mean(name, samples + failure + "\n", number);
      const AppMeasurements found = told(name, samples + failure + "\n", keys);
      EXPECT_FALSE(mean_of(found, number)) << failure;
      EXPECT_THAT(found.unread, testing::Contains(HasSubstr("no mean"))) << failure;
    }
  }
  expect_no_mean("t.txt", "stream 1 40ms\nstream 2 60ms\n", "stream");
}

// As `echo $(probe)` writes when the probe fails.
TEST_F(Measures, ABlankRowIsOneThatLacksItsNumber) {
  for (const auto& [name, bytes, keys, number] :
       std::vector<std::array<std::string, 4>>{{"q.txt", "10\n\n30\n", "line = ''", "value"},
                                               {"q.txt", "20\n\n", "line = ''", "value"},
                                               {"q.csv", "rtt\n10\n\n30\n", "column = 'rtt'", "rtt"},
                                               {"q.csv", "rtt\r\n20\r\n\r\n", "column = 'rtt'", "rtt"},
                                               {"q.csv", "rtt\n10\n\"\"\n30\n", "column = 'rtt'", "rtt"},
                                               {"q.csv", "n,rtt\n1,10\n\n3,30\n", "column = 'rtt'", "rtt"},
                                               {"q.csv", "n,rtt\n#1,5\n2,20\n", "column = 'rtt'", "rtt"},
                                               {"q.tsv", "n\trtt\n1,0\t20\n\t\n", "column = 'rtt'", "rtt"}}) {
    expect_no_mean(name, bytes, number);
    EXPECT_FALSE(mean_of(told(name, bytes, keys), number)) << bytes;
    EXPECT_EQ(mean_of(as_offered(name, bytes, number), number), 20) << bytes;
  }
  EXPECT_EQ(numbers_in("q.csv", "Title\n\nn,rtt\n1,10\n# warm\n3,30\n\n").size(), 2);
  EXPECT_EQ(numbers_in("q.txt", "rtt 10\n\nloss 0\n").size(), 2);
}

TEST_F(Measures, PartOfAValueIsNotTakenForAName) {
  for (const char* text : {"took 1:30\n", "12:30\n", "rtt 10ms 30ms\n", "rtt 10ms 30\n"}) {
    const AppMeasurements found = of_file("q.txt", text);
    EXPECT_THAT(found.measurements, testing::IsEmpty()) << text;
    EXPECT_THAT(found.unsure, testing::IsEmpty()) << text;
  }
  EXPECT_EQ(numbers_in("q.txt", "p99:30\nstream 1: 40\n1s average: 3\nwithin 1s: 5ms\n").size(), 4);
}

TEST_F(Measures, JsonMayHaveTheNanAndInfinityThatPythonWrites) {
  const std::string text = R"({"a \" NaN": 3, "rtt": [10, NaN, 30], "psnr": -Infinity})";
  const AppMeasurements found = as_offered("q.json", text, "rtt");
  EXPECT_EQ(by_label(found.measurements), (Numbers{{"a/q.json|a \" NaN|", 3}, {"a/q.json|rtt|", 20}}));
  EXPECT_THAT(found.unread, testing::Contains(HasSubstr("infinite")));
  EXPECT_THAT(of_file("q.json", R"({"rtt": NaN, "error": "no reply"})").failures, testing::SizeIs(1));
}

TEST_F(Measures, ALastLineThatABufferMayHaveCutIsLeftOut) {
  std::string table = "bps\n", lines;
  while (table.size() < 4096) table += "1500000\n";
  while (lines.size() < 4096) lines += "1500000\n";
  for (const auto& [name, bytes] : {std::pair{"t.csv", table + "15"}, {"t.txt", lines + "15"}}) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_THAT(found.measurements, ElementsAre(testing::Pair(testing::_, 1500000)));
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr("cut short")));
  }
  EXPECT_EQ(numbers_in("t.txt", "a 1\nb 2").size(), 2);
}

TEST_F(Measures, OneSampleBesideWhatMayBeAFailureHasNoMean) {
  for (const char* text : {"13.2\ntimed out\n", "Request timed out.\n13.2\n", "13.2\nerror: timeout\n",
                           "13.2\nnothing came back\n"})
    expect_no_mean("q.txt", text, "value");
  for (const char* text : {"rtt 13.2\ntimeout\n", "rtt 13.2\nRequest timeout for probe 2 of 6\n",
                           "rtt 10\nkeine Antwort\n", "rtt 13.2\nerror: timeout\n", "rtt 13.2\nrtt: nan\n"})
    expect_no_mean("q.txt", text, "rtt");
  EXPECT_EQ(numbers_in("q.txt", "# round trips, or lost\n13.2\n").size(), 1);
  EXPECT_EQ(numbers_in("q.txt", "timeout: off\nrtt 13.2\nlost 2\nerror: none\n").size(), 2);
  EXPECT_EQ(numbers_in("q.txt", "rtt 40\nrtt max 90\nstats: loss 2\n").size(), 3);
}

TEST_F(Measures, MissingValuesThatAreSkippedAreNoted) {
  for (const auto& [name, bytes] : std::vector<std::array<std::string, 2>>{
           {"q.csv", "at,rtt\na,40\nb,\nc,NaN\n"}, {"q.json", R"({"rtt": [40, null]})"}}) {
    const AppMeasurements found = as_offered(name, bytes, "rtt");
    EXPECT_EQ(by_label(found.measurements), (Numbers{{"a/" + name + "|rtt|", 40}}));
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr("of the rest")));
  }
}

TEST_F(Measures, AGzippedFileIsReadLikeThePlainOne) {
  const auto packed = [&](std::string_view text) {
    const std::filesystem::path path = result_.path() / "packed";
    gzFile file = gzopen(path.c_str(), "wb1");
    gzwrite(file, text.data(), static_cast<unsigned>(text.size()));
    gzclose(file);
    return read_file(path);
  };
  const std::string bytes = packed("rtt\n40\n50\n");
  EXPECT_EQ(numbers_in("r.csv.gz", bytes), (Numbers{{"a/r.csv.gz|rtt|", 45}}));
  EXPECT_THAT(of_file("r.csv.gz", bytes.substr(0, bytes.size() - 9)).unread,
              ElementsAre(HasSubstr("cut short")));
  EXPECT_THAT(of_file("r.csv.gz", packed(std::string(kLargestMeasuredFile + 1, '1'))).unread,
              ElementsAre(HasSubstr("over 32 MiB")));
}

TEST_F(Measures, RunsShareAUnitOrThePageSaysWhyNot) {
  MeasurePool pool;
  std::vector<RunFigures> runs;
  for (const char* text :
       {"t: 4.2 s\nsize 3 MB\n", "t: 900 ms\nsize 2 frames\n", "t: failed\nstate: bad\n"}) {
    const AppMeasurements found = of_file("r.txt", text);
    runs.push_back({.values = pool.share(found.measurements), .words = pool.share(found.words)});
  }
  runs = in_common_units(runs, pool);
  EXPECT_EQ(runs[0].values.at(1).measure, runs[1].values.at(1).measure);
  EXPECT_EQ(runs[0].values.at(1).measure->unit, "ms");
  EXPECT_DOUBLE_EQ(runs[0].values.at(1).value, 4200);
  EXPECT_DOUBLE_EQ(runs[1].values.at(1).value, 900);
  EXPECT_DOUBLE_EQ(runs[0].values.at(0).value, 3);
  EXPECT_THAT(notes_on_measures(runs), ElementsAre(HasSubstr("\"size\" has different units"),
                                                   HasSubstr("1 of the runs: a/r.txt: \"t\" has no number")));
}

TEST_F(Measures, AnInfiniteValueLeavesItsNameWithNoMean) {
  for (const auto& [name, bytes] : std::vector<std::array<std::string, 2>>{
           {"q.csv", "psnr,fps\n30,25\ninf,25\n40,25\n"}, {"q.txt", "psnr -Infinity\nfps 25\n"}}) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_EQ(by_label(found.measurements), (Numbers{{"a/" + name + "|fps|", 25}}));
    EXPECT_THAT(found.unread, ElementsAre(testing::AllOf(HasSubstr("psnr"), HasSubstr("infinite"))));
  }
}

TEST_F(Measures, AFileThatCannotBeReadWholeGivesOnlyItsReason) {
  std::string many_names;
  for (size_t at = 0; at <= kMostMeasuresInFile; ++at) many_names += fmt::format("n{} 1\n", at);
  for (const auto& [name, bytes, reason] : std::vector<std::array<std::string, 3>>{
           {"r.jsonl", "{\"x\": 1}\n{\"x\":", "cut short"},
           {"r.json", std::string(100'000, '[') + std::string(100'000, ']'), "nested"},
           {"t.csv", "", "empty"},
           {"t.csv", "a,b\n", "no row"},
           {"t.csv", "1,2\n3,4\n", "name its columns"},
           {"s.txt", many_names, "over 500 names"},
           {"s.txt", std::string(kLargestMeasuredFile + 1, '1'), "over 32 MiB"}}) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_TRUE(found.measurements.empty());
    EXPECT_THAT(found.unread, ElementsAre(testing::AllOf(HasSubstr(name), HasSubstr(reason))));
  }
}

TEST_F(Measures, ANamedFileMayBeLargerAndHaveMoreNames) {
  std::string many;
  for (size_t at = 0; at <= kMostMeasuresInFile; ++at) many += fmt::format(R"("n{0}": {0}, )", at);
  const std::string text = "{" + many + std::string(kLargestMeasuredFile, ' ') + R"("last": 1})";
  EXPECT_EQ(by_label(told("r.json", text, "pointer = '/n7'").measurements), (Numbers{{"a/r.json|n7|", 7}}));
}

TEST_F(Measures, ANumberThatIsUnsureInOneRunIsComparedInNone) {
  MeasurePool pool;
  std::vector<RunFigures> runs;
  for (const char* text : {"rtt\n10\n20\n", "rtt\n10\ntimeout\n"}) {
    const AppMeasurements found = of_file("r.csv", text);
    runs.push_back({.exit_status = 0,
                    .values = pool.share(found.measurements),
                    .unsure = pool.share_unsure(found.unsure)});
  }
  EXPECT_THAT(without_unsure(runs)[0].values, testing::IsEmpty());
  runs[1].exit_status = 6;
  EXPECT_THAT(without_unsure(runs)[0].values, testing::SizeIs(1));
}

TEST(Comparison, ARunThatCarriedNothingHasNoThroughputButNoDelayOfZero) {
  MeasurePool pool;
  const auto run = [&](double rate, double delay) {
    return RunFigures{.values =
                          pool.share({{{"a → b", Measure::Kind::kThroughput, kThroughputName, ""}, rate},
                                      {{"a → b", Measure::Kind::kQuality, "delay", ""}, delay}})};
  };
  const RunFigures first = run(10, 30), second = run(20, 40), slow = run(4, 35), silent;
  const std::vector<Arm> arms{{.runs = {{1, &first}, {2, &second}}},
                              {.runs = {{1, &silent}, {2, &slow}, {3, &slow}}}};
  const ComparedSubject pair = compare_arms(arms).at(0);
  EXPECT_THAT(pair.at(0).arms.at(1).values, ElementsAre(0, 4, 4));
  EXPECT_THAT(pair.at(0).arms.at(1).differences, ElementsAre(-10, -16));
  EXPECT_THAT(pair.at(1).arms.at(1).values, ElementsAre(35, 35));
  EXPECT_THAT(pair.at(1).arms.at(1).differences, ElementsAre(-5));
}

TEST(Comparison, AnArmThatLacksAnEndpointHasNoThroughputForItsPairs) {
  MeasurePool pool;
  const RunFigures busy{.values =
                            pool.share({{{"a → b", Measure::Kind::kThroughput, kThroughputName, ""}, 8}})};
  const RunFigures silent;
  const std::vector<Arm> arms{{.runs = {{1, &silent}}, .absent_endpoints = {"a"}},
                              {.runs = {{1, &silent}}, .absent_endpoints = {"b"}},
                              {.runs = {{1, &silent}}, .absent_endpoints = {"c"}},
                              {.runs = {{1, &busy}}}};
  const ComparedMeasure throughput = compare_arms(arms).at(0).at(0);
  EXPECT_THAT(throughput.arms, ElementsAre(testing::Key(2), testing::Key(3)));
  EXPECT_THAT(throughput.arms.at(2).values, ElementsAre(0));
  EXPECT_THAT(throughput.arms.at(3).differences, testing::IsEmpty());
}

}  // namespace
}  // namespace skein
