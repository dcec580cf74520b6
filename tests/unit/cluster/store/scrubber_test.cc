#include "cluster/store/scrubber.hh"

#include <gtest/gtest.h>

#include "base/files.hh"
#include "base/temporary_folder.hh"

namespace skein {
namespace {

struct SteppedScheduler final : Scheduler {
  Nanos now() override { return time; }
  void sleep(Nanos span) override { time += span; }
  void run_together(size_t count, const std::function<void(size_t)>& work) override {
    system_scheduler().run_together(count, work);
  }
  std::unique_ptr<Mutex> new_mutex() override { return system_scheduler().new_mutex(); }

  Nanos time{0};
};

// Each of two objects is two slices long.
class Scrubbing : public testing::Test {
 protected:
  static constexpr uint64_t kSlice = 1 << 20;

  Scrubbing() {
    for (const char* const run : {"1-old", "2-new"}) {
      const std::unique_ptr<ObjectWriter> writer = store.create({run, "part"});
      for (int block = 0; block < 8; ++block) writer->append(std::string(kSlice / 4, 'c'));
      writer->seal();
    }
  }

  void damage(const std::string& run, double place) const {
    const std::filesystem::path file = store.folder() / "runs" / run / "part";
    std::string bytes = read_file(file);
    bytes[static_cast<size_t>(static_cast<double>(bytes.size()) * place)] ^= 1;
    write_file(file, bytes);
  }

  // How many it takes to find further damage, or 0.
  int slices_to_find_damage() {
    const unsigned before = store.damage_count();
    for (int slices = 1; slices < 20; ++slices) {
      clock.sleep(Scrubber::kBetweenSlices);
      for (int call = 0; call < 3; ++call) scrubber.step(false);
      if (store.damage_count() > before) return slices;
    }
    return 0;
  }

  const TemporaryFolder folder{testing::TempDir()};
  Store store{folder.path() / "store"};
  SteppedScheduler clock;
  bool is_in_run = false;
  Scrubber scrubber{store, clock, kSlice, [this] { return is_in_run; }};
};

TEST_F(Scrubbing, GoesASliceAtATimeFromTheNewest) {
  damage("1-old", 0.95);
  EXPECT_EQ(slices_to_find_damage(), 4);
}

TEST_F(Scrubbing, ReadsNothingInARun) {
  damage("2-new", 0.05);
  is_in_run = true;
  scrubber.step(true);
  EXPECT_EQ(slices_to_find_damage(), 0);
  EXPECT_EQ(store.damage_count(), 0);
  is_in_run = false;
  EXPECT_EQ(slices_to_find_damage(), 1);
}

TEST_F(Scrubbing, BetweenPassesItReadsOneSliceWhenAsked) {
  ASSERT_EQ(slices_to_find_damage(), 0);
  damage("1-old", 0.95);
  scrubber.step(true);
  EXPECT_EQ(store.damage_count(), 0);
  EXPECT_EQ(slices_to_find_damage(), 0);
  clock.sleep(Scrubber::kBetweenPasses);
  EXPECT_EQ(slices_to_find_damage(), 4);
}

TEST_F(Scrubbing, DamageInOneSliceHasEverythingRead) {
  ASSERT_EQ(slices_to_find_damage(), 0);
  damage("1-old", 0.95);
  damage("2-new", 0.05);
  scrubber.step(true);
  EXPECT_EQ(store.damage_count(), 2);
}

TEST_F(Scrubbing, SoDoesDamageThatAnotherReaderHasFound) {
  ASSERT_EQ(slices_to_find_damage(), 0);
  damage("1-old", 0.95);
  damage("2-new", 0.95);
  ASSERT_FALSE(store.verify({"2-new", "part"}));
  EXPECT_EQ(slices_to_find_damage(), 1);
}

}  // namespace
}  // namespace skein
