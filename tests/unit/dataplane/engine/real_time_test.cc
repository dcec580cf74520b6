#include <gtest/gtest.h>

#include <map>

#include "dataplane/engine/sleep_watch.hh"
#include "dataplane/engine/test_cluster.hh"
#include "dataplane/frame/frame.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Keeps a copy of each real packet that leaves the engine.
class Sink final : public EdgePort {
 public:
  struct Seen {
    RealPacket packet;
    Fate fate;
    Detail detail;
  };

  void arrive(RealHandle packet) noexcept override {
    drop(std::move(packet), Fate::kDelivered, Detail::kNone);
  }
  void drop(RealHandle packet, Fate fate, Detail detail) noexcept override {
    const std::lock_guard lock{mutex_};
    seen_.push_back({*packet, fate, detail});
  }
  RealHandle expire(RealHandle packet, RunTime) noexcept override {
    drop(std::move(packet), Fate::kNoLink, Detail::kTtl);
    return nullptr;
  }
  std::vector<Seen> seen() {
    const std::lock_guard lock{mutex_};
    return seen_;
  }

 private:
  std::mutex mutex_;
  std::vector<Seen> seen_;
};

// Adds up the time in which a host's one thread has had a core without a break. A WaitMeter rightly puts all
// other time down to the host itself, and a busy machine can make that any share. So the thread
// skips its sleeps, which are judged by what it asked for.
class AwakeTime final : public Task {
 public:
  Nanos total() const { return total_; }

  mutable SleepWatch sleeps;

 private:
  bool is_called(RunTime) const noexcept override {
    sleeps.watch_this_thread();
    // A break also spoils the time since the meter's last look.
    constexpr Nanos kBreak = 1ms, kSpoilt = 400us;
    const auto now = std::chrono::steady_clock::now();
    const Nanos gap = now - std::exchange(last_, now);
    total_ = total() + (gap < kBreak ? gap : -kSpoilt);
    return false;
  }
  RunTime turn(RunTime) override { return kNever; }

  mutable std::chrono::steady_clock::time_point last_;
  mutable std::atomic<Nanos> total_{};
};

constexpr std::string_view kSky = R"(
  duration = "200 ms"
  shells = [{name = "s", altitude = "1200 km", inclination = 53, planes = 12, per_plane = 12, phasing = 1}]
  endpoints = [{name = "a", lat = 40, lon = -74}, {name = "b", lat = 35, lon = 139}]
  time = {dilation = 0}
  terminal = {min_elevation = 5}
  isl = {rate = "8 Mbit/s", queue = "50 ms"}
  satellite = {rate = "1 Gbit/s"}
  record = {hops = true}
)";
constexpr std::string_view kTraffic = R"(
  terminals = [{name = "users", count = 300, lat_range = [-45, 45]}]
  traffic = [{from = "users", to = "users", rate = "20 Mbit/s", size = "100 B"}]
)";

class RealTime : public testing::Test {
 protected:
  void start(const std::string& toml, unsigned hosts, unsigned workers) {
    prepare(toml, hosts, workers, ThreadPlan{}.nap);
    cluster_->start(&sink_);
  }

  void prepare(const std::string& toml, unsigned hosts, unsigned workers, Nanos nap) {
    network_.emplace(scenario_from_toml(toml));
    cluster_.emplace(*network_, hosts, workers, &clock_, nap);
    EpochCursor cursor{cluster_->engines.front().timeline()};
    first_satellite_ = cursor.at(RunTime{}).slot->satellite_of[0];
    port_ = &cluster_->engines.front().open_edge_port();
  }

  void move_clock(RunTime time) {
    clock_.time = time;
    port_->advance({time});
  }

  // Moves the clock in steps, and lets every worker catch up after each.
  void advance_to(RunTime end, Nanos step = 1ms) {
    while (clock_.now() < end) {
      move_clock(clock_.now() + step);
      catch_up([&] { cluster_->carry(); });
      cluster_->carry();
    }
  }

  void catch_up(const std::function<void()>& meanwhile) {
    for (const Engine& engine : cluster_->engines) {
      for (; engine.progress() < clock_.now(); std::this_thread::sleep_for(50us)) meanwhile();
      ASSERT_EQ(engine.progress(), clock_.now());
    }
  }

  void send(uint64_t number, RunTime time, uint8_t ttl = 255) {
    Engine& engine = cluster_->engines.front();
    RealHandle packet = engine.real_pool().take();
    packet->entry = {
        packet_id(HostId{0}, number), network_->terminal_node(0), network_->terminal_node(1), 17, 1, 2, 1000};
    packet->payload.fill('x');
    packet->entry.ttl = ttl;
    packet->hops = 1;
    packet->node = first_satellite_;
    packet->time = time;
    port_->inject(std::move(packet));
  }

  void expect_waits_to_name_their_causes(Nanos nap);

  SteppedClock clock_;
  Sink sink_;
  AwakeTime awake_;
  std::optional<Network> network_;
  std::optional<TestCluster> cluster_;
  EnginePort* port_ = nullptr;
  NodeId first_satellite_{};
};

TEST_F(RealTime, APacketCrossesHostsWithItsPayloadAndAnExactAccount) {
  start(std::string{kSky}, 3, 1);
  send(1, RunTime{2ms});
  advance_to(RunTime{150ms});
  const std::vector<Sink::Seen> seen = sink_.seen();
  ASSERT_EQ(seen.size(), 1U);
  const RealPacket& packet = seen.front().packet;
  EXPECT_EQ(seen.front().fate, Fate::kDelivered);
  EXPECT_EQ(packet.bytes(), std::string(1000, 'x'));
  ASSERT_GT(packet.hops, 3);
  // 1,000 bytes take 1 ms on each link, rounded up by at most 1 ns.
  const Nanos wait = packet.time - RunTime{2ms} - packet.propagation;
  EXPECT_GE(wait, 1ms * (packet.hops - 1));
  EXPECT_LE(wait, (1ms + 1ns) * (packet.hops - 1));
  EXPECT_EQ(cluster_->finish().in_flight, 0U);
}

TEST_F(RealTime, APayloadGoesOnceToItsHost) {
  start(std::string{kSky}, 6, 1);
  ASSERT_EQ(cluster_->placement.host_of_endpoint[1], HostId{1});
  send(1, RunTime{2ms});
  advance_to(RunTime{300ms});
  ASSERT_EQ(sink_.seen().size(), 1U);
  EXPECT_EQ(sink_.seen().front().fate, Fate::kDelivered);
  EXPECT_EQ(sink_.seen().front().packet.bytes(), std::string(1000, 'x'));
  EXPECT_EQ(cluster_->finish().in_flight, 0U);
}

TEST_F(RealTime, APacketThatOvertakesItsPayloadWaitsForIt) {
  start(std::string{kSky}, 3, 1);
  const auto receive = [&](HostId from, const RealPacket& packet, Bound bound) {
    std::string frame;
    begin_frame({}, frame);
    append_real(packet, bound, frame);
    seal_frame({RunTime{1h}, RunTime{1h}}, frame);
    ASSERT_TRUE(cluster_->engines[1].peer_port().receive(from, frame));
    cluster_->listen();
  };
  RealPacket whole{
      .entry = {PacketId{1}, network_->terminal_node(0), network_->terminal_node(1), 17, 1, 2, 9}};
  whole.node = first_satellite_;
  whole.payload.fill('x');
  RealPacket detached = whole;
  detached.detached_by = HostId{0};
  receive(HostId{2}, detached, Bound::kForEndpoint);
  EXPECT_TRUE(sink_.seen().empty());

  receive(HostId{0}, whole, Bound::kPayload);
  ASSERT_EQ(sink_.seen().size(), 1U);
  EXPECT_EQ(sink_.seen().front().fate, Fate::kDelivered);
  EXPECT_EQ(sink_.seen().front().packet.bytes(), "xxxxxxxxx");
}

TEST_F(RealTime, APayloadOutlastsALongQueueAfterAHostIsLost) {
  std::string toml{kSky};
  start(toml.replace(toml.find("200 ms"), 6, "30 s"), 3, 1);
  Engine& home = cluster_->engines[1];
  home.lose(HostId{2});
  const auto receive = [&](const RealPacket& packet, Bound bound) {
    std::string frame;
    begin_frame({}, frame);
    append_real(packet, bound, frame);
    seal_frame({RunTime{1h}, RunTime{1h}}, frame);
    ASSERT_TRUE(home.peer_port().receive(HostId{0}, frame));
    cluster_->listen();
  };
  RealPacket packet{
      .entry = {PacketId{1}, network_->terminal_node(0), network_->terminal_node(1), 17, 1, 2, 9}};
  packet.node = first_satellite_;
  packet.payload.fill('x');
  receive(packet, Bound::kPayload);

  for (; clock_.now() < RunTime{20s}; cluster_->listen()) {
    move_clock(clock_.now() + 500ms);
    while (home.progress() < clock_.now()) std::this_thread::sleep_for(50us);
  }
  packet.detached_by = HostId{0};
  receive(packet, Bound::kForEndpoint);
  ASSERT_EQ(sink_.seen().size(), 1U);
  EXPECT_EQ(sink_.seen().front().fate, Fate::kDelivered);
  EXPECT_EQ(sink_.seen().front().packet.bytes(), "xxxxxxxxx");
}

void RealTime::expect_waits_to_name_their_causes(Nanos nap) {
  prepare(std::string{kSky}, 3, 1, nap);
  std::deque<Engine>& engines = cluster_->engines;
  engines[0].start(&sink_, {&awake_});
  for (const unsigned host : {1, 2}) engines[host].start(&sink_);
  const auto hold_up = [&] {
    EpochCursor{engines[0].timeline()}.at(clock_.now());
    for (const Nanos until = awake_.total() + 300ms; awake_.total() < until;
         std::this_thread::sleep_for(50us))
      cluster_->carry();
  };
  // The edge is ahead of the clock until it is to be the cause.
  port_->advance({RunTime{1100ms}});
  advance_to(RunTime{900ms}, 100ms);
  cluster_->is_stalled = [](unsigned from, unsigned) { return from == 2; };
  move_clock(RunTime{950ms});
  while (!engines[1].peer_port().is_held_up() || cluster_->carry()) cluster_->carry();
  hold_up();
  cluster_->is_stalled = [](unsigned, unsigned) { return false; };
  advance_to(RunTime{1100ms}, 50ms);
  clock_.time = RunTime{1150ms};
  hold_up();
  advance_to(RunTime{2050ms}, 100ms);

  std::vector<Waits> waits;
  for (; waits.size() < 2; std::this_thread::sleep_for(1ms))
    std::ranges::copy(engines[0].take_waits(), std::back_inserter(waits));
  EXPECT_EQ(waits[0].time, RunTime{1s});
  EXPECT_GT(waits[0].for_peer[2], 100ms);
  EXPECT_GT(waits[0].behind, 200ms);
  EXPECT_LT(waits[0].for_edge, waits[1].for_edge);
  EXPECT_GT(waits[1].for_edge, 100ms);
  for (const Waits& second : waits) EXPECT_LE(second.in_all(), second.span);
  EXPECT_EQ(awake_.sleeps.long_sleeps, 0);
}

TEST_F(RealTime, AWaitIsPutDownToThePeerOrTheEdgeThatCausedIt) { expect_waits_to_name_their_causes(0ns); }

TEST_F(RealTime, AWaitIsPutDownToItsCauseByAThreadThatNaps) {
  expect_waits_to_name_their_causes(ThreadPlan{}.nap);
  EXPECT_GT(awake_.sleeps.short_sleeps, 0);
}

TEST_F(RealTime, NoWindowRunsPastTheEdgesWatermark) {
  start(std::string{kSky}, 1, 2);
  send(1, RunTime{2ms});
  advance_to(RunTime{40ms});
  clock_.time = RunTime{60ms};
  std::this_thread::sleep_for(30ms);
  EXPECT_EQ(cluster_->engines.front().progress(), RunTime{40ms});
  send(2, RunTime{40ms});
  advance_to(RunTime{200ms});

  const std::vector<Sink::Seen> seen = sink_.seen();
  ASSERT_EQ(seen.size(), 2U);
  EXPECT_EQ(seen[1].packet.time - seen[0].packet.time, 38ms);
  const ReleaseCounts releases = cluster_->finish().releases;
  EXPECT_EQ(releases.out_of_order, 0U);
  EXPECT_GE(releases.late, 1U);
  EXPECT_GE(releases.max_late, 20ms);
}

// When a link shortens from one epoch to the next, a packet waits so as not to overtake the one before.
TEST_F(RealTime, HopsJoinUpAsLinksShorten) {
  std::string toml{kSky};
  toml.replace(toml.find("dilation = 0"), 12, "dilation = 500, epoch = '10 ms'");
  toml.replace(toml.find("1 Gbit/s"), 8, "9 Gbit/s");
  start(toml.replace(toml.find("8 Mbit/s"), 8, "8 Gbit/s"), 1, 1);
  for (int number = 0; number < 4000; ++number) send(number, RunTime{1ms + number * 2500ns});
  advance_to(RunTime{100ms});
  cluster_->finish();
  std::map<std::pair<uint64_t, int>, Hop> hops;
  for (const Hop& hop : cluster_->records.front().hops) hops[{index_of(hop.id), hop.hop}] = hop;
  ASSERT_GT(hops.size(), 12'000U);
  for (const auto& [key, hop] : hops) {
    const auto next = hops.find({key.first, key.second + 1});
    if (next == hops.end()) continue;
    ASSERT_EQ(next->second.arrived, hop.left + hop.delay);
  }
}

TEST_F(RealTime, DropsSayWhy) {
  start(std::string{kSky}, 1, 1);
  send(1, RunTime{1ms}, 3);
  advance_to(RunTime{60ms});
  ASSERT_EQ(sink_.seen().size(), 1U);
  EXPECT_EQ(sink_.seen().front().detail, Detail::kTtl);
  EXPECT_EQ(sink_.seen().front().packet.hops, 3);

  // The link holds 50 ms, which is 50 of these, beside the one it is sending.
  for (uint64_t number = 2; number < 62; ++number) send(number, RunTime{62ms});
  advance_to(RunTime{64ms});
  const std::vector<Sink::Seen> seen = sink_.seen();
  EXPECT_EQ(std::count_if(seen.begin(), seen.end(),
                          [](const Sink::Seen& one) { return one.fate == Fate::kQueueFull; }),
            9);
}

TEST_F(RealTime, AStallIsCountedLateAndChangesNoFate) {
  const std::string toml = std::string{kSky} + std::string{kTraffic};
  start(toml, 1, 1);
  advance_to(RunTime{100ms});
  EXPECT_EQ(cluster_->totals().releases.late, 0U);
  advance_to(RunTime{600ms}, 50ms);
  const Totals totals = cluster_->finish();
  EXPECT_GT(totals.releases.late, totals.releases.total / 2);
  EXPECT_EQ(totals.synthetic_digest, TestCluster(*network_, 1, 1).run_offline().synthetic_digest);
}

TEST_F(RealTime, APacketThatMissesItsAntennaIsLateOnceForOneHop) {
  start(R"(
    duration = "300 ms"
    shells = [{name = "s", altitude = "1000 km", inclination = 60, planes = 24, per_plane = 24, phasing = 1}]
    gateways = [{name = "g", lat = 48, lon = 8}]
    gateway = {antennas = 1, rate = "10 Mbit/s", queue = "400 ms"}
    terminals = [{name = "u", count = 10, lat = 47, lon = 7}]
    traffic = [{from = "u", to = "gateway", rate = "30 Mbit/s"}]
    time = {dilation = 900}
    handover = {slot = "90 s"}
  )",
        1, 1);
  advance_to(RunTime{1500ms}, 1500ms);
  const Totals totals = cluster_->finish();
  EXPECT_GT(totals.releases.total, 1000U);
  EXPECT_EQ(totals.releases.total, totals.synthetic_hops);
  EXPECT_EQ(totals.releases.late, totals.releases.total);
}

TEST_F(RealTime, AHostThatWasGivenUpInAPauseReleasesNothingMore) {
  start(std::string{kSky} + std::string{kTraffic}, 1, 2);
  advance_to(RunTime{100ms});
  cluster_->tenure = Tenure::kLost;
  clock_.time = RunTime{100ms + kHostSilence};
  while (!cluster_->fence.is_closed()) std::this_thread::sleep_for(1ms);
  const Totals totals = cluster_->finish();
  EXPECT_EQ(cluster_->engines.front().progress(), RunTime{100ms});
  EXPECT_GT(totals.releases.total, 1000U);
  EXPECT_EQ(totals.releases.late, 0U);
}

TEST_F(RealTime, ASilenceCostsTimeAndChangesNoFate) {
  start(std::string{kSky} + std::string{kTraffic}, 3, 2);
  advance_to(RunTime{20ms});
  move_clock(RunTime{120ms});
  for (int turn = 0; turn < 30; ++turn, std::this_thread::sleep_for(1ms)) cluster_->listen();
  for (const Engine& engine : cluster_->engines) EXPECT_LE(engine.progress(), RunTime{30ms});
  advance_to(RunTime{600ms});

  const Totals totals = cluster_->finish();
  EXPECT_EQ(totals.releases.out_of_order, 0U);
  EXPECT_GT(totals.releases.late, 1000U);
  EXPECT_EQ(totals.synthetic_digest, TestCluster(*network_, 1, 1).run_offline().synthetic_digest);
}

TEST_F(RealTime, PacketsForALostHostAreHostLost) {
  start(std::string{kSky} + std::string{kTraffic}, 2, 1);
  cluster_->engines[0].lose(HostId{1});
  cluster_->engines[1].lose(HostId{0});
  send(1, RunTime{2ms});
  advance_to(RunTime{400ms});
  EXPECT_TRUE(cluster_->is_drained());
  EXPECT_GT(cluster_->finish().synthetic.host_lost, 1000U);
  ASSERT_EQ(sink_.seen().size(), 1U);
  EXPECT_EQ(sink_.seen().front().fate, Fate::kHostLost);
}

}  // namespace
}  // namespace skein
