#include "dataplane/engine/lag_spell.hh"

#include <gtest/gtest.h>

namespace skein {
namespace {

using namespace std::chrono_literals;

// Two threads, which had been absent before, fall 10 ms behind and catch up. The second spends `spent`.
bool is_self_made(ThreadTimes spent, Nanos others_ran = 0ns, bool is_workers_turn = true) {
  const ThreadTimes earlier{.ran = 5s, .absent = 1s, .queued = 1s};
  LagSpell spell;
  spell.note(3s, true);
  spell.restart({{earlier, earlier}, 20s});
  spell.note(10ms, is_workers_turn);
  spell.note(2ms, true);
  const ThreadTimes later{earlier.ran + spent.ran, earlier.absent + spent.absent,
                          earlier.queued + spent.queued};
  return spell.is_self_made({{earlier, later}, 20s + spent.ran + others_ran});
}

TEST(LagSpell, IsSelfMadeUnlessAnAbsenceIsAboutAsLongAsTheLag) {
  EXPECT_TRUE(is_self_made({.ran = 50ms}));
  EXPECT_TRUE(is_self_made({.ran = 50ms, .absent = 2ms}));
  EXPECT_FALSE(is_self_made({.ran = 50ms, .absent = 9ms}));
}

TEST(LagSpell, OnlyTimeInTheQueueIsPutDownToTheHostsOtherThreads) {
  EXPECT_TRUE(is_self_made({.ran = 50ms, .absent = 9ms, .queued = 9ms}, 9ms));
  EXPECT_FALSE(is_self_made({.ran = 50ms, .absent = 9ms, .queued = 9ms}, 1ms));
  EXPECT_FALSE(is_self_made({.ran = 50ms, .absent = 9ms}, 9ms));
}

TEST(LagSpell, CatchingUpAfterAWaitForAPeerIsNotSelfMade) {
  EXPECT_FALSE(is_self_made({.ran = 50ms}, 0ns, false));
}

}  // namespace
}  // namespace skein
