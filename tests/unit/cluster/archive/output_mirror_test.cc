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

// The host is lost while its mirror is being sent a checkpoint.
class MirroredCheckpoint : public testing::TestWithParam<bool> {
 protected:
  MirroredCheckpoint() {
    fs::create_directories(apps_ / "w");
    store_.put({"fake", kScenarioObject}, "");
  }

  // In place, or by way of a draft that a look sees.
  void write_version() {
    std::string& bytes = versions_.emplace_back(4'500'000 + versions_.size(), '\0');
    for (char& each : bytes) each = static_cast<char>(random_());
    const bool has_draft = GetParam();
    std::ofstream(apps_ / (has_draft ? "w/draft" : "w/state")) << bytes;
    if (!has_draft) return;
    turn();
    fs::rename(apps_ / "w/draft", apps_ / "w/state");
  }

  void turn() { mirror_.append(tail_.catch_up(*watch_.look({}), 1 << 20)); }

  // Its number, or how many there are if it is none of them.
  size_t mirrored_version() {
    mirror_.seal();
    const ObjectInfo kept = store_.find(mirror_.key()).value_or(ObjectInfo{});
    Archive archive{store_};
    const TemporaryFolder parts(folder_.path());
    merge_result(gather(archive, "fake", {.parts = {{kept.key.name, kept.bytes}}}, parts), folder_ / "out");
    const auto files = files_under(folder_ / "out/apps");
    EXPECT_EQ(files.size(), 1);
    EXPECT_NE(read_file(folder_ / "out/mirrored.csv").find(",behind,"), std::string::npos);
    return static_cast<size_t>(std::ranges::find(versions_, files.at("w/state")) - versions_.begin());
  }

  const ScratchFolder folder_;
  const fs::path apps_ = folder_ / "apps";
  Store store_{folder_ / "store"};
  FolderWatch watch_{apps_};
  FileTail tail_{HostId{0}, apps_};
  OutputMirror mirror_{store_, "fake", HostId{0}, HostId{1}};
  std::mt19937_64 random_{1};
  std::vector<std::string> versions_;
};

TEST_P(MirroredCheckpoint, StaysWholeUntilTheNextHasArrived) {
  write_version();
  for (int count = 0; count < 10; ++count) turn();
  write_version();
  turn();
  EXPECT_EQ(mirrored_version(), 0);
}

TEST_P(MirroredCheckpoint, StaysWholeThoughAllThatADraftHadSoFarWasSent) {
  write_version();
  for (int count = 0; count < 10; ++count) turn();
  std::ofstream(apps_ / "w/draft") << std::string(1'500'000, 'a');
  for (int count = 0; count < 3; ++count) turn();
  std::ofstream(apps_ / "w/draft", std::ios::app) << std::string(3'000'000, 'b');
  fs::rename(apps_ / "w/draft", apps_ / "w/state");
  turn();
  EXPECT_EQ(mirrored_version(), 0);
}

TEST_P(MirroredCheckpoint, IsWholeAndRecentThoughEachIsReplacedBeforeItCanBeSent) {
  for (int count = 0; count < 20; ++count) {
    write_version();
    turn();
  }
  const size_t version = mirrored_version();
  EXPECT_GE(version, 8);
  EXPECT_LT(version, 20);
}

INSTANTIATE_TEST_SUITE_P(, MirroredCheckpoint, testing::Bool());

}  // namespace
}  // namespace skein
