#include "model/scenario/support.hh"

namespace skein {
namespace {

std::vector<std::string> names_on_board(const Scenario& scenario) {
  std::vector<std::string> names;
  for (const App& app : scenario.apps) {
    const Endpoint& endpoint = scenario.endpoints[app.endpoint];
    if (endpoint.satellite) names.push_back(fmt::format("{} on {}", app.name, *endpoint.satellite));
  }
  return names;
}

constexpr const char* kTwoFleets = R"(
gateways = [{ name = "g", lat = 0, lon = 0 }, { name = "h", lat = 9, lon = 9 }]
terminals = [{ name = "users", count = 3, city = "Paris" }]
endpoints = [
  { name = "home", city = "Paris" },
  { name = "one", satellite = "s/4/7", board_delay = "2 ms" },
  { name = "cache", satellite = ["s/[21]/3", "s/0/0", "s/1/3"], mtu = 1400 },
  { name = "lone", satellite = "s/5/[0]" },
]
apps = [
  { on = "one", name = "a", command = "true" },
  { on = "cache", name = "b", start = ["1 s", "2 s"], command = "true" },
  { on = "lone", name = "c", command = "true" },
  { on = "cache-*-3", command = "true" },
]
traffic = [{ from = "s/1/*", to = "gateway", rate = "1 Mbit/s" }]
)";

TEST(OnBoard, APatternMakesAnEndpointAndAnApplicationOnEachSatellite) {
  const LoadedScenario loaded = resolve_bundle({{"scenario.toml", kOneShell + kTwoFleets}});
  for (const Scenario& scenario : {loaded.scenario, load_bundle(loaded.bundle)}) {
    EXPECT_THAT(
        names_on_board(scenario),
        testing::ElementsAre("a on 39", "b-cache-s-0-0 on 0", "b-cache-s-1-3 on 11", "b-cache-s-2-3 on 19",
                             "c-lone-s-5-0 on 40", "cache-s-1-3-3 on 11", "cache-s-2-3-3 on 19"));
    for (int at = 1; at <= 3; ++at)
      EXPECT_EQ(scenario.apps[at].start, std::chrono::milliseconds{500 + 500 * at});
    ASSERT_EQ(scenario.fleets.size(), 2U);
    EXPECT_EQ(std::pair(scenario.fleets[0].first, scenario.fleets[0].count), std::pair(2U, 3U));
    EXPECT_EQ(scenario.endpoints[1].ground_delay, std::chrono::milliseconds{2});
    EXPECT_EQ(scenario.endpoints[4].stack.mtu, 1400U);
    EXPECT_EQ(scenario.endpoints[5].stack.mtu, 1500U);
    EXPECT_THAT(scenario.traffic[0].satellites, testing::ElementsAre(8, 9, 10, 11, 12, 13, 14, 15));
  }
}

TEST(OnBoard, MistakesAreRefusedWithTheirCause) {
  for (const auto& mistake : std::vector<std::pair<std::string, std::string>>{
           {"endpoints.one.satellite=s/4/8", "no satellite is called"},
           {"endpoints.one.satellite=t/*", R"(write a pattern like "s/*")"},
           {"endpoints.one.city=Paris", "has no place and no terminal"},
           {"endpoints.one.gateway=g", "has no place and no terminal"},
           {"endpoints.one.up_rate=1 Mbit/s", "has no place and no terminal"},
           {"endpoints.home.board_delay=1 ms", "only an endpoint on a satellite"},
           {"endpoints.home.name=Cache", "\"cache\""},
           {"endpoints.home.name=cache-s-0-0", "\"cache-s-0-0\""},
           {"endpoints.lone.name=" + std::string(60, 'x'), "with its satellite's name after it"},
           {"apps.0.on=x*", "no endpoint on a satellite has a name that fits"},
           {"traffic.0.to=s/1/1", "ends on the ground"},
           {"traffic.0.to=[g, g]", "name each once"},
           {"traffic.0.to=[users, g]", "no group of terminals is called"},
           {"traffic.0.from=[s/1/1, users]", "no satellite is called"},
           {R"(traffic=[{ from = "s/1/1", to = "users", model = "bulk" }])",
            "users that back off are terminals"},
           {R"(traffic=[{ along = ["one", "home"], busy = 0.5 }])", "between endpoints on the ground"},
           {R"(cells=[{ members = "one", up_rate = "1 Mbps", down_rate = "1 Mbps" }])", "has no terminal"},
           {R"(events=[{ at = "1 s", node = "one", handover_to = "s/0/0" }])", "no satellite to leave"}}) {
    EXPECT_THAT(refusal_of([&] { load_with_shell(kTwoFleets, {{mistake.first}}); }),
                testing::HasSubstr(mistake.second))
        << mistake.first;
  }
  EXPECT_THAT(refusal_of([] {
                load_with_shell(kTwoFleets, {{"shells.s.per_plane=700", "endpoints.cache.satellite=s/*"}});
              }),
              testing::HasSubstr("4202 endpoints, past the limit of 4000"));
}

}  // namespace
}  // namespace skein
