#include "record/file_tail.hh"

#include <gtest/gtest.h>

#include <fstream>

#include "support/scratch_folder.hh"

namespace skein {
namespace {

class FileTailTest : public testing::Test {
 protected:
  static constexpr uint64_t kTurn = 1 << 20;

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
  void append(const std::string& name, const std::string& bytes) {
    write(name, written_[name].size(), bytes);
  }

  void turn() {
    const std::string block = tail_.catch_up(*watch_.look(), kTurn);
    if (block.empty()) return;
    EXPECT_TRUE(decoder_.decode(block, offset_, kKinds<FilePiece, FilePatch>, [&](const Record& record) {
      if (const auto* patch = std::get_if<FilePatch>(&record)) {
        mirrored_[patch->path].replace(patch->offset, patch->bytes.size(), patch->bytes);
        return;
      }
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
  std::filesystem::file_time_type modified_ = std::filesystem::file_time_type::clock::now();
  std::map<std::string, std::string> written_, mirrored_;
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

TEST_F(FileTailTest, ALongFileThatIsWrittenAnewIsNoMixture) {
  append("table", std::string(3 * kTurn, 'a'));
  for (int count = 0; count < 3; ++count) turn();
  write("table", 0, std::string(3 * kTurn, 'b'));
  turn();
  EXPECT_TRUE(written_["table"].starts_with(mirrored_["table"]));
}

}  // namespace
}  // namespace skein
