#include "cluster/store/scrubber.hh"

#include <gtest/gtest.h>

#include <map>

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

// Rot changes none of a file's times.
class QuietDisk final : public Disk {
 public:
  QuietDisk(const std::filesystem::path& folder, const std::map<std::string, Nanos>& changes)
      : disk_(open_disk(folder)), changes_(changes) {
    make_private_folder(folder);
  }

  FileTimes times_of(const std::string& path) override {
    return {.changed = changes_.contains(path) ? changes_.at(path) : Nanos{0}};
  }
  std::string describe(const std::string& path) const override { return disk_->describe(path); }
  std::unique_ptr<DiskFile> open(const std::string& path) override { return disk_->open(path); }
  std::unique_ptr<DiskFile> create_locked(const std::string& prefix) override {
    return disk_->create_locked(prefix);
  }
  std::unique_ptr<DiskFile> take_over(const std::string& path) override { return disk_->take_over(path); }
  void touch(const std::string& path) override { disk_->touch(path); }
  uint64_t room() override { return disk_->room(); }
  bool exists(const std::string& path) override { return disk_->exists(path); }
  std::vector<std::string> names_in(const std::string& folder) override { return disk_->names_in(folder); }
  void make_folder(const std::string& folder) override { disk_->make_folder(folder); }
  void rename(const std::string& from, const std::string& to) override { disk_->rename(from, to); }
  void remove(const std::string& path) override { disk_->remove(path); }
  void sync_folder(const std::string& folder) override { disk_->sync_folder(folder); }
  std::unique_ptr<DiskLock> lock(const std::string& folder) override { return disk_->lock(folder); }

 private:
  const std::unique_ptr<Disk> disk_;
  const std::map<std::string, Nanos>& changes_;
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

  // How many slow ones it takes to find further damage, or 0.
  int slices_to_find_damage() {
    const unsigned before = store.damage_count();
    for (int slices = 1; slices < 20; ++slices) {
      clock.sleep(Scrubber::kBetweenSlices);
      for (int call = 0; call < 3; ++call) scrubber.step();
      if (store.damage_count() > before) return slices;
    }
    return 0;
  }

  // No time passes.
  int slices_to_read_the_unread() {
    int slices = 0;
    for (scrubber.find_unread(); scrubber.has_unread() && slices < 20; ++slices) scrubber.step();
    return slices;
  }

  const TemporaryFolder folder{testing::TempDir()};
  std::map<std::string, Nanos> changes;
  Store store{std::make_unique<QuietDisk>(folder.path() / "store", changes)};
  SteppedScheduler clock;
  bool is_in_run = false;
  Scrubber scrubber{store, clock, kSlice, [this] { return is_in_run; }};
};

TEST_F(Scrubbing, AfterAStartItReadsEverythingOnceFromTheNewest) {
  store.set_sound_files({});
  damage("1-old", 0.95);
  EXPECT_EQ(slices_to_read_the_unread(), 4);
  EXPECT_EQ(store.damage_count(), 1);
  EXPECT_EQ(slices_to_read_the_unread(), 0);
}

TEST_F(Scrubbing, ReadsNothingInARunAndThenGoesOnWhereItStopped) {
  store.set_sound_files({});
  damage("2-new", 0.95);
  scrubber.step();
  is_in_run = true;
  EXPECT_EQ(slices_to_find_damage(), 0);
  is_in_run = false;
  scrubber.step();
  EXPECT_EQ(store.damage_count(), 1);
}

TEST_F(Scrubbing, WhatItHasWrittenIsUnreadOnlyOnceItChanges) {
  EXPECT_TRUE(store.list_unread().empty());
  changes["runs/1-old/part"] = Nanos{1};
  EXPECT_EQ(store.list_unread(), (std::vector<ObjectKey>{{"1-old", "part"}}));
  EXPECT_GT(slices_to_read_the_unread(), 0);
  EXPECT_TRUE(store.list_unread().empty());
}

TEST_F(Scrubbing, AFileThatChangesWhileItIsReadStaysUnread) {
  changes["runs/1-old/part"] = Nanos{1};
  scrubber.step();
  changes["runs/1-old/part"] = Nanos{2};
  while (scrubber.has_unread()) scrubber.step();
  EXPECT_EQ(store.list_unread().size(), 1);
}

TEST_F(Scrubbing, OnceADayItLooksForRotASliceAtATime) {
  ASSERT_EQ(slices_to_find_damage(), 0);
  damage("1-old", 0.95);
  EXPECT_EQ(slices_to_find_damage(), 0);
  clock.sleep(Scrubber::kBetweenPasses);
  is_in_run = true;
  EXPECT_EQ(slices_to_find_damage(), 0);
  is_in_run = false;
  EXPECT_EQ(slices_to_find_damage(), 4);
}

TEST_F(Scrubbing, DamageInOneObjectHasEverythingRead) {
  ASSERT_EQ(slices_to_find_damage(), 0);
  damage("1-old", 0.95);
  damage("2-new", 0.05);
  changes["runs/2-new/part"] = Nanos{1};
  slices_to_read_the_unread();
  EXPECT_EQ(store.damage_count(), 2);
}

TEST_F(Scrubbing, HoldsNoFileOpenBetweenSlices) {
  store.set_sound_files({});
  scrubber.step();
  ASSERT_TRUE(scrubber.has_unread());
  std::error_code closed;
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd"))
    EXPECT_NE(std::filesystem::read_symlink(descriptor, closed).filename(), "part");
  store.remove("2-new");
  EXPECT_GT(slices_to_read_the_unread(), 0);
  EXPECT_EQ(store.damage_count(), 0);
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
