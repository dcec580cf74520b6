#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "results/merge/describe.hh"
#include "results/replay/rig_result.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

const std::string kPausedScenario = R"(
duration = "500 ms"
shells = [{name = "s", altitude = "1200 km", inclination = 53, planes = 12, per_plane = 12, phasing = 1}]
endpoints = [
  {name = "a", lat = 40, lon = -74}, {name = "b", lat = 35, lon = 139}, {name = "c", lat = -30, lon = 20},
  {name = "d", lat = 45, lon = 5}, {name = "e", lat = -33, lon = 151}, {name = "f", lat = -23, lon = -46},
]
time = {dilation = 0}
terminal = {min_elevation = 5, access_delay = "8 ms"}
terminals = [{name = "users", count = 300, lat_range = [-45, 45]}]
traffic = [{from = "users", to = "users", rate = "40 Mbit/s", size = "500 B"}]
)";
constexpr unsigned kAllHosts = 3, kPaused = kAllHosts - 1;
constexpr Nanos kStep = 1ms;  // As often as an engine reports its progress.

// Engines in exact order under stepped clocks, so that the machine's own stalls take no run time. The last
// host is paused every 100 ms: its clock stands still, and it sends and takes no frame. The others get on as
// far as they happen to meanwhile, which may be not at all, and all catch up before the next step.
class PausedRig {
 public:
  PausedRig(const Network& network, Nanos pause) : pause_(pause), cluster_(network, kAllHosts, 1, &clock_) {
    cluster_.engines.pop_back();
    cluster_.engines.emplace_back(EngineSetup{network,
                                              cluster_.demand,
                                              cluster_.placement,
                                              HostId{kPaused},
                                              {.workers = 1},
                                              &paused_clock_,
                                              cluster_.records.back(),
                                              cluster_.fence});
    cluster_.is_stalled = [this](unsigned from, unsigned to) {
      return is_paused() && std::max(from, to) == kPaused;
    };

    std::vector<NodeId> ends;
    for (uint32_t endpoint = 0; endpoint < network.endpoints(); ++endpoint)
      if (cluster_.placement.host_of_endpoint[endpoint] != HostId{kPaused})
        ends.push_back(network.terminal_node(endpoint));
    for (RunTime sent{20ms}; sent < RunTime{480ms}; sent += 310us) {
      const size_t count = entries.size() + 1;
      entries.push_back({packet_id(HostId{0}, count), ends.at(count % ends.size()),
                         ends.at((count + 1) % ends.size()), 17, 1, 2, 100, sent, 255});
    }
    for (unsigned host = 0; host < kAllHosts; ++host)
      edges_.emplace_back(cluster_, network, static_cast<HostId>(host), entries);
    for (unsigned host = 0; host < kAllHosts; ++host) cluster_.engines[host].start(&edges_[host]);
  }
  ~PausedRig() { cluster_.finish(); }

  RigResult run() {
    while (ended() < entries.size() || !cluster_.is_drained()) step();
    const Totals totals = cluster_.finish();
    return {totals, cluster_};
  }

  std::vector<Entry> entries;

 private:
  bool is_paused() const {
    const Nanos since = (clock_.now().time_since_epoch() + 50ms) % 100ms;
    return since > 0ms && since < pause_;
  }
  size_t ended() const {
    size_t count = 0;
    for (const ScriptedEdge& edge : edges_) count += edge.counts().ended();
    return count;
  }

  void step() {
    const RunTime now = clock_.time = clock_.now() + kStep;
    if (!is_paused()) paused_clock_.time = now;
    const auto is_behind = [&](const Engine& engine) { return engine.progress() < paused_clock_.now(); };
    for (bool settled = false; !settled; std::this_thread::sleep_for(20us)) {
      settled = std::ranges::none_of(cluster_.engines, is_behind);
      cluster_.carry();
      for (unsigned host = 0; host < (is_paused() ? kPaused : kAllHosts); ++host) turn_edge(host, now);
    }
  }

  // An application gets its packet when that is due, or when the edge comes to know of it.
  void turn_edge(unsigned host, RunTime now) {
    std::vector<Ending>& endings = cluster_.records[host].endings;
    const size_t before = endings.size();
    edges_[host].turn(now - 2ms);  // It takes in what is sent up to 2 ms after the time that it is given.
    for (Ending& packet : std::span(endings).subspan(before)) packet.released = std::max(packet.due, now);
  }

  const Nanos pause_;
  SteppedClock clock_, paused_clock_;
  TestCluster cluster_;
  std::deque<ScriptedEdge> edges_;
};

// Also checks that the pauses changed no answer.
Summary summary_with_pauses_of(Nanos pause) {
  const Network network(scenario_from_toml(kPausedScenario));
  PausedRig rig(network, pause);
  const RigResult result = rig.run(), exact = run_exactly(network, rig.entries);
  EXPECT_TRUE(std::ranges::equal(result.endings, exact.endings, {}, &Ending::due, &Ending::due));
  EXPECT_EQ(result.totals.synthetic_digest, exact.totals.synthetic_digest);

  FakeRun run(1, [&](RunHeader& header) {
    header = describe_network(network);
    header.hosts = {"h0"};
  });
  FakeRun::Host& host = run.hosts[0];
  host.totals = {.synthetic = result.totals.synthetic, .releases = result.totals.releases};
  for (const Ending& packet : result.endings) {
    EXPECT_EQ(packet.fate, Fate::kDelivered);
    host.add(packet.entry);
    host.add(packet);
    host.totals.real.add(packet.fate);
  }
  run.end_all();
  return merge_summary(run.sources());
}

TEST(PausedHost, WithNoPauseTheRunIsValid) {
  EXPECT_EQ(summary_with_pauses_of(0ms).verdict, Verdict::kValid);
}

TEST(PausedHost, AccessDelayHidesAPauseOf4Ms) {
  const Summary summary = summary_with_pauses_of(4ms);
  EXPECT_EQ(summary.verdict, Verdict::kUsable);
  EXPECT_EQ(summary.totals.real_late, 0U);
}

TEST(PausedHost, RealPacketsShowAPauseOf40Ms) {
  const Summary summary = summary_with_pauses_of(40ms);
  EXPECT_EQ(summary.verdict, Verdict::kLate);
  EXPECT_THAT(summary.reasons, testing::Contains(testing::HasSubstr("of real packets")));
}

}  // namespace
}  // namespace skein
