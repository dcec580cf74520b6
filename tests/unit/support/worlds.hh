#pragma once

#include <fmt/format.h>

#include <array>
#include <set>

#include "base/random.hh"
#include "model/scenario/load.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {

// One shell that covers the middle latitudes without a gap.
inline constexpr std::string_view kStarlink = R"(
shells = [{ name = "s", altitude = "550 km", inclination = 53, planes = 72, per_plane = 22, phasing = 39 }]
)";

inline Scenario parse(std::string_view shells, std::string_view rest = "") {
  return scenario_from_toml(fmt::format("{}\n{}", shells, rest));
}

inline std::vector<Epoch> first_epochs(const Network& network, size_t count, BuildOptions options = {}) {
  EpochBuilder builder{network, std::move(options)};
  std::vector<Epoch> epochs(count);
  for (Epoch& epoch : epochs) builder.build_next(epoch);
  return epochs;
}

inline std::set<NodeId> neighbours(const Slot& slot, NodeId router) {
  std::set<NodeId> found;
  for (const Link& link : slot.links) {
    if (link.from == router) found.insert(link.to);
  }
  return found;
}

inline NodeId node(const Network& network, std::string_view name) { return network.find(name).value(); }

inline RunTime at_ms(int64_t milliseconds) { return RunTime{std::chrono::milliseconds{milliseconds}}; }

// A small scenario of any shape, with one slot for each epoch.
inline Scenario random_scenario(uint64_t seed) {
  Random random{key_of(seed)};
  const auto between = [&](int low, int high) {
    return low + static_cast<int>(random.below(high - low + 1));
  };
  const auto one_of = [&](std::initializer_list<const char*> words) {
    return words.begin()[random.below(words.size())];
  };
  std::string text = fmt::format(R"(
    seed = {}
    time = {{ dilation = 150, epoch = "100 ms", offset = "{} s" }}
    earth.model = "{}"
    handover = {{ slot = "15 s", policy = "{}" }}
  )",
                                 seed, seed * 97, one_of({"sphere", "wgs84"}),
                                 std::array{"highest", "sticky", "longest", "spread"}[seed % 4]);
  for (const char* station : {"gateway", "terminal"}) {
    text += random.below(4) ? fmt::format("{}.min_elevation = {}\n", station, between(0, 40))
                            : fmt::format("{}.max_range = \"{} km\"\n", station, between(1500, 4000));
  }
  text += fmt::format("gateway.antennas = {}\n", between(1, 6));
  text += fmt::format("gateway.relay = {}\n", random.below(4) != 0);
  text += fmt::format("gateway.delay = \"{} ms\"\n", one_of({"0", "2", "2", "60", "400"}));
  for (int shell = between(1, 3); shell > 0; --shell) {
    const int planes = between(1, 14);
    text += fmt::format("[[shells]]\nname = \"s{}\"\nplanes = {}\n", shell, planes);
    text += fmt::format("per_plane = {}\n", between(1, 24));
    text += fmt::format("phasing = {}\n", between(0, planes - 1));
    text += fmt::format("altitude = \"{} km\"\n", between(400, 1900));
    text += fmt::format("inclination = {}\n", between(20, 100));
    text += one_of({"", "", "", "pattern = \"star\"\n", "isl = \"none\"\n", "cross_plane_max_lat = 40\n"});
  }
  const auto place = [&] {
    const int lat = between(-70, 70);
    return fmt::format("lat = {}\nlon = {}\n", lat, between(-180, 180));
  };
  for (int gateway = random.below(8) ? between(1, 90) : 0; gateway > 0; --gateway) {
    text += fmt::format("[[gateways]]\nname = \"g{}\"\n{}", gateway, place());
  }
  for (int endpoint = 0; endpoint < 3; ++endpoint)
    text += fmt::format("[[endpoints]]\nname = \"e{}\"\n{}", endpoint, place());
  text += "[[terminals]]\nname = \"world\"\ncount = 200\nlat_range = [-90, 90]\n";
  text += "[[terminals]]\nname = \"city\"\ncount = 400\nradius = \"250 km\"\n" + place();
  text += "[[terminals]]\nname = \"choosy\"\ncount = 50\nlat_range = [-60, 60]\nmin_elevation = 45\n";
  return parse(text);
}

// Adds two PoPs, if there are gateways, with the server p0 at one, and p1 and p2 at the other. In the second
// epoch a gateway goes down, and in the third one of p2's fibres.
inline Scenario with_random_pops(Scenario scenario) {
  if (scenario.gateways.empty()) return scenario;
  Random random{key_of(scenario.seed, 2)};
  for (Pop& pop : scenario.pops = std::vector<Pop>(2)) {
    for (uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
      if (gateway == 0 || random.below(4) == 0)
        pop.fibres.push_back({gateway, Nanos{random.below(60'000'000)}});
    }
    std::ranges::sort(pop.fibres, {}, &Fibre::delay);
  }
  for (uint32_t server = 0; server < 3; ++server) {
    const uint32_t pop = std::min(server, 1U);
    scenario.endpoints.push_back({.name = fmt::format("p{}", server),
                                  .settings = scenario.endpoints[0].settings,
                                  .gateway = scenario.pops[pop].fibres[0].gateway,
                                  .pop = pop});
  }
  const auto nearest = [&](size_t pop) {
    return scenario.gateways[scenario.pops[pop].fibres[0].gateway].name;
  };
  scenario.events.push_back({.at = at_ms(100), .names = {nearest(0)}, .down = true});
  scenario.events.push_back({.at = at_ms(200), .names = {"p2", nearest(1)}, .down = true});
  return scenario;
}

}  // namespace skein
