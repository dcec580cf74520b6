#include "model/timeline/far_epoch.hh"

#include <gtest/gtest.h>

#include "model/handover/satellites_in_view.hh"
#include "model/scenario/without_terminals.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

constexpr uint64_t kFarEpochs = 240;

// An hour of orbit time, with a lone endpoint, two in a wide cell, a moving one, and dishes that choose for
// themselves.
Scenario far_scenario(uint32_t seed) {
  const std::string toml = fmt::format(
      R"(
    seed = {}
    time = {{ dilation = 150, offset = "{} s" }}
    shells = [{{ altitude = "1300 km", inclination = 60, planes = 14, per_plane = 14, phasing = 3 }}]
    terminal.min_elevation = {}
    handover = {{ policy = "{}", slot = "{} s", phase = "15 s" }}
    gateways = [{{ name = "g", lat = 40, lon = -20 }}, {{ name = "h", lat = 20, lon = 30 }}]
    endpoints = [{{ name = "lone", lat = 35, lon = 0 }}, {{ name = "b", lat = 45, lon = 8 }},
                 {{ name = "c", lat = 47.5, lon = 8 }}, {{ name = "plane", track = "f", track_end = "hold" }},
                 {{ name = "late", lat = 30, lon = 5, handover.phase = "30 s" }},
                 {{ name = "twin", lat = 25, lon = 9, links = [{{ name = "x" }}, {{ name = "y", avoid = "x"{} }}] }}]
    cells = [{{ members = ["b", "c"], neighbours = 2, up_rate = "1 Mbit/s", down_rate = "1 Mbit/s" }}])",
      seed, 977 * seed, seed % 3 == 0 ? 40 : 10,
      std::array{"highest", "sticky", "longest", "spread", "ground"}[seed % 5], seed % 2 == 0 ? 30 : 900,
      seed % 4 == 0 ? ", handover.phase = '0 s'" : "");
  return resolve_bundle({{"scenario.toml", toml}, {"f", "time_s,lat,lon\n0,10,0\n3600,50,60\n"}}).scenario;
}

// Steers endpoints, and takes them and their satellites down.
Scenario with_far_events(Scenario scenario) {
  const Network network{scenario};
  const std::vector<Epoch> epochs = first_epochs(network, kFarEpochs, {.routes = false});
  Random random{scenario.seed};
  for (uint64_t number = 5; number < kFarEpochs; number += 6 + random.below(9)) {
    const EndpointId endpoint{random.below(network.endpoints())};
    const std::vector<SatelliteInView> seen = satellites_in_view(network, epochs[number], endpoint);
    if (seen.empty() || !seen.back().can_be_chosen) continue;
    Event event{.at = epochs[number].start, .names = {network.name(network.endpoint_node(endpoint))}};
    if (const uint32_t kind = random.below(4); kind < 2) {
      event.handover_to = network.name(seen.back().satellite);
    } else {
      if (kind == 2) event.names = {network.name(seen.front().satellite)};
      event.down = true;
      event.until = network.epoch_start(number + 1 + random.below(5));
    }
    scenario.events.push_back(event);
  }
  return scenario;
}

TEST(FarEpoch, GivesAnEndpointTheSatelliteThatEverySlotInTurnDoes) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    const Network network{with_far_events(far_scenario(seed))};
    const std::vector<Epoch> epochs = first_epochs(network, kFarEpochs, {.routes = false});
    for (uint32_t number = 0; number < kFarEpochs; number += 11) {
      const uint32_t endpoint = number % network.endpoints();
      ASSERT_EQ(far_epoch(network, EndpointId{endpoint}, number).endpoints[endpoint].satellite,
                epochs[number].endpoints[endpoint].satellite)
          << "seed " << seed << ", epoch " << number;
    }
  }
}

TEST(FarEpoch, DoesWithoutThePolicyCapacityOnlyWhereEveryEndpointHasRoom) {
  for (uint32_t seed = 1; seed < 5; ++seed) {
    Scenario scenario = far_scenario(seed);
    scenario.handover.policy = HandoverSettings::Policy::kCapacity;
    scenario.handover.max_terminals = seed < 3 ? 9 : 4;
    const Network whole{with_far_events(scenario)}, less{for_endpoints_satellites(whole.scenario())};
    EXPECT_EQ(less.scenario().handover.policy == HandoverSettings::Policy::kLongest, seed < 3);
    const std::vector<Epoch> epochs = first_epochs(whole, kFarEpochs, {.routes = false});
    for (uint32_t number = 0; number < kFarEpochs; number += 17) {
      const uint32_t endpoint = number % whole.endpoints();
      ASSERT_EQ(far_epoch(less, EndpointId{endpoint}, number).endpoints[endpoint].satellite,
                epochs[number].endpoints[endpoint].satellite)
          << "seed " << seed << ", epoch " << number;
    }
  }
}

}  // namespace
}  // namespace skein
