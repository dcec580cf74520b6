#include "record/host_facts.hh"

#include <gtest/gtest.h>

#include "base/random.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Of notices that were each a second late, and due at 1, 5 and 10 s of a run of 10 s.
uint64_t notices_that_count(uint32_t format, std::optional<RunTime> stop = {}) {
  HostFacts facts;
  facts.absorb(PartStart{.format = format});
  facts.absorb(RunHeader{.duration = 10s});
  if (stop) facts.absorb(Stop{.time = *stop});
  for (const Nanos due : {1s, 5s, 10s}) facts.absorb(Notice{.due = RunTime{due}, .sent = RunTime{due + 1s}});
  return facts.notices_late;
}

TEST(HostFacts, ANoticeIsLateOnlyIfItWasDueWithinTheRun) {
  EXPECT_EQ(notices_that_count(kPartFormat), 2U);
  EXPECT_EQ(notices_that_count(kPartFormat, RunTime{3s}), 1U);
}

TEST(HostFacts, AStoredPartKeepsItsCountOfLateNotices) { EXPECT_EQ(notices_that_count(4, RunTime{3s}), 3U); }

TEST(HostFacts, KeepFewMovesOfALongRunButStillKnowWhereEachSatelliteIs) {
  HostFacts facts;
  std::vector<HostId> host_of(500), told(500);
  Random random{1};
  for (size_t step = 0; step < 3 * HostFacts::kManyMoves; ++step) {
    // The later moves leave the first satellites alone.
    const uint32_t first = step < 100 ? random.below(50) : 40 + random.below(450),
                   count = 1 + random.below(10);
    const auto to = static_cast<HostId>(random.below(8));
    std::fill_n(host_of.begin() + first, count, to);
    facts.absorb(Move{RunTime{Nanos{step}}, NodeId{first}, count, HostId{}, to});
  }
  EXPECT_LT(facts.moves.size(), HostFacts::kManyMoves);
  EXPECT_TRUE(std::ranges::is_sorted(facts.moves, {}, &Move::time));
  for (const Move& move : facts.moves) std::fill_n(told.begin() + index_of(move.first), move.count, move.to);
  EXPECT_EQ(told, host_of);
}

}  // namespace
}  // namespace skein
