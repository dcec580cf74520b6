// The oracle on windows of thousands of packets, which is where the vector code and the sort's bins work.
#include <hwy/base.h>
#include <hwy/targets.h>

#include "dataplane/engine/oracle.hh"
#include "dataplane/engine/scripted_edge.hh"
#include "dataplane/scheduler/window.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// A slot starts in between, and another while the packets drain. Satellites move to other hosts at both.
constexpr RunTime kLoadStarts{210ms}, kLoadEnds{245ms};

// Most routers have room, so most hops are plain. Those over the city and the gateways' are hot, and
// overflow.
constexpr std::string_view kDenseSky = R"(
duration = "245 ms"
shells = [
  { name = "a", altitude = "900 km", inclination = 55, planes = 24, per_plane = 25, phasing = 7 },
  { name = "b", altitude = "1000 km", inclination = 87, planes = 8, per_plane = 16, pattern = "star" },
]
time = { dilation = 1000, epoch = "15 ms" }
handover = { slot = "45 s" }
satellite = { rate = "1100 Mbit/s", queue = "3 ms" }
isl = { rate = "500 Mbit/s", queue = "4 ms" }
gateway = { rate = "300 Mbit/s", queue = "2 ms", antennas = 3, min_elevation = 10 }
terminal = { up_rate = "40 Mbit/s", down_rate = "60 Mbit/s", queue = "5 ms", min_elevation = 10 }
terminals = [
  { name = "world", count = 2500, lat_range = [-70, 70] },
  { name = "city", count = 300, lat = 40, lon = 10, radius = "150 km" },
]
endpoints = [
  { name = "e0", lat = 40, lon = 10 },
  { name = "e1", lat = 41, lon = 12, discipline = "fq_codel" },
  { name = "e2", lat = -30, lon = 140, discipline = "head_drop" },
  { name = "e3", lat = 20, lon = -100 },
  { name = "server", gateway = "g0" },
]
events = [
  { at = "240 ms", until = "255 ms", node = "a/2/3", down = true },
  { at = "210 ms", until = "240 ms", link = ["a/9/1", "a/9/2"], rate = "5 Mbit/s" },
  { at = "225 ms", until = "255 ms", node = "g1", rate = "20 Mbit/s" },
]
[[traffic]]
from = "world"
to = "world"
rate = "4400 Mbit/s"
size = "64 B"
zipf = 0.6
on = "8 ms"
off = "12 ms"
start = "210 ms"
[[traffic]]
from = "gateway"
to = ["world", "city"]
rate = "2500 Mbit/s"
sizes = [{ size = "64 B", share = 600 }, { size = "577 B", share = 60 }, { size = "1500 B", share = 30 },
         { size = "2047 B", share = 2 }, { size = "2048 B", share = 2 }, { size = "9000 B", share = 1 }]
zipf = 0.8
start = "210 ms"
[[traffic]]
from = ["world", "city"]
to = "gateway"
rate = "600 Mbit/s"
size = "101 B"
start = "210 ms"
[[traffic]]
from = "city"
to = "world"
rate = "900 Mbit/s"
sizes = [{ size = "80 B", share = 9 }, { size = "1200 B", share = 1 }]
on = "2 ms"
off = "3 ms"
start = "210 ms"
)";

struct DenseCase {
  const char* name;
  uint64_t seed;
  std::vector<std::string> settings;
};

void PrintTo(const DenseCase& dense, std::ostream* out) { *out << dense.name; }  // NOLINT: GoogleTest's name.

Network dense_network(const DenseCase& dense, Random& random) {
  std::string toml{kDenseSky};
  toml += random_gateways(random, 40, 55);
  Overrides overrides{dense.settings};
  overrides.sets.push_back(fmt::format("seed={}", random.below(1000)));
  if (dense.seed % 2 == 1) overrides.sets.emplace_back("record.loads=true");
  return Network{scenario_from_toml(toml, overrides)};
}

// Hops go on for longer than the load, by about a packet's life.
double hops_in_a_window(const Totals& totals) {
  const Nanos life{totals.synthetic_delay_ns / totals.synthetic.delivered};
  return static_cast<double>(totals.synthetic_hops) /
         static_cast<double>((kLoadEnds - kLoadStarts + life) / kWindow);
}

class DenseOracle : public testing::TestWithParam<DenseCase> {
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

TEST_P(DenseOracle, EveryInstructionSetEqualsThePlainModel) {
  Random random{key_of(GetParam().seed)};
  const Network network = dense_network(GetParam(), random);
  const std::vector<Entry> entries = random_entries(random, network, kLoadStarts, 100'000);
  const ReferenceRun expected = run_reference_model(network, entries);
  const FateCounts& fates = expected.totals.synthetic;
  ASSERT_GT(fates.delivered, fates.offered / 2);
  ASSERT_GT(fates.queue_full, fates.offered / 100);
  ASSERT_GT(std::ranges::count(expected.endings, Fate::kDelivered, &Ending::fate), 500);
  ASSERT_GT(std::ranges::count(expected.endings, Fate::kQueueFull, &Ending::fate), 20);

  const auto compare = [&](unsigned hosts, unsigned workers) {
    SCOPED_TRACE(fmt::format("{} hosts x {} workers", hosts, workers));
    ASSERT_GT(hops_in_a_window(expected.totals) / hosts / ThreadPlan{.workers = workers}.slabs(), 1000);
    TestCluster cluster{network, hosts, workers};
    if (hosts > 1) {
      const std::vector<RunTime> moves = cluster.move_at_random(network, Random{2});
      ASSERT_TRUE(!moves.empty() && moves.front() < kLoadEnds);
      cluster.delay_at_random(Random{random.below(UINT32_MAX)});
    }
    expect_synthetic_totals(run_with_entries(cluster, network, entries), expected.totals);
    expect_endings(cluster, expected.endings);
    expect_loads(cluster, expected.tallies);
  };
  // The best set runs in every way. Each of the others runs alone, and in one more.
  const std::vector<std::pair<unsigned, unsigned>> ways{{3, 1}, {1, 2}, {2, 1}};
  std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
#if HWY_IS_TSAN
  targets.resize(1);  // Every set shares the same data between threads, and each takes minutes here.
#endif
  for (size_t rank = 0; rank < targets.size(); ++rank) {
    SCOPED_TRACE(hwy::TargetName(targets[rank]));
    hwy::SetSupportedTargetsForTest(targets[rank]);
    compare(1, 1);
    for (size_t way = 0; way < ways.size(); ++way) {
      if (rank == 0 || way == (rank - 1) % ways.size()) compare(ways[way].first, ways[way].second);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Skies, DenseOracle,
    testing::Values(DenseCase{"Plain", 1, {}},
                    DenseCase{"OutagesAndLongQueues",
                              2,
                              {"handover.policy=sticky", "handover.outage=3 ms", "handover.in_flight=drop",
                               "gateway.delay=0 ms", "gateway.rate_at_min_elevation=50 %",
                               "terminal.rate_at_min_elevation=40 %", "satellite.queue=50 ms",
                               "isl.queue=30 ms", "satellite.burst=3 kB", "isl.burst=20 kB"}},
                    DenseCase{
                        "VaryingLinks",
                        3,
                        {"handover.policy=ground", "handover.outage=2 ms", "handover.outage_max=6 ms",
                         "handover.outage_every_slot=true", "handover.during_outage=hold",
                         "terminal.up_rate_max=80 Mbit/s", "terminal.down_rate_max=150 Mbit/s",
                         "terminal.access_delay=1 ms", "terminal.access_delay_max=3 ms",
                         "terminal.access_jitter=2 ms", "terminal.loss=1 %", "terminal.loss_burst=200 us"}}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace skein
