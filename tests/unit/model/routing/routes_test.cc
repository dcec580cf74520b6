#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <queue>

#include "base/files.hh"
#include "model/orbit/element_file.hh"
#include "support/source_folder.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

constexpr uint64_t kNoWay = UINT64_MAX / 2;

// The plain answer for one destination: each router's lowest port on a shortest path.
struct Dijkstra {
  std::vector<uint8_t> ports;
  uint64_t longest_km = 0;

  Dijkstra(const Network& network, const Slot& slot, uint32_t destination)
      : ports(network.routers(), RouteTable::kNoRoute) {
    const GatewaySettings& gateway = network.scenario().gateway;
    const auto toll = [&](uint32_t router) -> uint64_t {
      if (router == destination || router < network.satellites()) return 0;
      return gateway.relay ? std::llround(to_seconds(gateway.delay) * kLightSpeed / 1000) : kNoWay;
    };
    std::vector<uint64_t> km(network.routers(), kNoWay);
    std::priority_queue<std::pair<uint64_t, uint32_t>, std::vector<std::pair<uint64_t, uint32_t>>,
                        std::greater<>>
        open;
    open.emplace(km[destination] = 0, destination);
    ports[destination] = RouteTable::kHere;
    for (; !open.empty(); open.pop()) {
      const auto [distance, router] = open.top();
      if (distance > km[router]) continue;
      longest_km = distance;
      for (uint32_t link = slot.first_link[router]; link < slot.first_link[router + 1]; ++link) {
        const uint32_t from = index_of(slot.links[link].to),
                       back = slot.find_link(NodeId{from}, NodeId{router});
        const uint64_t total = distance + toll(router) + slot.length_km[back];
        const auto port = static_cast<uint8_t>(back - slot.first_link[from]);
        if (total == km[from]) ports[from] = std::min(ports[from], port);
        if (total >= km[from]) continue;
        ports[from] = port;
        open.emplace(km[from] = total, from);
      }
    }
  }
};

// Returns the longest path.
uint64_t expect_shortest_routes(const Network& network, const Slot& slot, uint32_t step = 1) {
  uint64_t longest_km = 0;
  for (uint32_t destination = 0; destination < network.routers(); destination += step) {
    const uint32_t column = slot.column_of[destination];
    if (column == RouteTable::kUnreachable) continue;
    const Dijkstra expected{network, slot, destination};
    std::vector<uint8_t> ports;
    for (uint32_t router = 0; router < network.routers(); ++router)
      ports.push_back(slot.routes.port(NodeId{router}, column));
    EXPECT_TRUE(ports == expected.ports) << "to " << network.name(NodeId{destination});
    longest_km = std::max(longest_km, expected.longest_km);
  }
  for (uint32_t router = 0; router < network.routers(); ++router) {
    EXPECT_EQ(slot.routes.port(NodeId{router}, RouteTable::kUnreachable), RouteTable::kNoRoute);
  }
  return longest_km;
}

TEST(Routes, EqualDijkstraInRandomScenarios) {
  int overflowing = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const Network network{random_scenario(seed)};
    for (const Epoch& epoch : first_epochs(network, 2))
      overflowing += expect_shortest_routes(network, *epoch.slot) > UINT16_MAX;
  }
  EXPECT_GT(overflowing, 5);
}

// Some nodes go down in each of the first epochs, and half of them come back.
Scenario with_nodes_down(Scenario scenario, int epochs) {
  const Network network{scenario};
  Random random{key_of(scenario.seed, epochs)};
  for (uint32_t router = 0; router < network.routers(); ++router) {
    if (random.below(router < network.satellites() ? 8 : 3) != 0) continue;
    const RunTime at = network.epoch_start(random.below(epochs));
    scenario.events.push_back({.at = at,
                               .until = random.below(2) ? at + scenario.time.epoch : kNever,
                               .names = {network.name(NodeId{router})},
                               .down = true});
  }
  return scenario;
}

TEST(Routes, EqualDijkstraWithNodesDownOnBothSidesOfSixteenBits) {
  constexpr int kEpochs = 4;
  int narrow = 0, turned_wide = 0;
  for (uint64_t seed = 0; seed < 80; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = random_scenario(seed);
    // With these a single step fits 16 bits, and a path with a few relays may not.
    scenario.gateway.delay = std::chrono::milliseconds{10 * (seed % 8)};
    const Network network{with_nodes_down(scenario, kEpochs)};
    std::vector<uint64_t> longest_km;
    for (const Epoch& epoch : first_epochs(network, kEpochs))
      longest_km.push_back(expect_shortest_routes(network, *epoch.slot));
    narrow += std::ranges::max(longest_km) < UINT16_MAX / 2;
    turned_wide += longest_km.front() <= UINT16_MAX && std::ranges::max(longest_km) > UINT16_MAX;
  }
  EXPECT_GT(narrow, 5);
  EXPECT_GT(turned_wide, 2);
}

TEST(Routes, EqualDijkstraWhenShortStepsAddUpPastSixteenBits) {
  Scenario scenario = parse(R"(
    shells = [{ name = "s", altitude = "550 km", inclination = 53, planes = 30, per_plane = 20, isl = "none" }]
    gateway = { delay = "20 ms", min_elevation = 10, antennas = 4 }
    terminals = [{ name = "t", count = 300, lat_range = [-50, 50] }]
  )");
  for (int lat = -45; lat <= 45; lat += 15) {
    for (int lon = -180; lon < 180; lon += 12)
      scenario.gateways.push_back({fmt::format("g{}:{}", lat, lon), {1.0 * lat, 1.0 * lon}});
  }
  const Network network{scenario};
  EXPECT_GT(expect_shortest_routes(network, *first_epochs(network, 1)[0].slot, 3), UINT16_MAX);
}

TEST(Routes, EqualDijkstraInHalyard) {
  const Network network{load_scenario(source_folder() + "/examples/halyard/halyard.toml").scenario};
  expect_shortest_routes(network, *first_epochs(network, 1, {.threads = 2})[0].slot, 97);
}

// Found planes are uneven, and their links may skip a plane or leave a ring open.
TEST(Routes, EqualDijkstraInRealCatalogues) {
  const char* const shared = std::getenv("SKEIN_SHARED");
  if (shared == nullptr) GTEST_SKIP() << "SKEIN_SHARED is not set";
  for (const char* file :
       {"starlink-2026-08-21.tle", "analyst-2026-04-25.omm.json", "oneweb-2026-03-26.tle"}) {
    Scenario scenario = load_scenario(source_folder() + "/examples/halyard/halyard.toml").scenario;
    const auto objects = parse_elements(read_file(fmt::format("{}/data/elements/{}", shared, file)), file);
    scenario.shells = {{"real", ElementOrbits{objects}}};
    scenario.time.start = median_epoch(objects);
    scenario.terminal_groups.front().count = 5000;
    const Network network{scenario};
    EXPECT_GT(expect_shortest_routes(network, *first_epochs(network, 1)[0].slot, network.routers() / 300),
              5000)
        << file;
  }
}

TEST(Routes, ToOneNodeAloneAreTheSame) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    const Network network{random_scenario(seed)};
    const NodeId to{network.routers() - (network.gateways() > 0 && seed % 2)};
    const auto all = first_epochs(network, 1)[0].slot,
               one = first_epochs(network, 1, {.only_to = to})[0].slot;
    for (uint32_t router = 0; router < network.routers(); ++router) {
      ASSERT_EQ(one->routes.port(NodeId{router}, one->column_of[index_of(to)]),
                all->routes.port(NodeId{router}, all->column_of[index_of(to)]));
    }
  }
}

TEST(Routes, AreTheSameWhenSolvedInParts) {
  size_t most_parts = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Scenario scenario = random_scenario(seed);
    // With these a part may be the first whose paths do not fit 16 bits.
    if (seed >= 40) scenario.gateway.delay = std::chrono::milliseconds{30 + seed % 50};
    const Network network{std::move(scenario)};
    const auto whole = first_epochs(network, 1)[0].slot;
    EpochBuilder builder{network, {.routes = false}};
    Epoch epoch;
    builder.build_next(epoch);
    size_t next = 0, parts = 0;
    const auto compare = [&](ColumnRange columns) {
      ASSERT_EQ(columns.first, std::exchange(next, columns.end));
      most_parts = std::max(most_parts, ++parts);
      for (uint32_t router = 0; router < network.routers(); ++router) {
        for (auto column = static_cast<uint32_t>(columns.first); column < columns.end; ++column)
          ASSERT_EQ(epoch.slot->routes.port(NodeId{router}, column),
                    whole->routes.port(NodeId{router}, column))
              << seed;
      }
    };
    builder.slots().route_in_parts(compare, seed % 4 * 64 * network.routers());
    EXPECT_GT(next, std::ranges::max(whole->column_of));
  }
  EXPECT_GE(most_parts, 4);
}

std::pair<uint64_t, std::vector<uint8_t>> digest_and_table(const Network& network, unsigned threads) {
  const Epoch epoch = first_epochs(network, 2, {.threads = threads}).back();
  const RouteTable& routes = epoch.slot->routes;
  return {epoch.digest, {routes.ports.data(), routes.ports.data() + network.routers() * routes.stride}};
}

TEST(Routes, AreTheSameForEveryInstructionSetAndThreadCount) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const Network network{random_scenario(seed)};
    const auto expected = digest_and_table(network, 1);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_TRUE(digest_and_table(network, 3) == expected) << seed << " " << hwy::TargetName(target);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

}  // namespace
}  // namespace skein
