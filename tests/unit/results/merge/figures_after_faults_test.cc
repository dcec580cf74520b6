#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "record/last_entries.hh"
#include "results/merge/answers_file.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

void with_viewers(RunHeader& header) {
  header.duration = std::chrono::seconds{20};
  header.has_controller = true;
  header.user_entries = {{.model = "video", .flows = 4, .stop = at_ms(20'000)}};
}

void lose_and_take_down(FakeRun::Host& witness, HostId lost, RunTime time) {
  witness.add(PeerLoss{lost, time - std::chrono::milliseconds{300}});
  witness.add(TakenDown{lost, time});
  witness.add(AppliedChange{EpochId{18}, fmt::format("# h{}\n", index_of(lost))});
}

// h0 is cut off in the second second, and each side then has all the traffic and a controller.
TEST(FiguresAfterFaults, ComeFromOneSideOfAPartitionEvenIfAllHostsThenDie) {
  for (const bool all_die : {false, true}) {
    FakeRun run(3, with_viewers);
    for (FakeRun::Host& host : run.hosts) {
      host.add(UserSecond{0, 0, {.sent = 10}});
      host.totals = {.synthetic = {.offered = 5, .no_link = 5}, .synthetic_dead_next_hop = 5};
      host.checkpoint(at_ms(1000));
    }
    for (const HostId host : {HostId{1}, HostId{2}}) {
      lose_and_take_down(run.hosts[0], host, at_ms(1800));
      lose_and_take_down(run.hosts[index_of(host)], HostId{0}, at_ms(1800));
      run.hosts[index_of(host)].add(UserSecond{1, 0, {.sent = 15}});
      run.hosts[index_of(host)].add(LoggedAnswer{at_ms(1900), "of the majority"});
    }
    run.hosts[0].add(UserSecond{1, 0, {.sent = 30}});
    run.hosts[0].add(AppliedEpoch{.epoch = EpochId{18}, .handovers = 99});
    for (const int64_t time : {1800, 1900}) run.hosts[0].add(LoggedAnswer{at_ms(time), "of h0"});
    run.hosts[0].totals = {.synthetic = {.offered = 70, .no_link = 70}, .synthetic_dead_next_hop = 70};
    for (FakeRun::Host& host : run.hosts) all_die ? host.checkpoint(at_ms(2000)) : host.end();

    const Summary summary = run.merge();
    EXPECT_EQ(summary.users.at(0).tally.sent, 60U);
    EXPECT_THAT(run.rows("users.csv"),
                testing::ElementsAre(testing::StartsWith("0,0,30,"), testing::StartsWith("1,0,30,")));
    EXPECT_EQ(summary.totals.synthetic.no_link, 15U);
    EXPECT_EQ(summary.totals.synthetic_dead_next_hop, 15U);
    EXPECT_EQ(summary.handovers, 0U);
    EXPECT_EQ(summary.answers, 1U);
    std::vector<std::string> answers;
    read_answers(run.scratch / "out", [&](const LoggedAnswer& answer) { answers.push_back(answer.rows); });
    EXPECT_THAT(answers, testing::ElementsAre("of the majority"));
  }
}

// h2 is cut off in the second second. Both sides then have a cell's queue, and the packets that pass s/0/2.
TEST(FiguresAfterFaults, OfBucketsNodesSecondsAndNoticesComeFromOneSideSinceFormat8) {
  for (const uint32_t format : {7U, kPartFormat}) {
    FakeRun run(
        3, [](RunHeader& header) { header.record_buckets = true; }, format);
    const bool has_both_sides = format == 7;
    FakeRun::Host &up = run.hosts[0], &cut_off = run.hosts[2];
    cut_off.totals.synthetic = {.offered = 5, .delivered = 5};
    cut_off.checkpoint(at_ms(1000));
    cut_off.add(NodeTable{{{NodeId{2}, 5}}, at_ms(1000)});
    cut_off.add(BucketSample{.time = at_ms(1700)});
    for (const uint8_t host : {0, 1}) {
      lose_and_take_down(run.hosts[host], HostId{2}, at_ms(1800));
      lose_and_take_down(cut_off, HostId{host}, at_ms(1800));
    }
    for (FakeRun::Host* host : {&up, &cut_off}) {
      host->add(BucketSample{.time = at_ms(1800)});
      host->add(Notice{.endpoint = EndpointId{2}, .kind = Notice::Kind::kDone, .due = at_ms(1500)});
      host->add(NodeTable{{{NodeId{2}, 30}}, at_ms(2000)});
    }
    cut_off.totals.synthetic = {.offered = 35, .delivered = 35};
    run.deliver(run.enter(2, 2, at_ms(1900)));
    run.end_all();
    run.merge();
    EXPECT_EQ(run.rows("buckets.csv").size(), has_both_sides ? 3U : 2U);
    EXPECT_EQ(run.rows("notices.csv").size(), has_both_sides ? 2U : 1U);
    EXPECT_EQ(run.rows("nodes.csv").at(2), has_both_sides ? "s/0/2,60,0,0,0" : "s/0/2,35,0,0,0");
    EXPECT_EQ(run.rows("seconds.csv").back(), has_both_sides ? "1,h2,31,31,0,0,0,0" : "1,h2,1,1,0,0,0,0");
  }
}

// Both stand still in second 1, and skip births until the log parts them. h1's gap starts later.
TEST(FiguresAfterFaults, HaveEachBirthOfAGapOnce) {
  FakeRun run(2);
  for (const uint8_t host : {0, 1}) {
    FakeRun::Host& side = run.hosts[host];
    side.totals.synthetic = {.offered = 10, .delivered = 10};
    side.checkpoint(at_ms(1000));
    lose_and_take_down(side, static_cast<HostId>(1 - host), at_ms(3100));
    if (host == 1) side.totals.synthetic = {.offered = 11, .delivered = 11};
    side.totals.synthetic_skipped = host == 0 ? 20 : 18;
    side.checkpoint(at_ms(2000));
    side.end(at_ms(4000));
  }
  const Totals totals = run.merge().totals;
  EXPECT_EQ(totals.synthetic.offered, 20U);
  EXPECT_EQ(totals.synthetic_skipped, 20U);
}

TEST(FiguresAfterFaults, HaveALinkThatWasTakenOverOnce) {
  FakeRun run(2, [](RunHeader& header) { header.record_loads = true; });
  for (const uint8_t host : {0, 1}) {
    const auto other = static_cast<HostId>(1 - host);
    run.hosts[host].add(PeerLoss{other, at_ms(1900)});
    run.hosts[host].add(TakenDown{other, at_ms(200)});
    run.hosts[host].add(
        LinkLoads{at_ms(500), at_ms(1000), {{.from = NodeId{1}, .to = NodeId{0}, .rate_bps = 100}}});
  }
  run.end_all();
  run.merge();
  EXPECT_THAT(run.rows("loads.csv"), testing::ElementsAre(testing::HasSubstr("s/0/1,s/0/0,100,")));
}

TEST(FiguresAfterFaults, HaveOneNoticeOfALostEndpointAndNoneFromItsSide) {
  FakeRun run(3);
  for (const uint8_t host : {0, 1}) {
    lose_and_take_down(run.hosts[host], HostId{2}, at_ms(900));
    lose_and_take_down(run.hosts[2], HostId{host}, at_ms(900));
    run.hosts[host].add(Notice{.endpoint = EndpointId{2}, .kind = Notice::Kind::kDone});
    run.hosts[2].add(Notice{.endpoint = EndpointId{host}, .kind = Notice::Kind::kDone});
  }
  run.end_all();
  run.merge();
  EXPECT_THAT(run.rows("notices.csv"), testing::ElementsAre(testing::HasSubstr(",e2,done,")));
}

TEST(FiguresAfterFaults, HaveTheStallsOfALostHostsViewersAndNotTheirOpenObjects) {
  FakeRun run(2, with_viewers);
  run.hosts[1].add(UserSecond{2, 0, {.objects_begun = 6, .objects = 3}, {{0, 6000}, {1, 6000}, {2, 30'000}}});
  run.hosts[1].checkpoint(at_ms(3000));
  run.hosts[0].add(UserSecond{2, 0, {.objects_begun = 1, .objects = 1}, {{3, 6000}}});
  lose_and_take_down(run.hosts[0], HostId{1}, at_ms(5000));
  // Viewer 0 plays again at 9 s, viewer 1 never does, and viewer 2 had enough to play.
  run.hosts[0].add(UserSecond{9, 0, {.objects_begun = 3, .objects = 1}, {{0, 13'000}}});
  run.hosts[0].add(UserSecond{
      19, 0, {.stalls = 1, .stalls_ms = 14'000}, {{3, Playback::kClosed}, {0, Playback::kClosed}}});
  run.hosts[0].end(at_ms(20'100));

  const UserTally tally = run.merge().users.at(0).tally;
  EXPECT_EQ(tally.stalls, 3U);
  EXPECT_EQ(tally.stalls_ms, 3000U + 14'000 + 14'000);
  EXPECT_EQ(tally.objects_begun - tally.objects, 2U);
  EXPECT_THAT(run.rows("users.csv"),
              testing::ElementsAre(testing::EndsWith(",0,0"), testing::EndsWith(",1,3000000000"),
                                   testing::EndsWith(",2,28000000000")));
}

TEST(FiguresAfterFaults, HaveStallsThatAddUpToMoreNanosecondsThan64BitsHold) {
  FakeRun run(1, with_viewers);
  run.hosts[0].add(UserSecond{0, 0, {.stalls = 1'000'000, .stalls_ms = 19'000'000'000'000}});
  run.end_all();
  const Summary summary = run.merge();
  EXPECT_THAT(run.rows("users.csv"), testing::ElementsAre(testing::EndsWith(",19000000000000000000")));
  EXPECT_EQ(users_json(summary.users, summary.time, true).at(0).at("stalled_ns").get<double>(), 1.9e19);
}

TEST(FiguresAfterFaults, HaveOneRowForEachOfADeadHostsLastEntries) {
  FakeRun run(2);
  const Entry recorded = run.enter(1, 0, at_ms(5));
  run.deliver(recorded);
  run.hosts[1].seal();
  const Entry delivered = run.enter(1, 0, at_ms(6));
  run.deliver(delivered);
  run.hosts[0].end();

  BlockEncoder keeper;
  keeper.add(PartStart{.host = HostId{1}});
  for (uint32_t count = 0; Entry entry : {recorded, delivered, delivered}) {
    entry.id = last_entry_id(HostId{1}, 0, count++);
    keeper.add(entry);
  }
  ResultSources sources = run.sources();
  write_file(sources.parts.emplace_back(PartSource{run.scratch / "entries"}).path, keeper.seal());
  const FateCounts real = merge_summary(sources).totals.real;
  EXPECT_EQ(real.delivered, 2U);
  EXPECT_EQ(real.host_lost, 1U);
}

TEST(FiguresAfterFaults, AreNotValidIfApplicationsStoodStillWithNoPacketInFlight) {
  const auto after_stalls = [](unsigned count, int64_t each_ms, uint32_t format = kPartFormat) {
    FakeRun run(1, {}, format);
    run.hosts[0].add(AppExit{.name = "client"});
    for (int64_t at = 0; at < count; ++at)
      run.hosts[0].add(HostStall{at_ms(100 * at), std::chrono::milliseconds{each_ms}});
    run.hosts[0].add(HostStall{at_ms(2000), std::chrono::milliseconds{900}});
    run.end_all();
    return run.merge();
  };
  const Summary stalled = after_stalls(1, 850);
  EXPECT_EQ(stalled.verdict, Verdict::kLate);
  EXPECT_THAT(stalled.reasons, testing::ElementsAre("h0 had brief stalls of 850 ms in all, in second 0"));
  EXPECT_EQ(stalled.blame.value().cause, Blame::Cause::kStalls);
  EXPECT_EQ(after_stalls(3, 40).verdict, Verdict::kLate);
  EXPECT_EQ(after_stalls(2, 40).verdict, Verdict::kValid);
  EXPECT_EQ(after_stalls(15, 10).verdict, Verdict::kValid);
  EXPECT_EQ(after_stalls(1, 850, 6).verdict, Verdict::kValid);
}

}  // namespace
}  // namespace skein
