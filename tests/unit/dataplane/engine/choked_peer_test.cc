#include <gtest/gtest.h>

#include "dataplane/engine/test_cluster.hh"
#include "dataplane/peers/peer_intake.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(ChokedPeer, IsWaitedForInLooseOrderOnceItIsFarBehind) {
  const Network network{scenario_from_toml(
      R"(shells = [{name = "s", altitude = "1000 km", inclination = 53, planes = 12, per_plane = 12}])")};
  const Demand demand{network};
  const Placement placement = place(network, demand, std::vector<std::string>(2, "h"));
  const SteppedClock clock;
  KeptRecords records;
  Fence fence;
  const EngineSetup setup{.network = network,
                          .demand = demand,
                          .placement = placement,
                          .threads = {.workers = 1},
                          .clock = &clock,
                          .recorder = records,
                          .fence = fence};
  Timeline timeline{network, {.host_of_satellite = placement.host_of_satellite}};
  RealPool pool{16};
  Exchange exchange{1, 2, pool, {network, placement, 1, demand.connections()}};
  Watermarks watermarks{1, 2};
  RealExits exits{setup, pool, exchange};
  Payloads payloads;
  Transit transit{2};
  PeerIntake intake{setup, timeline, pool, exchange, watermarks, exits, payloads, transit};
  const auto may_pass = [&](RunTime time) {
    watermarks.progress[0].raise_to(time);
    intake.caught_up(time + 1s);
    return watermarks.peers.get() > time;
  };

  exchange.sync = Sync::kLoose;
  exchange.set_choked(only(HostId{1}));
  EXPECT_TRUE(may_pass(RunTime{2500ms}));
  EXPECT_FALSE(may_pass(RunTime{3s}));
  exchange.set_choked(0);
  EXPECT_TRUE(may_pass(RunTime{3s}));
}

}  // namespace
}  // namespace skein
