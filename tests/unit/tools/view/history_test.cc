#include "tools/view/history.hh"

#include <gtest/gtest.h>

#include "cluster/run/live_feed.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kSatellite{0}, kFrom{1}, kTo{2};
constexpr HostId kFirst{0}, kSecond{1};

RunHeader header(uint32_t endpoints = 2) {
  RunHeader made{.hosts = {"h0", "h1"}, .satellites = 1, .endpoints = endpoints};
  made.host_of_endpoint.assign(endpoints, kFirst);
  for (uint32_t node = 0; node <= endpoints; ++node) made.node_names.push_back(std::to_string(node));
  return made;
}

Ending packet(Nanos sent, Fate fate = Fate::kDelivered, NodeId to = kTo) {
  const RunTime due{sent + 30ms};
  return {.entry = {.from = kFrom, .to = to, .bytes = 100, .sent = RunTime{sent}},
          .fate = fate,
          .due = due,
          .released = due,
          .propagation = 30ms};
}

void end(LiveFeed& feed, const Ending& packet) {
  const std::unique_ptr<SheetTally> tally = feed.make_tally();
  tally->add({&packet, 1});
  tally->hand_in();
}

TEST(LiveFeed, EachReaderGetsEachPacketOnce) {
  LiveFeed feed;
  std::array<LiveBookmark, 2> bookmarks;
  std::array<uint64_t, 2> counted{};
  for (size_t number = 0; number < 30; ++number) {
    end(feed, packet(static_cast<int>(number) * 7ms));
    const size_t reader = number % 3 == 0 ? 0 : 1;
    const Live live = feed.read(bookmarks[reader]);
    bookmarks[reader] = live.bookmark;
    for (const FlowRow& row : live.flows) counted[reader] += row.sums.fates.delivered;
    EXPECT_EQ(counted[reader], number + 1);
  }
}

TEST(LiveFeed, SamplesAtOnePaceForAnyNumberOfReadersAndNotForNone) {
  for (const int readers : {0, 1, 50}) {
    LiveFeed feed;
    int samples = 0;
    const LiveFeed::Probes probes{
        .nodes = [&] { return std::vector<NodeTotals>(static_cast<size_t>(++samples)); },
        .endpoints_down = [] { return std::vector<NodeId>{}; },
        .without_satellite = [] { return std::vector<NodeId>{}; }};
    for (RunTime now{}; now < RunTime{10s}; now += 10ms) {
      for (int reader = 0; reader < readers; ++reader) feed.read({});
      feed.sample(now, probes);
    }
    EXPECT_EQ(samples, readers == 0 ? 0 : 10);
  }
}

TEST(LiveFeed, ALateReaderGetsOnlyTheRecentPast) {
  LiveFeed feed;
  for (int interval = 0; interval < 100'000; ++interval) end(feed, packet(interval * kLiveInterval));
  const Live live = feed.read({});
  EXPECT_LT(live.flows.size(), 40'000);
  EXPECT_EQ(live.flows.back().time, RunTime{99'999 * kLiveInterval});
}

Live flows_of(const std::vector<Ending>& packets) {
  LiveFeed feed;
  for (const Ending& each : packets) end(feed, each);
  return feed.read({});
}

Live entries_of(int count, Nanos sent) {
  LiveFeed feed;
  const std::unique_ptr<SheetTally> tally = feed.make_tally();
  tally->add(std::vector<Entry>(static_cast<size_t>(count), packet(sent).entry));
  tally->hand_in();
  return feed.read({});
}

// The packets of each row, and those that went with a host.
nlohmann::json sent_and_vanished(const LiveHistory& history) {
  const nlohmann::json pair = history.pair_detail({kFrom, kTo})["pair"];
  return {pair["packets"], pair["host_lost"]};
}

TEST(LiveHistory, PacketsOnTheirWayCountAsSentAndNotAsLost) {
  LiveHistory history(header());
  history.add(kSecond, entries_of(10, 1s));
  history.add(kFirst, flows_of({packet(1s, Fate::kQueueFull)}));
  history.move_to(RunTime{2s}, RunTime{2s});
  EXPECT_EQ(sent_and_vanished(history), nlohmann::json({{10}, {0}}));
  EXPECT_EQ(history.pair_detail({kFrom, kTo})["pair"]["queue_full"], nlohmann::json::array({1}));
}

TEST(LiveHistory, PacketsThatWaitedOnTheReceiversHostAreLostWithIt) {
  LiveHistory history(header());
  history.add(kSecond, entries_of(10, 1s));
  history.add(kSecond, entries_of(5, 3s));
  history.add(kFirst, flows_of({packet(1s), packet(1s, Fate::kQueueFull)}));
  history.note_down(kFirst, RunTime{2s});
  history.move_to(RunTime{4s}, RunTime{4s});
  EXPECT_EQ(sent_and_vanished(history), nlohmann::json({{10, 5}, {8, 0}}));
}

TEST(LiveHistory, PacketsThatWentWithAnotherHostAreLostWhenTheRunIsOver) {
  LiveHistory history(header());
  history.add(kFirst, entries_of(10, 1s));
  history.add(kFirst, flows_of({packet(1s)}));
  history.note_down(kSecond, RunTime{2s});
  history.move_to(RunTime{4s}, RunTime{4s});
  EXPECT_EQ(sent_and_vanished(history), nlohmann::json({{10}, {0}}));
  history.add(kFirst, {.is_last = true});
  EXPECT_EQ(sent_and_vanished(history), nlohmann::json({{10}, {9}}));
}

TEST(LiveHistory, AddsTheHostsSharesAndForgetsAfterAMinute) {
  LiveHistory history(header());
  history.add(kFirst, flows_of({packet(1s, Fate::kQueueFull)}));
  history.add(kSecond, flows_of({packet(1s), packet(40s)}));
  history.move_to(RunTime{41s}, RunTime{41s});
  EXPECT_EQ(history.pair_detail({kFrom, kTo})["pair"]["packets"], nlohmann::json({2, 1}));
  EXPECT_EQ(history.pair_detail({kFrom, kTo})["pair"]["queue_full"], nlohmann::json({1, 0}));

  history.move_to(RunTime{70s}, RunTime{70s});
  EXPECT_EQ(history.traffic()["pairs"][0]["packets"], nlohmann::json::array({1}));
  EXPECT_EQ(history.pairs().at({kFrom, kTo}).total.fates.offered, 3);
  history.move_to(RunTime{110s}, RunTime{110s});
  EXPECT_TRUE(history.pairs().empty());
}

TEST(LiveHistory, APairsCountersGoOnAfterAQuietMinute) {
  LiveHistory history(header());
  history.add(kSecond, flows_of({packet(1s), packet(2s)}));
  history.add(kFirst, {});
  history.move_to(RunTime{70s}, RunTime{70s});
  history.add(kSecond, flows_of({packet(71s)}));
  EXPECT_EQ(history.pairs().at({kFrom, kTo}).total.fates.delivered, 3);
}

TEST(LiveHistory, RatesLeaveOutTheDrainAndTheTimeBeforeTheStart) {
  for (const Nanos end : {600ms, 3000ms, 3250ms}) {
    std::vector<Ending> packets;
    for (Nanos sent = 0ms; sent < end; sent += 10ms) packets.push_back(packet(sent));
    LiveHistory history(header());
    history.end_at(RunTime{end});
    history.add(kFirst, flows_of(packets));
    for (const auto& [time, count] : {std::pair{end - 500ms, 0U}, {end, 50U}, {end + 1s, 53U}})
      history.add(kFirst, {.nodes_time = RunTime{time}, .nodes = {{kSatellite, count}}});
    for (const Nanos drain : {200ms, 5000ms}) {
      history.move_to(RunTime{end + drain}, RunTime{end + drain});
      // In the first 30 ms nothing has arrived yet.
      EXPECT_EQ(history.traffic()["pairs"][0]["rate_bps"], end < 1s ? 76'000 : 80'000);
      EXPECT_EQ(history.traffic()["pairs"][0]["delay_ns"], 30'000'000);
      EXPECT_EQ(history.busiest_nodes(1).at(0).packets, 100);
    }
  }
}

TEST(LiveHistory, PacketsThatTookLongHaveArrivedAllTheSame) {
  Ending slow = packet(1s);
  slow.wait = 4s;
  slow.due = slow.released = slow.due + slow.wait;
  LiveHistory history(header());
  history.add(kFirst, flows_of({slow}));
  history.move_to(RunTime{6s}, RunTime{6s});
  EXPECT_EQ(history.traffic()["pairs"][0]["delay_ns"], 4'030'000'000);
  history.move_to(RunTime{8s}, RunTime{8s});
  EXPECT_EQ(history.traffic()["pairs"][0]["delay_ns"], nullptr);
}

TEST(LiveHistory, APairStartsWhereItsReceiversHostIsKnown) {
  const auto times_shown = [](const std::function<void(LiveHistory&)>& hear_of_receiver) {
    LiveHistory history(header());
    history.add(kSecond, flows_of({packet(1s, Fate::kQueueFull), packet(9s, Fate::kHostLost)}));
    hear_of_receiver(history);
    history.move_to(RunTime{10s}, RunTime{10s});
    return history.pair_detail({kFrom, kTo})["pair"]["time_ns"].get<std::vector<double>>();
  };
  Live forgetful = flows_of({packet(3s)});
  forgetful.bookmark.flows += 100;
  using Times = std::vector<double>;
  EXPECT_EQ(times_shown([](LiveHistory&) {}), Times{});
  EXPECT_EQ(times_shown([](LiveHistory& history) { history.add(kFirst, {}); }), (Times{1e9, 9e9}));
  EXPECT_EQ(times_shown([](LiveHistory& history) { history.note_down(kFirst, RunTime{5s}); }), Times{9e9});
  EXPECT_EQ(times_shown([&](LiveHistory& history) { history.add(kFirst, forgetful); }), Times{9e9});
}

TEST(LiveHistory, APairsCountersStartThereToo) {
  LiveHistory history(header());
  history.add(kSecond, flows_of({packet(1s, Fate::kQueueFull), packet(9s, Fate::kHostLost)}));
  const FateCounts& counted = history.pairs().at({kFrom, kTo}).total.fates;
  EXPECT_EQ(counted.offered, 0);
  history.note_down(kFirst, RunTime{5s});
  EXPECT_EQ(counted.host_lost, 1);
  EXPECT_EQ(counted.queue_full, 0);
  history.add(kFirst, flows_of({packet(1s)}));
  EXPECT_EQ(counted.offered, 3);
}

TEST(LiveHistory, ALongDrainLeavesThePairsAsTheyWereAtTheEnd) {
  LiveHistory history(header());
  history.end_at(RunTime{3s});
  Live before = flows_of({packet(2500ms)});
  before.paths = {{RunTime{2900ms}, {kFrom, kSatellite, kTo}}};
  before.paths_time = RunTime{2900ms};
  history.add(kFirst, before);
  history.move_to(RunTime{3s}, RunTime{3s});
  const nlohmann::json at_the_end = history.traffic()["pairs"];
  history.move_to(RunTime{100s}, RunTime{100s});
  history.add(kFirst, {.handovers = {{RunTime{90s}, EndpointId{0}, kSatellite, kTo}}});
  EXPECT_EQ(history.traffic()["pairs"], at_the_end);
}

TEST(LiveHistory, WhatALostHostSaidOfThePresentLapsesWithIt) {
  LiveHistory history(header());
  Live live = flows_of({packet(500ms)});
  live.paths = {{RunTime{900ms}, {kFrom, kSatellite, kTo}}};
  live.paths_time = RunTime{900ms};
  live.endpoints_down = {kTo};
  history.add(kFirst, live);
  history.add(HostId{1}, {.paths_time = RunTime{800ms}});
  history.move_to(RunTime{1s}, RunTime{1s});
  EXPECT_EQ(history.traffic()["pairs"][0]["route"].size(), 3);
  EXPECT_EQ(history.endpoints_down(), std::vector<std::string>{"2"});
  history.note_down(kFirst, RunTime{950ms});
  EXPECT_EQ(history.traffic()["pairs"][0]["route"].size(), 0);
  EXPECT_EQ(history.endpoints_down(), std::vector<std::string>{});
}

TEST(LiveHistory, SaysWhenPairsAreLeftOut) {
  LiveHistory history(header(400));
  for (uint32_t to = 2; to <= 400; ++to) {
    EXPECT_EQ(history.traffic()["pairs_left_out"], to - 2 > kMaxLivePairs);
    history.add(kFirst, flows_of({packet(1s, Fate::kDelivered, NodeId{to})}));
  }
  EXPECT_EQ(history.pairs().size(), kMaxLivePairs);
}

TEST(LiveHistory, RatesComeFromTwoSamplesAndLapseWithTheirHost) {
  LiveHistory history(header());
  history.add(kFirst, {.nodes_time = RunTime{10s}, .nodes = {{kSatellite, 5000}}});
  history.move_to(RunTime{10s}, RunTime{10s});
  EXPECT_TRUE(history.busiest_nodes(1).empty());
  history.add(kFirst, {.nodes_time = RunTime{12s}, .nodes = {{kSatellite, 5600}}});
  EXPECT_EQ(history.busiest_nodes(1).at(0).packets, 300);
  history.move_to(RunTime{16s}, RunTime{16s});
  EXPECT_TRUE(history.busiest_nodes(1).empty());
}

TEST(LiveHistory, AnOfflineRunShowsItsRatesAndSecondsAtAnySpeed) {
  for (const int seconds_a_report : {1, 10, 1000}) {
    RunHeader offline = header();
    offline.offline = true;
    LiveHistory history(offline);
    const auto report = [&](HostId host, int number) {
      const int end = number * seconds_a_report;
      Live live{.nodes_time = RunTime{end * 1s}, .nodes = {{kSatellite, 100U * static_cast<unsigned>(end)}}};
      for (int second = end - seconds_a_report + 1; second <= end; ++second)
        live.seconds.push_back(
            {.time = RunTime{second * 1s}, .delivered = 7U * static_cast<unsigned>(second)});
      history.add(host, live);
    };
    for (const int number : {1, 2, 3}) report(kFirst, number);
    for (const int number : {1, 2}) report(kSecond, number);
    const RunTime summary{4 * seconds_a_report * 1s};
    history.move_to(summary, summary);
    EXPECT_EQ(history.busiest_nodes(1).at(0).packets, 200);
    EXPECT_EQ(history.traffic()["seconds"][0]["delivered"].back(), 7);

    for (const int number : {4, 5, 6, 7}) report(kFirst, number);
    history.move_to(summary + 4 * seconds_a_report * 1s, summary);
    EXPECT_EQ(history.busiest_nodes(1).at(0).packets, 100) << "the second host has fallen silent";
  }
}

}  // namespace
}  // namespace skein
