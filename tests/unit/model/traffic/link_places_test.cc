#include "model/traffic/link_places.hh"

#include <gtest/gtest.h>

#include "model/traffic/access_links.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

// Terminals spread over all satellites in view, so in a few slots every one has been this host's.
TEST(LinkPlaces, AHostKeepsAboutAsManyLinksAsItServes) {
  constexpr unsigned kHosts = 8;
  const Network network{parse(kStarlink, R"(
    time = { dilation = 150, epoch = "100 ms" }
    handover = { slot = "15 s", policy = "spread" }
    terminals = [{ name = "users", count = 4000, lat_range = [-50, 50] }]
    traffic = [{ from = "users", to = "users", rate = "1 Mbit/s" }])")};
  std::vector<HostId> host_of(network.satellites());
  for (size_t satellite = 0; satellite < host_of.size(); ++satellite)
    host_of[satellite] = static_cast<HostId>(satellite % kHosts);
  const std::vector<Epoch> epochs =
      first_epochs(network, 20, {.host_of_satellite = host_of, .routes = false});
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    AccessLinks links{network, direction, kHosts};
    std::set<uint32_t> ever_served;
    for (const Epoch& epoch : epochs) {
      std::vector<uint32_t> served;
      for (uint32_t terminal = 0; terminal < network.terminals(); ++terminal) {
        const NodeId satellite = epoch.slot->satellite_of[terminal];
        if (satellite != kNoNode && host_of[index_of(satellite)] == HostId{}) served.push_back(terminal);
      }
      links.refresh_all(epoch, served);
      for (int call = 0; call < 20; ++call) links.forget_some(*epoch.slot, HostId{}, epoch.end);
      for (const uint32_t terminal : served) ASSERT_TRUE(links.is_fresh(epoch, terminal));
      ever_served.insert(served.begin(), served.end());
    }
    EXPECT_GT(ever_served.size(), network.terminals() * 3 / 4);
    EXPECT_GT(links.most_kept(), network.terminals() / kHosts);
    EXPECT_LT(links.most_kept(), network.terminals() * 3 / kHosts);
  }
}

}  // namespace
}  // namespace skein
