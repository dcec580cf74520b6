#include <gtest/gtest.h>

#include "results/merge/describe.hh"
#include "results/replay/comparison.hh"
#include "results/replay/loose_rig.hh"
#include "results/report/result_table.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Slow links, many of them full, and one endpoint whose own downlink is.
const std::string kCongested = R"(
duration = "1 s"
shells = [{name = "s", altitude = "1200 km", inclination = 53, planes = 12, per_plane = 12, phasing = 1}]
endpoints = [
  {name = "a", lat = 40, lon = -74}, {name = "b", lat = 35, lon = 139}, {name = "c", lat = -30, lon = 20},
  {name = "d", lat = 45, lon = 5, down_rate = "2 Mbit/s"},
]
time = {dilation = 0}
terminal = {min_elevation = 5}
isl = {rate = "6 Mbit/s", queue = "30 ms"}
satellite = {rate = "1 Gbit/s"}
terminals = [{name = "users", count = 300, lat_range = [-45, 45]}]
traffic = [{from = "users", to = "users", rate = "150 Mbit/s", size = "500 B"}]
record = {hops = true}
)";
constexpr unsigned kHosts = 3, kEndpoints = 4;
constexpr uint16_t kBytes = 500;

// A rig's records as one host's part, through the real merge.
class MergedRig {
 public:
  MergedRig(const Network& network, const RigResult& result)
      : run_(1, [&](RunHeader& header) {
          header = describe_network(network);
          header.hosts = {"h0"};
        }) {
    FakeRun::Host& host = run_.hosts[0];
    host.totals = {.synthetic = result.totals.synthetic, .releases = result.totals.releases};
    for (const Ending& packet : result.endings) {
      host.add(packet.entry);
      host.add(packet);
      host.totals.real.add(packet.fate);
      host.totals.real_late += packet.is_late() ? 1 : 0;
    }
    run_.end_all();
    ResultSources sources = run_.sources();
    sources.scenario = {{"scenario.toml", kCongested}};
    summary = merge_result(sources, folder);
  }

 private:
  FakeRun run_;

 public:
  const std::filesystem::path folder = run_.scratch / "out";
  Summary summary;
};

class LooseOrder : public testing::Test {
 protected:
  // Every endpoint sends 1 Mbit/s to every other.
  LooseOrder() {
    Random random(1);
    for (RunTime round{20ms}; round < RunTime{990ms}; round += 4ms) {
      for (unsigned pair = 0; pair < kEndpoints * kEndpoints; ++pair) {
        if (pair / kEndpoints == pair % kEndpoints) continue;
        entries_.push_back({packet_id(HostId{0}, entries_.size() + 1),
                            network_.terminal_node(pair / kEndpoints),
                            network_.terminal_node(pair % kEndpoints), 17, 1, 2, kBytes,
                            round + pair * 250us + Nanos{random.below(200'000)}, 255});
      }
    }
  }

  RigResult run_loosely(uint64_t seed, size_t stalls, Nanos longest) const {
    Random random(seed);
    return LooseRig(network_, kHosts, entries_, draw_stalls(random, kHosts, stalls, 5ms, longest, 1s), seed)
        .run();
  }

  const Network network_{scenario_from_toml(kCongested)};
  std::vector<Entry> entries_;
};

TEST_F(LooseOrder, ARunWithAHopOutOfOrderIsLateAndItsReplayMeasuresIt) {
  const RigResult exact = run_exactly(network_, entries_);
  const MergedRig replay(network_, exact);
  int within_limits = 0, hidden_by_slips_alone = 0;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    const MergedRig merged(network_, run_loosely(seed, 2, 16ms));
    if (merged.summary.exact) continue;
    EXPECT_EQ(merged.summary.verdict, Verdict::kLate);
    for (ResultTable rows(merged.folder / "packets.csv", {"off_ns", "exact_fate"}); rows.next();)
      ASSERT_FALSE(rows.has("off_ns") || rows.has("exact_fate"));

    const int status = Comparison(Recording(merged.folder, {}), replay.folder).exit_status();
    const bool differs = status == Comparison::kDiffersStatus;
    EXPECT_TRUE(differs || status == exit_status_of(Verdict::kLate));
    within_limits += differs ? 0 : 1;
    hidden_by_slips_alone += differs && !late_packets(merged.summary.totals).is_too_large() ? 1 : 0;
  }
  EXPECT_GE(within_limits, 4);
  EXPECT_GE(hidden_by_slips_alone, 1);
}

TEST_F(LooseOrder, NoLinkPassesItsRateAndNoFlowIsReordered) {
  constexpr Nanos kOnALink{kBytes * 8'000 / 6 - 1}, kOnTheSlowDownlink{kBytes * 8'000 / 2 - 1};
  for (uint64_t seed = 0; seed < 3; ++seed) {
    RigResult run = run_loosely(seed, 40, 60ms);
    ASSERT_GT(std::ranges::count_if(run.endings, [](const Ending& each) { return each.slip > 1ms; }), 300);

    std::map<NodePair, RunTime> last;
    for (const Ending& packet : run.endings) {
      if (packet.fate != Fate::kDelivered) continue;
      ASSERT_GT(packet.due, std::exchange(last[{packet.entry.from, packet.entry.to}], packet.due));
    }
    last.clear();
    std::ranges::sort(run.hops, {}, &Hop::left);
    for (const Hop& hop : run.hops) {
      const Nanos gap = hop.left - std::exchange(last[{hop.from, hop.to}], hop.left);
      const bool is_isl = network_.is_satellite(hop.from) && network_.is_satellite(hop.to);
      ASSERT_GE(gap, is_isl ? kOnALink : hop.to == network_.terminal_node(3) ? kOnTheSlowDownlink : 0ns);
    }
  }
}

TEST_F(LooseOrder, TheRigRepeatsItself) {
  const RigResult first = run_loosely(7, 10, 30ms), second = run_loosely(7, 10, 30ms);
  EXPECT_GT(first.totals.releases.out_of_order, 0U);
  EXPECT_EQ(first.totals.synthetic_digest, second.totals.synthetic_digest);
}

}  // namespace
}  // namespace skein
