#include "dataplane/access/endpoint_links.hh"

#include <gmock/gmock.h>

#include "model/topology/fleets.hh"
#include "support/kept_records.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

struct IdleEngine final : EnginePort, EdgePort {
  void inject(RealHandle packet) noexcept override { destinations.push_back(packet->entry.to); }
  void advance(const EdgeMarks& /*marks*/) noexcept override {}
  void read_progress(std::span<RunTime> hosts) const noexcept override { std::ranges::fill(hosts, progress); }
  void arrive(RealHandle /*packet*/) noexcept override {}
  void drop(RealHandle /*packet*/, Fate /*fate*/, Detail /*detail*/) noexcept override {}
  RealHandle expire(RealHandle /*packet*/, RunTime /*answered*/) noexcept override { return nullptr; }

  RunTime progress{};
  std::vector<NodeId> destinations;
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

// Its host may die while it waits.
TEST(EndpointLinks, APacketForAFleetHasItsOneEntryBeforeItsEpochIsBuilt) {
  const Network network{parse(kStarlink, R"(
    endpoints = [{ name = "a", lat = 50, lon = 9 }, { name = "cache", satellite = "s/*" }])")};
  const Placement placement{.hosts = 1};
  for (const bool is_abandoned : {false, true}) {
    Timeline timeline{network, {.held_from = 1}};
    EpochCursor cursor{timeline};
    cursor.at(RunTime{});
    RealPool pool{16};
    KeptRecords records;
    Accounts accounts{HostId{0}, records};
    IdleEngine engine;
    EndpointLinks links{
        {network, placement, timeline, pool, accounts, records, engine, engine, {EndpointId{0}}}};
    for (const RunTime sent : {at_ms(50), at_ms(150)}) {
      Entry entry{.from = network.terminal_node(0), .to = fleet_node(0), .bytes = 100};
      entry.sent = sent;
      entry.ttl = 64;
      links.enter(accounts.admit(pool, entry));
    }
    EXPECT_EQ(records.entries.size(), 2);

    if (is_abandoned) links.abandon();
    timeline.release({});
    cursor.at(at_ms(250));
    EXPECT_TRUE(links.advance(at_ms(200)).empty());
    EXPECT_EQ(records.entries.size(), 2);
    const NodeId member = records.entries.front().to;
    EXPECT_NE(network.carrier_of(member), fleet_node(0));
    EXPECT_EQ(engine.destinations, std::vector(is_abandoned ? 1 : 2, member));
    EXPECT_EQ(records.late_receivers, std::vector(is_abandoned ? 0 : 1, member));
    ASSERT_EQ(records.endings.size(), is_abandoned ? 1 : 0);
    for (const Ending& lost : records.endings) EXPECT_EQ(lost.entry.to, fleet_node(0));
  }
}

}  // namespace
}  // namespace skein
