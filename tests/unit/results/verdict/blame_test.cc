#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/fake_run.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using Cause = Blame::Cause;
using testing::HasSubstr;

Waits waiting_for(size_t peer, Nanos span) {
  Waits waits;
  waits.for_peer.at(peer) = span;
  return waits;
}

// A late run whose hosts spent its first second so, and were behind whenever they waited.
FakeRun& fill(FakeRun& run, std::vector<Waits> hosts) {
  run.hosts[0].totals.releases = {.total = 1000, .late = 500};
  for (size_t host = 0; host < hosts.size(); ++host) {
    hosts[host].time = at_ms(1000);
    hosts[host].span = 1s;
    if (hosts[host].stolen_from_threads == 0ns) hosts[host].stolen_from_threads = hosts[host].stolen;
    hosts[host].behind = hosts[host].in_all();
    run.hosts[host].add(hosts[host]);
  }
  return run;
}

Blame blame_of(
    const std::vector<Waits>& hosts, const std::function<void(FakeRun&)>& more = [](FakeRun&) {}) {
  FakeRun run(hosts.size());
  more(fill(run, hosts));
  run.end_all();
  return run.merge().blame.value();
}

TEST(Blame, PassesOverAHostThatWasItselfWaiting) {
  Waits go_between = waiting_for(3, 900ms);
  go_between.for_workers = 100ms;
  const Blame blame =
      blame_of({waiting_for(2, 1s), waiting_for(2, 1s), go_between, {.for_workers = 920ms, .stolen = 600ms}});
  EXPECT_EQ(blame.host, "h3");
  EXPECT_EQ(blame.text,
            "h3 held the run up for 92% of the time that it was behind, and its hypervisor took 600 ms from "
            "its threads, against 920 ms of waiting. Leave it out.");
}

TEST(Blame, TellsAHostsOwnCausesApart) {
  EXPECT_EQ(blame_of({{.for_workers = 500ms, .busiest_load = 0.97}}).cause, Cause::kLoad);
  EXPECT_EQ(blame_of({{.for_workers = 500ms, .busiest_load = 0.97, .stolen = 20ms}}).cause, Cause::kLoad);
  EXPECT_EQ(blame_of({{.for_workers = 500ms, .busiest_load = 0.2}}).cause, Cause::kStalls);
  EXPECT_EQ(blame_of({{.for_workers = 500ms, .self_made = 300ms}}).cause, Cause::kLoad);
  EXPECT_EQ(blame_of({{.for_workers = 500ms, .self_made = 200ms}}).cause, Cause::kStalls);
  EXPECT_EQ(blame_of({{.for_workers = 4ms, .stolen = 9ms, .self_made = 4ms}}).cause, Cause::kStalls);
  EXPECT_EQ(blame_of({{.for_workers = 100ms, .for_edge = 400ms}}).cause, Cause::kEdge);
  EXPECT_EQ(blame_of({{.for_workers = 100ms, .for_link_state = 400ms}}).cause, Cause::kLinkState);
  EXPECT_THAT(blame_of({{.for_workers = 150ms, .stolen = 200ms}}).text, HasSubstr("Use another machine"));
  EXPECT_EQ(blame_of({{.for_workers = 500ms, .crowded = 400ms}}).cause, Cause::kApplications);
  EXPECT_EQ(blame_of({{.for_workers = 500ms, .crowded = 20ms}}).cause, Cause::kStalls);
  EXPECT_EQ(blame_of({Waits{}}).cause, Cause::kApplications);
}

TEST(Blame, CatchingUpIsNoLoad) {
  const auto then_two_seconds_of = [](Nanos span) {
    return blame_of({{.for_workers = 1s, .busiest_load = 0.02}}, [span](FakeRun& run) {
      for (const int64_t end_ms : {1000, 2000, 3000}) {
        if (end_ms > 1000) run.hosts[0].add(Waits{.time = at_ms(end_ms), .span = span, .busiest_load = 0.9});
        run.hosts[0].totals.releases.total += 1000;
        run.hosts[0].totals.releases.late += 1000;
        run.hosts[0].checkpoint(at_ms(end_ms));
      }
    });
  };
  EXPECT_EQ(then_two_seconds_of(40ms).cause, Cause::kStalls);
  EXPECT_EQ(then_two_seconds_of(1s).cause, Cause::kLoad);
}

TEST(Blame, NamesOnlyWhatCanAccountForTheLateness) {
  const auto cause_of = [](const Waits& waits) { return blame_of({waits}).cause; };
  EXPECT_EQ(cause_of({.for_workers = 200ms, .stolen = 60ms}), Cause::kStalls);
  EXPECT_EQ(cause_of({.for_workers = 200ms, .busiest_load = 0.9, .stolen = 60ms}), Cause::kLoad);
  EXPECT_EQ(cause_of({.for_workers = 200ms, .stolen = 60ms, .self_made = 200ms}), Cause::kLoad);
  // What is too little to name the hypervisor does not turn a burst into a stall either.
  EXPECT_EQ(cause_of({.for_workers = 150ms, .stolen = 90ms, .self_made = 146ms}), Cause::kLoad);
  EXPECT_EQ(cause_of({.for_edge = 200ms, .stolen = 60ms}), Cause::kEdge);
  EXPECT_EQ(cause_of({.for_workers = 30ms, .stolen = 60ms}), Cause::kStalls);
  EXPECT_EQ(cause_of({.for_workers = 200ms, .busiest_load = 0.9, .stolen = 210ms}), Cause::kHypervisor);
  EXPECT_EQ(cause_of({.for_workers = 200ms, .stolen = 900ms, .stolen_from_threads = 30ms}), Cause::kStalls);
  // However much was taken from the threads, they would have had to wait.
  EXPECT_EQ(cause_of({.for_workers = 1s, .for_link_state = 14s, .stolen = 20s}), Cause::kLinkState);
  EXPECT_EQ(cause_of({.for_workers = 1s, .for_link_state = 14s, .crowded = 20s}), Cause::kLinkState);
  // Neither its load nor its stalls took as long as link state did.
  EXPECT_EQ(cause_of({.for_workers = 600ms, .for_link_state = 400ms, .self_made = 300ms}), Cause::kLinkState);

  Waits far = waiting_for(2, 200ms);
  far.stolen = 60ms;
  EXPECT_EQ(blame_of({waiting_for(1, 200ms), far, waiting_for(1, 200ms)}).cause, Cause::kNetwork);
}

// Real packets are late in seconds 1 and 2. The engine waits only as the run starts, with little to do.
Blame blame_of_downloads(double busiest_load, Nanos first_wait) {
  FakeRun run(1, [](RunHeader& header) { header.duration = 4s; });
  FakeRun::Host& host = run.hosts[0];
  host.add(Waits{.time = at_ms(1000), .span = 1s, .for_workers = first_wait, .behind = first_wait});
  host.checkpoint(at_ms(1000));
  for (const int64_t end_ms : {2000, 3000}) {
    run.deliver(run.enter(0, 0, at_ms(end_ms - 500)), 5ms);
    host.add(Waits{.time = at_ms(end_ms), .span = 1s, .busiest_load = busiest_load});
    host.checkpoint(at_ms(end_ms));
  }
  host.end(at_ms(4000));
  return run.merge().blame.value();
}

TEST(Blame, ThreadsThatWereFullWhileRealPacketsWereLateAreTheCause) {
  for (const Nanos first_wait : {0ms, 2ms}) {
    const Blame full = blame_of_downloads(0.93, first_wait);
    EXPECT_EQ(full.cause, Cause::kLoad);
    EXPECT_THAT(full.text, testing::EndsWith("Most of the work was real packets: send fewer, or add cores."));
    EXPECT_THAT(blame_of_downloads(0.4, first_wait).text, HasSubstr("Stop other work"));
  }
}

// Ten real packets are late. The engine, with little to do, waits for 12 ms.
Blame blame_of_edge(uint64_t at_endpoints, uint64_t in_bursts, Waits waits = {}, uint64_t late_hops = 3) {
  FakeRun run(1);
  FakeRun::Host& host = run.hosts[0];
  for (int packet = 0; packet < 10; ++packet) run.deliver(run.enter(0, 0, at_ms(500 + packet)), 5ms);
  host.totals.releases = {.total = 100, .late = 10 + late_hops, .max_late = 5ms};
  host.totals.real_late_at_endpoints = at_endpoints;
  host.totals.real_late_in_bursts = in_bursts;
  waits.time = at_ms(1000), waits.span = 1s, waits.behind = waits.for_link_state = 12ms;
  host.add(waits);
  run.end_all();
  return run.merge().blame.value();
}

TEST(Blame, RealPacketsThatWereLateWhereHopsWereNotNameWhatTheyWaitedFor) {
  EXPECT_THAT(blame_of_edge(6, 4).text,
              testing::StartsWith("60% of the late real packets on h0 waited for the cores"));
  EXPECT_EQ(blame_of_edge(6, 4, {.busiest_load = 0.9}).cause, Cause::kApplications);
  EXPECT_EQ(blame_of_edge(4, 4).cause, Cause::kLoad);
  EXPECT_EQ(blame_of_edge(4, 2).cause, Cause::kStalls);
  EXPECT_EQ(blame_of_edge(4, 2, {.stolen_from_threads = 60ms}).cause, Cause::kStalls);
  EXPECT_EQ(blame_of_edge(4, 2, {.stolen_from_threads = 200ms}).cause, Cause::kHypervisor);
  EXPECT_EQ(blame_of_edge(4, 2, {.crowded = 20ms}).cause, Cause::kApplications);
  EXPECT_EQ(blame_of_edge(6, 4, {}, 20).cause, Cause::kLinkState);
}

// As on two cores, where the threads always wait for applications, and a few stolen milliseconds matter.
TEST(Blame, ThreadsLongAbsencesTellTheHypervisorFromApplications) {
  const auto causes = [](Nanos stolen, Nanos queued) {
    Waits waits{
        .crowded = 90ms, .stolen_from_threads = stolen, .absent = 20ms, .queued = queued, .threads = 1};
    const Cause at_the_edge = blame_of_edge(4, 2, waits).cause;
    waits.for_workers = 16ms;
    return std::array{at_the_edge, blame_of({waits}).cause};
  };
  EXPECT_THAT(causes(30ms, 2ms), testing::Each(Cause::kHypervisor));
  EXPECT_THAT(causes(30ms, 15ms), testing::Each(Cause::kApplications));
  EXPECT_THAT(causes(0ms, 2ms), testing::Each(Cause::kStalls));
  const Waits burst{
      .for_workers = 16ms, .self_made = 16ms, .stolen_from_threads = 10ms, .absent = 10ms, .threads = 1};
  EXPECT_NE(blame_of({burst}).cause, Cause::kHypervisor);
}

TEST(Blame, EndpointsCoresAreTakenToLoseAsMuchAsTheThreadsCores) {
  const auto cause_with = [](uint32_t threads) {
    return blame_of_edge(6, 4, {.stolen_from_threads = 800ms, .absent = 800ms, .threads = threads}).cause;
  };
  EXPECT_EQ(cause_with(5), Cause::kHypervisor);
  EXPECT_EQ(cause_with(6), Cause::kApplications);
}

TEST(Blame, AdvisesASampleOnlyIfOneIsAllowedThatWouldDo) {
  const auto advice = [](double sample, double least) {
    FakeRun run(1,
                [&](RunHeader& header) { header.background.sample = sample, header.least_sample = least; });
    fill(run, {{.for_workers = 500ms, .busiest_load = 1}}).end_all();
    return run.merge().blame.value().text;
  };
  EXPECT_THAT(advice(1, 0.024), HasSubstr("`--sample 0.3`"));
  EXPECT_THAT(advice(0.05, 0.024), HasSubstr("`--sample 0.024`"));
  EXPECT_THAT(advice(0.024, 0.024), testing::EndsWith("busy. Add cores or hosts."));
  EXPECT_THAT(advice(1, 1), testing::EndsWith("busy. Add cores or hosts."));
}

TEST(Blame, AdvisesALeadIfOneIsAllowedAndTheWorkersKeepUpOnAverage) {
  const auto advises = [](bool is_allowed, const Waits& waits, Nanos lead = 0s) {
    FakeRun run(1,
                [&](RunHeader& header) { header.allows_lead = is_allowed, header.background.lead = lead; });
    run.deliver(run.enter(0, 0, at_ms(500)), 5ms);
    run.hosts[0].totals.synthetic = {.offered = 1000, .delivered = 1000};
    fill(run, {waits}).end_all();
    return run.merge().blame.value().text.find("background.lead=1s") != std::string::npos;
  };
  const Waits stalled{.for_workers = 500ms, .busiest_load = 0.6, .mean_load = 0.5};
  EXPECT_TRUE(advises(true, stalled));
  EXPECT_FALSE(advises(false, stalled));
  EXPECT_FALSE(advises(true, stalled, 1s));
  EXPECT_FALSE(advises(true, {.for_workers = 500ms, .busiest_load = 1, .mean_load = 0.95}));
  EXPECT_FALSE(advises(true, {.for_link_state = 500ms}));
}

TEST(Blame, HostsThatOnlyWaitForEachOtherHaveASlowNetwork) {
  Waits first = waiting_for(1, 900ms);
  first.for_workers = 50ms;
  const Blame ring = blame_of({first, waiting_for(2, 900ms), waiting_for(0, 900ms)});
  EXPECT_EQ(std::pair(ring.cause, ring.host), std::pair(Cause::kNetwork, std::string()));
  const Blame far = blame_of({first, waiting_for(2, 900ms), waiting_for(1, 900ms)});
  EXPECT_EQ(std::pair(far.cause, far.host), std::pair(Cause::kNetwork, std::string("h1")));
}

TEST(Blame, WaitsThatMadeNothingLateDoNotCount) {
  const Blame blame = blame_of({waiting_for(1, 40ms), {.for_workers = 40ms}}, [](FakeRun& run) {
    run.hosts[0].add(Waits{.time = at_ms(2000), .span = 1s, .for_workers = 900ms, .behind = 2ms});
  });
  EXPECT_EQ(blame.host, "h1");
}

TEST(Blame, ARunThatKeptTimeOrLostAHostHasNone) {
  FakeRun punctual(1), degraded(2);
  fill(punctual, {{.for_workers = 500us}}).hosts[0].totals.releases.late = 0;
  fill(degraded, {waiting_for(1, 1s)}).hosts[0].add(PeerLoss{HostId{1}});
  for (FakeRun* run : {&punctual, &degraded}) {
    run->end_all();
    EXPECT_FALSE(run->merge().blame);
  }
}

TEST(Blame, TheResultHasEachSecondsWaitsAndTheirSums) {
  FakeRun run(2);
  fill(run, {waiting_for(1, 7ns), {.for_workers = 5ns, .busiest_load = 0.5, .stolen = 3ns}});
  run.hosts[1].add(Waits{.time = at_ms(1500), .span = 3s, .for_edge = 4ns, .busiest_load = 0.9});
  run.end_all();
  const auto waits = nlohmann::json::parse(to_json(run.merge()))["hosts"];
  EXPECT_THAT(run.rows("waits.csv"), testing::ElementsAre("0,h0,1000000000,7,0,0,0,7,0.000,0.000,0,0,7",
                                                          "0,h1,1000000000,5,5,0,0,0,0.500,0.000,3,0,0",
                                                          "1,h1,3000000000,0,0,4,0,0,0.900,0.000,0,0,0"));
  EXPECT_EQ(waits[0]["waits"]["peer_ns"], nlohmann::json({{"h1", 7}}));
  EXPECT_EQ(waits[1]["waits"]["edge_ns"], 4);
  EXPECT_EQ(waits[1]["waits"]["busiest_load"], 0.8);
}

}  // namespace
}  // namespace skein
