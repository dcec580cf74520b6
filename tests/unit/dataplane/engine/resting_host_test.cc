// Nobody waits for a host that has given all its satellites away, and no answer changes for that.
#include "dataplane/engine/oracle.hh"
#include "dataplane/engine/reference_model.hh"
#include "dataplane/frame/frame.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Ten slots a second. The sky has gaps, so terminals are stranded with queues both ways, and queues outlast
// the epochs that are in sight.
constexpr const char* kSkyWithLeftovers = R"(
duration = "1500 ms"
shells = [{name = "s", altitude = "1200 km", inclination = 53, planes = 9, per_plane = 10, phasing = 1}]
time = {dilation = 900, epoch = "20 ms"}
handover = {slot = "90 s"}
terminal = {min_elevation = 8, up_rate = "200 kbit/s", down_rate = "150 kbit/s", queue = "250 ms"}
terminals = [{name = "u", count = 40, lat_range = [-70, 70]}]
traffic = [{from = "u", to = "u", rate = "7 Mbit/s", size = "300 B", zipf = 0.6}]
)";

// From 300 ms until then, the first host has all of the last one's satellites.
void rest_until(RunTime until, TestCluster& cluster, const Network& network, unsigned workers) {
  const uint64_t first = network.epoch_at(RunTime{300ms});
  std::vector<HostId> host_of = cluster.placement.host_of_satellite;
  std::ranges::replace(host_of, HostId{2}, HostId{0});
  cluster.engines.clear();
  for (const HostId host : hosts_in(first_hosts(3))) {
    const EngineSetup setup{network,
                            cluster.demand,
                            cluster.placement,
                            host,
                            {.workers = workers},
                            nullptr,
                            cluster.records[index_of(host)],
                            cluster.fence,
                            first};
    Timeline& timeline = cluster.engines.emplace_back(setup).timeline();
    timeline.place_from(first, host_of);
    timeline.place_from(network.epoch_at(until), cluster.placement.host_of_satellite);
    timeline.release({});
  }
}

// The host's frames come only when the others can go no further without them.
void expect_right_answer_if_heard_late(const Network& network, unsigned workers) {
  TestCluster cluster{network, 3, 1};
  rest_until(RunTime{1200ms}, cluster, network, workers);
  RunTime reached{};
  int in_vain = 0;
  cluster.is_stalled = [&](unsigned from, unsigned to) {
    if (from != 2) return false;
    if (const RunTime now = cluster.engines[0].progress(); to == 0)
      in_vain = std::exchange(reached, now) == now ? in_vain + 1 : 0;
    return reached > RunTime{300ms} && reached < RunTime{1200ms} && in_vain < 10;
  };
  expect_synthetic_totals(cluster.run_offline(), run_reference_model(network).totals);
}

class RestingSeeds : public testing::TestWithParam<int> {};

TEST_P(RestingSeeds, AHostThatIsHeardAsLateAsCanBeChangesNoAnswer) {
  Random random{key_of(GetParam(), 93)};
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  const Overrides overrides{{fmt::format("seed={}", GetParam()),
                             text({"time.epoch=20 ms", "time.epoch=100 ms"}),
                             text({"terminal.up_rate=200 kbit/s", "terminal.up_rate=20 Mbit/s"}),
                             text({"terminal.down_rate=150 kbit/s", "terminal.down_rate=20 Mbit/s"}),
                             text({"terminal.burst=0 B", "terminal.burst=0 B", "terminal.burst=4 kB"})}};
  const std::string change =
      text({"", "[[changes]]\nknown = '800 ms'\nsettled = true\ngroup = 'u'\nburst = '90 kB'\n"});
  SCOPED_TRACE(fmt::format("{}\n{}", fmt::join(overrides.sets, "\n"), change));
  const Network network{with_rounded_times(kSkyWithLeftovers + change, overrides)};
  expect_right_answer_if_heard_late(network, 1 + GetParam() % 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestingSeeds, testing::Range(1, 9));

TEST(RestingHost, IsWaitedForWhileItHoldsPacketsOfLongQueues) {
  const Network network{with_rounded_times(
      kSkyWithLeftovers,
      {{"terminals=[{name = 'u', count = 20, lat_range = [30, 45]}]", "time.dilation=0",
        "handover.slot=100 ms", "terminal={min_elevation = 0, up_rate = '2400 bit/s', queue = '1 s'}",
        "traffic.0.stop=200 ms"}})};
  expect_right_answer_if_heard_late(network, 1);
}

TEST(RestingHost, IsNotWaitedForUntilItHasSatellitesAgain) {
  const Network network{with_rounded_times(
      kSkyWithLeftovers,
      {{"terminals=[{name = 'u', count = 40, lat_range = [30, 45]}]", "terminal.min_elevation=0"}})};
  TestCluster cluster{network, 3, 1};
  rest_until(RunTime{1300ms}, cluster, network, 1);
  std::array<bool, 2> has_heard{};
  unsigned receiver = 0;
  cluster.is_stalled = [&](unsigned from, unsigned to) { return from == 2 && has_heard.at(receiver = to); };
  cluster.look_at_frame = [&](unsigned from, std::string_view frame) {
    FrameMarks marks;
    std::memcpy(&marks, frame.data(), sizeof marks);
    if (from == 2 && marks.if_resting > RunTime{} && marks.progress > RunTime{300ms})
      has_heard.at(receiver) = true;
  };
  cluster.start();
  while (cluster.engines[0].progress() < RunTime{1200ms}) {
    if (!cluster.carry()) std::this_thread::sleep_for(20us);
  }
  EXPECT_TRUE(has_heard[0] && has_heard[1]);
  EXPECT_GT(cluster.engines[0].peer_port().peers_progress(), RunTime{1100ms});
  for (int tries = 0; tries < 200; ++tries, std::this_thread::sleep_for(20us)) cluster.carry();
  EXPECT_LE(cluster.engines[0].progress(), RunTime{1300ms});

  cluster.is_stalled = [](unsigned, unsigned) { return false; };
  while (!cluster.is_drained()) {
    if (!cluster.carry()) std::this_thread::sleep_for(20us);
  }
  expect_synthetic_totals(cluster.finish(), run_reference_model(network).totals);
}

}  // namespace
}  // namespace skein
