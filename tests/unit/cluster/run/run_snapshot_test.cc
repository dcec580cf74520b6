#include "cluster/run/run_snapshot.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

Progress having_lost(uint16_t host, HostSet peers) {
  Progress word{
      .state = RunState::kRunning, .lost = peers, .failing = peers, .facts = {.host = HostId{host}}};
  for (const HostId peer : hosts_in(peers)) word.facts.losses.push_back({peer});
  return word;
}

// As host 1 of 4 has it.
std::string hosts_down(std::vector<Progress> hosts, std::vector<Progress> others = {}) {
  const RunHeader header{.run = "run", .hosts = {"0", "1", "2", "3"}};
  const RunSnapshot snapshot{.run = "run",
                             .header = std::make_shared<RunHeader>(header),
                             .self = HostId{1},
                             .hosts = std::move(hosts)};
  std::string down;
  for (const HostSummary& host : snapshot.summary({"run", std::move(others)}).hosts)
    down += host.down ? host.name : "";
  return down;
}

TEST(RunSnapshot, ALoneHostIsDownOnlyIfTheOthersAreHeardOf) {
  const std::vector hosts{having_lost(0, 0), having_lost(1, 0b1101), having_lost(2, 0), having_lost(3, 0)};
  EXPECT_EQ(hosts_down(hosts), "023");
  EXPECT_EQ(hosts_down(hosts, {having_lost(0, 0b10), having_lost(2, 0b10), having_lost(3, 0b10)}), "1");
}

TEST(RunSnapshot, ADeadHostsWordTakesNoLiveOneDownThoughTheSidesTie) {
  const std::vector hosts{having_lost(0, 0b1110), having_lost(1, 0b1001), having_lost(2, 0b0001),
                          having_lost(3, 0b0011)};
  EXPECT_EQ(hosts_down(hosts, {hosts[3]}), "03");
}

TEST(RunSnapshot, AHostThatHasNotStartedTakesNoSide) {
  std::vector hosts{having_lost(0, 0b1100), having_lost(1, 0), having_lost(2, 0), having_lost(3, 0)};
  hosts[2].state = hosts[3].state = RunState::kReady;
  EXPECT_EQ(hosts_down(hosts), "23");
}

TEST(RunSnapshot, AWordFromBeforeTheFaultDecidesNothing) {
  const std::vector hosts{having_lost(0, 0), having_lost(1, 0b1101), having_lost(2, 0), having_lost(3, 0)};
  EXPECT_EQ(hosts_down(hosts, {hosts[0]}), "23");
}

TEST(RunSnapshot, TheFirstToNoticeADeathIsNotDown) {
  EXPECT_EQ(hosts_down({having_lost(0, 0), having_lost(1, 0), having_lost(2, 0b1), having_lost(3, 0)}), "");
  EXPECT_EQ(hosts_down({having_lost(0, 0b100), having_lost(1, 0), having_lost(2, 0b1), having_lost(3, 0)}),
            "2");
}

TEST(RunSnapshot, AHostThatIsDownCountsOnlyWhatItCouldTellThoseThatAreUp) {
  RunSnapshot snapshot{
      .run = "run",
      .header = std::make_shared<RunHeader>(RunHeader{.run = "run", .hosts = {"0", "1", "2"}}),
      .hosts = {having_lost(0, 0b110), having_lost(1, 0), having_lost(2, 0)},
      .told = {{.epochs_applied = 9}, {.epochs_applied = 4}, {.epochs_applied = 3}}};
  snapshot.hosts[0].facts.epochs_applied = 9;
  const auto own_epochs = [&](std::vector<Progress> others) {
    std::vector<Counts> counted;
    snapshot.summary({"run", std::move(others)}, &counted);
    return counted.at(0).epochs_applied;
  };
  EXPECT_EQ(own_epochs({}), 9U);
  EXPECT_EQ(own_epochs({having_lost(1, 0b1), having_lost(2, 0b1)}), 4U);
}

}  // namespace
}  // namespace skein
