#include <gtest/gtest.h>

#include "dataplane/engine/test_cluster.hh"
#include "dataplane/peers/peer_intake.hh"
#include "dataplane/peers/peer_output.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

class ChokedPeer : public testing::Test {
 protected:
  const Network network{scenario_from_toml(
      R"(shells = [{name = "s", altitude = "1000 km", inclination = 53, planes = 12, per_plane = 12}])")};
  const Demand demand{network};
  const Placement placement = place(network, demand, std::vector<std::string>(2, "h"));
  SteppedClock clock;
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
};

TEST_F(ChokedPeer, IsWaitedForInLooseOrderOnceItIsFarBehind) {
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

// With a lower limit, one host's pause would hold up the packets of all.
TEST_F(ChokedPeer, IsOneWithOverSixteenMillionPacketsToComeAndGetsThemAll) {
  if (kIsChecked) GTEST_SKIP() << "a sanitizer would need several gigabytes for the backlog";
  constexpr size_t kLongestBacklog = 1 << 24;
  constexpr HostId kPeer{1};
  PeerOutput output{setup, timeline, pool, exchange, watermarks, exits, payloads, transit};
  SpareParcels<Crossing> spares{exchange.crossing_parcels};
  Outbox<Crossing> outbox{exchange.synthetic_to(kPeer).others, spares};
  size_t sent = 0;
  RunTime now{};
  const auto send = [&](size_t count) {
    sent += count;
    for (; count > 0; --count) outbox.append(now) = {.time = now, .born = now};
    outbox.post();
    watermarks.posted.raise_to(0, now += PeerLookahead::kLongest);
    output.keep_up();
  };

  exchange.sync = Sync::kLoose;
  while (sent < kLongestBacklog) send(kLongestBacklog / 64);
  EXPECT_FALSE(exchange.is_choked(kPeer));
  send(1);
  EXPECT_TRUE(exchange.is_choked(kPeer));
  send(1000);

  BriefMutex mutex;
  std::unique_lock lock{mutex};
  size_t taken = 0;
  std::vector<Crossing> crossings;
  for (std::string frame; output.collect(kPeer, frame, lock), !frame.empty(); frame.clear()) {
    std::string_view unread = frame;
    ASSERT_TRUE(open_frame(unread, crossings));
    taken += crossings.size();
  }
  EXPECT_EQ(taken, sent);
  send(0);
  EXPECT_FALSE(exchange.is_choked(kPeer));
}

}  // namespace
}  // namespace skein
