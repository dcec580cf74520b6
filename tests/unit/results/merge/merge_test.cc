#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "model/scenario/changes.hh"
#include "model/scenario/load.hh"
#include "results/merge/error_histogram.hh"
#include "results/merge/windows.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Merge, GivesOneRowForEachPacket) {
  FakeRun run(2);
  run.deliver(run.enter(1, 0, at_ms(7)));
  const Entry dropped = run.enter(0, 1, at_ms(5));
  run.hosts[1].add(
      Ending{dropped, Fate::kNoLink, Detail::kHandover, NodeId{1}, at_ms(8), {}, 1, Nanos{3}, Nanos{4}});
  run.enter(0, 1, at_ms(9));
  run.end_all();
  run.merge();
  EXPECT_THAT(
      run.rows("packets.csv"),
      ElementsAre(
          "64,e0,e1,17,1000,2000,100,5000000,8000000,,no_link,handover,s/0/1,1,3,4,0,,,0,0,0,0,0,0,0,,,,,,0",
          "65,e1,e0,17,1000,2000,100,7000000,18000000,18050000,delivered,,e0,2,10000000,1000000,0,,,"
          "0,0,0,0,0,0,0,,,,,,0",
          "128,e0,e1,17,1000,2000,100,9000000,,,host_lost,unconfirmed,,,,,,,,0,0,,0,0,,,,,,,,0"));
  EXPECT_THAT(run.rows("flows.csv"),
              ElementsAre("0,100000000,e0,e1,2,0,0,1,1,0,,,,,,1,0,0,0,0",
                          "0,100000000,e1,e0,1,1,0,0,0,100,10000000,1000000,50000,11050000,0,0,0,0,0,0"));
  // 11,050,000 ns is in a bin that is 2^15 wide.
  EXPECT_THAT(run.rows("delays.csv"), ElementsAre("e1,e0,11075583,1"));
}

TEST(Merge, AFlowsBytesCountWhenTheyArrive) {
  FakeRun run(2);
  run.deliver(run.enter(0, 1, at_ms(95)));
  run.end_all();
  run.merge();
  EXPECT_THAT(run.rows("flows.csv"),
              ElementsAre("0,100000000,e0,e1,1,1,0,0,0,0,10000000,1000000,50000,11050000,0,0,0,0,0,0",
                          "100000000,100000000,e0,e1,0,0,0,0,0,100,,,,,,0,0,0,0,0"));
}

TEST(Merge, DeliveryOutweighsAnotherHostsLoss) {
  FakeRun run(2);
  const Entry entry = run.enter(0, 1, at_ms(5));
  run.hosts[0].add(Ending{entry, Fate::kHostLost});
  run.deliver(entry);
  run.end_all();
  EXPECT_EQ(run.merge().verdict, Verdict::kDegraded);
  EXPECT_THAT(run.rows("packets.csv"), ElementsAre(HasSubstr("delivered")));
}

// h0 and h1 take an event while h2 is cut off, and die. Only h2 finishes.
TEST(Merge, AnEventOfASideThatDiedIsNamedButIsNotInTheLog) {
  const ChangeReader reader{scenario_from_toml(R"(
    shells = [{name = "s", altitude = "550 km", inclination = 53, planes = 3, per_plane = 3}])")};
  const auto change = [&](const ChangeRequest& request, uint32_t epoch) {
    return AppliedChange{EpochId{epoch}, reader.read(request, at_ms(100 * epoch)).text};
  };
  FakeRun run(3);
  for (FakeRun::Host& host : run.hosts) host.add(change({"skein event", {"node=s/1/0", "down=true"}}, 1));
  for (const unsigned host : {0, 1}) {
    run.hosts[host].add(change(take_down("h2", {"s/0/2"}), 5));
    run.hosts[host].add(change({"skein event", {"node=s/2/2", "down=true"}}, 7));
    run.hosts[host].checkpoint(at_ms(800));
    run.hosts[2].add(change(take_down(fmt::format("h{}", host), {fmt::format("s/0/{}", host)}), 5));
  }
  run.hosts[2].end();
  EXPECT_THAT(run.merge().warnings, ElementsAre(HasSubstr("1 of the changes asked for")));
  const std::string scenario = read_file(run.scratch / "out" / "scenario.toml");
  EXPECT_THAT(scenario, HasSubstr("\nnode = \"s/1/0\""));
  EXPECT_THAT(scenario, HasSubstr("\nby = \"the loss of h1\""));
  EXPECT_THAT(scenario, HasSubstr("\n# node = \"s/2/2\""));
  EXPECT_THAT(scenario, testing::Not(testing::AnyOf(HasSubstr("\nnode = \"s/2/2\""), HasSubstr("of h2"))));
}

TEST(Merge, AHostThatWasPausedCannotVouchForTheEventsOfOneWhoseRecordsBreakOff) {
  FakeRun run(2);
  run.hosts[0].checkpoint(at_ms(800));
  run.hosts[1].add(Stop{Stop::Reason::kFenced, at_ms(1000), "it stood still"});
  run.hosts[1].end();
  EXPECT_THAT(run.merge().warnings, testing::Contains(HasSubstr("h0 may have gone on")));
}

TEST(Merge, TrafficThatBothSidesOfAPartitionCarryCountsOnce) {
  for (const uint32_t format : {3U, kPartFormat}) {
    FakeRun run(3, {}, format);
    for (FakeRun::Host& host : run.hosts) {
      host.totals = {.synthetic = {100, 100}};
      host.checkpoint(at_ms(1000));
    }
    for (const unsigned host : {0, 1}) {
      run.hosts[host].add(PeerLoss{HostId{2}, at_ms(1500)});
      run.hosts[2].add(PeerLoss{static_cast<HostId>(host), at_ms(1500)});
      if (format > 3) {
        run.hosts[host].add(TakenDown{HostId{2}, at_ms(1800)});
        run.hosts[2].add(TakenDown{static_cast<HostId>(host), at_ms(1800)});
      }
      run.hosts[host].totals = {.synthetic = {250, 250}};
    }
    run.hosts[2].totals = {.synthetic = {400, 400}};
    for (FakeRun::Host& host : run.hosts) host.end(at_ms(2000));
    const Summary summary = run.merge();
    EXPECT_EQ(summary.totals.synthetic.offered, 600U);
    EXPECT_EQ(summary.totals.synthetic.delivered, 600U);
    EXPECT_THAT(run.rows("seconds.csv"),
                testing::Contains(format < 8 ? "1,h2,300,300,0,0,0,0" : "1,h2,0,0,0,0,0,0"));
  }
}

// h2 loses h1 at 1.5 s, and keeps its satellites until 4.5 s. At 6.5 s it may go its own way.
TEST(Merge, AHostThatIsDownCountsWhileItHasTheOthersSky) {
  for (const bool parts : {false, true}) {
    FakeRun run(3);
    run.hosts[1].add(PeerLoss{HostId{2}, at_ms(1500)});
    for (uint64_t second = 1; second <= 8; ++second) {
      if (second == 2) run.hosts[2].add(PeerLoss{HostId{1}, at_ms(1500)});
      if (second == 7 && parts) run.hosts[2].add(TakenDown{HostId{0}, at_ms(6500)});
      for (FakeRun::Host& host : run.hosts) {
        if (second == 5) host.add(TakenDown{HostId{2}, at_ms(4500)});
        host.totals = {.synthetic = {100 * second, 100 * second}};
        host.checkpoint(at_ms(static_cast<int64_t>(1000 * second)));
      }
    }
    for (FakeRun::Host& host : run.hosts) host.end(at_ms(8000));
    EXPECT_EQ(run.merge().totals.synthetic.offered, parts ? 2200U : 2400U);
  }
}

// Packets end out of order and up to seconds after they enter, in parts that span several windows.
TEST(Merge, JoinsAcrossWindows) {
  constexpr size_t kPackets = 150'000;
  FakeRun run(3);
  std::mt19937_64 random(1);
  std::vector<Entry> flying;
  for (size_t number = 0; number < kPackets; ++number) {
    flying.push_back(run.enter(random() % 3, random() % 3,
                               run_time(static_cast<int64_t>(number * 9'000 + random() % 90'000))));
    if (flying.size() > 5000) {
      std::swap(flying[random() % flying.size()], flying.back());
      run.deliver(flying.back(), Nanos{random() % 100'000});
      flying.pop_back();
    }
    if (number % 100 == 0) run.hosts[random() % 3].seal();
  }
  for (const Entry& entry : flying) run.deliver(entry);
  run.end_all();
  ASSERT_GT(cut_windows(read_parts(run.sources().parts), kKinds<Entry, Ending>).size(), 2U);

  const Summary summary = run.merge();
  EXPECT_THAT(summary.reasons, ElementsAre());
  EXPECT_EQ(summary.totals.real.delivered, kPackets);
  std::set<uint64_t> ids;
  for (const std::string& row : run.rows("packets.csv")) EXPECT_TRUE(ids.insert(std::stoull(row)).second);
  EXPECT_EQ(ids.size(), kPackets);
  EXPECT_EQ(run.rows("flows.csv").size(), 14U * 9);
  EXPECT_EQ(to_json(merge_summary(run.sources())), to_json(summary));
}

// The rest of a round may hold earlier entries, from other threads.
TEST(Merge, ARoundThatBreaksOffDoesNotSayHowFarEntriesAreWhole) {
  FakeRun run(1);
  for (const int time_ms : {5, 9}) {
    run.hosts[0].add(EntryRound{.is_open = true});
    run.enter(0, 0, at_ms(time_ms));
    run.enter(0, 0, at_ms(time_ms - 1));
    if (time_ms == 5) run.hosts[0].add(EntryRound{.is_open = false});
    run.hosts[0].seal();
  }
  EXPECT_THAT(read_parts(run.sources().parts)[0].last_entry, ElementsAre(at_ms(5)));
  EXPECT_EQ(run.merge().totals.real.offered, 4U);
}

TEST(Merge, EntriesAreWholeOnlyAsFarAsTheEdgeHadLookedForLostFrames) {
  FakeRun run(2);
  run.hosts[1].add(EntryRound{.is_open = true, .whole_until = at_ms(0)});
  run.enter(1, 0, at_ms(90));
  run.hosts[1].add(EntryRound{.is_open = false, .whole_until = at_ms(50)});
  run.hosts[1].seal();
  run.hosts[0].add(PeerLoss{HostId{1}, at_ms(500)});
  run.hosts[0].end();
  run.merge();
  EXPECT_THAT(read_file(run.scratch / "out/summary.json"),
              testing::HasSubstr(R"("unrecorded_after_ns": 50000000)"));
}

TEST(Merge, BytesDependOnNeitherOrderNorShorterCopies) {
  FakeRun run(2);
  run.deliver(run.enter(0, 1, at_ms(5)));
  run.end_all();
  run.merge();
  ResultSources sources = run.sources();
  std::string damaged = run.hosts[1].bytes + "longer";
  damaged[damaged.size() - 40] ^= 1;
  write_file(run.scratch / "damaged", damaged);
  write_file(run.scratch / "mirror", run.hosts[0].bytes.substr(0, run.hosts[0].bytes.size() - 50));
  write_file(run.scratch / "empty", "");
  sources.parts = {{run.scratch / "damaged"},
                   sources.parts[1],
                   {run.scratch / "empty"},
                   sources.parts[0],
                   {run.scratch / "mirror"}};
  merge_result(sources, run.scratch / "again");
  EXPECT_EQ(files_under(run.scratch / "again"), files_under(run.scratch / "out"));
}

TEST(Merge, NoPrefixOfAPartIsValidOrLosesAKnownPacket) {
  FakeRun run(2);
  run.deliver(run.enter(0, 1, at_ms(5)));
  run.deliver(run.enter(1, 0, at_ms(6)));
  run.end_all();
  for (std::string& bytes = run.hosts[1].bytes; !bytes.empty();) {
    bytes.pop_back();
    const Summary summary = merge_summary(run.sources());
    ASSERT_EQ(summary.verdict, Verdict::kDegraded);
    ASSERT_EQ(summary.totals.real.offered, 2U);
  }
}

TEST(Merge, WithNoPartsTheScenarioRemains) {
  const FakeRun run(0);
  EXPECT_EQ(exit_status(run.merge()), 5);
  EXPECT_EQ(read_file(run.scratch / "out/inputs/a.csv"), "a\n");
  EXPECT_THAT(run.rows("packets.csv"), ElementsAre());
}

TEST(Merge, NamesStayText) {
  FakeRun run(1, [](RunHeader& header) {
    header.gateways = 4;
    header.node_names = {"s", "=1+1", "a, \"b\"", "'tis", " @x", "e"};
  });
  run.hosts[0].add(NodeTable{{{NodeId{1}, 9, 9, 9, 9}}});
  run.hosts[0].add(NodeTable{{{NodeId{1}, 1, 2, 3, 4}}});
  run.end_all();
  run.merge();
  EXPECT_THAT(run.rows("nodes.csv"), ElementsAre("s,0,0,0,0", "'=1+1,10,11,12,13", "\"a, \"\"b\"\"\",0,0,0,0",
                                                 "''tis,0,0,0,0", "' @x,0,0,0,0"));
}

TEST(Merge, SecondsAreDifferencesOfCheckpoints) {
  FakeRun run(1);
  FakeRun::Host& host = run.hosts[0];
  host.totals = {.synthetic = {10, 6, 1, 1}, .releases = {.total = 50, .late = 2}};
  host.checkpoint(at_ms(1000));
  host.totals = {.synthetic = {15, 12, 2, 1}, .releases = {.total = 80, .late = 2, .out_of_order = 1}};
  host.end(at_ms(1400));
  run.merge();
  EXPECT_THAT(run.rows("seconds.csv"), ElementsAre("0,h0,10,6,2,50,2,0", "1,h0,5,6,1,30,0,1"));
}

TEST(Merge, AFileCannotLeaveTheFolder) {
  FakeRun run(1);
  run.hosts[0].add(FilePiece{"../../outside", 0, "x"});
  run.end_all();
  EXPECT_THROW(run.merge(), std::runtime_error);
  EXPECT_FALSE(std::filesystem::exists(run.scratch / "outside"));
}

TEST(Merge, RefusesALaterFormat) {
  FakeRun run(1);
  run.hosts[0].add(PartStart{.format = kPartFormat + 1});
  run.end_all();
  EXPECT_THROW(run.merge(), std::runtime_error);
}

TEST(ErrorHistogram, NeverUnderstatesAndIsWithinAPartIn4096) {
  std::mt19937_64 random(1);
  for (int bits = 1; bits < 62; ++bits) {
    std::vector<int64_t> values(1000);
    ErrorHistogram histogram;
    for (int64_t& value : values) histogram.add(Nanos{value = static_cast<int64_t>(random() >> (64 - bits))});
    std::sort(values.begin(), values.end());
    EXPECT_GE(histogram.percentile(99).count(), values[989]);
    EXPECT_LE(histogram.percentile(99).count(), values[989] + values[989] / 4096);
  }
}

}  // namespace
}  // namespace skein
