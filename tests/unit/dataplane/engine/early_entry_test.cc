#include <gtest/gtest.h>

#include "dataplane/engine/scripted_edge.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// As when the workers have fallen far behind the clock, which the edge follows.
TEST(EndpointLinks, APacketWaitsForItsEpochWithoutHavingItBuilt) {
  const Network network{scenario_from_toml(R"(
    duration = "10 s"
    time.dilation = 0
    shells = [{ name = "s", altitude = "20000 km", inclination = 0, planes = 1, per_plane = 1 }]
    endpoints = [{ name = "a", lat = 0, lon = 0 }, { name = "b", lat = 0, lon = 1 }])")};
  std::vector<Entry> entries;
  for (const RunTime sent : {RunTime{1s}, RunTime{9s}, RunTime{9500ms}}) {
    Entry& entry = entries.emplace_back();
    entry.from = network.terminal_node(0);
    entry.to = network.terminal_node(1);
    entry.sent = sent;
    entry.bytes = 100;
    entry.ttl = 64;
  }
  TestCluster cluster{network, 1, 1};
  Engine& engine = cluster.engines[0];
  ScriptedEdge edge{cluster, network, HostId{0}, entries};
  edge.turn(RunTime{10s});
  EXPECT_EQ(EpochCursor(engine.timeline(), EpochCursor::Needs::kLinks).peek(RunTime{9s}), nullptr);

  engine.start(&edge, {&edge});
  while (!cluster.is_drained() || engine.real_pool().in_use() > 0) std::this_thread::sleep_for(1ms);
  cluster.finish();
  EXPECT_EQ(edge.counts().delivered, entries.size());
}

}  // namespace
}  // namespace skein
