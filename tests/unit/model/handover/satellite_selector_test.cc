#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/random.hh"
#include "support/source_folder.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using Policy = HandoverSettings::Policy;

// A slot of one epoch, looked at with libm and no index.
struct PlainSky {
  const Network& network;
  const std::vector<Vec3>&at_start, &at_end;
  std::vector<double> km_to_ground;

  static double elevation_deg(const Site& site, Vec3 satellite) {
    const Vec3 line = satellite - site.position;
    return std::asin(std::min(1.0, dot(line, site.up) / std::sqrt(dot(line, line)))) * 180 / M_PI;
  }
  static bool sees(const Site& site, const Reach& reach, Vec3 satellite) {
    const Vec3 line = satellite - site.position;
    return elevation_deg(site, satellite) >= reach.min_elevation_deg &&
           std::sqrt(dot(line, line)) <= reach.max_range_m.value_or(1e99);
  }

  // Highest first.
  std::vector<NodeId> in_view(const Site& site, const Reach& reach) const {
    std::vector<NodeId> found;
    for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite) {
      if (sees(site, reach, at_start[satellite]) && sees(site, reach, at_end[satellite]))
        found.push_back(NodeId{satellite});
    }
    std::ranges::stable_sort(found, [&](NodeId a, NodeId b) {
      const Vec3 first = at_start[index_of(a)], second = at_start[index_of(b)];
      // Where planes cross, two satellites can be nanometres apart, and only rounding tells which is higher.
      if (dot(first - second, first - second) < 1e-12)
        return Look{site, first}.rank() > Look{site, second}.rank();
      return elevation_deg(site, first) > elevation_deg(site, second);
    });
    return found;
  }

  NodeId choice(uint32_t terminal, NodeId before, NodeId actual) const {
    const Site& site = network.terminal_site(terminal);
    std::vector<NodeId> options = in_view(site, network.terminal_settings(terminal).reach);
    const Policy policy = network.scenario().handover.policy;
    if (options.empty()) return kNoNode;
    if (policy == Policy::kHighest) return options.front();
    if (policy == Policy::kSpread) return std::ranges::count(options, actual) ? actual : options.front();
    if (policy == Policy::kGround) {
      std::ranges::sort(options);
      return std::ranges::min(options, {}, [&](NodeId satellite) {
        return Look{site, at_start[index_of(satellite)]}.range_m() + 1000 * km_to_ground[index_of(satellite)];
      });
    }
    if (std::ranges::count(options, before)) return before;
    if (policy == Policy::kSticky) return options.front();
    std::ranges::sort(options);
    return std::ranges::max(options, {}, [&](NodeId satellite) {
      const GroundTrack track{network.scenario().earth, at_start[index_of(satellite)],
                              at_end[index_of(satellite)]};
      return track.slots_in_view(site.up, network.terminal_horizon(terminal));
    });
  }

  std::set<NodeId> antennas(uint32_t gateway) const {
    const GatewaySettings& settings = network.scenario().gateway;
    const std::vector<NodeId> options = in_view(network.gateway_site(gateway), settings.reach);
    std::set<NodeId> chosen;
    std::set<std::string> shells;
    for (const NodeId satellite : options) {
      const std::string name = network.name(satellite);
      if (chosen.size() < settings.antennas && shells.insert(name.substr(0, name.find('/'))).second)
        chosen.insert(satellite);
    }
    for (const NodeId satellite : options) {
      if (chosen.size() < settings.antennas) chosen.insert(satellite);
    }
    return chosen;
  }
};

// By Bellman and Ford. A satellite with no way has UINT32_MAX.
std::vector<double> plain_km_to_ground(const Network& network, const Slot& slot) {
  const Scenario& scenario = network.scenario();
  const auto light_km = [](Nanos delay) { return std::round(to_seconds(delay) * kLightSpeed / 1000); };
  std::vector<double> km(network.routers(), UINT32_MAX);
  if (scenario.handover.policy != Policy::kGround) return km;
  if (scenario.pops.empty()) std::fill(km.begin() + network.satellites(), km.end(), 0);
  for (const Pop& pop : scenario.pops) {
    for (const Fibre& fibre : pop.fibres) {
      double& least = km[network.satellites() + fibre.gateway];
      least = std::min(least, light_km(fibre.delay));
    }
  }
  for (std::vector<double> before; std::exchange(before, km) != km;) {
    for (size_t link = 0; link < slot.links.size(); ++link) {
      const NodeId from = slot.links[link].from;
      if (!network.is_satellite(from) && !scenario.gateway.relay) continue;
      const double toll = network.is_satellite(from) ? 0 : light_km(scenario.gateway.delay);
      km[index_of(from)] =
          std::min(km[index_of(from)], toll + slot.length_km[link] + km[index_of(slot.links[link].to)]);
    }
  }
  return km;
}

void expect_plain_choices(const Network& network, size_t slots, uint32_t step) {
  const std::vector<Epoch> epochs = first_epochs(network, slots + 1, {.threads = 2, .routes = false});
  for (size_t at = 0; at < slots; ++at) {
    const PlainSky sky{network, epochs[at].positions, epochs[at + 1].positions,
                       plain_km_to_ground(network, *epochs[at].slot)};
    const Slot& slot = *epochs[at].slot;
    for (uint32_t terminal = 0; terminal < network.terminals(); terminal += step) {
      if (network.is_server(network.terminal_node(terminal))) continue;
      const NodeId before = at == 0 ? kNoNode : epochs[at - 1].slot->satellite_of[terminal];
      ASSERT_EQ(slot.satellite_of[terminal], sky.choice(terminal, before, slot.satellite_of[terminal]))
          << terminal;
    }
    for (uint32_t gateway = 0; gateway < network.gateways(); ++gateway) {
      ASSERT_EQ(neighbours(slot, network.gateway_node(gateway)), sky.antennas(gateway)) << gateway;
    }
  }
}

TEST(Choice, EqualsAPlainSearchInRandomScenarios) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    expect_plain_choices(Network{random_scenario(seed)}, 3, 1);
  }
}

TEST(Choice, ByThePathToTheGroundEqualsAPlainSearch) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = seed % 2 == 0 ? random_scenario(seed) : with_random_pops(random_scenario(seed));
    scenario.events.clear();
    scenario.handover.policy = Policy::kGround;
    expect_plain_choices(Network{scenario}, 3, 1);
  }
}

TEST(Choice, EqualsAPlainSearchInHalyard) {
  for (const char* policy :
       {"handover.policy=highest", "handover.policy=longest", "handover.policy=ground"}) {
    const Overrides overrides{{policy, "time.epoch=1500ms", "earth.model=wgs84"}};
    Scenario scenario = load_scenario(source_folder() + "/examples/halyard/halyard.toml", overrides).scenario;
    scenario.terminal_groups.front().count = 60'000;
    expect_plain_choices(Network{scenario}, 1, 97);
  }
}

TEST(Choice, WorksOnThePolesAndAcrossTheDateLine) {
  const Network network{parse(R"(
    shells = [{ name = "p", altitude = "1200 km", inclination = 90, planes = 12, per_plane = 40, phasing = 1, pattern = "star" }]
    time = { dilation = 150, offset = "100 s" }
    endpoints = [
      { name = "north", lat = 90, lon = 0 }, { name = "also-north", lat = 90, lon = -123 },
      { name = "west", lat = 50, lon = 179.9999 }, { name = "east", lat = 50, lon = -179.9999 },
      { name = "south", lat = -90, lon = 180 },
    ]
    terminals = [
      { name = "arctic", count = 300, lat = 90, lon = 0, radius = "500 km" },
      { name = "fiji", count = 300, lat = -17, lon = 180, radius = "500 km" },
    ]
  )")};
  expect_plain_choices(network, 4, 1);
  for (const Epoch& epoch : first_epochs(network, 4)) {
    for (const EndpointLink& link : epoch.endpoints) EXPECT_NE(link.satellite, kNoNode);
    EXPECT_EQ(epoch.endpoints[0].propagation, epoch.endpoints[1].propagation);
    EXPECT_EQ(epoch.endpoints[2].satellite, epoch.endpoints[3].satellite);
  }
}

TEST(Choice, TiesGoToTheLowestNumber) {
  const Network network{parse(R"(
    shells = [{ name = "a", altitude = "550 km", inclination = 53, planes = 1, per_plane = 1 },
              { name = "twin", altitude = "550 km", inclination = 53, planes = 1, per_plane = 1 }]
    endpoints = [{ name = "e", lat = 1, lon = 1 }]
    terminals = [{ name = "t", count = 1, lat = 1, lon = 1, radius = "1 km" }]
    gateways = [{ name = "g", lat = 1, lon = 1 }]
    gateway.antennas = 1
  )")};
  const auto slot = first_epochs(network, 1)[0].slot;
  EXPECT_EQ(slot->satellite_of, std::vector(2, NodeId{0}));
  EXPECT_EQ(neighbours(*slot, network.gateway_node(0)), std::set{NodeId{0}});
}

Scenario crowd(std::string_view policy) {
  return parse(kStarlink, fmt::format(R"(
    time.dilation = 50
    handover = {{ slot = "5 s", policy = "{}" }}
    terminals = [{{ name = "city", count = 2000, lat = 45, lon = 10, radius = "20 km" }}]
  )",
                                      policy));
}

TEST(Choice, LongestPicksTheSatelliteThatReallyStaysLongest) {
  const Network network{crowd("longest")};
  const std::vector<Epoch> epochs = first_epochs(network, 70, {.routes = false});
  const PlainSky sky{network, epochs[0].positions, epochs[1].positions};
  const Site& site = network.terminal_site(0);
  const Reach& reach = network.terminal_settings(0).reach;
  const auto slots_in_view = [&](NodeId satellite) {
    const auto in_view = [&](const Epoch& epoch) {
      return PlainSky::sees(site, reach, epoch.positions[index_of(satellite)]);
    };
    return std::ranges::find_if_not(epochs, in_view) - epochs.begin();
  };
  const std::vector<NodeId> options = sky.in_view(site, reach);
  const auto chosen = slots_in_view(epochs[0].slot->satellite_of[0]);
  for (const NodeId option : options) EXPECT_GE(chosen + 1, slots_in_view(option));
  EXPECT_GT(chosen, slots_in_view(options.front()));
}

TEST(Choice, SpreadSharesACrowdEvenly) {
  const Network network{crowd("spread")};
  const std::vector<Epoch> epochs = first_epochs(network, 2);
  std::map<NodeId, int> crowds;
  for (const NodeId satellite : epochs[0].slot->satellite_of) ++crowds[satellite];
  const PlainSky sky{network, epochs[0].positions, epochs[1].positions};
  const size_t in_view = sky.in_view(network.terminal_site(0), network.terminal_settings(0).reach).size();
  ASSERT_GE(in_view, 8);
  EXPECT_GE(crowds.size(), in_view);
  for (const auto& [satellite, terminals] : crowds)
    EXPECT_LT(terminals, 1.4 * 2000 / static_cast<double>(in_view));
}

// Scattered terminals have many candidates that are out of reach, and the lowest horizon has too many to
// rank.
TEST(Choice, SpreadTakesTheHighestDrawInReach) {
  const Network network{parse(R"(
    shells = [{ name = "low", altitude = "400 km", inclination = 53, planes = 60, per_plane = 60 },
              { name = "high", altitude = "2000 km", inclination = 30, planes = 150, per_plane = 150 }]
    time.dilation = 150
    handover.policy = "spread"
    terminals = [{ name = "city", count = 200, lat = 45, lon = 10, radius = "100 km" },
                 { name = "scattered", count = 200, lat_range = [-90, 90], min_elevation = "60 deg" },
                 { name = "flat", count = 20, lat = 20, lon = 10, radius = "100 km", min_elevation = "1 deg" }]
  )")};
  const std::vector<Epoch> epochs = first_epochs(network, 2, {.routes = false});
  const PlainSky sky{network, epochs[0].positions, epochs[1].positions};
  const uint64_t key = key_of(network.scenario().seed, Purpose::kSpread, network.calendar().regular_slot(0));
  for (uint32_t terminal = 0; terminal < network.terminals(); ++terminal) {
    const std::vector<NodeId> options =
        sky.in_view(network.terminal_site(terminal), network.terminal_settings(terminal).reach);
    const auto draw = [&](NodeId satellite) {
      return Random{key_of(key, network.draw_key(terminal), index_of(satellite))}.uniform();
    };
    ASSERT_EQ(epochs[0].slot->satellite_of[terminal],
              options.empty() ? kNoNode : std::ranges::max(options, {}, draw))
        << terminal;
  }
}

TEST(Choice, AMemberThatIsDownForAWhileMovesNoOther) {
  for (const char* policy : {"highest", "sticky", "longest", "spread", "ground"}) {
    const std::string cell = fmt::format(R"(
      time.dilation = 30
      handover.policy = "{}"
      gateways = [{{ name = "g", lat = 48, lon = 8 }}]
      endpoints = [{{ name = "a", lat = 47, lon = 7 }}, {{ name = "b", lat = 47.5, lon = 9.5 }}]
      terminals = [{{ name = "t", count = 3, lat = 46, lon = 6, radius = "10 km" }}]
      cells = [{{ members = ["a", "b", "t"], up_rate = "10 Mbit/s", down_rate = "10 Mbit/s" }}]
    )",
                                         policy);
    const Network calm{parse(kStarlink, cell)};
    const std::vector<Epoch> expected = first_epochs(calm, 90, {.routes = false});
    for (const auto& [subject, first, last] :
         {std::tuple{"node = 'a'", 0U, 0U}, {"node = 'b'", 1U, 1U}, {"group = 't'", 2U, 4U}}) {
      SCOPED_TRACE(fmt::format("{}, {}", policy, subject));
      std::string events;
      for (int at = 200; at < 9000; at += 1300)
        events += fmt::format("{{ at = '{} ms', until = '{} ms', {}, down = true }},", at, at + 700, subject);
      const Network network{parse(kStarlink, fmt::format("{}events = [{}]", cell, events))};
      const std::vector<Epoch> epochs = first_epochs(network, expected.size(), {.routes = false});
      for (size_t at = 0; at < epochs.size(); ++at) {
        std::vector<NodeId> satellites = expected[at].slot->satellite_of;
        if (at >= 2 && (at - 2) % 13 < 7) std::fill(&satellites[first], &satellites[last] + 1, kNoNode);
        ASSERT_EQ(epochs[at].slot->satellite_of, satellites) << at;
      }
    }
  }
}

TEST(Choice, ASatelliteTakesNoMoreGatewaysThanItHasPorts) {
  Scenario scenario = parse(
      R"(shells = [{ name = "s", altitude = "1500 km", inclination = 53, planes = 1, per_plane = 1 }])");
  for (int number = 0; number < 300; ++number)
    scenario.gateways.push_back({fmt::format("g{}", number), {0, number * 0.01}});
  const Network network{scenario};
  EXPECT_EQ(neighbours(*first_epochs(network, 1)[0].slot, NodeId{0}).size(), RouterLinks::kMostGroundLinks);
}

}  // namespace
}  // namespace skein
