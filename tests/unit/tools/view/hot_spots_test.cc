#include <gtest/gtest.h>

#include "tools/view/history.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(HotSpots, ManyBusyGatewaysDoNotHideTheSatellites) {
  constexpr uint32_t kEach = 200;
  RunHeader run{.hosts = {"h0"}, .satellites = kEach, .gateways = kEach};
  for (uint32_t node = 0; node < 2 * kEach; ++node) run.node_names.push_back(std::to_string(node));
  LiveHistory history(run);
  for (const uint32_t second : {1U, 2U}) {
    Live live{.nodes_time = RunTime{second * 1s}};
    for (uint32_t node = 0; node < 2 * kEach; ++node)
      live.nodes.push_back({NodeId{node}, uint64_t{second} * node});
    history.add(HostId{0}, live);
  }
  const nlohmann::json busiest = history.traffic()["busiest"];
  ASSERT_EQ(busiest.size(), 128U);
  EXPECT_EQ(busiest[119]["kind"], "gateway");
  EXPECT_EQ(busiest[120]["kind"], "satellite");
  EXPECT_EQ(busiest[120]["id"], kEach - 1);
}

}  // namespace
}  // namespace skein
