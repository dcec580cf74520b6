#include "model/scenario/support.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kDownloads = R"(
variables = { flows = 3 }
gateways = [{ name = "g", lat = 48, lon = 2 }]
endpoints = [
  { name = "user-7", city = "Oslo" },
  { name = "user", count = "${flows}", city = "Paris", down_rate = "7 Mbit/s", mtu = 1400, devices = "phone" },
  { name = "server", count = 1, gateway = "g", notices_of = "user" },
]
cells = [{ members = "user", neighbours = 0, up_rate = "20 Mbit/s", down_rate = "80 Mbit/s" }]
apps = [
  { on = "server", name = "serve", command = "true" },
  { on = "user", name = "fetch", command = "true" },
  { on = ["user-[17]", "user-0.phone"], name = "some", command = "true" },
]
)";

TEST(CountedEndpoints, TheEntrysNameStandsForThemAll) {
  const LoadedScenario loaded = resolve_bundle({{"scenario.toml", kOneShell + kDownloads}});
  for (const Scenario& scenario : {loaded.scenario, load_bundle(loaded.bundle)}) {
    std::vector<std::string> endpoints, apps;
    for (const Endpoint& each : scenario.endpoints)
      endpoints.push_back(fmt::format("{} {} {}", each.name, each.index.value_or(9), each.stack.mtu));
    for (const App& app : scenario.apps) apps.push_back(fmt::format("{} {}", app.name, app.endpoint));
    EXPECT_THAT(endpoints, ElementsAre("user-7 9 1500", "user-0 0 1400", "user-1 1 1400", "user-2 2 1400",
                                       "server-0 0 1500"));
    EXPECT_THAT(apps, ElementsAre("serve-server-0 4", "fetch-user-0 1", "fetch-user-1 2", "fetch-user-2 3",
                                  "some-user-1 2", "some-user-0.phone 1"));
    EXPECT_EQ(scenario.endpoints[3].settings.down.rate_bps, 7e6);
    EXPECT_THAT(scenario.cells[0].endpoints, ElementsAre(1, 2, 3));
    EXPECT_THAT(scenario.endpoints[4].notices_of, ElementsAre(1, 2, 3));
  }
}

TEST(CountedEndpoints, AStoredScenarioDrawsWhatItsRunDid) {
  const LoadedScenario loaded = resolve_bundle({{"scenario.toml", kOneShell + R"(
endpoints = [{ name = "user", count = 3, city = "Paris", handover = { phase = ["0 s", "14 s"] } }]
)"}});
  EXPECT_EQ(fingerprint(loaded.scenario), fingerprint(load_bundle(loaded.bundle)));
}

TEST(CountedEndpoints, MistakesAreRefusedWithTheirCause) {
  for (const auto& mistake : std::vector<std::pair<std::string, std::string>>{
           {"variables.flows=0", "write a whole number from 1 to 4000"},
           {"variables.flows=4000", "count: this makes 4001 endpoints"},
           {"variables.flows=8", R"(the name "user-7" is taken)"},
           {"endpoints.0.name=User", R"(the name "user" is taken)"},
           {"endpoints.user.name=" + std::string(62, 'a'), "with its number after it"},
           {R"(endpoints.user.links=[{ name = "dish" }])", "give each its own entry"},
           {R"(endpoints=[{ name = "cache", count = 2, satellite = "s/0/0" }])", "give satellite a pattern"},
           {"apps.0.on=user-3", R"(no endpoint is called "user-3")"},
       }) {
    EXPECT_THAT(refusal_of([&] { load_with_shell(kDownloads, {{mistake.first}}); }),
                HasSubstr(mistake.second));
  }
}

}  // namespace
}  // namespace skein
