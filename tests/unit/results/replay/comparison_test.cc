#include "results/replay/comparison.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "dataplane/edge/entry_feed.hh"
#include "results/merge/describe.hh"
#include "results/replay/exact_comparison.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

const std::string kScenario = R"(
shells = [{ name = "s", altitude = "550 km", inclination = 53, planes = 4, per_plane = 4 }]
endpoints = [{ name = "a", lat = 0, lon = 0 }, { name = "b", lat = 9, lon = 9 }]
)";
constexpr NodeId kA{16}, kB{17};
constexpr int kBusy = 10'000, kQuiet = 100;

// Told each packet's number, it may change its ending.
using Change = std::function<void(int, Ending&)>;

// `a` sends kBusy packets, and then `b` kQuiet.
struct Merged {
  Merged(bool exact, const Change& change, uint64_t digest = 1, RunTime stop = kNever)
      : run(
            1,
            [](RunHeader& header) {
              header = describe_network(Network(scenario_from_toml(kScenario)));
              header.hosts = {"h0"};
            },
            exact ? kPartFormat : 2) {
    FakeRun::Host& host = run.hosts[0];
    host.totals = {.synthetic_digest = digest,
                   .releases = {.total = 1'000'000, .out_of_order = exact ? 0U : 1U}};
    for (int number = 0; number < kBusy + kQuiet; ++number) {
      const Entry entry{.id = packet_id(HostId{0}, 1 + static_cast<uint64_t>(number)),
                        .from = number < kBusy ? kA : kB,
                        .to = number < kBusy ? kB : kA,
                        .bytes = 100,
                        .sent = RunTime{number * 100us},
                        .ttl = 64,
                        .ecn = number % 2 == 0};
      Ending ending{
          .entry = entry, .node = entry.to, .due = entry.sent + 20ms, .released = entry.sent + 20ms};
      change(number, ending);
      host.add(ending.entry);
      host.add(ending);
      host.totals.real.add(ending.fate);
    }
    // With a proof that found nothing, a loose run of format 2 is valid, and the comparison alone decides.
    if (!exact) run.proof.emplace();
    if (stop != kNever) host.add(Stop{Stop::Reason::kAsked, stop});
    run.end_all();
    ResultSources sources = run.sources();
    sources.scenario = {{"scenario.toml", kScenario}};
    merge_result(sources, folder);
  }

  FakeRun run;
  std::filesystem::path folder = run.scratch / "out";
};

const Change kNone = [](int, Ending&) {};

Change delay(int first, int count, Nanos due, Nanos release = 0ns) {
  return [=](int number, Ending& packet) {
    if (number < first || number >= first + count) return;
    packet.due += due;
    packet.released = packet.due + release;
  };
}

Change lose(int first, int count) {
  return [=](int number, Ending& packet) {
    if (number >= first && number < first + count) packet.fate = Fate::kQueueFull;
  };
}

int status(bool exact, const Change& in_run, const Change& in_replay = kNone, uint64_t digest = 1) {
  const Merged run(exact, in_run, digest), replay(true, in_replay);
  const Recording recording(run.folder, {});
  const Comparison comparison(recording, replay.folder);
  EXPECT_EQ(nlohmann::json::parse(comparison.json())["reasons"].empty(), comparison.exit_status() == 0);
  return comparison.exit_status();
}

nlohmann::json beside_exact(const Change& in_run, const Change& in_exact = kNone, RunTime stop = kNever) {
  const Merged run(true, in_run, 2, stop), exact(true, in_exact);
  const Recording recording(run.folder, {});
  const ExactComparison comparison(recording, exact.folder);
  nlohmann::json json = nlohmann::json::parse(comparison.json());
  EXPECT_EQ(json["outcome"] == "passed", comparison.exit_status() == 0);
  EXPECT_THAT(comparison.text(), testing::HasSubstr('\n' + json["outcome"].get<std::string>() + ": "));
  return json;
}

TEST(ExactComparison, EachPairsMeanDelayMayBeHalfAMillisecondOff) {
  const nlohmann::json near = beside_exact(delay(kBusy, kQuiet / 2, 1ms));
  EXPECT_EQ(near["outcome"], "passed");
  EXPECT_EQ(near["pairs"][1]["run"]["mean_delay_ns"], 20'500'000);
  EXPECT_EQ(near["pairs"][1]["exact"]["mean_delay_ns"], 20'000'000);
  EXPECT_EQ(near["worst_off"]["delay_ns"], 500'000);
  EXPECT_EQ(near["mean_off"]["delay_ns"], 250'000);
  const nlohmann::json far = beside_exact(kNone, delay(kBusy, 1 + kQuiet / 2, 1ms));
  EXPECT_EQ(far["outcome"], "differs");
  EXPECT_EQ(far["pairs"][0]["agrees"], true);
  EXPECT_EQ(far["pairs"][1]["agrees"], false);
}

TEST(ExactComparison, ItsLossMayBeAPointOffOrWhatChanceExplains) {
  EXPECT_EQ(beside_exact(lose(0, 100))["outcome"], "passed");
  EXPECT_EQ(beside_exact(lose(0, 101))["outcome"], "differs");
  EXPECT_EQ(beside_exact(lose(0, 500), lose(500, 500))["worst_off"]["loss"], 0);
  EXPECT_EQ(beside_exact(kNone, lose(kBusy, 3))["outcome"], "passed");
  const nlohmann::json all = beside_exact(kNone, lose(kBusy, kQuiet));
  EXPECT_EQ(all["outcome"], "differs");
  EXPECT_EQ(all["pairs"][1]["exact"]["mean_delay_ns"], nullptr);
}

TEST(ExactComparison, JudgesOnlyWhatEndedBeforeAStop) {
  const nlohmann::json stopped = beside_exact(lose(kBusy, kQuiet), kNone, RunTime{520ms});
  EXPECT_EQ(stopped["outcome"], "passed");
  EXPECT_EQ(stopped["pairs"].size(), 1);
  EXPECT_EQ(stopped["pairs"][0]["packets"], 5000);
  EXPECT_EQ(beside_exact(kNone, kNone, RunTime{1ms})["outcome"], "not_judged");
}

TEST(Comparison, AnExactRunMustBeIdentical) {
  EXPECT_EQ(status(true, kNone), 0);
  EXPECT_EQ(status(true, delay(5, 1, 1ns)), 7);
  EXPECT_EQ(status(true, lose(5, 1)), 7);
  EXPECT_EQ(status(true, kNone, kNone, 2), 7);
}

TEST(Comparison, ALooseRunMayBeOffForOnePacketInAThousand) {
  EXPECT_EQ(status(false, delay(0, kBusy, 1ms), kNone, 2), 0);
  EXPECT_EQ(status(false, delay(0, 10, 1ms + 1ns)), 0);
  EXPECT_EQ(status(false, delay(0, 11, 1ms + 1ns)), 7);
  EXPECT_EQ(status(false, delay(0, 11, -1ms - 1ns)), 7);
}

TEST(Comparison, EachPairHasItsOwnLimits) {
  EXPECT_EQ(status(false, delay(kBusy, 3, 2ms)), 0);
  EXPECT_EQ(status(false, delay(kBusy, 4, 2ms)), 7);
  EXPECT_EQ(status(false, lose(0, 1000), lose(5000, 1100)), 0);
  EXPECT_EQ(status(false, lose(0, 1000), lose(0, 1200)), 7);
  EXPECT_EQ(status(false, kNone, lose(kBusy, 15)), 7);
}

TEST(Comparison, ARightAnswerThatCameLateDoesNotPass) {
  EXPECT_EQ(status(true, delay(0, 11, 0ms, 2ms)), 4);
  // Its verdict is `valid`, and neither error is over 1 ms alone.
  EXPECT_EQ(status(false, delay(0, 11, 600us, 600us)), 4);
}

TEST(Comparison, APacketThatEth0RefusedWasDeliveredByTheModel) {
  const Change refuse = [](int /*number*/, Ending& packet) {
    packet.fate = Fate::kNoLink;
    packet.detail = Detail::kEth0Down;
  };
  EXPECT_EQ(status(true, refuse), 0);
}

TEST(Comparison, ClaimsOnlyWhatItJudged) {
  const auto stopped_at = [](RunTime stop, int status) {
    const Merged run(true, kNone, 1, stop), replay(true, kNone);
    const Recording recording(run.folder, {});
    const Comparison comparison(recording, replay.folder);
    EXPECT_EQ(comparison.exit_status(), status);
    EXPECT_EQ(nlohmann::json::parse(comparison.json())["identical"].is_null(), status != 0);
    return comparison.text();
  };
  EXPECT_THAT(stopped_at(RunTime{500ms}, 0),
              testing::HasSubstr("passed: up to 0.500 s, the run's answer is"));
  EXPECT_THAT(stopped_at(RunTime{10ms}, 5), testing::HasSubstr("not_judged: no packet"));
}

TEST(Recording, GivesEveryEntryBackInOrder) {
  const Merged run(true, kNone);
  Recording(run.folder, {}).write_entries(run.run.scratch / "entries");
  EntryFeed feed(run.run.scratch / "entries", [](const Entry& entry) { return entry.from == kB; });
  EXPECT_FALSE(feed.take_before(RunTime{kBusy * 100us}));
  for (int number = kBusy; number < kBusy + kQuiet; ++number) {
    const Entry entry = feed.take_before(kNever).value();
    EXPECT_EQ(std::tuple(entry.id, entry.sent, entry.ttl, entry.ecn),
              std::tuple(packet_id(HostId{0}, 1 + static_cast<uint64_t>(number)), RunTime{number * 100us}, 64,
                         number % 2 == 0));
  }
  EXPECT_TRUE(feed.is_spent());
}

}  // namespace
}  // namespace skein
