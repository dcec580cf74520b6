#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zlib.h>

#include "base/files.hh"
#include "support/scratch_folder.hh"
#include "tools/sweep/app_measures.hh"
#include "tools/sweep/comparison.hh"
#include "tools/sweep/measure_notes.hh"
#include "tools/sweep/pair_measures.hh"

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

class Measures : public testing::Test {
 protected:
  AppMeasurements of_file(const std::string& name, std::string_view bytes) {
    std::filesystem::remove_all(result_.path() / "apps");
    std::filesystem::create_directories(result_.path() / "apps/a");
    write_file(result_.path() / "apps/a.out", "printed 1\n");
    write_file(result_.path() / "apps/a" / name, bytes);
    return measure_apps(result_.path());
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

TEST_F(Measures, AShortTransfersTimeIsNotRoundedToIntervals) {
  write_file(result_.path() / "packets.csv",
             "from,to,sent_ns,released_ns,detail\n"
             "a,b,10000000,,ttl\na,,20000000,,no_route\na,c,30000000,,loss\n"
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

TEST_F(Measures, JsonGivesEachNumberByItsPath) {
  EXPECT_EQ(
      numbers_in(
          "r.json",
          R"({"end": {"bps": 5e6, "ok": true, "at": "10.0.0.1", "s": "7"}, "steps": [{"ms": 1}, {"ms": 4}]})"),
      (Numbers{{"a/r.json|end.bps|", 5e6}, {"a/r.json|end.s|", 7}, {"a/r.json|steps.ms|", 2.5}}));
  EXPECT_EQ(numbers_in("r.jsonl", "\xef\xbb\xbf{\"x\": 1}\r\n{\"x\": 2}\r\n"),
            (Numbers{{"a/r.jsonl|x|", 1.5}}));
  EXPECT_EQ(numbers_in("r.json", "12"), (Numbers{{"a/r.json|value|", 12}}));
}

TEST_F(Measures, ATableGivesTheMeanOfEachColumnOfNumbers) {
  const Numbers expected{{"a/t.csv|ms|", 2}, {"a/t.csv|size (B)|", 10}};
  EXPECT_EQ(numbers_in("t.csv", "host,ms,size (B)\nh1,1.5,10\nh2,2.5,10\n"), expected);
  EXPECT_EQ(numbers_in("t.csv", "\xef\xbb\xbfhost;ms;size (B)\r\nh1;1,5;10\r\nh2;2,5;10\r\n"), expected);
  EXPECT_EQ(numbers_in("t.tsv", "# made by a\n\nhost\tms\tsize (B)\nh1\t2\t10\n").size(), 2);
  EXPECT_EQ(numbers_in("t.csv", "load time\n1\n2\n"), (Numbers{{"a/t.csv|load time|", 1.5}}));
}

TEST_F(Measures, TextGivesEachLineThatIsANameAndANumber) {
  EXPECT_EQ(numbers_in("s.txt", "stalls=3\nstalls = 5\nload time: 1.5 s\np99 -2e-3\ndone\n"),
            (Numbers{{"a/s.txt|stalls|", 4}, {"a/s.txt|load time|s", 1.5}, {"a/s.txt|p99|", -0.002}}));
  EXPECT_EQ(numbers_in("score", "0.5\n"), (Numbers{{"a/score|value|", 0.5}}));
  EXPECT_EQ(numbers_in("x.pcap", "1\n"), Numbers{});
  EXPECT_THAT(of_file("x.log", "1\n").other_files, ElementsAre("a/x.log"));
}

TEST_F(Measures, AUnitMayTouchItsNumberAndUnitsOfOneKindAreConverted) {
  for (const auto& [name, bytes] :
       std::vector<std::array<std::string, 2>>{{"q.csv", "peer,rtt\na,40ms\nb,0.06 s\n"},
                                               {"q.CSV", "peer;rtt\na;40 ms\nb;0,06s\n"},
                                               {"q.txt", "rtt 40ms\nrtt = 0.06 secs\n"},
                                               {"q.json", R"({"rtt": ["40ms", "0.06s"]})"}})
    EXPECT_EQ(numbers_in(name, bytes), (Numbers{{"a/" + name + "|rtt|ms", 50}}));
  EXPECT_EQ(numbers_in("r", "rate 500 Kbits/sec\nrate 1.5 Mbits/sec\n"),
            (Numbers{{"a/r|rate|Kbits/sec", 1000}}));
}

TEST_F(Measures, WhatMayBeANumberIsNeverLeftOutInSilence) {
  for (const auto& [name, bytes, shown] :
       std::vector<std::array<std::string, 3>>{{"q.csv", "n,rtt\n1,40\n1,timeout\n", "timeout"},
                                               {"q.csv", "n,rtt\n1,<1ms\n", "<1ms"},
                                               {"q.csv", "n,rtt\n1,950\n1,\"1,234\"\n", "1,234"},
                                               {"q.tsv", "n\trtt\n1\t1m30s\n", "1m30s"},
                                               {"q.txt", "n 1\nrtt: timed out\nrtt: 40\n", "timed out"},
                                               {"q.txt", "n 1\nrtt 40\nrtt lost\n", "lost"},
                                               {"q.txt", "n 1\nrtt 1,5 s\n", "1,5"},
                                               {"q.txt", "n 1\n64 bytes from a: 3 ms\n", "64 bytes"},
                                               {"q.json", R"({"n": 1, "rtt": [40, "lost"]})", "lost"}}) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_EQ(by_label(found.measurements), (Numbers{{"a/" + name + "|n|", 1}})) << bytes;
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
    EXPECT_EQ(by_label(of_file(name, bytes).measurements),
              (Numbers{{"a/" + name + "|n|", 2}, {"a/" + name + "|ms|", 45}}))
        << bytes;
  }
  EXPECT_EQ(numbers_in("t.csv", ",mean,50%\nrtt,42,40\n"),
            (Numbers{{"a/t.csv|mean|", 42}, {"a/t.csv|50%|", 40}}));
  EXPECT_EQ(numbers_in("t.csv", "ms,ms,,\n1,2,3,4\n"), (Numbers{{"a/t.csv|ms (column 1)|", 1},
                                                                {"a/t.csv|ms (column 2)|", 2},
                                                                {"a/t.csv|value (column 3)|", 3},
                                                                {"a/t.csv|value (column 4)|", 4}}));
}

TEST_F(Measures, ARowThatIsNoSampleIsNeverAveraged) {
  for (const auto& [bytes, reason] : std::vector<std::array<std::string, 2>>{
           {"10.0.0.1,5001,130000\n10.0.0.1,5001,120000\n", "name its columns"},
           {"a,40ms\nb,50ms\n", "name its columns"},
           {"host,n\na,1\nb,3\nTotal,4\n", "total"},
           {"try,rtt\n1,10\n2,20\nAverage,15\nMax,20\n", "statistic"},
           {",rtt\ncount,1000\nmean,15\nstd,7\n", "statistic"},
           {"d\xe9lai,x\n5,1\n", "UTF-8"},
           {"host;n\na;1,200\nb;800\n", "could be"},
           {"host;n\na;1.234\nb;987\n", "could be"},
           {"n,ms,lost\n1,40,0\n1,4", "cut short"}}) {
    const AppMeasurements found = of_file("t.csv", bytes);
    EXPECT_THAT(found.measurements, testing::IsEmpty()) << bytes;
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr(reason))) << bytes;
  }
}

TEST_F(Measures, ARowOfTotalsIsFoundWhereverItsLabelIs) {
  for (const char* text :
       {",flow,n\n0,a,1\n1,b,3\n2,Total,4\n", "seed,flow,n\n1,total,4\n1,a,1\n1,b,3\n",
        "id,flow,n\n1,a,1\n2,b,3\n,max,3\n", "type,name,n\nGET,/a,1\n,Aggregated,1\n",
        "flow,n\na,1\nb,3\nAll,4\n", "flow,n\na,1\nb,3\n[SUM],4\n", "n,flow\n1,\n3,\n4,sum\n",
        "flow,n\na,1\nb,3\nTotal bytes,4\n", "flow,n\na,1\nb,3\nflows_total,4\n"}) {
    const AppMeasurements found = of_file("t.csv", text);
    EXPECT_THAT(found.measurements, testing::IsEmpty()) << text;
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr("total"))) << text;
  }
  for (const char* text : {"flow,mode,n\na,max,1\nb,max,3\n", "flow,n\nmin-rtt,1\n/api/count,3\n",
                           "flow,n\nsummer,1\nhttp://a/total,3\n"})
    EXPECT_EQ(numbers_in("t.csv", text), (Numbers{{"a/t.csv|n|", 2}})) << text;
}

TEST_F(Measures, ANameThatReadsLikeAFailureIsStillAMeasure) {
  for (const std::string line : {"lost_at_handover=3", "failed_to_connect 3", "frames_lost_on_uplink=3",
                                 "lostAtHandover 3", "lost at handover = 3", "last_failed_seq=3"})
    EXPECT_EQ(numbers_in("q.txt", "rtt 40\n" + line + "\n").size(), 2) << line;
}

TEST_F(Measures, ATotalInJsonOrWithNoLabelIsNoSample) {
  const std::string rows = R"({"flow":"a","n":1} {"flow":"b","n":3} )";
  for (const AppMeasurements& found :
       {of_file("t.json", rows + R"({"flow":"total","n":4})"), of_file("t.csv", "flow,n\na,1\nb,3\n,4\n")}) {
    EXPECT_THAT(found.measurements, testing::IsEmpty());
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr("total")));
  }
  EXPECT_EQ(numbers_in("t.json", rows + R"({"flow":"total","all":4})").size(), 2);
  EXPECT_EQ(numbers_in("t.json", R"([{"mode":"max","n":1},{"mode":"max","n":3}])").size(), 1);
  EXPECT_EQ(numbers_in("t.csv", "flow,n\na,1\nb,3\n,5\n"), (Numbers{{"a/t.csv|n|", 3}}));
}

TEST_F(Measures, ATotalInUnknownWordsIsFoundByItsSum) {
  EXPECT_THAT(of_file("t.csv", "flow,n\na,10\nb,30\nSumme,40\n").unread, ElementsAre(HasSubstr("Summe")));
  EXPECT_EQ(numbers_in("t.csv", "flow,n\na,1\nb,2\nc,3\nd,4\n"), (Numbers{{"a/t.csv|n|", 2.5}}));
  EXPECT_EQ(numbers_in("t.csv", "flow,n\n1,1\n2,2\n3,3\n").at("a/t.csv|n|"), 2);
}

TEST_F(Measures, SamplesThatOnlyLookLikeTotalsKeepTheirMean) {
  for (const auto& [name, bytes] : std::vector<std::array<std::string, 2>>{
           {"t.json", R"({"ms":10,"all_acked":true} {"ms":30,"all_acked":false})"},
           {"t.csv", "limit,streams,ms\n10,1,10\n20,2,30\nunlimited,3,20\n"},
           {"t.csv", "peer,ms\np25,10\np26,20\np27,30\n"}})
    EXPECT_EQ(by_label(of_file(name, bytes).measurements)["a/" + name + "|ms|"], 20) << bytes;
}

TEST_F(Measures, WordsThatMayReportAFailureAreNeverPassedOverInSilence) {
  for (const auto& [name, bytes, shown] : std::vector<std::array<std::string, 3>>{
           {"q.txt", "rtt 10\nkeine Antwort\n", "keine Antwort"},
           {"q.txt", "rtt 10\nFehler: keine Antwort\nrtt 30\n", "keine Antwort"},
           {"q.txt", "rtt 10\nrtt 30\nupload: timed out\n", "timed out"},
           {"q.txt", "rtt 10\nnot done\n", "not done"},
           {"q.json", R"({"rtt":10} {"fehler":"keine Antwort"})", "keine Antwort"},
           {"q.json", R"({"a":[{"n":1,"to":"b","rtt":10},{"n":2,"state":"dropped"}]})", "dropped"}})
    EXPECT_THAT(of_file(name, bytes).unread, ElementsAre(HasSubstr(shown))) << bytes;
  EXPECT_EQ(numbers_in("q.json", R"({"to":"a","rtt":10} {"to":"b","rtt":30})").size(), 1);
}

TEST_F(Measures, PercentilesFlaggedTotalsAndLoggedFailuresLeaveNoMean) {
  for (const auto& [name, bytes] : std::vector<std::array<std::string, 2>>{
           {"t.csv", "seq,rtt\n1,40\n2,60\np99,600\n"},
           {"t.csv", "seq,rtt\n1,40\n2,60\n95th percentile,600\n"},
           {"t.json", R"({"n":40} {"n":60} {"summary":true,"n":100})"},
           {"t.json", R"({"n":40,"algo":"min"} {"n":100,"algo":"min","type":"total"})"},
           {"t.json", R"({"r":{"rtt":40,"ok":true}} {"r":{"ok":false}})"},
           {"t.txt", "rtt: 40\nrtt: 60\nWARNING: timeout\n"},
           {"t.txt", "stream 1 40ms\nstream 2 60ms\n"}}) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_THAT(found.measurements, testing::IsEmpty()) << bytes;
    EXPECT_THAT(found.unread, testing::SizeIs(1)) << bytes;
  }
  EXPECT_EQ(numbers_in("t.csv", "peer,n\np1,1\np50,3\n"), (Numbers{{"a/t.csv|n|", 2}}));
}

TEST_F(Measures, ARowThatReportsAFailureLeavesNoMeanForWhatItLacks) {
  const auto with_row = [&](const std::string& row) {
    const std::string first = R"({"rtt":10})", last = R"({"rtt":30})";
    return std::array{of_file("q.json", first + "\n" + row + "\n" + last),
                      of_file("q.json", "[" + first + "," + row + "," + last + "]")};
  };
  for (const char* row :
       {R"({"error":"timeout"})", R"({"error":"ECONNRESET"})", R"({"status":"timed out"})",
        R"({"rtt":null,"lost":true})", R"({"ok":false})", R"({"error":{"text":"x"}})", R"("timeout")"}) {
    for (const AppMeasurements& found : with_row(row)) {
      EXPECT_THAT(found.measurements, testing::IsEmpty()) << row;
      EXPECT_THAT(found.unread, ElementsAre(HasSubstr("no mean"))) << row;
    }
  }
  for (const char* row : {R"({"error":null})", R"({"error":""})", R"({"timeout":"5 s"})", R"({"lost":false})",
                          R"({"event":"start","ok":true})", R"({"rtt":20,"error":"late"})"}) {
    for (const AppMeasurements& found : with_row(row))
      EXPECT_EQ(by_label(found.measurements)["a/q.json|rtt|"], 20) << row;
  }
  EXPECT_EQ(by_label(of_file("t.csv", "seq,rtt,status\n1,10,ok\n2,,timeout\n3,30,ok\n").measurements),
            (Numbers{{"a/t.csv|seq|", 2}}));
  EXPECT_EQ(by_label(of_file("t.csv", "rtt,error\n10,\n,\n30,\n").measurements),
            (Numbers{{"a/t.csv|rtt|", 20}}));
}

TEST_F(Measures, AFailureWithANumberOrAColonLeavesNoMean) {
  for (const std::string failure :
       {"curl: (28) Connection timed out after 1001 milliseconds", "timeout after 1000 ms", "probe 3 failed",
        "Request timeout for icmp_seq 3", "no answer yet for icmp_seq=3", "TimeoutError: timed out",
        "error: connection reset by peer", "12:00:01 request timed out", "12:00:01: timeout", "error: code 7",
        "curl: (6) Could not resolve host: a", "ping: connect: Network is unreachable", "seq=3 timeout",
        "timeout seq=3", "3 timeout", "seq=3 timeout 1000 ms", "HTTP error 503", "connect: refused",
        "probe: timeout"}) {
    for (const char* samples : {"rtt 10 ms\nrtt 30 ms\n", "10\n30\n"}) {
      const AppMeasurements found = of_file("q.txt", samples + failure + "\n");
      EXPECT_THAT(found.measurements, testing::IsEmpty()) << failure;
      EXPECT_THAT(found.unread, ElementsAre(HasSubstr("no mean"))) << failure;
    }
    EXPECT_THAT(of_file("t.csv", "seq,rtt\n1,10\n2,30\n" + failure + "\n").measurements, testing::IsEmpty())
        << failure;
  }
  for (const std::string other :
       {"timeout 30 s", "Failed requests: 0", "packets: 3 lost", "lost to queues: 3", "lost in handover 3",
        "error: none", "upload: timed out", "sent=9 lost=0 late=1", "lost=0 late=1", "timeout=5",
        "100 sent, 100 received, 0 lost", "3 lost", "mean error 3"})
    EXPECT_EQ(by_label(of_file("q.txt", "rtt 10\nrtt 30\n" + other).measurements)["a/q.txt|rtt|"], 20)
        << other;
}

TEST_F(Measures, ALastLineThatABufferMayHaveCutIsLeftOut) {
  std::string table = "bps\n", lines;
  while (table.size() < 4096) table += "1500000\n";
  while (lines.size() < 4096) lines += "bps 1500000\n";
  for (const auto& [name, bytes] : {std::pair{"t.csv", table + "15"}, {"t.txt", lines + "bps 15"}}) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_EQ(by_label(found.measurements), (Numbers{{fmt::format("a/{}|bps|", name), 1500000}}));
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr("cut short")));
  }
  EXPECT_EQ(numbers_in("t.txt", "a 1\nb 2").size(), 2);
}

TEST_F(Measures, AFailureThatNamesNothingLeavesNoMean) {
  for (const char* text :
       {"13.2\ntimed out\n", "Request timed out.\n13.2\n", "13.2\nerror: timeout\n",
        "13.2\nnothing came back\n", "rtt 13.2\ntimeout\n", "rtt 13.2\nRequest timeout for probe 2 of 6\n"}) {
    const AppMeasurements found = of_file("q.txt", text);
    EXPECT_THAT(found.measurements, testing::IsEmpty()) << text;
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr("no mean"))) << text;
  }
  EXPECT_EQ(numbers_in("q.txt", "# round trips, or lost\n13.2\n").size(), 1);
  EXPECT_EQ(numbers_in("q.txt", "timeout: off\nrtt 13.2\nlost 2\nall done\n").size(), 2);
}

TEST_F(Measures, ALineThatFailsToGiveItsNamesNumberLeavesNoMean) {
  for (const char* text :
       {"rtt 40 ms\nrtt timed out\n", "rtt: timeout after 1000 ms\nrtt: 40 ms\n",
        "rtt 40 ms\nrtt 900 ms after 2 tries\n", "rtt=40ms loss=0\n", "rtt=3,loss=4\n", "rtt=3; loss=4\n"}) {
    const AppMeasurements found = of_file("q.txt", text);
    EXPECT_THAT(found.measurements, testing::IsEmpty()) << text;
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr("rtt"))) << text;
  }
  EXPECT_EQ(numbers_in("q.txt", "rtt 40\nrtt max 90\nstats: loss 2\n").size(), 3);
}

TEST_F(Measures, MissingValuesAreNoted) {
  for (const auto& [name, bytes] : std::vector<std::array<std::string, 2>>{
           {"q.csv", "at,rtt\na,40\nb,\nc,NaN\n"}, {"q.json", R"({"rtt": [40, null]})"}}) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_EQ(by_label(found.measurements), (Numbers{{"a/" + name + "|rtt|", 40}}));
    EXPECT_THAT(found.unread, ElementsAre(HasSubstr("missing values")));
  }
}

TEST_F(Measures, WhatIsNotedLeavesTheRestOfItsFileAsItWas) {
  const auto numbers = [&](const std::string& name, std::string_view bytes) {
    const AppMeasurements found = of_file(name, bytes);
    EXPECT_THAT(found.unread, testing::Not(testing::IsEmpty())) << bytes;
    return by_label(found.measurements);
  };
  const Numbers expected{{"a/t.csv|ms|", 2}, {"a/t.csv|size (B)|", 10}};
  EXPECT_EQ(numbers("t.csv", "host,ms,size (B)\n1,1.5,10\nh2,2.5,nan\n"), expected);
  EXPECT_EQ(numbers("t.csv", "\xef\xbb\xbfhost;ms;size (B)\r\nh1;1,5;10\r\nh2;2,5;\r\n"), expected);
  EXPECT_EQ(numbers("s.txt", "stalls=3\n64 bytes from a: 3 ms\nstalls = 5\ndone\n"),
            (Numbers{{"a/s.txt|stalls|", 4}}));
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
           {"q.csv", "psnr,fps\n30,25\ninf,25\n40,25\n"}, {"q.txt", "psnr 30\npsnr -Infinity\nfps 25\n"}}) {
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

}  // namespace
}  // namespace skein
