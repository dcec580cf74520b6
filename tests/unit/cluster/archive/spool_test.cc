#include "cluster/archive/spool.hh"

#include <gtest/gtest.h>

#include "support/fake_run.hh"

namespace skein {
namespace {

// While the store's lock is held, a spool cannot open its stream, as on a frozen disk.
class SpoolTest : public testing::TestWithParam<Spool::WhenFull> {
 protected:
  ScratchFolder folder_;
  Store store_{folder_.path()};
};

TEST_P(SpoolTest, OneWithAStandInDoesNotWaitForAStalledDisk) {
  std::unique_ptr<DiskLock> frozen = open_disk(folder_.path())->lock("");
  store_.set_stalled(GetParam() == Spool::WhenFull::kWaitUnlessStalled);
  Spool spool(store_, {"run", "part-0"}, {GetParam(), 4});
  for (const char* const piece : {"kept", "dropped", "too"}) spool.append(piece);
  const uint64_t ticket = spool.sync_soon();
  store_.set_stalled(false);
  frozen.reset();
  EXPECT_THROW(spool.seal(false), std::runtime_error);
  EXPECT_TRUE(spool.is_refused());
  EXPECT_FALSE(spool.is_synced(ticket));
  EXPECT_EQ(store_.read(spool.key()), "kept");
}

INSTANTIATE_TEST_SUITE_P(, SpoolTest,
                         testing::Values(Spool::WhenFull::kWaitUnlessStalled, Spool::WhenFull::kGiveUp));

}  // namespace
}  // namespace skein
