#include "cluster/agreement/consensus.hh"

#include <gtest/gtest.h>

#include <utility>

// What a decision costs. The simulator's world of changes checks that it is right.
namespace skein {
namespace {

using BrokenLinks = std::vector<std::pair<unsigned, unsigned>>;

// The rounds until every living host has decided, when all know of the faults beforehand, or just after
// they have proposed.
unsigned rounds_to_decide(size_t count, HostSet dead, const BrokenLinks& broken = {}, bool is_known = true) {
  const HostSet living = first_hosts(count) & ~dead;
  std::vector<HostSet> lost(count, dead);
  for (const auto& [one, other] : broken) {
    lost[one] |= only(static_cast<HostId>(other));
    lost[other] |= only(static_cast<HostId>(one));
  }
  std::vector<std::pair<HostId, Round>> sent;
  std::deque<Consensus> hosts;
  for (const HostId self : hosts_in(first_hosts(count))) {
    Consensus& host = hosts.emplace_back(self, count, [&sent, self](const AgreementMessage& message) {
      sent.emplace_back(self, std::get<Round>(message));
    });
    if (contains(living, self) && !is_known) host.propose({});
    for (const HostId peer : hosts_in(lost[index_of(self)])) host.lose(peer);
    if (contains(living, self) && is_known) host.propose({});
  }
  unsigned rounds = 0;
  for (HostSet deciding = living; deciding != 0 && rounds < count; ++rounds) {
    for (const auto& [from, round] : std::exchange(sent, {})) {
      for (const HostId to : hosts_in(living & ~only(from) & ~lost[index_of(from)]))
        hosts[index_of(to)].hear(from, round);
    }
    for (const HostId host : hosts_in(deciding)) {
      const auto decision = hosts[index_of(host)].advance();
      if (!decision) continue;
      EXPECT_EQ(decision->size(), std::popcount(living));
      deciding &= ~only(host);
    }
  }
  return rounds;
}

TEST(Consensus, RoundsDoNotGrowWithTheHosts) {
  for (const size_t count : {5, 16, 64}) {
    EXPECT_EQ(rounds_to_decide(count, 0), 1);
    EXPECT_EQ(rounds_to_decide(count, 0b1), 1);
    EXPECT_EQ(rounds_to_decide(count, 0b10110), 1);
    EXPECT_EQ(rounds_to_decide(count, 0b1, {}, false), 2);
    EXPECT_EQ(rounds_to_decide(count, 0b10000, {{0, 1}, {2, 3}}), 2);
  }
}

}  // namespace
}  // namespace skein
