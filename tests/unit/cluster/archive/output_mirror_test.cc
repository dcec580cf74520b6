#include "cluster/archive/output_mirror.hh"

#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "cluster/archive/archive.hh"
#include "record/file_tail.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;

// An application that rewrites, patches, lengthens, renames and removes its files at random.
TEST(OutputMirror, KeepsOnlyTheLatestVersionOfEachFile) {
  const ScratchFolder folder;
  const fs::path apps = folder / "apps";
  fs::create_directories(apps / "w");
  Store store{folder / "store"};
  store.put({"fake", kScenarioObject}, "");
  FolderWatch watch{apps};
  FileTail tail{HostId{0}, apps};
  OutputMirror mirror{store, "fake", HostId{0}, HostId{1}};

  std::mt19937_64 random(1);
  const auto noise = [&](size_t size) {
    std::string bytes(size, '\0');
    for (char& each : bytes) each = static_cast<char>(random());
    return bytes;
  };
  const auto any_file = [&] { return apps / "w" / std::to_string(random() % 4); };
  uint64_t sent = 0;
  const auto turn = [&] {
    const std::string block = tail.catch_up(*watch.look({}), 1 << 20);
    for (size_t at = 0; at < block.size(); at += 5000) mirror.append(block.substr(at, 5000));
    sent += block.size();
    return !block.empty();
  };
  write_file(apps / "w/database", noise(1'500'000));
  for (int step = 0; step < 200; ++step) {
    std::error_code missing;
    write_file(any_file(), noise(random() % 400'000));
    std::ofstream(any_file(), std::ios::app) << noise(1000);
    std::ofstream(apps / "w.out", std::ios::app) << step << '\n';
    std::fstream(apps / "w/database").seekp(static_cast<std::streamoff>(random() % 1'500'000)) << noise(9000);
    if (step % 3 == 0) fs::rename(any_file(), any_file(), missing);
    if (step % 7 == 0) fs::remove(any_file());
    turn();
  }
  for (int step = 0; step < 20; ++step) turn();
  mirror.seal();

  const ObjectInfo kept = store.find(mirror.key()).value_or(ObjectInfo{});
  EXPECT_GT(sent, 30 << 20);
  EXPECT_LT(kept.bytes, 8 << 20);
  EXPECT_EQ(store.list("fake").size(), 2);
  EXPECT_FALSE(store.has_unfinished("fake"));
  Archive archive{store};
  const TemporaryFolder parts(folder.path());
  merge_result(gather(archive, "fake", {.parts = {{kept.key.name, kept.bytes}}}, parts), folder / "out");
  EXPECT_TRUE(files_under(folder / "out/apps") == files_under(apps));
}

}  // namespace
}  // namespace skein
