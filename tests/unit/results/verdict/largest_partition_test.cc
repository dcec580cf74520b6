#include <gtest/gtest.h>

#include <random>

#include "support/fake_run.hh"

namespace skein {
namespace {

using Cuts = std::vector<std::pair<unsigned, unsigned>>;

// Each is recorded at both ends.
void cut(FakeRun& run, const Cuts& cuts) {
  for (const auto& [one, other] : cuts) {
    run.hosts[one].add(PeerLoss{static_cast<HostId>(other), at_ms(1000), "silent"});
    run.hosts[other].add(PeerLoss{static_cast<HostId>(one), at_ms(1000), "silent"});
  }
}

Summary summary_of(FakeRun& run, const std::string& dead) {
  const ScratchFolder folder;
  ResultSources sources;
  for (unsigned host = 0; host < run.hosts.size(); ++host) {
    host < dead.size() && dead[host] == 'D' ? run.hosts[host].seal() : run.hosts[host].end();
    sources.absent[host] = host < dead.size() && dead[host] == 'A';
    write_file(sources.parts.emplace_back(PartSource{folder / std::to_string(host)}).path,
               run.hosts[host].bytes);
  }
  return merge_summary(sources);
}

// Gives a letter for each host: `D` if it is down. In `dead`, `A` is a host that died after it had finished.
std::string states_after(unsigned hosts, const Cuts& cuts, const std::string& dead = {}) {
  FakeRun run(hosts);
  cut(run, cuts);
  const Summary summary = summary_of(run, dead);
  EXPECT_EQ(summary.verdict, Verdict::kDegraded);
  std::string states;
  for (const HostSummary& host : summary.hosts) states += host.down ? 'D' : '.';
  return states;
}

TEST(LargestPartition, OnlyTheSmallerSideIsDown) {
  EXPECT_EQ(states_after(5, {{0, 1}, {0, 2}, {0, 3}, {0, 4}}), "D....");
  EXPECT_EQ(states_after(5, {{0, 3}, {1, 3}, {2, 3}, {0, 4}, {1, 4}, {2, 4}}), "...DD");
  EXPECT_EQ(states_after(5, {{4, 0}, {4, 1}}), "....D");
}

TEST(LargestPartition, InATieTheSideWithTheFirstHostIsUp) {
  EXPECT_EQ(states_after(3, {{0, 1}}), ".D.");
  EXPECT_EQ(states_after(4, {{0, 2}, {0, 3}, {1, 2}, {1, 3}}), "..DD");
}

TEST(LargestPartition, BrokenLinksThatSplitNothingLeaveOneGroupUp) {
  EXPECT_EQ(states_after(4, {{0, 1}, {2, 3}}), ".D.D");
  EXPECT_EQ(states_after(5, {{0, 1}, {2, 3}, {4, 0}, {4, 1}, {4, 2}, {4, 3}}), ".D.DD");
  EXPECT_EQ(states_after(5, {{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 0}}), ".D.DD");
}

std::vector<HostGroup> random_losses(std::mt19937_64& random, size_t hosts, uint64_t one_in) {
  std::vector<HostGroup> lost(hosts);
  for (size_t host = 0; host < hosts; ++host) {
    for (size_t peer = 0; peer < hosts; ++peer) lost[host][peer] = peer != host && random() % one_in == 0;
  }
  return lost;
}

bool holds_together(const HostGroup& group, const std::vector<HostGroup>& lost) {
  return std::ranges::all_of(hosts_in(group.to_ullong()),
                             [&](HostId host) { return (lost[index_of(host)] & group).none(); });
}

TEST(LargestPartition, IsTheBestOfEveryGroupThatHoldsTogether) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    const size_t hosts = 1 + random() % 9;
    const std::vector<HostGroup> lost = random_losses(random, hosts, 2 + random() % 12);
    const HostSet some = random();
    const HostSet members = first_hosts(hosts) & (some | random());
    std::vector<HostId> best;
    for (HostSet group = 0; group <= members; ++group) {
      if ((group & ~members) != 0 || !holds_together(group, lost)) continue;
      const std::vector<HostId> each = hosts_in(group);
      if (each.size() > best.size() || (each.size() == best.size() && each < best)) best = each;
    }
    ASSERT_EQ(hosts_in(find_sides(members, lost).largest_partition.to_ullong()), best) << "seed " << seed;
  }
}

TEST(LargestPartition, IsFoundAmongTheMostHosts) {
  std::mt19937_64 random(1);
  for (const uint64_t one_in : {2, 10, 20, 40, 100}) {
    const std::vector<HostGroup> lost = random_losses(random, kMaxHosts, one_in);
    const HostGroup up = find_sides(first_hosts(kMaxHosts), lost).largest_partition;
    for (size_t host = 0; host < kMaxHosts; ++host)
      EXPECT_EQ(holds_together(HostGroup(up).set(host), lost), up[host]);
  }
}

TEST(LargestPartition, AHostThatWasLostAndHasDiedSinceTakesNoSide) {
  EXPECT_EQ(states_after(2, {{0, 1}}, "A."), "D.");
  EXPECT_EQ(states_after(4, {{0, 2}, {0, 3}, {1, 2}, {1, 3}}, "A..."), "DD..");
  EXPECT_EQ(states_after(2, {{0, 1}}, "AA"), ".D");
  EXPECT_EQ(states_after(3, {{0, 1}}, "..A"), ".D.");
}

TEST(LargestPartition, AHostThatWasOutvotedDoesNotOutliveAMajorityThatFinished) {
  FakeRun run(3);
  cut(run, {{0, 1}, {0, 2}});
  for (const unsigned host : {1U, 2U}) run.hosts[host].add(Outvoted{only(HostId{0})});
  const Summary summary = summary_of(run, ".AA");
  EXPECT_TRUE(summary.hosts[0].down);
  EXPECT_FALSE(summary.hosts[1].down || summary.hosts[2].down);
}

TEST(LargestPartition, HostsThatNeverFinishedAreNoMajority) {
  EXPECT_EQ(states_after(3, {{0, 1}, {0, 2}}, ".DD"), ".DD");
}

TEST(LargestPartition, AHostThatWasCutOffDoesNotDateALaterLoss) {
  FakeRun run(4);
  cut(run, {{0, 1}, {0, 2}, {0, 3}});
  for (const unsigned host : {2U, 3U}) run.hosts[host].add(PeerLoss{HostId{1}, at_ms(3000), "silent"});
  const Summary summary = summary_of(run, ".D");
  EXPECT_EQ(summary.hosts[0].down_at, at_ms(1000));
  EXPECT_EQ(summary.hosts[1].down_at, at_ms(3000));
}

}  // namespace
}  // namespace skein
