#include "model/topology/contacts.hh"

#include <gtest/gtest.h>

#include "support/worlds.hh"

namespace skein {
namespace {

TEST(Contacts, AreThoseThatALookInEveryEpochFinds) {
  constexpr uint64_t kFirst = 17, kLast = 1200;
  size_t count = 0;
  for (uint64_t seed = 0; seed < 6; ++seed) {
    Scenario scenario = random_scenario(seed);
    scenario.time.dilation = 50;
    scenario.endpoints[0].track = {{Nanos{0}, {0, 0}}, {std::chrono::hours{2}, {10, 15}, 11'000}};
    const Network network{scenario};
    const NodeId satellite{static_cast<uint32_t>(seed % network.satellites())};
    std::set<std::pair<NodeId, uint64_t>> seen, told;
    for (uint64_t epoch = kFirst; epoch <= kLast; ++epoch) {
      const Vec3 position = network.position(epoch, satellite);
      for (uint32_t gateway = 0; gateway < network.gateways(); ++gateway) {
        if (network.gateway_horizon().admits({network.gateway_site(gateway), position}))
          seen.emplace(network.gateway_node(gateway), epoch);
      }
      for (uint32_t endpoint = 0; endpoint < network.endpoints(); ++endpoint) {
        if (network.terminal_horizon(endpoint).admits({network.terminal_site(endpoint, epoch), position}))
          seen.emplace(network.terminal_node(endpoint), epoch);
      }
    }
    const std::vector<Contact> contacts = find_contacts(network, satellite, kFirst, kLast);
    for (const Contact& contact : contacts) {
      for (uint64_t epoch = contact.first_epoch; epoch < std::min(contact.end_epoch.value(), kLast + 1);
           ++epoch)
        told.emplace(contact.station, epoch);
    }
    EXPECT_EQ(told, seen) << seed;
    EXPECT_TRUE(std::ranges::is_sorted(contacts, {}, &Contact::first_epoch));
    count += contacts.size();
  }
  EXPECT_GT(count, 20U);
}

TEST(Contacts, NeverEndUnderAStillSky) {
  const Network network{parse(kStarlink, R"(
    time.dilation = 0
    gateways = [{ name = "below", lat = 0, lon = 0 }, { name = "ahead", lat = 30, lon = 25 }])")};
  const std::vector<Contact> contacts = find_contacts(network, NodeId{0}, 5, 100'000);
  ASSERT_EQ(contacts.size(), 1U);
  EXPECT_EQ(contacts[0].station, node(network, "below"));
  EXPECT_EQ(contacts[0].first_epoch, 5U);
  EXPECT_FALSE(contacts[0].end_epoch);
}

}  // namespace
}  // namespace skein
