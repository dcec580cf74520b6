#include "dataplane/access/accounts.hh"

#include <gtest/gtest.h>

#include "record/no_recorder.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(Accounts, ALatePacketIsPutDownToItsLongerWait) {
  using Counts = std::pair<uint64_t, uint64_t>;
  constexpr RunTime kDue{1s};
  const auto counts = [&](Nanos lag, Nanos unsent, Nanos untaken, RunTime stalled_until = {}) {
    NoRecorder recorder;
    Accounts accounts{HostId{}, recorder};
    const RealPacket packet{.entry = {.lag = lag}, .time = kDue};
    accounts.note_why_late(packet, stalled_until, kDue + unsent, kDue + unsent + untaken);
    return Counts{accounts.totals().real_late_at_endpoints, accounts.totals().real_late_in_bursts};
  };
  EXPECT_EQ(counts(0us, 200us, 800us), Counts(0, 0));
  EXPECT_EQ(counts(0us, 200us, 801us), Counts(1, 0));
  EXPECT_EQ(counts(900us, 200us, 0us), Counts(1, 0));
  EXPECT_EQ(counts(0us, 900us, 200us), Counts(0, 1));
  EXPECT_EQ(counts(0us, 900us, 200us, kDue + 800us), Counts(0, 0));
}

}  // namespace
}  // namespace skein
