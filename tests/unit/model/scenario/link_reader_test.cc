#include "model/scenario/support.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

const std::string kLinkedHome = R"(
presets = "starlink"
gateways = [{ name = "g", lat = 10, lon = 20 }]
[[endpoints]]
name = "home"
city = "Oslo"
up_rate = "7 Mbit/s"
congestion_control = "reno"
links = [
  { name = "a" },
  { name = "b", avoid = "a", shells = "s", handover = { phase = ["1 s", "9 s"] } },
  { name = "lte", ground = true, delay = "20 ms", rate = "30 Mbit/s", up_rate = "5 Mbit/s", mtu = 1400 },
]
[[endpoints]]
name = "server"
gateway = "g"
)";

TEST(LinkReader, LaterLinksFollowTheListedEndpointsAndSurviveSaving) {
  const LoadedScenario loaded = resolve_bundle({{"scenario.toml", kOneShell + kLinkedHome}});
  const auto named = [](const char* name) { return Field(&Endpoint::name, name); };
  for (const Scenario& scenario : {loaded.scenario, load_bundle(loaded.bundle)}) {
    ASSERT_THAT(scenario.endpoints,
                ElementsAre(named("home.a"), named("server"), named("home.b"), named("home.lte")));
    const Endpoint &a = scenario.endpoints[0], &b = scenario.endpoints[2], &lte = scenario.endpoints[3];
    EXPECT_EQ(lte.own_name(), "home");
    EXPECT_EQ(lte.link.first, 0U);
    EXPECT_THAT(a.dish.avoids, ElementsAre(2));
    EXPECT_THAT(b.dish.avoids, ElementsAre(0));
    EXPECT_EQ(b.settings.phase, loaded.scenario.endpoints[2].settings.phase.value());
    EXPECT_EQ(b.settings.up.rate_bps, 7e6);
    EXPECT_TRUE(b.settings.outages.has_outages());
    EXPECT_FALSE(lte.settings.outages.has_outages() || lte.settings.varies_by_slot());
    EXPECT_EQ(lte.settings.up.rate_bps, 5e6);
    EXPECT_EQ(lte.settings.down.rate_bps, 30e6);
    EXPECT_EQ(lte.stack.congestion_control, "reno");
    EXPECT_EQ(std::pair(a.stack.mtu, lte.stack.mtu), std::pair(1500U, 1400U));
  }
}

TEST(LinkReader, RefusesWithTheCause) {
  const auto refusal = [](const std::string& set) {
    return refusal_of([&] { load_with_shell(kLinkedHome, {.sets = {set}}); });
  };
  const std::string home = "endpoints.home.";
  EXPECT_THAT(refusal(home + "links=[]"), HasSubstr("this is empty"));
  EXPECT_THAT(refusal(home + "trace=x.csv"), HasSubstr("for one link"));
  EXPECT_THAT(refusal(home + "links.a.rate=1Mbit/s"), HasSubstr("only a ground link"));
  EXPECT_THAT(refusal(home + "links.lte.min_elevation=30"), HasSubstr("only a dish"));
  EXPECT_THAT(refusal(home + "links.lte.name=a"), HasSubstr("is taken"));
  EXPECT_THAT(refusal(home + "links.lte.name=lo"), HasSubstr("cannot be called lo"));
  EXPECT_THAT(refusal(home + "links.lte.name=sixteen-letters0"), HasSubstr("up to 15"));
  EXPECT_THAT(refusal(home + "links.b.avoid=lte"), HasSubstr("another dish"));
  EXPECT_THAT(refusal("endpoints.server.name=home.lte"), HasSubstr("is taken"));
  EXPECT_THAT(refusal("endpoints.server.links=[{name='x'}]"), HasSubstr("has no terminal"));
  EXPECT_THAT(refusal("events=[{at='1 s', node='home', down=true}]"), HasSubstr("like \"home.a\""));
  const std::string rates = ", up_rate='1 Mbit/s', down_rate='1 Mbit/s'}]";
  EXPECT_THAT(refusal("cells=[{members='home.lte'" + rates), HasSubstr("is a ground link"));
  EXPECT_THAT(refusal("cells=[{members='home.b'" + rates), HasSubstr("with the cell"));
}

}  // namespace
}  // namespace skein
