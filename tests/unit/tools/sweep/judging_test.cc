#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/errors.hh"
#include "base/files.hh"
#include "base/temporary_folder.hh"
#include "tools/sweep/attempts.hh"
#include "tools/sweep/checks.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class ToleranceTest : public testing::Test {
 protected:
  void add_packets(int count, std::string_view from, Nanos error, bool is_delivered = true) {
    for (int each = 0; each < count; ++each) {
      const int64_t due = (now_ += gap_).count();
      packets_ += is_delivered ? fmt::format("{0},z,{1},{1},{2},1\n", from, due, due - 1 + error.count())
                               : fmt::format("{0},z,{1},{1},,{2}\n", from, due, error.count());
    }
  }

  RunErrors errors(double share = 0.01) {
    const TemporaryFolder folder(testing::TempDir());
    write_file(folder.path() / "packets.csv", packets_);
    write_file(folder.path() / "notices.csv", notices_);
    if (stalls_) write_file(folder.path() / "stalls.csv", "time_ns,length_ns,endpoints\n" + *stalls_);
    return measure_errors(folder.path(), summary_, {5ms, share});
  }

  std::string excess_with(const char* patch) {
    const nlohmann::json before = summary_;
    summary_.update(nlohmann::json::parse(patch));
    std::string excess = errors().excess;
    summary_ = before;
    return excess;
  }

  std::optional<std::string> stalls_ = "";
  Nanos now_{0}, gap_ = 10ms;
  std::string packets_ = "from,to,sent_ns,due_ns,released_ns,lag_ns\n", notices_ = "due_ns,sent_ns,missed\n";
  nlohmann::json summary_ = nlohmann::json::parse(R"({"verdict": "late", "exact": true, "stopped": null,
      "duration_ns": 1000, "apps": [], "reasons": [], "real": {"error_p99_ns": 12}})");
};

TEST_F(ToleranceTest, HoldsUpToItsErrorAndItsShare) {
  add_packets(71, "a", 5ms);
  add_packets(29, "a", 5ms + 1ns);
  EXPECT_TRUE(errors(0.29).is_within());
  EXPECT_FALSE(errors(0.289).is_within());
  EXPECT_EQ(errors().worst, 5ms + 1ns);
}

TEST_F(ToleranceTest, CountsADropOnlyIfItIsLate) {
  add_packets(9, "a", 1ms);
  add_packets(200, "a", 0ms, false);
  add_packets(1, "a", 6ms, false);
  EXPECT_THAT(errors().excess, HasSubstr("10% of real packets"));
}

TEST_F(ToleranceTest, LetsNoBusyPairHideAnother) {
  add_packets(500, "download", 1ms);
  add_packets(3, "call", 9ms);
  EXPECT_TRUE(errors().is_within());
  add_packets(1, "call", 9ms);
  EXPECT_THAT(errors().excess, HasSubstr("from call to z"));
}

TEST_F(ToleranceTest, AddsUpATableThatIsReadInPieces) {
  const std::string name = '"' + std::string(1000, 'a') + "\nb\"";
  add_packets(1, name, 9ms);
  add_packets(1200, name, 1ms);
  add_packets(1, name, 6ms);
  const RunErrors found = errors();
  EXPECT_EQ(std::tuple(found.over.late, found.over.total, found.worst), std::tuple(2U, 1202U, 9ms));
}

TEST_F(ToleranceTest, ExcusesNothingThatPacketsDoNotShow) {
  EXPECT_EQ(excess_with(R"({"stopped": {"reason": "app_ended", "time_ns": 5}})"), "");
  EXPECT_THAT(excess_with(R"({"exact": false})"), HasSubstr("not exact"));
  EXPECT_THAT(excess_with(R"({"verdict": "degraded"})"), HasSubstr("degraded"));
  EXPECT_THAT(excess_with(R"({"stopped": {"reason": "behind", "time_ns": 5}})"), HasSubstr("behind"));
  EXPECT_THAT(excess_with(R"({"apps": [{"name": "x", "start_late_ns": 300000000}]})"), HasSubstr("x began"));
  EXPECT_THAT(excess_with(R"({"stalls": [{"host": "h", "time_ns": 9, "length_ns": 1000000000}]})"),
              HasSubstr("h stood still"));
  EXPECT_EQ(excess_with(R"({"stalls": [{"host": "h", "time_ns": 1000, "length_ns": 1000000000}]})"), "");
  EXPECT_THAT(excess_with(R"({"reasons": ["1 of the controller's 2 answers came too late to hold"]})"),
              HasSubstr("controller"));
  notices_ += "0,20000000,0\n0,,1\n1000,90000000,0\n";
  EXPECT_EQ(excess_with(R"({"notices": {"late": 1}})"), "");
  notices_ += "0,20000001,0\n";
  EXPECT_THAT(excess_with(R"({"notices": {"late": 1}})"), HasSubstr("1 of 2 notices"));
}

TEST_F(ToleranceTest, ExcusesOnlyTheCausesThatItKnows) {
  summary_["reasons"] = {
      "1.2% of releases (390 of 32548) were over 1 ms late, in seconds 2-5",
      "1.57% of packets from b to a (29 of 1847) were late",
      "3 epochs were not ready in time",
      "a release was 120.0 ms late, and a usable run has none over 100 ms",
      "h0 stood still for 1.2 s from 3.0 s",
      "1 handover notices were sent over 20 ms late, in second 15",
      "1 of 2 applications began over 250 ms after their `start`; the worst was x, by 300 ms"};
  EXPECT_EQ(errors().excess, "");
  summary_["reasons"].push_back("the moon was in the way");
  EXPECT_EQ(errors().excess, "the moon was in the way");
}

TEST_F(ToleranceTest, CountsAStallByItsLengthAndOnlyOnce) {
  add_packets(950, "a", 1ms);
  gap_ = 1ms;
  add_packets(5, "a", 505ms);  // They were in flight, and the run's last.
  EXPECT_THAT(errors().excess, HasSubstr("5.04% of the time"));
  EXPECT_TRUE(errors(0.051).is_within());
}

TEST_F(ToleranceTest, CountsAStallWithNoPacketInFlight) {
  summary_["duration_ns"] = 100'000'000'000;
  add_packets(1001, "a", 0ms);
  stalls_ = "2000000000,505000000,1\n2000000000,505000000,3\n4000000000,900000000,0\n";
  EXPECT_THAT(errors().excess, HasSubstr("stalled beyond it for 5% of the time"));
  EXPECT_TRUE(errors(0.05).is_within());
  stalls_ = "50000000000,905000000,1\n99795000000,900000000,1\n";  // After the last packet.
  EXPECT_THAT(errors().excess, HasSubstr("1.1% of the time"));
  stalls_.reset();
  EXPECT_THAT(errors().excess, HasSubstr("no stalls.csv"));
}

TEST(Attempts, KeepOneEntryForEachTry) {
  Attempts attempts;
  attempts.note({.verdict = "failed", .cells = {{"run", "a"}}});
  attempts.note({.verdict = "failed", .cells = {{"run", "b"}}});
  attempts.note(
      {.verdict = "late", .cells = {{"run", "b"}, {"folder", "f"}}, .errors = RunErrors{.worst = 3ms}});
  const Attempts read(attempts.stored());
  ASSERT_EQ(read.all().size(), 2);
  EXPECT_EQ(read.results(), 1);
  EXPECT_EQ(read.all()[1].errors.value().worst, 3ms);
  EXPECT_EQ(read.stored(), attempts.stored());
  for (const char* damaged : {"[", "[1]", R"([{"run": 1}])"}) EXPECT_THROW(Attempts{damaged}, InputError);
}

TEST(Checks, ConvertUnitsAndGuessNone) {
  EXPECT_EQ(limit_in({0.5, "s"}, "ms"), 500);
  EXPECT_EQ(limit_in({30, "fps"}, "fps"), 30);
  EXPECT_EQ(limit_in({0, ""}, "ms"), 0);
  EXPECT_EQ(limit_in({1, ""}, "%"), std::nullopt);
  EXPECT_EQ(limit_in({1, "ms"}, ""), std::nullopt);
  EXPECT_EQ(limit_in({1, "MB"}, "ms"), std::nullopt);
}

TEST(Checks, PairBySeedAndFailWhereANumberIsMissing) {
  using enum MeasureCheck::Of;
  const Measure measure{"a/f", Measure::Kind::kApplication, "x", "ms"};
  const auto run_with = [&](double value) {
    return RunFigures{.exit_status = 0, .values = {{&measure, value}}};
  };
  const RunFigures one = run_with(1), four = run_with(4), nine = run_with(9), none{.exit_status = 0};
  const auto judged = [&](MeasureCheck::Of of, const RunFigures& last) {
    const std::array checks{MeasureCheck{.subject = "a/f", .measure = "x", .of = of, .max = {{5, "ms"}}}};
    const std::array arms{
        Arm{.runs = {{1, &nine}, {2, &one}}},
        Arm{.runs = {{2, &four}, {3, &last}}, .all_runs = {{2, &four}, {3, &last}}, .checks = checks}};
    std::vector<std::string> texts;
    for (const CheckOutcome& each : judge_checks(arms))
      texts.push_back(each.text() + (each.passed() ? "" : "!"));
    return texts;
  };
  EXPECT_THAT(judged(kRun, nine), ElementsAre("a/f: x is 4 ms", "a/f: x is 9 ms, over 5 ms!"));
  EXPECT_THAT(judged(kMean, nine), ElementsAre("a/f: x (mean) is 6.5 ms, over 5 ms!"));
  EXPECT_THAT(judged(kDifference, nine), ElementsAre("a/f: x (difference) is 3 ms"));
  EXPECT_THAT(judged(kRun, none), ElementsAre("a/f: x is 4 ms", "a/f: x has no number!"));
  EXPECT_THAT(judged(kMean, none), ElementsAre("a/f: x (mean) with seed 3 has no number!"));
}

}  // namespace
}  // namespace skein
