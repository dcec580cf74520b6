#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "dataplane/engine/scripted_edge.hh"
#include "dataplane/frame/frame.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// A shell for each host, so only gateways join them. No satellite is under 1.8 ms from the ground.
constexpr std::string_view kTwoShells = R"(
    shells = [{name = "a", altitude = "550 km", inclination = 53, planes = 24, per_plane = 24},
              {name = "b", altitude = "560 km", inclination = 70, planes = 24, per_plane = 24, phasing = 7}]
    time = {dilation = 0, epoch = "100 ms"}
    terminal = {min_elevation = 10}
    gateway = {delay = "2 ms", antennas = 8, min_elevation = 10}
    gateways = [{name = "g", lat = 45, lon = 9}]
    terminals = [{name = "users", count = 300, lat_range = [-45, 45]}]
    traffic = [{from = "users", to = "users", rate = "5 Mbit/s", size = "100 B"}]
)";

// Host 0, with all the endpoints, beside a peer that never holds it up.
class Lookahead : public testing::Test {
 protected:
  void start(std::string_view endpoints) {
    network_.emplace(scenario_from_toml(std::string{kTwoShells}.append(endpoints)));
    cluster_.emplace(*network_, 2, 1, &clock_);
    Engine& engine = cluster_->engines.front();
    edge_.emplace(*cluster_, *network_, HostId{0}, std::span<const Entry>{});
    engine.start(&*edge_);
    std::string frame;
    begin_frame({}, frame);
    seal_frame({RunTime{1h}, RunTime{1h}}, frame);
    ASSERT_TRUE(engine.peer_port().receive(HostId{1}, frame));
    engine.peer_port().caught_up();
  }
  void TearDown() override {
    if (cluster_) cluster_->finish();
  }

  // Those of the frame that goes once the host and its edge have jumped to `time`.
  FrameMarks marks_at(RunTime time) {
    Engine& engine = cluster_->engines.front();
    clock_.time = time;
    for (; engine.progress() < time; std::this_thread::sleep_for(50us)) edge_->turn(time - 2ms);
    for (std::string frame;; std::this_thread::sleep_for(50us)) {
      engine.peer_port().collect(HostId{1}, frame);
      std::vector<Crossing> crossings;
      if (std::string_view rest = frame; !rest.empty()) return open_frame(rest, crossings).value();
    }
  }

  SteppedClock clock_;
  std::optional<Network> network_;
  std::optional<TestCluster> cluster_;
  std::optional<ScriptedEdge> edge_;
};

TEST_F(Lookahead, AGatewaysUplinkCountsExceptAtAnEpochsEnd) {
  start("");
  const FrameMarks usual = marks_at(RunTime{50ms});
  EXPECT_GE(usual.at_gateways, RunTime{50ms + 3750us});
  EXPECT_GE(usual.watermark, usual.at_gateways + 1750us);

  const RunTime near_the_end =
      RunTime{99ms} - std::chrono::floor<std::chrono::milliseconds>(usual.at_gateways - usual.progress);
  EXPECT_EQ(marks_at(near_the_end).watermark, RunTime{100ms} - kWindow);
}

TEST_F(Lookahead, AServerWithNoGroundDelayLeavesAnUplinksDelay) {
  start(R"(endpoints = [{name = "server", gateway = "g", ground_delay = "0 ms"}])");
  const FrameMarks marks = marks_at(RunTime{50ms});
  EXPECT_EQ(marks.at_gateways, RunTime{50ms} + kWindow);
  EXPECT_GE(marks.watermark, marks.at_gateways + 1750us);
}

TEST_F(Lookahead, AnEdgesTurnAtAStaleTimeTakesNothingBack) {
  start("endpoints = [{name = 'dish', lat = 30, lon = 0}]");
  const RunTime before = marks_at(RunTime{350ms}).watermark;
  edge_->turn(RunTime{348ms});
  edge_->turn(RunTime{50ms});
  EXPECT_GT(marks_at(RunTime{360ms}).watermark, before);
}

TEST_F(Lookahead, OnlyTheHostOfATerminalsSatelliteWaitsForIt) {
  std::set<HostId> hosts;
  for (int lon = 0; lon < 80; lon += 10) {
    start(fmt::format("endpoints = [{{name = 'dish', lat = 30, lon = {}}}]", lon));
    const RunTime watermark = marks_at(RunTime{50ms}).watermark;
    {
      EpochCursor cursor{cluster_->engines.front().timeline()};
      const Slot& slot = *cursor.at(RunTime{50ms}).slot;
      const HostId host = slot.host_of[index_of(slot.satellite_of[0])];
      hosts.insert(host);
      EXPECT_EQ(watermark < RunTime{55ms}, host == HostId{1}) << lon;
    }
    cluster_->finish();
    edge_.reset();
    if (hosts.size() == 2) break;
    cluster_.reset();
  }
  ASSERT_EQ(hosts.size(), 2U);
}

}  // namespace
}  // namespace skein
