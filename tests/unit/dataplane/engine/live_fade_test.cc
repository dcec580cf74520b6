#include <fmt/format.h>
#include <gtest/gtest.h>

#include "dataplane/engine/test_cluster.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

struct Fade {
  const char* name;
  const char* subject;
  const char* from;
  const char* to;
};

class LiveFade : public testing::TestWithParam<Fade> {};

// The fade's 200 ms book 250 kB, which would take until 5.1 s at its rate. They fit the queue, and the new
// rate sends them in 20 ms.
TEST_P(LiveFade, LosesNothingOnceItsEndIsKnown) {
  const Fade& fade = GetParam();
  const Network network{scenario_from_toml(fmt::format(
      R"(duration = "2 s"
         time.dilation = 0
         shells = [{{ name = "s", altitude = "20000 km", inclination = 0, planes = 1, per_plane = 1 }}]
         gateways = [{{ name = "g", lat = 0, lon = 0 }}]
         terminals = [{{ name = "users", count = 1, lat = 0, lon = 0 }}]
         traffic = [{{ from = "{1}", to = "{2}", rate = "10 Mbit/s" }}]
         changes = [{{ known = "200 ms", {0}, rate = "400 kbit/s", queue = "400 kB" }},
                    {{ known = "400 ms", {0}, rate = "100 Mbit/s" }}])",
      fade.subject, fade.from, fade.to))};
  const Totals totals = TestCluster{network, 1, 1}.run_offline();
  EXPECT_EQ(totals.synthetic.delivered, totals.synthetic.offered);
  // Only the tenth that came during the fade waits, for 2.5 s on average. The path takes 135 ms.
  EXPECT_NEAR(1.0 * totals.synthetic_delay_ns / totals.synthetic.delivered, 385e6, 100e6);
}

INSTANTIATE_TEST_SUITE_P(Buckets, LiveFade,
                         testing::Values(Fade{"Uplink", "group = 'users'", "users", "gateway"},
                                         Fade{"Downlink", "group = 'users'", "gateway", "users"},
                                         Fade{"AntennaUp", "node = 'g'", "gateway", "users"},
                                         Fade{"AntennaDown", "node = 'g'", "users", "gateway"},
                                         Fade{"SatelliteToGateway", "node = 's/0/0'", "users", "gateway"},
                                         Fade{"SatelliteToTerminal", "node = 's/0/0'", "gateway", "users"}),
                         [](const auto& each) { return each.param.name; });

}  // namespace
}  // namespace skein
