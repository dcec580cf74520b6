#include "dataplane/engine/ledger.hh"

#include <gmock/gmock.h>

#include "support/kept_records.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(Ledger, NoEpochIsAppliedBeforeTheOneThatPrecedesIt) {
  KeptRecords records;
  Ledger ledger{2, records};
  Epoch epoch;
  epoch.slot = std::make_shared<Slot>();
  std::vector<Nanos> applied;
  // The host is behind at the first epoch, and then the clock skips.
  for (const Nanos now : {250ms, 100ms, 200ms, 300ms}) {
    for (const unsigned worker : {0U, 1U}) ledger.apply(worker, epoch, RunTime{now}, false, true);
    applied.push_back(records.epochs.at(applied.size()).applied.time_since_epoch());
    epoch.id = EpochId{index_of(epoch.id) + 1};
    epoch.start += 100ms;
  }
  EXPECT_THAT(applied, testing::ElementsAre(250ms, 250ms, 250ms, 300ms));
}

}  // namespace
}  // namespace skein
