#include <gmock/gmock.h>

#include "base/errors.hh"
#include "model/topology/cells.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

// 600 terminals of 1 Mbit/s, and a slot in every third epoch.
Scenario crowd(const std::vector<std::string>& sets) {
  return scenario_from_toml(std::string{kStarlink} + R"(
    time.dilation = 50
    handover.policy = "capacity"
    gateways = [{ name = "g", lat = 50, lon = 0 }]
    terminals = [{ name = "u", count = 600, lat = 50, lon = 0, radius = "150 km" }]
    traffic = [{ from = "gateway", to = "u", rate = "600 Mbit/s" }]
  )",
                            {sets});
}

std::map<NodeId, uint64_t> terminals_by_satellite(const Slot& slot) {
  std::map<NodeId, uint64_t> counts;
  for (const NodeId satellite : slot.satellite_of) ++counts[satellite];
  return counts;
}

TEST(Capacity, NoSatelliteIsOverfilledAndNoTerminalIsTurnedAwayWhileOneHasRoom) {
  for (const char* limit : {"satellite.rate=20 Mbit/s", "handover.max_terminals=20"}) {
    const Network network{crowd({limit})};
    const std::vector<Epoch> epochs = first_epochs(network, 22, {.routes = false});
    for (size_t at = 0; at + 3 < epochs.size(); at += 3) {
      const Slot& slot = *epochs[at].slot;
      const Sky sky{epochs[at].positions, epochs[at + 3].positions};
      std::map<NodeId, uint64_t> counts = terminals_by_satellite(slot);
      EXPECT_GT(slot.unplaced, 100);
      EXPECT_EQ(slot.unplaced, counts.extract(kNoNode).mapped());
      EXPECT_THAT(counts, testing::Each(testing::Pair(testing::_, testing::Le(20))));
      for (uint32_t terminal = 0; terminal < network.terminals(); terminal += 7) {
        const auto holds = [&](uint32_t satellite) {
          return sky.holds(network.terminal_site(terminal), network.terminal_horizon(terminal), satellite);
        };
        const NodeId own = slot.satellite_of[terminal];
        ASSERT_TRUE(own == kNoNode || holds(index_of(own)));
        for (uint32_t satellite = 0; own == kNoNode && satellite < network.satellites(); ++satellite)
          ASSERT_TRUE(!holds(satellite) || counts[NodeId{satellite}] == 20);
      }
    }
  }
}

TEST(Capacity, TerminalsShareTheirGatewaysAntennasAndFewMove) {
  const Network network{crowd({"gateway.antennas=5", "gateway.rate=200 Mbit/s"})};
  uint64_t moved = 0, without_antenna = 0;
  for (const Epoch& epoch : first_epochs(network, 90, {.routes = false})) {
    if (epoch.start != epoch.slot->start) continue;
    moved += epoch.slot->handovers;
    for (const auto& [satellite, count] : terminals_by_satellite(*epoch.slot)) {
      EXPECT_LE(count, 200);
      if (epoch.slot->find_link(node(network, "g"), satellite) == kNoSuchLink) without_antenna += count;
    }
  }
  EXPECT_LT(moved, 30 * 600 / 8);
  EXPECT_LT(without_antenna, 30 * 600 / 100);
}

TEST(Capacity, AntennasTurnToAFarCrowd) {
  const auto served_directly = [](const char* policy) {
    const Network network{crowd({policy, "gateway.antennas=2", "terminals.u.lon=14"})};
    uint64_t served = 0;
    for (const Epoch& epoch : first_epochs(network, 30, {.routes = false})) {
      for (const auto& [satellite, count] : terminals_by_satellite(*epoch.slot))
        served += epoch.slot->find_link(node(network, "g"), satellite) == kNoSuchLink ? 0 : count;
    }
    return static_cast<double>(served) / (30 * 600);
  };
  EXPECT_GT(served_directly("handover.policy=capacity"), 0.9);
  EXPECT_LT(served_directly("handover.policy=spread"), 0.2);
}

TEST(Capacity, ItCountsOnlyTrafficThatIsOnAndTheRatesThatEventsGive) {
  const Network late{crowd({"satellite.rate=20 Mbit/s", "traffic.0.start=700 ms", "traffic.0.stop=900 ms"})};
  std::string is_short;
  for (const Epoch& epoch : first_epochs(late, 12, {.routes = false}))
    is_short += epoch.slot->unplaced > 0 ? '#' : '.';
  EXPECT_EQ(is_short, "......###...");

  const Network usual{crowd({})};
  const NodeId busy = first_epochs(usual, 1, {.routes = false})[0].slot->satellite_of[0];
  const Network slowed{
      crowd({fmt::format("events=[{{at='0 s', node='{}', rate='3 Mbit/s'}}]", usual.name(busy))})};
  EXPECT_LE(terminals_by_satellite(*first_epochs(slowed, 1, {.routes = false})[0].slot)[busy], 3);
}

TEST(Capacity, EndpointsAndCellsCountAndComeFirst) {
  const Network network{
      crowd({"handover.max_terminals=2",
             "endpoints=[{name='a', lat=50, lon=0}, {name='b', lat=50, lon=0}, {name='c', lat=50, lon=0}]",
             "cells=[{members=['b', 'c'], neighbours=0, up_rate='9 Mbit/s', down_rate='9 Mbit/s'}]"})};
  for (const Epoch& epoch : first_epochs(network, 60, {.routes = false})) {
    const std::vector<NodeId>& satellite_of = epoch.slot->satellite_of;
    EXPECT_EQ(satellite_of[1], satellite_of[2]);
    for (const NodeId own : {satellite_of[0], satellite_of[1]})
      EXPECT_EQ(std::ranges::count(satellite_of, own), 2);
  }
}

TEST(Capacity, ASlotThatStartsForNoCauseChangesNothing) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Scenario scenario = random_scenario(seed);
    scenario.time.dilation = 50;
    scenario.handover.policy = HandoverSettings::Policy::kCapacity;
    scenario.handover.max_terminals = seed % 2 == 0 ? 40 : 1;
    scenario.satellite.rate_bps = 3e6;
    scenario.gateway.bucket.rate_bps = 1e6;
    scenario.traffic = {{.to = {0, 1}, .rate_bps = 30e6, .zipf = 1},
                        {.from = {1}, .to = {0, 2}, .rate_bps = 9e6}};
    const Network plain{scenario};
    for (int ms = 100; ms < 900; ms += 100)
      scenario.events.push_back({.at = at_ms(ms), .names = {"e0"}, .loss = 0, .known = at_ms(ms)});
    const Network cut{scenario};
    const std::vector<Epoch> want = first_epochs(plain, 9, {.routes = false}),
                             got = first_epochs(cut, 9, {.threads = 3, .routes = false});
    for (size_t at = 0; at < want.size(); ++at) {
      ASSERT_EQ(got[at].slot->satellite_of, want[at].slot->satellite_of) << seed << " " << at;
      ASSERT_TRUE(std::ranges::equal(got[at].slot->links, want[at].slot->links, {}, &Link::to, &Link::to))
          << seed;
      ASSERT_EQ(got[at].slot->unplaced, want[at].slot->unplaced);
    }
  }
}

TEST(Capacity, NoOtherPolicyTakesALimit) {
  EXPECT_THROW(crowd({"handover.policy=spread", "handover.max_terminals=5"}), InputError);
}

}  // namespace
}  // namespace skein
