#include <gtest/gtest.h>

#include "base/random.hh"
#include "dataplane/engine/test_cluster.hh"
#include "dataplane/frame/frame.hh"
#include "dataplane/peers/payloads.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kTwoHosts = R"(
    shells = [{name = "s", altitude = "1200 km", inclination = 60, planes = 8, per_plane = 12}]
    time = {dilation = 300, epoch = "5 ms"}
    terminal = {min_elevation = 5}
    terminals = [{name = "users", count = 300, lat_range = [-45, 45]}]
    traffic = [{from = "users", to = "users", rate = "20 Mbit/s", size = "100 B"}])";

TEST(Border, NoPacketComesBehindAWatermarkAndLongLinksNeedFewFrames) {
  const Network network{scenario_from_toml(std::string{kTwoHosts})};
  SteppedClock clock;
  TestCluster cluster{network, 2, 1, &clock};
  cluster.start();
  Engine& sender = cluster.engines.front();
  cluster.engines.back().lose(HostId{0});

  // The peer says that it will send nothing.
  std::string frame;
  begin_frame({}, frame);
  seal_frame({RunTime{1h}, RunTime{1h}}, frame);
  ASSERT_TRUE(sender.peer_port().receive(HostId{1}, frame));
  sender.peer_port().caught_up();

  uint64_t frames = 0, collected = 0;
  RunTime watermark{};
  for (RunTime time{}; time <= RunTime{200ms}; time += 250us) {
    clock.time = time;
    while (sender.progress() + 1ms <= time) std::this_thread::sleep_for(50us);
    frame.clear();
    sender.peer_port().collect(HostId{1}, frame);
    if (frame.empty()) continue;
    std::vector<Crossing> crossings;
    std::string_view rest = frame;
    const FrameMarks marks = open_frame(rest, crossings).value();
    for (const Crossing& crossing : crossings) ASSERT_GE(crossing.time, watermark);
    EXPECT_GT(marks.watermark, marks.progress + 3ms);
    watermark = marks.watermark;
    collected += crossings.size();
    ++frames;
  }
  EXPECT_GT(collected, 500U);
  EXPECT_LE(frames, 205U);
}

TEST(Border, AnExactPeerThatBreaksItsWatermarkIsRefused) {
  const Network network{scenario_from_toml(std::string{kTwoHosts})};
  SteppedClock clock;
  TestCluster cluster{network, 2, 1, &clock};
  cluster.start();
  const auto receive = [&](std::vector<Crossing> crossings, Nanos watermark) {
    std::string frame;
    begin_frame(crossings, frame);
    seal_frame({RunTime{watermark}}, frame);
    return cluster.engines.front().peer_port().receive(HostId{1}, frame);
  };
  EXPECT_TRUE(receive({}, 5ms));
  EXPECT_TRUE(receive({{.time = RunTime{5ms}}}, 6ms));
  EXPECT_FALSE(receive({{.time = RunTime{5ms}}}, 7ms));
  EXPECT_FALSE(receive({}, 4ms));
}

TEST(Border, AHostThatIsFarBehindKeepsWhatItsPeerSendsUntilItGetsThere) {
  const Network network{scenario_from_toml("duration = '3 s'\n" + std::string{kTwoHosts})};
  SteppedClock ahead, behind;
  TestCluster fast{network, 2, 1, &ahead}, slow{network, 2, 1, &behind};
  fast.start();
  slow.start();
  Engine &sender = fast.engines.front(), &receiver = slow.engines.back();
  const auto run_until = [](TestCluster& cluster, SteppedClock& clock, Engine& engine, RunTime end,
                            auto meanwhile) {
    for (clock.time = end; engine.progress() < end; std::this_thread::sleep_for(20us)) {
      cluster.listen();
      meanwhile();
    }
  };
  // The sender has a twin of the receiver for its peer, which keeps pace with it.
  fast.look_at_frame = [&](unsigned from, std::string_view frame) {
    EXPECT_TRUE(from != 0 || receiver.peer_port().receive(HostId{0}, frame));
  };
  run_until(fast, ahead, sender, RunTime{1500ms}, [&] { fast.carry(); });
  const uint64_t received = receiver.totals().synthetic_received[0];
  ASSERT_GT(received, 4000U);
  EXPECT_GE(receiver.totals().in_flight, received);

  run_until(slow, behind, receiver, RunTime{1400ms}, [] {});
  EXPECT_EQ(receiver.totals().releases.out_of_order, 0U);
  EXPECT_LT(receiver.totals().in_flight, received / 2);
}

TEST(Payloads, GoWhicheverOfTheNewsAndThePayloadComesFirst) {
  Payloads payloads;
  RealPacket packet{.entry = {.id = PacketId{1}, .bytes = 100, .sent = RunTime{1s}}};
  payloads.keep(packet);
  payloads.forget(packet.entry);
  payloads.forget(packet.entry);
  payloads.keep(packet);
  EXPECT_EQ(payloads.size(), 0U);
}

}  // namespace
}  // namespace skein
