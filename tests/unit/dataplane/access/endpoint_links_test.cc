#include "dataplane/access/endpoint_links.hh"

#include <gmock/gmock.h>

#include "support/kept_records.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

struct IdleEngine final : EnginePort, EdgePort {
  void inject(RealHandle /*packet*/) noexcept override {}
  void advance(const EdgeMarks& /*marks*/) noexcept override {}
  void read_progress(std::span<RunTime> hosts) const noexcept override { std::ranges::fill(hosts, progress); }
  void arrive(RealHandle /*packet*/) noexcept override {}
  void drop(RealHandle /*packet*/, Fate /*fate*/, Detail /*detail*/) noexcept override {}
  RealHandle expire(RealHandle /*packet*/, RunTime /*answered*/) noexcept override { return nullptr; }

  RunTime progress{};
};

// A server's host may run its satellites ahead of what that server has yet to send.
TEST(EndpointLinks, AGroundLinkWaitsForPacketsThatTrailTheEngine) {
  const Network network{scenario_from_toml(std::string{kStarlink}.append(R"(
    gateways = [{ name = "g", lat = 50, lon = 9 }]
    endpoints = [
      { name = "a", lat = 50, lon = 9, links = [{ name = "lte", ground = true, delay = "20 ms", rate = "8 Mbit/s" }] },
      { name = "server", gateway = "g" },
    ])"))};
  const Placement placement{.hosts = 1};
  Timeline timeline{network, {}};
  EpochCursor cursor{timeline};
  cursor.at(RunTime{});
  RealPool pool{16};
  KeptRecords records;
  Accounts accounts{HostId{0}, records};
  IdleEngine engine;
  EndpointLinks links{
      {network, placement, timeline, pool, accounts, records, engine, engine, {EndpointId{0}}}};

  std::vector<RunTime> due;
  const auto arrive_and_advance = [&](Nanos reached, Nanos progress) {
    RealHandle packet = accounts.admit(
        pool, {.from = network.terminal_node(1), .to = network.terminal_node(0), .bytes = 1000});
    packet->reached = packet->time = RunTime{reached};
    links.arrive(std::move(packet));
    engine.progress = RunTime{progress};
    for (const RealHandle& landed : links.advance(RunTime{50ms})) due.push_back(landed->time);
  };
  arrive_and_advance(10ms, 10500us);
  arrive_and_advance(8500us, 20ms);
  EXPECT_THAT(due, testing::ElementsAre(RunTime{29500us}, RunTime{31ms}));
}

}  // namespace
}  // namespace skein
