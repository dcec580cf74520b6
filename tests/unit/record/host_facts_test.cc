#include "record/host_facts.hh"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace skein
