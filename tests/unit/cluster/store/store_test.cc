#include "cluster/store/store.hh"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "base/files.hh"
#include "cluster/store/transfer.hh"
#include "support/wire_testing.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

const ObjectKey kPartKey{"run-1", "part"};

// Makes writes past `bytes` in any file fail, as on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t bytes) : handler_(std::signal(SIGXFSZ, SIG_IGN)) {
    ::getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{bytes, before_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  ~FileSizeLimit() {
    ::setrlimit(RLIMIT_FSIZE, &before_);
    std::signal(SIGXFSZ, handler_);
  }

 private:
  sighandler_t handler_;
  rlimit before_{};
};

class OneStore : public testing::Test {
 protected:
  fs::path file() const { return folder_ / "runs/run-1/part"; }
  fs::path open_file() const {
    return fs::directory_iterator { folder_ / "open" } -> path();
  }

  ScratchFolder folder_;
  Store store_{folder_.path()};
};

TEST_F(OneStore, KeepsObjectsOfAnySizeAndNeverChangesThem) {
  const std::string large(2 * kMaxBlock + 5, 'x');
  const ObjectInfo part = store_.put(kPartKey, large);
  const ObjectInfo empty = store_.put({"run-0", "empty"}, "");
  EXPECT_EQ(store_.put(kPartKey, large), part);
  EXPECT_THROW(store_.put(kPartKey, "other"), StoreError);

  Store again{folder_.path()};
  EXPECT_TRUE(again.open(kPartKey)->read_all() == large);
  EXPECT_EQ(again.open(empty.key)->read_all(), "");
  EXPECT_THAT(again.list(), ElementsAre(empty, part));
  EXPECT_THAT(again.list("run-1"), ElementsAre(part));
  EXPECT_TRUE(fs::is_empty(folder_ / "open"));
}

TEST_F(OneStore, NamesCannotLeaveItsFolder) {
  for (const char* name : {"", "..", "a/b", "/a", ".hidden"}) {
    EXPECT_THROW(store_.put({name, "part"}, "x"), StoreError);
    EXPECT_THROW(store_.put({"run", name}, "x"), StoreError);
    EXPECT_THAT(store_.list(name), IsEmpty());
  }
}

TEST_F(OneStore, OnlyAStreamOutlivesItsWriter) {
  store_.create({"run-1", "whole"})->append("abandoned");
  store_.stream({"run-1", "mirror"})->discard();
  auto writer = store_.stream(kPartKey);
  writer->append("begun");
  EXPECT_THAT(Store{folder_.path()}.list(), IsEmpty()) << "a living writer's stream was taken";
  writer.reset();

  ASSERT_EQ(store_.list().size(), 1);
  EXPECT_TRUE(store_.open(kPartKey)->info().torn);
  EXPECT_EQ(store_.open(kPartKey)->read_all(), "begun");
  EXPECT_TRUE(fs::is_empty(folder_ / "open"));
}

TEST_F(OneStore, AStreamCutAtAnyByteKeepsItsWholeAppends) {
  const auto writer = store_.stream(kPartKey);
  std::map<size_t, std::string> content_at{{fs::file_size(open_file()), ""}};
  std::string content;
  for (const char* piece : {"one", "two", "three"}) {
    writer->append(piece);
    content_at[fs::file_size(open_file())] = content += piece;
  }
  writer->seal();
  const std::string bytes = read_file(file());

  for (size_t size = 0; size <= bytes.size(); ++size) {
    fs::remove(file());
    // After a power cut, a file's length may cover bytes that never reached the disk.
    write_file(folder_ / "open/left",
               bytes.substr(0, size) + std::string(size < bytes.size() ? size % 2 * 50 : 0, '?'));
    store_.recover();
    ASSERT_TRUE(fs::is_empty(folder_ / "open"));
    ASSERT_EQ(store_.verify(kPartKey), size >= content_at.begin()->first) << size;
    if (size < content_at.begin()->first) continue;
    EXPECT_EQ(store_.open(kPartKey)->read_all(), std::prev(content_at.upper_bound(size))->second);
    EXPECT_EQ(store_.open(kPartKey)->info().torn, size < bytes.size());
  }
}

TEST_F(OneStore, OnlyMoreOfAStreamReplacesATornOne) {
  store_.stream(kPartKey)->append("ab");
  store_.stream(kPartKey)->append("a");
  EXPECT_EQ(store_.open(kPartKey)->read_all(), "ab");
  store_.put(kPartKey, "abc");
  store_.stream(kPartKey)->append("abc");
  EXPECT_FALSE(store_.open(kPartKey)->info().torn);
}

TEST_F(OneStore, NoMutatedFileIsServed) {
  const auto writer = store_.create(kPartKey);
  for (const char* piece : {"some", "short", "blocks"}) writer->append(piece);
  writer->seal();
  const std::string sound = read_file(file());
  std::mt19937_64 random{1};
  spdlog::set_level(spdlog::level::err);
  for (int round = 0; round < 2000; ++round) {
    const std::string bytes = mutated(sound, random);
    if (bytes == sound) continue;
    write_file(file(), bytes);
    ASSERT_THROW(store_.open(kPartKey)->read_all(), Damaged) << round;
    ASSERT_EQ(store_.find(kPartKey), std::nullopt);
  }
  EXPECT_THAT(store_.list_damaged(), ElementsAre(kPartKey));
  store_.put(kPartKey, "someshortblocks");
  EXPECT_THAT(store_.list_damaged(), IsEmpty());
}

TEST_F(OneStore, AFileUnderAnotherNameIsDamaged) {
  store_.put(kPartKey, "content");
  fs::copy(file(), folder_ / "runs/run-1/other");
  EXPECT_THROW(store_.open({"run-1", "other"}), Damaged);
}

TEST_F(OneStore, AFailedWriteIsNeverSealedAsWhole) {
  auto writer = store_.stream(kPartKey);
  writer->append("fits");
  {
    const FileSizeLimit limit{1000};
    EXPECT_THROW(writer->append(std::string(2000, 'x')), std::system_error);
    EXPECT_THROW(store_.put({"run-1", "large"}, std::string(2000, 'x')), std::system_error);
  }
  EXPECT_THROW(writer->append("a gap would precede this"), std::system_error);
  EXPECT_THROW(writer->seal(), std::system_error);
  writer.reset();
  ASSERT_EQ(store_.list().size(), 1);
  EXPECT_TRUE(store_.open(kPartKey)->info().torn);
  EXPECT_EQ(store_.open(kPartKey)->read_all(), "fits");
}

TEST_F(OneStore, ARemovedRunStaysRemoved) {
  store_.put(kPartKey, "content");
  auto late = store_.stream({"run-1", "late"});
  store_.remove("run-1");
  late.reset();
  EXPECT_THROW(store_.put(kPartKey, "content"), StoreError);
  EXPECT_FALSE(fs::exists(file()));
  EXPECT_TRUE(store_.is_removed("run-1"));
  ASSERT_EQ(store_.list().size(), 1);
  EXPECT_EQ(store_.list()[0].key.name, kTombstone);
}

TEST_F(OneStore, OnlyItsOwnerCanReadIt) {
  fs::permissions(folder_.path(), fs::perms::all);
  Store{folder_.path()}.put(kPartKey, "content");
  EXPECT_EQ(fs::status(folder_.path()).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(file()).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(OneStore, RemovingARunWritesNoByte) {
  store_.put(kPartKey, "content");
  const FileSizeLimit limit{0};
  store_.remove("run-1");
  EXPECT_FALSE(fs::exists(file()));
  EXPECT_TRUE(Store{folder_.path()}.is_removed("run-1"));
}

TEST_F(OneStore, ATombstoneThatIsNotMeantForEveryHostIsNotLeftWithoutItsRoll) {
  const FileSizeLimit limit{0};
  EXPECT_THROW(store_.remove("run-1", {"a"}, {"a", "b"}), std::system_error);
  EXPECT_FALSE(store_.is_removed("run-1"));
  store_.remove("run-1", {"a", "b"}, {"a", "b"});
  EXPECT_TRUE(store_.is_removed("run-1"));
}

TEST_F(OneStore, ARunsObjectsMakeRoomForItsTombstonesRoll) {
  store_.put(kPartKey, "content");
  store_.put({"run-1", "revision-0"}, "content");
  const FileSizeLimit limit{0};
  EXPECT_THROW(store_.remove("run-1", {"a"}, {"a", "b"}), std::system_error);
  EXPECT_TRUE(fs::is_empty(file().parent_path()));
}

TEST(StoreMessage, SurvivesMutation) {
  expect_survives_mutation(encode(StoreMessage{StoreMessage::Kind::kOffer, {kPartKey, 5, 6, true}}),
                           decode_store_message);
}

}  // namespace
}  // namespace skein
