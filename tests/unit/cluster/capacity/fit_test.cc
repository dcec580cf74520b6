#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/cgroup.hh"
#include "cluster/capacity/previews.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The highest scale must fit, and one a little higher must not.
void expect_scale_is_the_limit(double scale, const std::vector<HostRoom>& rooms, const char* problem) {
  const Fit fit = preview_of({.scale = scale}, rooms).fit;
  EXPECT_THAT(fit.problems, ElementsAre(HasSubstr(problem)));
  EXPECT_THAT(fit.remedy(), testing::Not(HasSubstr("--scale")));
  EXPECT_TRUE(preview_of({.scale = fit.most_scale(scale)}, rooms).fit.fits());
  EXPECT_FALSE(preview_of({.scale = fit.most_scale(scale) * 1.15}, rooms).fit.fits());
}

TEST(Fit, PlansTheThreadsThatARunWould) {
  for (const unsigned hosts : {1, 2}) {
    for (const bool has_network : {false, true}) {
      HostRoom room = room_with(std::max(usable_cores() / hosts, 1U));
      room.is_pinned = false;
      room.hosts_on_machine = hosts;
      room.has_network = has_network;
      const Preview preview = preview_of({.scale = 100}, std::vector(hosts, room));
      const ThreadPlan run = plan_threads(preview.network, preview.demand, preview.placement,
                                          {.hosts_on_machine = hosts, .has_network = has_network});
      const ThreadPlan& checked = preview.needs[0].plan;
      EXPECT_EQ(std::tuple(checked.workers, checked.most_workers, checked.support_cores),
                std::tuple(run.workers, run.most_workers, run.support_cores));
    }
  }
}

TEST(Fit, CountsTheWorkOfTheLongQueuesThatAFadeMakes) {
  const auto cores_with = [](const char* queue) {
    const Overrides fade{
        {R"(terminals=[{name="u",count=2000,lat_range=[-50,50]}])",
         R"(traffic=[{from="u",to="u",rate="1200 Mbit/s",size="100 B"}])",
         fmt::format(R"(events=[{{at="100 ms",group="u",rate="300 kbit/s",queue="{}"}}])", queue)}};
    return preview_of(fade, {room_with(4)}).needs[0].work_cores;
  };
  EXPECT_GT(cores_with("3 s"), 3 * cores_with("100 ms"));
}

TEST(Fit, AdvisesASampleThatFitsAndIsAllowed) {
  const std::vector rooms{room_with(4)};
  Overrides heavy{.scale = 300};
  const Fit fit = preview_of(heavy, rooms).fit;
  ASSERT_TRUE(fit.sample) << fit.remedy();
  EXPECT_THAT(fit.remedy(), testing::StartsWith("--sample 0."));
  heavy.background["sample"] = std::to_string(*fit.sample);
  const Fit sampled = preview_of(heavy, rooms).fit;
  EXPECT_TRUE(sampled.fits());
  EXPECT_LT(sampled.headroom, 2);

  const Fit managed = preview_of({{"isl.discipline=codel"}, 300}, rooms).fit;
  EXPECT_FALSE(managed.sample);
  EXPECT_THAT(managed.remedy(), HasSubstr("tail_drop"));
}

TEST(Fit, AdvisesNoSampleBesideALeadOrIfTooMuchWouldRunWhole) {
  std::string endpoints = "endpoints=[";
  for (int at = 0; at < 12; ++at)
    endpoints += fmt::format(R"({{name="e{}",lat={},lon={}}},)", at, 40 * (at % 3 - 1), 30 * at - 170);
  const auto fit_with = [&](const char* background) {
    return preview_of({{endpoints + "]", background}, 300}, {room_with(4)}).fit;
  };
  EXPECT_TRUE(fit_with("background={sample=1}").sample);
  EXPECT_THAT(fit_with("background={sample=1,hot='0 %'}").remedy(), HasSubstr("run whole"));
  EXPECT_FALSE(fit_with("background={sample=0.1,hot='0 %'}").fits());
  EXPECT_THAT(fit_with("background={lead='1 s'}").remedy(), HasSubstr("a lead allows no sample"));
}

TEST(Fit, UnderALeadWorkersMayBeBusierOnlyOnHostsWithSlack) {
  const auto limit_for = [](size_t hosts, const char* background) {
    return preview_of({{background}, 3000}, std::vector(hosts, room_with(4))).fit.problems.at(0);
  };
  EXPECT_THAT(limit_for(1, "background={}"), HasSubstr("up to 70%"));
  EXPECT_THAT(limit_for(1, "background={lead='1 s'}"), HasSubstr("up to 60%"));
  EXPECT_THAT(limit_for(2, "background={lead='1 s'}"), HasSubstr("up to 60%"));
  EXPECT_THAT(limit_for(2, "background={lead='1 s',slack='20 ms'}"), HasSubstr("up to 70%"));
}

TEST(Fit, TheFrontsHostHasNoSatellitesFromFourMachinesOn) {
  HostRoom room = room_with(8);
  room.has_network = true;
  const Overrides heavy{{"endpoints=[{name='e',lat=0,lon=0}]", "background={lead='1 s',slack='20 ms'}"}, 100};
  EXPECT_GT(preview_of(heavy, std::vector(3, room)).needs[0].work_cores, 0);
  std::vector rooms(4, room);
  EXPECT_EQ(preview_of(heavy, rooms).needs[0].work_cores, 0);

  rooms[2].has_front = rooms[2].rests = true;
  const Preview rehearsed = preview_of(heavy, rooms);
  EXPECT_EQ(rehearsed.placement.front, HostId{2});
  EXPECT_GT(rehearsed.needs[0].work_cores, 0);
  EXPECT_EQ(rehearsed.needs[0].plan.io_threads, 0U);
}

TEST(Fit, CountsADownloadForEachTerminalAndSaysHowManyFit) {
  const auto checked = [](unsigned terminals, unsigned cores, unsigned other_cores, double scale = 1,
                          bool may_steer = true) {
    HostRoom room = room_with(cores);
    room.may_steer = may_steer;
    room.other_cores = other_cores;
    const std::string endpoints = fmt::format(
        R"(endpoints=[{{name="s",gateway="g"}},{{name="u",count={},lat=40,lon=1,down_rate="120 Mbit/s"}}])",
        terminals);
    return preview_json(preview_of({{endpoints}, scale}, {room}), scale);
  };
  const auto most = [&](auto... given) -> unsigned { return checked(2, given...)["real"]["most_downloads"]; };
  const auto two = checked(2, 4, 4);
  EXPECT_EQ(two["real"]["downloads"], 2);
  EXPECT_EQ(two["real"]["packets_per_s"], 2 * 14'000);
  EXPECT_THAT(preview_text(two), testing::Not(HasSubstr("but not if")));
  EXPECT_THAT(preview_text(checked(200, 4, 4)),
              HasSubstr(fmt::format("but not if more than about {} of its 200 terminals", most(4, 4))));
  EXPECT_GT(most(8, 8), most(4, 4));
  EXPECT_LT(most(8, 1), most(8, 8));
  EXPECT_LT(most(8, 0), most(8, 8));
  EXPECT_EQ(most(8, 8, 1.0, false), most(8, 0));
  EXPECT_LT(most(4, 8, 100.0), most(4, 8));
  EXPECT_TRUE(preview_json(preview_of({}), 1)["real"].is_null());
}

TEST(Fit, ALightLoadFitsOneWorker) {
  const Preview preview = preview_of({});
  EXPECT_TRUE(preview.fit.fits());
  EXPECT_EQ(preview.needs[0].workers, 1);
}

TEST(Fit, SuggestsTheScaleThatTheCoresCarry) { expect_scale_is_the_limit(200, {room_with(2)}, "workers"); }

TEST(Fit, SuggestsTheScaleThatMemoryHolds) {
  HostRoom room = room_with(2);
  room.offline = true;
  room.memory_bytes = 150e6;
  expect_scale_is_the_limit(200, {room}, "memory");
}

TEST(Fit, MemoryCountsThePacketsThatAnOutageOrALaterFadeHolds) {
  const auto bytes_with = [](const std::string& setting, const std::string& queue = "1MB") {
    const Overrides overrides{{"duration=10min", "time.dilation=1", "terminal.queue=" + queue, setting}};
    return preview_of(overrides).needs[0].memory_bytes.total();
  };
  const double usual = bytes_with("seed=1");
  const std::string outage = "handover={outage='10 s',during_outage='hold',outage_every_slot=true}",
                    fade = "events=[{at='5 min',group='users',up_rate='0.01 %'";
  // Runs take about 320 B for each packet that an outage holds, and 210 for one that waits long.
  EXPECT_NEAR((bytes_with(outage) - usual) / 700'000, 320, 50);
  EXPECT_LT((bytes_with(outage, "1500B") - usual) / 700'000, 40);
  for (const char* end : {",until='310 s'}]", "},{at='310 s',group='users',up_rate='100 %'}]"})
    EXPECT_NEAR((bytes_with(fade + end) - usual) / 375'000, 210, 50) << end;
}

TEST(Fit, MemoryCountsATraceOnceHoweverManyFollowIt) {
  StepSeries rates;
  for (int step = 0; step < 100'000; ++step) rates.add(std::chrono::milliseconds{step}, 1e6 + step);
  const auto bytes_with = [](StepSeries series) {
    Scenario scenario =
        scenario_from_toml(kBusyShell, {{"endpoints=[{name='a',lat=1,lon=1},{name='b',lat=2,lon=2}]"}});
    for (Endpoint& endpoint : scenario.endpoints) endpoint.up_trace.rate_bps = series;
    series = {};
    const Preview preview{std::move(scenario), {room_with(8)}, kQuickSurvey};
    return preview.needs[0].memory_bytes.fixed;
  };
  StepSeries one_step;
  one_step.add({}, 1e6);
  EXPECT_NEAR(bytes_with(std::move(rates)) - bytes_with(one_step), 1.6e6, 1e5);
}

TEST(Fit, SuggestsTheScaleThatTheNetworkCarries) {
  std::vector rooms(2, room_with(8));
  rooms[1].name = "far";
  rooms[1].network_bytes_per_s = 1e6;
  expect_scale_is_the_limit(10, rooms, "on far, traffic between hosts");
}

TEST(Fit, CrossingsAddToAHostsWork) {
  const HostNeeds alone = preview_of({}).needs[0];
  const std::vector<HostNeeds> two = preview_of({}, std::vector(2, room_with(8))).needs;
  EXPECT_EQ(alone.frame_cores, 0);
  EXPECT_GT(two[0].frame_cores, 0);
  EXPECT_NEAR(two[0].work_cores + two[1].work_cores, alone.work_cores + 2 * two[0].frame_cores, 1e-9);
}

TEST(Fit, AddsToAWeighedHostOnlyWhatItsRehearsalEndedTooSoonFor) {
  const auto bytes_with = [](const char* dilation) {
    HostRoom room = room_with(8);
    room.weighed = {1e9, std::chrono::seconds{1}};
    return preview_of({{"duration=1 min", dilation}}, {room}).needs[0].memory_bytes.total();
  };
  constexpr double kWithRecorder = 1e9 + (32 << 20);
  EXPECT_NEAR(bytes_with("time.dilation=0"), kWithRecorder, 1);
  EXPECT_NEAR(bytes_with("time.dilation=1"), kWithRecorder + 400 * 400, 1e5);
}

TEST(Fit, SuggestsMoreWorkersWhereThereAreCoresForThem) {
  HostRoom room = room_with(32);
  room.workers = 1;
  EXPECT_THAT(preview_of({.scale = 100}, {room}).fit.remedy(), testing::StartsWith("--workers"));
}

TEST(Fit, NoScaleHelpsIfTheTablesDoNotFit) {
  HostRoom room = room_with(8);
  room.memory_bytes = 1e6;
  EXPECT_EQ(preview_of({}, {room}).fit.remedy(), "it would not fit even without synthetic traffic");
}

TEST(Fit, OneSatelliteCannotBeSharedBetweenWorkers) {
  const Preview crowd = preview_of(
      {{"terminals.0.lat_range=[0, 0.001]", "gateway.antennas=1", "terminal.up_rate=1 Gbit/s"}, 2000},
      {room_with(100)});
  EXPECT_EQ(crowd.needs[0].workers, 0);
  EXPECT_LT(crowd.needs[0].work_cores, 100 * most_busy(1));
}

TEST(Fit, AnOfflineRunIsNeverTooSlow) {
  HostRoom room = room_with(2);
  room.offline = true;
  EXPECT_TRUE(preview_of({.scale = 200}, {room}).fit.fits());
}

}  // namespace
}  // namespace skein
