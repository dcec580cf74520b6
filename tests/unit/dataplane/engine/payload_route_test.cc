#include <gmock/gmock.h>

#include "dataplane/engine/test_cluster.hh"
#include "dataplane/frame/frame.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// The first host has a packet for a satellite of the second, on its way to an endpoint of the third.
class PayloadRoute : public testing::Test {
 protected:
  static constexpr HostId kNext{1}, kHome{2};

  PayloadRoute() {
    cluster_.placement.host_of_endpoint = {HostId{0}, kHome};
    port_.advance({RunTime{20ms}});
  }

  void send() {
    const std::vector<HostId>& host_of = cluster_.placement.host_of_satellite;
    RealHandle packet = sender_.real_pool().take();
    packet->entry = {.from = network_.terminal_node(0), .to = network_.terminal_node(1), .bytes = 1000};
    packet->entry.ttl = 255;
    packet->node = NodeId{static_cast<uint32_t>(std::ranges::find(host_of, kNext) - host_of.begin())};
    packet->time = RunTime{20ms};
    port_.inject(std::move(packet));
  }

  std::vector<std::string> sent_to(HostId host) {
    std::string frame;
    sender_.peer_port().collect(host, frame);
    if (frame.empty()) return {};
    std::string_view rest = frame;
    std::vector<Crossing> crossings;
    EXPECT_TRUE(open_frame(rest, crossings));
    std::vector<std::string> found;
    for (RealPacket packet; !rest.empty();) {
      const bool is_payload = take_real(rest, network_, packet).value() == Bound::kPayload;
      found.emplace_back(is_payload ? "payload" : packet.detached_by ? "account" : "whole");
    }
    return found;
  }

  const Network network_{scenario_from_toml(R"(
      shells = [{name = "s", altitude = "1200 km", inclination = 60, planes = 9, per_plane = 12}]
      terminal = {min_elevation = 5}
      endpoints = [{name = "a", lat = 0, lon = 0}, {name = "b", lat = 40, lon = 100}])")};
  TestCluster cluster_{network_, 3, 1};
  Engine& sender_ = cluster_.engines.front();
  EnginePort& port_ = sender_.open_edge_port();
};

TEST_F(PayloadRoute, APayloadGoesAheadOfItsPacket) {
  send();
  EXPECT_THAT(sent_to(kNext), ElementsAre("account"));
  EXPECT_THAT(sent_to(kHome), ElementsAre("payload"));
}

TEST_F(PayloadRoute, APayloadGoesAlthoughItsHostStandsStill) {
  ASSERT_THAT(sent_to(kHome), IsEmpty());
  send();
  EXPECT_THAT(sent_to(kNext), ElementsAre("account"));
  EXPECT_THAT(sent_to(kHome), ElementsAre("payload"));
}

TEST_F(PayloadRoute, AHostWithNoRoomForAPacketTellsTheOneWithItsPayload) {
  send();
  std::string frame;
  sender_.peer_port().collect(kNext, frame);
  Engine& next = cluster_.engines[index_of(kNext)];
  next.open_edge_port().advance({RunTime{20ms}});
  std::vector<RealHandle> all;
  while (RealHandle packet = next.real_pool().take()) all.push_back(std::move(packet));
  ASSERT_TRUE(next.peer_port().receive(HostId{0}, frame));
  EXPECT_EQ(next.totals().emulator_drops, 1U);

  frame.clear();
  next.peer_port().collect(kHome, frame);
  std::string_view rest = frame;
  std::vector<Crossing> crossings;
  ASSERT_TRUE(open_frame(rest, crossings));
  RealPacket notice;
  EXPECT_EQ(take_real(rest, network_, notice), Bound::kDropped);
  EXPECT_EQ(notice.detached_by, HostId{0});
}

TEST_F(PayloadRoute, NoneGoesAheadToAHostThatIsDownAndMightNeverHearOfItsDrop) {
  sender_.take_down(kHome, RunTime{1s});
  send();
  EXPECT_THAT(sent_to(kNext), ElementsAre("whole"));
  EXPECT_THAT(sent_to(kHome), IsEmpty());
}

}  // namespace
}  // namespace skein
