#include "record/file_tail.hh"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "record/mirror_index.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

class FileTailTest : public testing::Test {
 protected:
  static constexpr uint64_t kTurn = 1 << 20, kSmallTurn = 8 << 10;

  // Each write has a time of its own, however coarse the file system's clock.
  void write(const std::string& name, size_t offset, const std::string& bytes) {
    const std::filesystem::path path = files_ / name;
    std::filesystem::create_directory(files_);
    std::ofstream(path, std::ios::app).close();
    std::fstream(path, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset)) << bytes;
    std::filesystem::last_write_time(path, modified_ += std::chrono::seconds{1});
    std::string& content = written_[name];
    content.resize(std::max(content.size(), offset + bytes.size()));
    content.replace(offset, bytes.size(), bytes);
  }
  // As a store to a mapped page does.
  void write_unseen(const std::string& name, size_t offset, const std::string& bytes) {
    const auto before = std::filesystem::last_write_time(files_ / name);
    write(name, offset, bytes);
    std::filesystem::last_write_time(files_ / name, before);
  }
  void append(const std::string& name, const std::string& bytes) {
    write(name, written_[name].size(), bytes);
  }

  void rename(const std::string& from, const std::string& to) {
    std::filesystem::rename(files_ / from, files_ / to);
    written_[to] = written_.extract(from).mapped();
  }

  void turn(uint64_t most = kTurn) { turn(*look(), most); }
  std::shared_ptr<const FolderLook> look() { return watch_.look(now_ += std::chrono::milliseconds{100}); }
  void turn(const FolderLook& look, uint64_t most = kTurn) {
    const std::string block = tail_.catch_up(look, most);
    if (block.empty()) return;
    EXPECT_TRUE(decoder_.decode(block, offset_, kAllKinds, [&](const Record& record) {
      index_.take(record);
      if (const auto* move = std::get_if<FileMove>(&record)) {
        std::swap(mirrored_[move->path], moving_[move->inode]);
        return;
      }
      if (const auto* patch = std::get_if<FilePatch>(&record)) {
        mirrored_[patch->path].replace(patch->offset, patch->bytes.size(), patch->bytes);
        return;
      }
      if (!std::holds_alternative<FilePiece>(record)) return;
      const auto& piece = std::get<FilePiece>(record);
      if (piece.offset == 0) mirrored_[piece.path].clear();
      mirrored_[piece.path] += piece.bytes;
    }));
    offset_ += block.size();
  }
  bool is_mirrored(const std::string& name) { return mirrored_[name] == written_[name]; }

  ScratchFolder folder_;
  const std::filesystem::path files_ = folder_.path() / "files";
  FolderWatch watch_{files_};
  FileTail tail_{HostId{0}, files_};
  BlockDecoder decoder_;
  uint64_t offset_ = 0;
  RunTime now_{};
  MirrorIndex index_;
  std::filesystem::file_time_type modified_ = std::filesystem::file_time_type::clock::now();
  std::map<std::string, std::string> written_, mirrored_;
  std::map<uint64_t, std::string> moving_;
};

TEST_F(FileTailTest, AFileThatGrowsAndChangesInItsMiddleIsSentAgain) {
  append("table", std::string(10'000, '.'));
  for (int count = 0; count < 5; ++count) {
    write("table", 5006, std::to_string(count));
    append("table", "row\n");
    turn();
    EXPECT_TRUE(is_mirrored("table")) << count;
  }
}

TEST_F(FileTailTest, AFileThatKeepsChangingStarvesNoOtherAndStaysWhole) {
  append("state", std::string(kTurn, '.'));
  turn();
  append("video", std::string(3 * kTurn, 'v'));
  int turns_with_log = 0, turns_with_state = 0;
  for (int count = 0; count < 60; ++count) {
    write("state", 5006, std::to_string(count));
    append("log", "line\n");
    turn();
    turns_with_log += is_mirrored("log") ? 1 : 0;
    turns_with_state += is_mirrored("state") ? 1 : 0;
    EXPECT_EQ(mirrored_["state"].size(), kTurn);
  }
  EXPECT_GE(turns_with_log, 50);
  EXPECT_GE(turns_with_state, 2);
  EXPECT_TRUE(is_mirrored("video"));
}

TEST_F(FileTailTest, ALongFileWhoseHeaderAndTrailerKeepChangingIsFollowed) {
  append("sound", std::string(5 * kTurn + 17, '.'));
  for (int count = 0; count < 20; ++count) {
    write("sound", 4, std::to_string(count));
    write("sound", written_["sound"].size() - 1, "more]");
    turn();
    EXPECT_EQ(is_mirrored("sound"), count >= 5) << count;
  }
}

TEST_F(FileTailTest, AChangeInTheMiddleOfALongFileIsFound) {
  append("table", std::string(5 * kTurn, '.'));
  for (int count = 0; count < 20; ++count) turn();
  write("table", 3 * kTurn - 2, "changed");
  for (int count = 0; count < 6; ++count) turn();
  EXPECT_TRUE(is_mirrored("table"));
}

TEST_F(FileTailTest, AChangeThatGrowthDoesNotExplainIsFoundAtOnce) {
  append("table", std::string(12 * kTurn, '.'));
  for (int count = 0; count < 20; ++count) turn();
  write("table", 7 * kTurn + 5, "changed");
  turn();
  EXPECT_TRUE(is_mirrored("table"));
}

TEST_F(FileTailTest, EachOfManyLongFilesThatGrowIsCompared) {
  const auto name = [](size_t file) { return std::to_string(file); };
  constexpr size_t kFiles = 12;
  for (size_t file = 1; file <= kFiles; ++file) append(name(file), std::string(kTurn + 1, '.'));
  for (int count = 0; count < 60; ++count) {
    if (count == 20) write(name(kFiles), kTurn / 3, "changed");
    for (size_t file = 1; file <= kFiles; ++file) append(name(file), std::string(file, 'n'));
    turn();
  }
  EXPECT_TRUE(is_mirrored(name(kFiles)));
}

TEST_F(FileTailTest, AFileThatChangesUnseenBetweenItsPiecesIsCalledMixedUntilItRests) {
  for (const uint64_t piece : {kSmallTurn, kTurn}) {
    const std::string name = std::to_string(piece);
    append(name, std::string(2 * piece, '.'));
    turn(piece);
    for (const uint64_t offset : {piece - 1, piece + 1}) write_unseen(name, offset, "n");
    turn(piece);
    ASSERT_FALSE(is_mirrored(name));
    EXPECT_EQ(index_.files().at(name).copy, FileState::Copy::kBehind);
    EXPECT_TRUE(index_.files().at(name).is_mixed);
    turn();
    EXPECT_TRUE(is_mirrored(name));
    EXPECT_FALSE(index_.files().at(name).is_mixed);
  }
}

TEST_F(FileTailTest, AFolderThatGoesWithItsDiskStaysInTheMirror) {
  append("answer", "42");
  turn();
  std::filesystem::rename(files_, folder_.path() / "unmounted");
  for (int count = 0; count < 20; ++count) turn();
  ASSERT_TRUE(index_.files().contains("answer"));
  EXPECT_EQ(index_.files().at("answer").bytes, 2);
}

TEST_F(FileTailTest, FilesThatChangeInPlaceAreSentAsOfOneInstant) {
  std::filesystem::create_directories(files_ / "w");
  for (const char* const name : {"w/rows", "w/index"}) append(name, std::string(3 * kTurn, '.'));
  for (int count = 0; count < 20; ++count) turn();
  for (int count = 0; count < 5; ++count) {
    for (const char* const name : {"w/rows", "w/index"}) {
      for (uint64_t at = 0; at < 3 * kTurn; at += 100'000) write(name, at, std::to_string(count));
    }
    turn();
    EXPECT_TRUE(is_mirrored("w/rows") && is_mirrored("w/index")) << count;
  }
}

TEST_F(FileTailTest, AJournalWaitsForItsDatabase) {
  append("db", std::string(2 * kTurn, '.'));
  append("db-wal", "first");
  for (int count = 0; count < 5; ++count) turn();
  const auto before = written_;
  write("db", 0, std::string(kTurn / 2, 'n'));
  write("db-wal", 0, "second");
  append("log", "line\n");
  for (int count = 0; count < 40; ++count) {
    turn(kSmallTurn);
    const auto& instant = is_mirrored("db") ? written_ : before;
    EXPECT_TRUE(mirrored_["db"] == instant.at("db") && mirrored_["db-wal"] == instant.at("db-wal")) << count;
  }
  EXPECT_TRUE(is_mirrored("db"));
}

TEST_F(FileTailTest, ALongFileThatIsWrittenAnewIsNoMixture) {
  append("table", std::string(3 * kTurn, 'a'));
  for (int count = 0; count < 3; ++count) turn();
  write("table", 0, std::string(3 * kTurn, 'b'));
  turn();
  EXPECT_TRUE(written_["table"].starts_with(mirrored_["table"]));
}

TEST_F(FileTailTest, ARewrittenFileThatIsLargerThanATurnIsSentWhole) {
  append("state", std::string(kTurn, 'a'));
  turn();
  write("state", 0, std::string(kTurn, 'b'));
  turn(kSmallTurn);
  EXPECT_TRUE(is_mirrored("state"));
}

TEST_F(FileTailTest, ARewrittenFileAndALogShareSmallTurns) {
  append("state", std::string(kTurn, '.'));
  turn();
  int turns_with_log = 0, turns_with_state = 0;
  for (int count = 0; count < 60; ++count) {
    write("state", 5006, std::to_string(count));
    append("log", "line\n");
    turn(kSmallTurn);
    turns_with_log += is_mirrored("log") ? 1 : 0;
    turns_with_state += is_mirrored("state") ? 1 : 0;
    EXPECT_EQ(mirrored_["state"].size(), kTurn);
  }
  EXPECT_GE(turns_with_log, 50);
  EXPECT_GE(turns_with_state, 2);
}

TEST_F(FileTailTest, ALogThatIsRotatedAfterTheLookKeepsItsCopy) {
  append("log", std::string(5 * kTurn, 'a'));
  for (int count = 0; count < 5; ++count) turn();
  append("log", "last line\n");
  const auto earlier = look();
  rename("log", "log.1");
  append("log", "first line\n");
  turn(*earlier);
  turn();
  EXPECT_TRUE(is_mirrored("log.1"));
  EXPECT_TRUE(is_mirrored("log"));
}

TEST_F(FileTailTest, ACheckpointThatIsRenamedOnItsWayTakesItsLastWholeVersionAlong) {
  append("latest", std::string(6 * kTurn, '1'));
  for (int count = 0; count < 8; ++count) turn();
  append("draft", std::string(7 * kTurn, '2'));
  rename("draft", "latest");
  turn();
  rename("latest", "best");
  turn();
  MirrorIndex if_lost = index_;
  if_lost.finish();
  ASSERT_EQ(if_lost.files().size(), 1);
  EXPECT_EQ(if_lost.files().at("best").bytes, 6 * kTurn);
  EXPECT_TRUE(is_lacking(if_lost.files().at("best")));

  for (int count = 0; count < 8; ++count) turn();
  EXPECT_TRUE(is_mirrored("best"));
  EXPECT_EQ(index_.files().size(), 1);
  EXPECT_EQ(index_.aside_weight(), 0);
}

TEST_F(FileTailTest, AFileThatIsRenamedAgainAfterTheLookKeepsItsCopy) {
  append("call.0", std::string(3 * kTurn, 'c'));
  for (int count = 0; count < 5; ++count) turn();
  rename("call.0", "call.1");
  const std::shared_ptr<const FolderLook> seen = look();
  rename("call.1", "call.2");
  turn(*seen);
  turn(kSmallTurn);
  EXPECT_TRUE(is_mirrored("call.2"));
}

TEST_F(FileTailTest, AFileThatGrowsAndIsRenamedTwiceInATurnKeepsItsCopy) {
  append("call.part", std::string(3 * kTurn, 'c'));
  for (int count = 0; count < 5; ++count) turn();
  append("call.part", "trailer");
  rename("call.part", "call.done");
  const std::shared_ptr<const FolderLook> seen = look();
  rename("call.done", "call.kept");
  turn(*seen);
  turn(kSmallTurn);
  EXPECT_TRUE(is_mirrored("call.kept"));
}

TEST_F(FileTailTest, ANewFileWithTheInodeOfARemovedOneDoesNotGetItsCopy) {
  append("old", std::string(3 * kTurn, 'o'));
  for (int count = 0; count < 5; ++count) turn();
  FolderLook seen = *look();
  const FileVersion old = seen.files.extract("old").mapped();
  seen.files["new"] = {old.inode, old.size + 1, old.modified + 1, old.created + 1};
  turn(seen);
  EXPECT_EQ(mirrored_["new"], "");
}

TEST_F(FileTailTest, ADatabaseThatIsRenamedAfterTheLookKeepsItsCopy) {
  append("db", std::string(3 * kTurn, 'd'));
  append("db-wal", "commit");
  for (int count = 0; count < 5; ++count) turn();
  for (const std::string name : {"db.1", "db.2"}) {
    append("db-wal", "commit");
    const std::shared_ptr<const FolderLook> seen = look();
    rename("db", name);
    if (name == "db.2") append("db", "new");
    turn(*seen);
    turn(kSmallTurn);
    ASSERT_TRUE(is_mirrored(name)) << name;
    rename(name, "db");
    for (int count = 0; count < 5; ++count) turn();
  }
}

// The renames are about one walk of the folder apart.
TEST_F(FileTailTest, ALongFileThatIsRenamedTwiceDuringALookIsInIt) {
  constexpr int kRounds = 50;
  const auto call = [&](int number) { return files_ / ("call." + std::to_string(number)); };
  for (int count = 0; count < 500; ++count) append("frame" + std::to_string(count), "x");
  append("call.0", std::string(2 * kTurn, 'c'));
  for (int round = 0; round < kRounds; ++round) {
    const auto start = std::chrono::steady_clock::now();
    const size_t files = look()->files.size();
    const auto walk = std::chrono::steady_clock::now() - start;
    const std::jthread application([&] {
      std::this_thread::sleep_for(walk * round / kRounds);
      std::filesystem::rename(call(2 * round), call(2 * round + 1));
      std::this_thread::sleep_for(walk);
      std::filesystem::rename(call(2 * round + 1), call(2 * round + 2));
    });
    ASSERT_GE(look()->files.size(), files) << round;
  }
}

// The file, its folder, or the file with a new one in its place. Removals make every look a double one.
TEST_F(FileTailTest, WhatIsRenamedDuringALookIsInItUnderSomeName) {
  namespace fs = std::filesystem;
  constexpr int kRounds = 90;
  fs::create_directories(files_ / "0");
  for (int count = 0; count < 300; ++count) append("0/frame" + std::to_string(count), "x");
  append("0/call", "sound");
  fs::path folder = files_ / "0", name = "call";
  const uint64_t inode = look()->files.at("0/call").inode;
  for (int round = 1; round <= kRounds; ++round) {
    if (round % 2 == 0) fs::remove(folder / ("frame" + std::to_string(round)));
    const std::jthread application([&] {
      std::this_thread::sleep_for(std::chrono::microseconds{round * 30});
      const std::string next = std::to_string(round);
      if (round % 3 == 0) return fs::rename(std::exchange(folder, files_ / next), files_ / next);
      const fs::path old = folder / std::exchange(name, next);
      fs::rename(old, folder / name);
      if (round % 3 == 1) std::ofstream(old) << "new";
    });
    ASSERT_TRUE(std::ranges::any_of(look()->files, [&](const auto& file) {
      return file.second.inode == inode;
    })) << round;
  }
}

// Each takes the next one's name. The removal makes the look a double one.
TEST_F(FileTailTest, FilesThatAreRotatedDuringALookAreAllInIt) {
  constexpr int kRounds = 200, kRotated = 3;
  const auto call = [&](int number) { return files_ / ("call." + std::to_string(number)); };
  for (int count = 0; count < 2 * kRounds; ++count) append("frame" + std::to_string(count), "x");
  for (int count = 0; count < kRotated; ++count) append(call(count).filename(), "sound");
  look();
  for (int round = 0; round < kRounds; ++round) {
    std::filesystem::remove(files_ / ("frame" + std::to_string(round)));
    const std::jthread application([&] {
      std::this_thread::sleep_for(std::chrono::microseconds{round * 15});
      for (int at = round + kRotated; at > round; --at) std::filesystem::rename(call(at - 1), call(at));
    });
    const std::shared_ptr<const FolderLook> seen = look();
    std::set<uint64_t> inodes;
    for (const auto& [path, version] : seen->files) {
      if (path.starts_with("call")) inodes.insert(version.inode);
    }
    ASSERT_EQ(inodes.size(), kRotated) << round;
  }
}

TEST_F(FileTailTest, AFileThatIsReplacedAfterEveryLookIsSentAtItsOwnLength) {
  append("state", "0");
  for (size_t count = 1; count < 6; ++count) {
    // A second name keeps each inode from being used again.
    std::filesystem::create_hard_link(files_ / "state", folder_.path() / std::to_string(count));
    const auto earlier = look();
    append("next", std::string(100 * count, 'n'));
    rename("next", "state");
    turn(*earlier);
    if (count % 2 == 1) {
      EXPECT_TRUE(is_mirrored("state")) << count;
    }
  }
}

TEST_F(FileTailTest, AChangeThatLeavesTheTimeAsItWasIsFound) {
  append("counter", "0");
  append("table", std::string(2 * kTurn, '.'));
  for (int count = 0; count < 3; ++count) turn();
  write_unseen("table", kTurn + 5, "changed");
  for (int count = 1; count < 10; ++count) {
    write_unseen("counter", 0, std::to_string(count));
    turn();
    EXPECT_TRUE(is_mirrored("counter")) << count;
  }
  EXPECT_TRUE(is_mirrored("table"));
  write_unseen("table", kTurn + 5, "again");
  for (int count = 0; count < 3; ++count) turn();
  EXPECT_TRUE(is_mirrored("table"));
}

TEST_F(FileTailTest, ALongFileThatChangesUnseenIsNeverCalledWholeAgain) {
  append("table", std::string(8 * kTurn, '.'));
  for (int count = 0; count < 10; ++count) turn();
  write_unseen("table", 4 * kTurn, "first");
  for (int count = 0; count < 40; ++count) turn();
  ASSERT_TRUE(is_mirrored("table"));
  for (const uint64_t offset : {2 * kTurn, 6 * kTurn}) write_unseen("table", offset, "second");
  turn();
  ASSERT_FALSE(is_mirrored("table"));
  EXPECT_EQ(index_.files().at("table").copy, FileState::Copy::kUnchecked);
}

TEST_F(FileTailTest, ALongFileIsNotCalledWholeBeforeItsFirstUnseenChangeIsFound) {
  append("table", std::string(8 * kTurn, '.'));
  for (int count = 0; count < 20; ++count) turn();
  write_unseen("table", 7 * kTurn, "first");
  turn();
  ASSERT_FALSE(is_mirrored("table"));
  EXPECT_EQ(index_.files().at("table").copy, FileState::Copy::kUnchecked);
}

TEST_F(FileTailTest, AFileThatIsRewrittenAfterTheLookIsNoMixture) {
  append("state", std::string(2 * kTurn, 'a'));
  turn();
  const auto earlier = look();
  write("state", 0, std::string(2 * kTurn, 'b'));
  turn(*earlier);
  EXPECT_TRUE(written_["state"].starts_with(mirrored_["state"]));
}

TEST_F(FileTailTest, AMirrorKnowsWhatItLacks) {
  append("short", std::string(kTurn, '.'));
  append("log.out", std::string(2 * kTurn, '.'));
  append("long", std::string(3 * kTurn, '.'));
  turn(kTurn / 2);
  for (const auto& [name, content] : written_) {
    EXPECT_EQ(index_.files().at(name).copy, FileState::Copy::kBehind);
    EXPECT_EQ(index_.files().at(name).host_bytes, content.size());
  }
  for (int count = 0; count < 30; ++count) turn();
  for (const auto& [name, file] : index_.files()) {
    EXPECT_TRUE(is_mirrored(name)) << name;
    EXPECT_EQ(file.copy, name == "long" ? FileState::Copy::kUnchecked : FileState::Copy::kWhole) << name;
  }
  EXPECT_LT(now_ - index_.look().time, std::chrono::seconds{1});
}

TEST_F(FileTailTest, FilesThatATurnCannotEvenNameAreCounted) {
  for (int count = 0; count < 100; ++count) append("file" + std::to_string(count), "text");
  turn(100);
  EXPECT_GT(index_.look().untold, 0);
  EXPECT_EQ(index_.files().size() + index_.look().untold, 100);
}

}  // namespace
}  // namespace skein
