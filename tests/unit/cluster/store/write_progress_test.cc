#include "cluster/store/write_progress.hh"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/files.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

// `counts` takes what was read, and what was written.
void expect_only_writes_to_count(const MountFacts& mount, const std::string& file,
                                 const std::string& counts) {
  const ScratchFolder scratch;
  const std::filesystem::path root = scratch / "root";
  create_directories((root / file).parent_path());
  create_directories(root / "dev/disk/by-label");
  write_file(root / "dev/sdb1", "");
  std::filesystem::create_symlink("../../sdb1", root / "dev/disk/by-label/tank");
  const auto set = [&](int read, int written) {
    write_file(root / file, fmt::format(fmt::runtime(counts), read, written));
  };
  set(1, 1);
  WriteProgress progress(mount, root);
  progress.has_written();
  set(2, 1);
  EXPECT_FALSE(progress.has_written()) << mount.type;
  set(2, 2);
  EXPECT_TRUE(progress.has_written()) << mount.type;
}

TEST(WriteProgress, FollowsTheDeviceUnderAnyFileSystem) {
  const std::string counts = "5 0 {} 9 7 0 {} 9 0 9 9\n";
  expect_only_writes_to_count({.device = "8:17", .type = "ext4", .source = "/dev/root"},
                              "sys/dev/block/8:17/stat", counts);
  for (const MountFacts& mount : {MountFacts{.device = "0:40", .type = "btrfs", .source = "/dev/sdb1"},
                                  MountFacts{.device = "0:41", .type = "zfs", .source = "tank/home"}})
    expect_only_writes_to_count(mount, "sys/class/block/sdb1/stat", counts);
}

TEST(WriteProgress, FollowsWhatItsOwnNfsServerHasTaken) {
  expect_only_writes_to_count(
      {.device = "0:42", .type = "nfs4", .source = "files:/home"}, "proc/self/mountstats",
      "device files2:/ mounted on /mnt with fstype nfs4 statvers=1.1\n\tbytes:\t0 0 0 0 0 {0} 0 0\n"
      "device files:/home mounted on /home with fstype nfs4 statvers=1.1\n\tage:\t7\n"
      "\tbytes:\t{0} {0} 0 0 {0} {1} 0 0\n");
}

}  // namespace
}  // namespace skein
