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
  int lifted_ms = 1800;
};

class LiveFade : public testing::TestWithParam<Fade> {};

// The fade's end has to wait for the packets that were timed by the fade, but no longer than they can take.
// A group's are timed again, unless they leave within 400 ms.
TEST_P(LiveFade, EndsAsIfPlannedOnceItsQueueHasDrained) {
  const Fade& fade = GetParam();
  const Scenario live = scenario_from_toml(fmt::format(
      R"(duration = "3 s"
         time.dilation = 0
         shells = [{{ name = "s", altitude = "20000 km", inclination = 0, planes = 1, per_plane = 1 }}]
         satellite.rate = "20 Mbit/s"
         gateway.rate = "20 Mbit/s"
         terminal = {{ up_rate = "15 Mbit/s", down_rate = "20 Mbit/s" }}
         gateways = [{{ name = "g", lat = 0, lon = 0 }}]
         terminals = [{{ name = "users", count = 1, lat = 0, lon = 0 }}]
         traffic = [{{ from = "{1}", to = "{2}", rate = "10 Mbit/s" }}]
         changes = [{{ known = "200 ms", {0}, rate = "4 Mbit/s", queue = "400 kB" }},
                    {{ known = "900 ms", {0}, rate = "100 Mbit/s" }}])",
      fade.subject, fade.from, fade.to));
  EXPECT_EQ(live.events.back().at, RunTime{std::chrono::milliseconds{fade.lifted_ms}});
  Scenario planned = live;
  for (Event& event : planned.events) event.known = RunTime{};

  const Totals totals = TestCluster{Network{live}, 1, 1}.run_offline();
  EXPECT_GT(totals.synthetic.queue_full, 100U);
  EXPECT_EQ(totals.synthetic_digest, TestCluster(Network{planned}, 1, 1).run_offline().synthetic_digest);
}

INSTANTIATE_TEST_SUITE_P(Buckets, LiveFade,
                         testing::Values(Fade{"Uplink", "group = 'users'", "users", "gateway", 1300},
                                         Fade{"Downlink", "group = 'users'", "gateway", "users", 1300},
                                         Fade{"AntennaUp", "node = 'g'", "gateway", "users"},
                                         Fade{"AntennaDown", "node = 'g'", "users", "gateway"},
                                         Fade{"SatelliteToGateway", "node = 's/0/0'", "users", "gateway"},
                                         Fade{"SatelliteToTerminal", "node = 's/0/0'", "gateway", "users"}),
                         [](const auto& each) { return each.param.name; });

}  // namespace
}  // namespace skein
