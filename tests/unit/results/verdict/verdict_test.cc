#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "record/late_share.hh"
#include "results/report/result_table.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// A two-host run in which nothing goes wrong but what `fault` does.
Summary run_with(const std::function<void(FakeRun&)>& fault, bool offline = false,
                 uint32_t format = kPartFormat) {
  FakeRun run(
      2, [&](RunHeader& header) { header.offline = offline; }, format);
  run.hosts[0].totals.synthetic.offered = run.hosts[0].totals.synthetic_sent[1] = 100;
  run.hosts[1].totals.synthetic.delivered = run.hosts[1].totals.synthetic_received[0] = 100;
  for (FakeRun::Host& host : run.hosts) {
    host.totals.releases.total = 5000;
    host.add(AppliedEpoch{.epoch = EpochId{0}, .digest = 7, .handovers = 3});
    host.checkpoint(at_ms(1000));
  }
  for (int packet = 0; packet < 999; ++packet) run.deliver(run.enter(0, 1, at_ms(packet)));
  fault(run);
  run.end_all();
  Summary summary = merge_summary(run.sources());
  EXPECT_EQ(summary.totals.synthetic.offered, summary.totals.synthetic.ended());
  EXPECT_EQ(summary.totals.real.offered, summary.totals.real.ended());
  EXPECT_EQ(exit_status_of_json(to_json(summary)), exit_status(summary));
  return summary;
}

void expect(int status, const std::string& reason, const std::function<void(FakeRun&)>& fault) {
  const Summary summary = run_with(fault);
  EXPECT_EQ(exit_status(summary), status) << reason;
  EXPECT_THAT(summary.reasons, Contains(HasSubstr(reason)));
}

TEST(Verdict, ValidUpToTheLimits) {
  const Summary summary = run_with([](FakeRun& run) {
    run.hosts[0].totals.releases.late = 10;
    run.deliver(run.enter(0, 1, at_ms(1500)), kLateAfter + Nanos{1});
    run.hosts[0].add(Stop{Stop::Reason::kAsked, at_ms(1900)});
  });
  EXPECT_EQ(exit_status(summary), 0);
  EXPECT_THAT(summary.reasons, ElementsAre());
  EXPECT_EQ(summary.handovers, 3U);
  EXPECT_EQ(summary.error_p99.count() / 10, 5000);
}

TEST(Verdict, AFailedApplicationChangesOnlyTheExitStatus) {
  const Summary summary = run_with([](FakeRun& run) { run.hosts[1].add(AppExit{"app", {}, 1, true}); });
  EXPECT_EQ(summary.verdict, Verdict::kValid);
  EXPECT_EQ(exit_status(summary), 6);
}

TEST(Verdict, Late) {
  expect(4, "releases (11 of 10000) were over 1 ms late, in second 1", [](FakeRun& run) {
    run.hosts[0].totals.releases.late = 11;
    run.hosts[0].totals.releases.max_late = kUsableWithin + Nanos{1};
  });
  expect(4, "real packets (2 of 1001)", [](FakeRun& run) {
    for (const int sent : {1500, 1501}) run.deliver(run.enter(0, 1, at_ms(sent)), kLateAfter + Nanos{1});
  });
  expect(4, "not ready in time, in second 1", [](FakeRun& run) {
    run.hosts[1].add(AppliedEpoch{.epoch = EpochId{11}, .due = at_ms(1100), .late = true});
  });
  expect(4, "5 s behind", [](FakeRun& run) { run.hosts[0].add(Stop{Stop::Reason::kBehind}); });
}

void drop(FakeRun& run, const Entry& entry, Nanos slip = Nanos{0}) {
  run.hosts[0].add(Ending{.entry = entry, .fate = Fate::kQueueFull, .node = entry.from, .slip = slip});
  ++run.hosts[0].totals.real.queue_full;
}

void deliver_many(FakeRun& run, unsigned from, unsigned to, int count, Nanos error = Nanos{0}) {
  for (int packet = 0; packet < count; ++packet) run.deliver(run.enter(from, to, at_ms(1500)), error);
}

TEST(Verdict, InFormat2ReleasesOutOfOrderCountWithTheLateOnes) {
  const auto with = [](uint64_t out_of_order) {
    return run_with(
        [&](FakeRun& run) {
          run.hosts[0].totals.releases.late = 6;
          run.hosts[1].totals.releases.out_of_order = out_of_order;
          run.proof.emplace();
        },
        false, 2);
  };
  EXPECT_TRUE(with(0).exact);
  EXPECT_FALSE(with(4).exact);
  EXPECT_EQ(with(4).verdict, Verdict::kValid);
  EXPECT_THAT(with(5).reasons, ElementsAre(HasSubstr("(11 of 10000) were over 1 ms late or out of order")));
}

Summary with_a_late_engine(const std::function<void(FakeRun&)>& fault, uint32_t format = kPartFormat) {
  return run_with(
      [&](FakeRun& run) {
        run.hosts[0].totals.releases.late = 4000;
        run.hosts[0].totals.releases.max_late = std::chrono::milliseconds{100};
        fault(run);
      },
      false, format);
}

TEST(Verdict, ALateEngineThatNoApplicationSawIsUsable) {
  const Summary summary =
      with_a_late_engine([](FakeRun& run) { deliver_many(run, 0, 1, 1, 2 * kLateAfter); });
  EXPECT_EQ(summary.verdict, Verdict::kUsable);
  EXPECT_THAT(summary.reasons, ElementsAre(HasSubstr("40% of releases")));
  EXPECT_EQ(exit_status(summary), 0);
  EXPECT_EQ(exit_status_of_json(to_json(summary), true), 4);

  const Summary failed = with_a_late_engine([](FakeRun& run) {
    run.hosts[1].add(AppExit{"app", {}, 1, true});
  });
  EXPECT_EQ(exit_status(failed), 6);
  EXPECT_EQ(exit_status_of_json(to_json(failed), true), 4);
}

TEST(Verdict, AUsableRunSaysHowManyRealPacketsWereLateAndTheWorst) {
  const auto one_late = [](FakeRun& run) { deliver_many(run, 0, 1, 1, std::chrono::milliseconds{38}); };
  EXPECT_THAT(
      with_a_late_engine(one_late).reasons,
      ElementsAre(testing::ContainsRegex("but only 1 of [0-9]+ real packets, the worst by 38.0 ms$")));
  EXPECT_THAT(with_a_late_engine([](FakeRun& /*run*/) {}).reasons, ElementsAre(HasSubstr("kept time")));
}

TEST(Verdict, AnyOtherFaultKeepsALateEngineFromBeingUsable) {
  const std::vector<std::function<void(FakeRun&)>> faults = {
      [](FakeRun& run) { run.hosts[0].totals.releases.max_late += Nanos{1}; },
      [](FakeRun& run) { run.hosts[1].totals.releases.out_of_order = 1; },
      [](FakeRun& run) { run.hosts[1].add(AppliedEpoch{.epoch = EpochId{11}, .late = true}); },
      [](FakeRun& run) { run.hosts[1].add(Notice{.sent = at_ms(21)}); },
      [](FakeRun& run) { deliver_many(run, 0, 1, 2, 2 * kLateAfter); },
      [](FakeRun& run) {
        deliver_many(run, 0, 1, 10'000);
        deliver_many(run, 1, 0, 4, 2 * kLateAfter);
      }};
  for (const auto& fault : faults) EXPECT_EQ(with_a_late_engine(fault).verdict, Verdict::kLate);
  EXPECT_EQ(with_a_late_engine([](FakeRun& run) { run.hosts[1].add(LostRecords{1}); }).verdict,
            Verdict::kDegraded);

  FakeRun none_delivered(2);
  none_delivered.hosts[0].totals.releases = {.total = 5000, .late = 6};
  drop(none_delivered, none_delivered.enter(0, 1, at_ms(5)));
  none_delivered.end_all();
  EXPECT_EQ(none_delivered.merge().verdict, Verdict::kLate);
}

TEST(Verdict, ALateNoticeMakesARunLate) {
  const auto with = [](Notice notice, uint32_t format = kPartFormat) {
    return run_with([&](FakeRun& run) { run.hosts[1].add(notice); }, false, format);
  };
  const Notice late{.due = at_ms(1200), .sent = at_ms(1220) + Nanos{1}};
  EXPECT_THAT(with(late).reasons, ElementsAre("1 handover notices were sent over 20 ms late, in second 1"));
  EXPECT_EQ(with(late).verdict, Verdict::kLate);
  EXPECT_EQ(with({.due = at_ms(1200), .sent = at_ms(1220)}).verdict, Verdict::kValid);
  EXPECT_EQ(with({.missed = true, .sent = kNever}).verdict, Verdict::kValid);
  EXPECT_EQ(with(late, 2).verdict, Verdict::kValid);
}

TEST(Verdict, AnApplicationThatBeginsLateMakesARunLate) {
  const auto with_start_late = [](Nanos late) {
    return [late](FakeRun& run) {
      run.hosts[0].add(AppExit{.name = "punctual"});
      run.hosts[1].add(AppExit{.name = "tardy", .start_late = late});
    };
  };
  EXPECT_EQ(run_with(with_start_late(kStartLateAfter)).verdict, Verdict::kValid);
  expect(4, "1 of 2 applications began over 250 ms after their `start`; the worst was tardy, by 251 ms",
         with_start_late(std::chrono::milliseconds{251}));
  EXPECT_THAT(to_json(run_with(with_start_late(std::chrono::seconds{1}))),
              HasSubstr("Spread out their `start`"));
}

TEST(Verdict, AResultOfFormat2StaysLate) {
  EXPECT_EQ(with_a_late_engine([](FakeRun&) {}, 2).verdict, Verdict::kLate);
}

TEST(Verdict, DropsDoNotHideLateness) {
  expect(4, "real packets (2 of 1001)", [](FakeRun& run) {
    deliver_many(run, 0, 1, 2, 2 * kLateAfter);
    for (int packet = 0; packet < 5000; ++packet) drop(run, run.enter(0, 1, at_ms(1600)));
  });
}

TEST(Verdict, LagAddsToAPacketsLateness) {
  expect(4, "real packets (2 of 1001)", [](FakeRun& run) {
    for (const int sent : {1500, 1501}) {
      Entry entry = run.enter(0, 1, at_ms(sent));
      entry.lag = kLateAfter / 2 + Nanos{1};
      run.deliver(entry, kLateAfter / 2);
    }
  });
}

TEST(Verdict, ASlippedPacketIsLateEvenIfDropped) {
  const Summary summary = run_with([](FakeRun& run) {
    for (const int sent : {1500, 1501}) drop(run, run.enter(0, 1, at_ms(sent)), Nanos{1});
  });
  EXPECT_THAT(summary.reasons,
              ElementsAre(HasSubstr("real packets (2 of 1001)"), HasSubstr("hops ran out of order")));
  EXPECT_FALSE(summary.exact);
}

TEST(Verdict, OneHopOutOfOrderMakesARunWithRealPacketsLate) {
  const auto one_hop = [](FakeRun& run) { run.hosts[1].totals.releases.out_of_order = 1; };
  expect(4, "hops ran out of order", one_hop);
  EXPECT_EQ(run_with(one_hop, false, 2).proof, Proof::kMissing);
}

TEST(Verdict, WithoutRealPacketsReleasesOutOfOrderCountWithTheLateOnes) {
  for (const uint64_t late : {0, 1}) {
    FakeRun run(2);
    run.hosts[0].totals.releases = {.total = 5000, .late = late, .out_of_order = 5};
    run.end_all();
    EXPECT_EQ(run.merge().verdict, late == 0 ? Verdict::kValid : Verdict::kLate);
  }
}

TEST(Verdict, AReplayThatWasCutShortIsIncomplete) {
  for (const int stop : {700, 1500}) {
    FakeRun run(2, [](RunHeader& header) {
      header.replay_of = "a run";
      header.replay_stop = at_ms(1500);
    });
    run.hosts[0].add(Stop{Stop::Reason::kAsked, at_ms(stop)});
    run.end_all();
    EXPECT_EQ(run.merge().verdict, stop == 1500 ? Verdict::kValid : Verdict::kIncomplete);
  }
}

TEST(Verdict, APacketsErrorIsUnknownOnceTheRunHasBeenDisturbed) {
  const auto known_with = [](const std::function<void(FakeRun&)>& fault) {
    FakeRun run(2);
    for (const int sent : {100, 1100, 1900}) run.deliver(run.enter(0, 1, at_ms(sent)));
    run.hosts[0].checkpoint(at_ms(1000));
    fault(run);
    run.end_all();
    run.merge();
    int known = 0;
    for (ResultTable rows(run.scratch / "out/packets.csv", {"off_ns"}); rows.next();)
      known += rows.has("off_ns") ? 1 : 0;
    return known;
  };
  EXPECT_EQ(known_with([](FakeRun&) {}), 3);
  EXPECT_EQ(known_with([](FakeRun& run) { run.hosts[1].add(Stop{Stop::Reason::kAsked, at_ms(1500)}); }), 2);
  EXPECT_EQ(known_with([](FakeRun& run) { run.hosts[0].add(PeerLoss{HostId{1}, at_ms(3500)}); }), 1);
  EXPECT_EQ(known_with([](FakeRun& run) { run.hosts[0].totals.emulator_drops = 1; }), 1);
  EXPECT_EQ(known_with([](FakeRun& run) {
              run.hosts[0].add(Ending{run.enter(0, 1, at_ms(1200)), Fate::kHostLost, {}, {}, at_ms(1201)});
            }),
            2);
}

TEST(Verdict, InFormat2AProofCountsErrorsInPlaceOfSlips) {
  const auto with = [](Nanos off, Fate exact_fate) {
    return run_with(
        [&](FakeRun& run) {
          run.hosts[0].totals.releases.out_of_order = 2;
          run.proof.emplace();
          for (const int sent : {1500, 1501}) {
            const Entry entry = run.enter(0, 1, at_ms(sent));
            drop(run, entry, 5 * kLateAfter);
            run.proof->push_back({.entry = entry, .fate = exact_fate, .due = RunTime{off}});
          }
        },
        false, 2);
  };
  EXPECT_EQ(with(kLateAfter, Fate::kQueueFull).verdict, Verdict::kValid);
  EXPECT_EQ(with(kLateAfter + Nanos{1}, Fate::kQueueFull).totals.real_late, 2U);
  EXPECT_EQ(with(Nanos{0}, Fate::kDelivered).verdict, Verdict::kLate);
}

TEST(Verdict, ABusyPairDoesNotHideAQuietOnesLateness) {
  const auto with = [](int late, int punctual) {
    return run_with([&](FakeRun& run) {
      deliver_many(run, 0, 1, 10'000);
      deliver_many(run, 1, 0, late, 2 * kLateAfter);
      deliver_many(run, 1, 0, punctual);
    });
  };
  EXPECT_EQ(with(3, 0).verdict, Verdict::kValid);
  EXPECT_EQ(with(4, 396).verdict, Verdict::kValid);
  EXPECT_EQ(with(4, 395).verdict, Verdict::kLate);
  EXPECT_THAT(with(4, 395).reasons, ElementsAre(HasSubstr("from e1 to e0 (4 of 399)")));
}

TEST(Verdict, AResultOfFormat1KeepsTheRulesThatItWasSavedWith) {
  for (const uint32_t format : {1U, 2U}) {
    FakeRun run(2, {}, format);
    run.hosts[0].totals.releases = {.total = 5000, .out_of_order = 100};
    deliver_many(run, 0, 1, 5, 2 * kLateAfter);
    for (int packet = 0; packet < 5000; ++packet) drop(run, run.enter(0, 1, at_ms(1600)));
    run.end_all();
    EXPECT_EQ(run.merge().reasons.size(), format == 1 ? 0U : 3U);
  }
}

TEST(Verdict, OfflineIsNeverLate) {
  EXPECT_EQ(exit_status(run_with([](FakeRun& run) { run.hosts[0].totals.releases.late = 5000; }, true)), 0);
}

TEST(Verdict, Degraded) {
  expect(3, "h1 was lost", [](FakeRun& run) { run.hosts[0].add(PeerLoss{HostId{1}}); });
  expect(3, "101 synthetic packets were offered",
         [](FakeRun& run) { ++run.hosts[0].totals.synthetic.offered; });
  expect(3, "but 101 ended", [](FakeRun& run) { ++run.hosts[0].totals.synthetic.no_link; });
  expect(3, "sent 101 synthetic", [](FakeRun& run) { ++run.hosts[0].totals.synthetic_sent[1]; });
  expect(3, "sent 0 real", [](FakeRun& run) { ++run.hosts[0].totals.real_received[1]; });
  expect(3, "leaked", [](FakeRun& run) { run.hosts[1].totals.in_flight = 1; });
  expect(3, "no room", [](FakeRun& run) { run.hosts[1].totals.emulator_drops = 1; });
  expect(3, "lost 1 records", [](FakeRun& run) { run.hosts[1].add(LostRecords{1}); });
  expect(3, "no recorded fate", [](FakeRun& run) { run.enter(0, 1, at_ms(1500)); });
  expect(3, "no recorded entry", [](FakeRun& run) {
    run.deliver({PacketId{1}, run.endpoint(0), run.endpoint(1)});
  });
  expect(3, "hosts counted", [](FakeRun& run) { ++run.hosts[0].totals.real.offered; });
  expect(3, "early", [](FakeRun& run) { run.deliver(run.enter(0, 1, at_ms(1500)), Nanos{-1}); });
  expect(3, "digests for epoch 0", [](FakeRun& run) { run.hosts[1].add(AppliedEpoch{.digest = 8}); });
}

// h1 dies after its checkpoint at 1 s, having offered and sent more.
TEST(Verdict, ALostHostIsAccountedFor) {
  FakeRun run(2);
  FakeRun::Host& survivor = run.hosts[0];
  run.hosts[1].totals.synthetic = {.offered = 50, .delivered = 40};
  run.deliver(run.enter(1, 0, at_ms(900)));
  run.hosts[1].checkpoint(at_ms(1000));
  const Entry unrecorded = run.enter(1, 0, at_ms(1200));
  run.deliver(unrecorded);
  run.enter(0, 1, at_ms(1300));
  survivor.totals.synthetic = {.offered = 100, .delivered = 70, .host_lost = 5};
  survivor.add(PeerLoss{HostId{1}, at_ms(3300), "silent", 42});
  survivor.end(at_ms(4000));

  const Summary summary = run.merge();
  EXPECT_EQ(summary.verdict, Verdict::kDegraded);
  EXPECT_EQ(summary.totals.synthetic.offered, 150U);
  EXPECT_EQ(summary.totals.synthetic.host_lost, 40U);
  EXPECT_EQ(summary.totals.real.delivered, 2U);
  EXPECT_EQ(summary.totals.real.host_lost, 1U);
  EXPECT_FALSE(summary.hosts[0].down);
  const HostSummary& lost = summary.hosts[1];
  EXPECT_EQ(lost.down_at, at_ms(3300));
  EXPECT_THAT(lost.nodes_down, ElementsAre("s/0/1", "e1"));
  EXPECT_EQ(lost.terminals_down, 42U);
  EXPECT_EQ(lost.endpoints_down.at(0).last_packet, unrecorded.id);
  EXPECT_EQ(lost.endpoints_down.at(0).unrecorded_after, at_ms(900));
}

TEST(Verdict, APausedHostTakesNoOtherDown) {
  const Summary summary = run_with([](FakeRun& run) {
    run.hosts[1].add(PeerLoss{HostId{0}, at_ms(1900)});
    run.hosts[1].add(Stop{Stop::Reason::kFenced, at_ms(1900)});
  });
  EXPECT_EQ(summary.verdict, Verdict::kDegraded);
  EXPECT_FALSE(summary.hosts[0].down);
  EXPECT_TRUE(summary.hosts[1].down);
}

TEST(Verdict, AHostThatFallsBehindOnceCutOffDoesNotStopTheRun) {
  const auto with_stop_on = [](size_t host) {
    return run_with([&](FakeRun& run) {
      run.hosts[0].add(PeerLoss{HostId{1}, at_ms(1000)});
      run.hosts[1].add(PeerLoss{HostId{0}, at_ms(1000)});
      run.hosts[host].add(Stop{Stop::Reason::kBehind, at_ms(1900)});
    });
  };
  const Summary summary = with_stop_on(1);
  EXPECT_TRUE(summary.hosts[1].down);
  EXPECT_FALSE(summary.stop);
  EXPECT_THAT(summary.reasons, testing::Not(Contains(HasSubstr("5 s behind"))));
  EXPECT_TRUE(with_stop_on(0).stop);
}

TEST(Verdict, AStopThatOnlyTheSideWhichIsDownHeardIsNotTheRuns) {
  const auto in_format = [](uint32_t format) {
    const auto fault = [](FakeRun& run) {
      run.hosts[0].add(PeerLoss{HostId{1}, at_ms(1000)});
      run.hosts[1].add(PeerLoss{HostId{0}, at_ms(1000)});
      run.hosts[1].add(Stop{Stop::Reason::kAsked, at_ms(1900)});
    };
    return run_with(fault, false, format);
  };
  EXPECT_FALSE(in_format(kPartFormat).stop);
  EXPECT_TRUE(in_format(3).stop);
}

TEST(Verdict, APauseAfterAHostsWorkCountsOnlyIfAPeerGaveItUp) {
  const auto with = [](bool is_given_up) {
    return run_with([&](FakeRun& run) {
      run.hosts[0].add(Stop{Stop::Reason::kFenced, at_ms(9000), "", /*is_after_work=*/true});
      if (is_given_up) run.hosts[1].add(PeerLoss{HostId{0}, at_ms(4300)});
    });
  };
  EXPECT_EQ(with(false).verdict, Verdict::kValid);
  const Summary summary = with(true);
  EXPECT_EQ(summary.hosts[0].down_at, at_ms(4300));
  EXPECT_FALSE(summary.hosts[1].down);
}

TEST(Verdict, IncompleteUnlessAHostSawTheEnd) {
  FakeRun run(2);
  run.hosts[0].checkpoint(at_ms(1000));
  EXPECT_EQ(run.merge().verdict, Verdict::kIncomplete);
  run.hosts[1].add(Stop{Stop::Reason::kFenced});
  run.hosts[1].end();
  EXPECT_EQ(run.merge().verdict, Verdict::kIncomplete);
}

TEST(SummarySoFar, LeavesOutPacketsInFlightAndShowsLosses) {
  const RunHeader header{
      .hosts = {"h0", "h1"}, .host_of_satellite = {HostId{1}}, .satellites = 1, .node_names = {"s"}};
  std::vector<HostFacts> hosts = {{.latest = {at_ms(1000), {.synthetic = {100, 90}, .in_flight = 10}}}};
  const Summary healthy = summary_so_far(header, hosts, at_ms(1200));
  EXPECT_EQ(healthy.verdict, Verdict::kValid);
  EXPECT_EQ(healthy.totals.synthetic.offered, 90U);
  EXPECT_THAT(to_json(healthy), HasSubstr("\"time_ns\": 1200000000"));

  hosts[0].absorb(PeerLoss{HostId{1}, at_ms(1300)});
  const Summary after = summary_so_far(header, hosts, at_ms(1400));
  EXPECT_EQ(after.verdict, Verdict::kDegraded);
  EXPECT_THAT(after.hosts[1].nodes_down, ElementsAre("s"));
}

}  // namespace
}  // namespace skein
