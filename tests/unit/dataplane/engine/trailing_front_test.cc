#include <gtest/gtest.h>

#include <map>

#include "dataplane/engine/scripted_edge.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// The uplink is busy, but cold, since the list lacks this pair. So the front has summaries of it.
TEST(Front, NoAnswerDependsOnHowFarItsGatewaysTrail) {
  const Network network{scenario_from_toml(R"(
    duration = "300 ms"
    time.dilation = 0
    shells = [{ name = "s", altitude = "2000 km", inclination = 0, planes = 1, per_plane = 12 }]
    gateways = [{ name = "g", lat = 0, lon = 1 }]
    gateway = { rate = "20 Mbit/s", antennas = 1 }
    endpoints = [{ name = "v", gateway = "g" }, { name = "a", lat = 0, lon = 0 },
                 { name = "x", lat = 0, lon = 180 }, { name = "y", lat = 1, lon = 180 }]
    terminals = [{ name = "u", count = 30, lat = 0, lon = 0, radius = "50 km" }]
    traffic = [{ from = "gateway", to = "u", rate = "10 Mbit/s", size = "1200 B" }]
    background = { lead = "1 s", pairs = [["x", "y"]] })")};
  std::vector<Entry> entries;
  for (RunTime sent{1ms}; sent < RunTime{290ms}; sent += 300us) {
    entries.push_back({.from = network.terminal_node(0),
                       .to = network.terminal_node(1),
                       .bytes = 60,
                       .sent = sent,
                       .ttl = 64});
  }
  const auto run = [&](unsigned workers, std::optional<Nanos> edges_step) {
    TestCluster cluster{network, 1, workers};
    run_with_entries(cluster, network, entries, edges_step);
    std::map<RunTime, RunTime> due;
    size_t rough = 0;
    for (const Ending& ending : cluster.records[0].endings) {
      due[ending.entry.sent] = ending.due;
      rough += ending.is_rough ? 1 : 0;
    }
    EXPECT_GT(rough, 0);
    EXPECT_EQ(due.size(), entries.size());
    return due;
  };
  const auto prompt = run(1, std::nullopt);
  EXPECT_TRUE(run(1, 20us) == prompt);
  EXPECT_TRUE(run(3, 20us) == prompt);
}

}  // namespace
}  // namespace skein
