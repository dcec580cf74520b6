// Only one host books a terminal's uplink, so its queue must follow the terminal from host to host.
#include "dataplane/engine/oracle.hh"
#include "dataplane/engine/reference_model.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Ten slots a second. The sky has gaps, so some terminals are stranded with a queue. The first group's
// uplinks are mostly busy, and the second's mostly idle.
constexpr const char* kSlowUplinks = R"(
duration = "1 s"
shells = [{name = "s", altitude = "1200 km", inclination = 53, planes = 9, per_plane = 10, phasing = 1}]
time = {dilation = 900, epoch = "50 ms"}
handover = {slot = "90 s"}
terminal = {min_elevation = 8, up_rate = "200 kbit/s", queue = "400 ms"}
terminals = [{name = "heavy", count = 40, lat_range = [-70, 70]},
             {name = "light", count = 120, lat_range = [-70, 70]},
             {name = "town", count = 10, lat = 30, lon = 10, radius = "20 km"}]
traffic = [{from = ["heavy", "town"], to = "light", rate = "9 Mbit/s", size = "300 B", zipf = 0.6},
           {from = "heavy", to = "heavy", rate = "2 Mbit/s", size = "100 B", on = "150 ms", off = "150 ms"},
           {from = "light", to = "heavy", rate = "4 Mbit/s", size = "200 B", on = "20 ms", off = "200 ms"}]
)";

Network slow_uplinks(const Overrides& overrides = {}, const std::string& more = "") {
  return Network{with_rounded_times(kSlowUplinks + more, overrides)};
}

std::string random_upsets(Random& random) {
  std::string toml =
      pick(random, {"", "", "[[cells]]\nmembers = ['town']\nup_rate = '1 Mbit/s'\ndown_rate = '1 Mbit/s'\n"});
  for (uint32_t at_ms = 50 + 50 * random.below(6); at_ms < 950; at_ms += 50 + 50 * random.below(5)) {
    toml += pick(random, {"[[events]]\nat", "[[changes]]\nknown", "[[changes]]\nsettled = true\nknown"});
    toml += fmt::format(" = '{} ms'\n", at_ms);
    if (random.below(3) == 0) {
      toml += fmt::format("node = 's/{}/", random.below(9));
      toml += fmt::format("{}'\ndown = true\n", random.below(10));
    } else {
      toml += pick(random, {"group = 'heavy'\n", "group = 'light'\n",
                            "region = {lat = 0, lon = 0, radius = '7000 km'}\n"});
      toml += pick(random, {"up_rate = '60 kbit/s'\n", "up_rate = '2 Mbit/s'\n", "delay = '120 ms'\n",
                            "down = true\n", "burst = '9 kB'\n"});
    }
    toml += fmt::format("until = '{} ms'\n", at_ms + 50 + 50 * random.below(6));
  }
  return toml;
}

void expect_the_plain_models_answer(const Network& network, Random random, unsigned hosts, unsigned workers) {
  const Totals expected = run_reference_model(network).totals;
  ASSERT_GT(expected.synthetic.delivered, 500U);
  TestCluster cluster{network, hosts, workers};
  cluster.move_at_random(network, random);
  cluster.delay_at_random(random);
  expect_synthetic_totals(cluster.run_offline(), expected);
}

class HandedUplinkSeeds : public testing::TestWithParam<int> {};

TEST_P(HandedUplinkSeeds, EndAsInThePlainModel) {
  Random random{key_of(GetParam(), 71)};
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  const Overrides overrides{
      {fmt::format("seed={}", GetParam()), text({"time.dilation=900", "time.dilation=300"}),
       text({"time.epoch=50 ms", "time.epoch=10 ms", "time.epoch=100 ms"}),
       text({"handover.policy=highest", "handover.policy=sticky", "handover.policy=spread"}),
       text({"handover.in_flight=forward", "handover.in_flight=forward", "handover.in_flight=drop"}),
       text({"handover.outage=0 ms", "handover.outage=0 ms", "handover.outage=20 ms"}),
       text({"handover.during_outage=hold", "handover.during_outage=drop"}),
       text({"terminal.burst=0 B", "terminal.burst=0 B", "terminal.burst=4 kB"}),
       text({"terminal.access_delay=0 ms", "terminal.access_delay=9 ms"}),
       text({"terminal.access_jitter=0 ms", "terminal.access_jitter=15 ms"})}};
  const std::string upsets = random_upsets(random);
  SCOPED_TRACE(fmt::format("{}\n{}", fmt::join(overrides.sets, "\n"), upsets));
  expect_the_plain_models_answer(slow_uplinks(overrides, upsets), random, 2 + GetParam() % 4,
                                 1 + GetParam() % 3 / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HandedUplinkSeeds, testing::Range(1, 21));

// Each change adds a layer to the calendar, and only the last brings a burst.
TEST(HandedUplinks, AreLookedAtAfterEachOfManyChanges) {
  std::string changes;
  for (int ms = 100; ms < 550; ms += 50)
    changes += fmt::format("[[changes]]\nknown = '{0} ms'\ngroup = 'heavy'\ndelay = '{0} us'\n", ms);
  changes += "[[changes]]\nknown = '550 ms'\nsettled = true\ngroup = 'light'\nburst = '12 kB'\n";
  expect_the_plain_models_answer(slow_uplinks({{"duration=700 ms"}}, changes), Random{1}, 4, 1);
}

// Its tokens date from its last packet, which another host booked several slots ago. A flood then uses them
// up.
TEST(HandedUplinks, AnIdleOneIsGivenABurstThatNothingForesaw) {
  const Overrides traffic{{"duration=700 ms", R"(traffic=[
      {from = "light", to = "heavy", rate = "500 kbit/s", size = "200 B", stop = "400 ms"},
      {from = "light", to = "heavy", rate = "150 Mbit/s", size = "1500 B", start = "550 ms"}])"}};
  const Network network = slow_uplinks(
      traffic, "[[changes]]\nknown = '550 ms'\nsettled = true\ngroup = 'light'\nburst = '12 kB'\n");
  expect_the_plain_models_answer(network, Random{1}, 4, 1);
}

TEST(HandedUplinks, NoHostWaitsForOneWhoseTrafficHasStopped) {
  const Network network = slow_uplinks();
  TestCluster cluster{network, 3, 1};
  cluster.engines[1].stop_traffic(RunTime{250ms});
  const Totals totals = cluster.run_offline();
  EXPECT_GE(cluster.engines[0].progress(), RunTime{1s});
  EXPECT_EQ(totals.releases.out_of_order, 0U);
}

TEST(HandedUplinks, NoHostWaitsForOneThatIsLost) {
  const Network network = slow_uplinks();
  TestCluster cluster{network, 2, 1};
  cluster.is_stalled = [&](unsigned, unsigned) { return cluster.engines[0].progress() >= RunTime{240ms}; };
  cluster.start();
  while (!cluster.is_stalled(0, 1)) {
    if (!cluster.carry()) std::this_thread::sleep_for(20us);
  }
  cluster.engines[0].lose(HostId{1});
  for (; !cluster.engines[0].is_drained(); std::this_thread::sleep_for(20us)) cluster.carry();
  EXPECT_GE(cluster.engines[0].progress(), RunTime{1s});
  EXPECT_GT(cluster.finish().synthetic.host_lost, 100U);
}

}  // namespace
}  // namespace skein
