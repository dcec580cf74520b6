#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/log_gap.hh"
#include "record/part_stream.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

using namespace std::string_literals;
using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

using Files = std::map<std::string, std::string>;

// Host 1 has died in the run.
class MirroredFiles : public testing::Test {
 protected:
  explicit MirroredFiles(uint32_t format = kPartFormat) : run_(2, {}, format), format_(format) {
    run_.hosts[0].end();
    sources_.with_files = HostGroup{};
  }

  std::filesystem::path part_of(const Files& files, const std::vector<Record>& more) {
    BlockEncoder encoder;
    encoder.add(PartStart{format_, HostId{1}});
    for (const auto& [path, bytes] : files) encoder.add(FilePiece{path, 0, bytes});
    for (const Record& record : more) encoder.add(record);
    std::filesystem::path path = run_.scratch / fmt::format("files-{}", ++parts_);
    write_file(path, encoder.seal());
    return path;
  }

  void on_disk(const Files& files, const std::vector<Record>& notes = {}) {
    sources_.parts.push_back({part_of(files, notes)});
    sources_.with_files = HostGroup{}.set(1);
    sources_.rescued_files[HostId{1}] = 0;
  }

  // `longer` has the lengths on the host of the files that it is behind with.
  void in_mirror(uint32_t ms, const Files& files, const std::map<std::string, uint64_t>& longer = {}) {
    std::vector<Record> states;
    for (const auto& [path, bytes] : files) {
      if (!longer.contains(path)) states.emplace_back(FileState{path, bytes.size(), FileState::Copy::kWhole});
    }
    for (const auto& [path, size] : longer)
      states.emplace_back(FileState{path, size, FileState::Copy::kBehind, mixed_.contains(path)});
    if (ms > 0) states.emplace_back(FilesLook{ms / 100, at_ms(ms), 0, is_remade_, follows_renames_});
    MirrorSource& mirror = sources_.mirrors.emplace_back(MirrorSource{.part = part_of(files, states)});
    PartStream().take(read_file(mirror.part), [&](const Record& record) { mirror.index.take(record); });
    mirror.index.finish();
  }

  Files merged() {
    std::ranges::copy(run_.sources().parts, std::back_inserter(sources_.parts));
    warnings_ = merge_result(sources_, run_.scratch / "out").warnings;
    return files_under(run_.scratch / "out/apps");
  }

  FakeRun run_;
  const uint32_t format_;
  ResultSources sources_;
  std::vector<std::string> warnings_;
  int parts_ = 0;
  // For the next mirrors.
  bool is_remade_ = false, follows_renames_ = true;
  std::set<std::string> mixed_;
};

TEST_F(MirroredFiles, WhatWasPrintedAfterADiskFailedFollowsAMarkIfTheMirrorStopsShortOfIt) {
  in_mirror(900, {{"a.out", "12"}, {"b.out", "1234"}});
  for (const char* const log : {"a.out", "b.out", "c.out"}) {
    run_.hosts[1].add(FilePiece{log, 4, "56"});
    run_.hosts[1].add(FilePiece{log, 6, "78"});
  }
  run_.hosts[1].seal();
  const std::string mark{kLogGapMark};
  EXPECT_EQ(merged(),
            (Files{{"a.out", "12" + mark + "5678"}, {"b.out", "12345678"}, {"c.out", mark + "5678"}}));
}

TEST_F(MirroredFiles, ADisksFolderIsLeftAsItIsAndTheMirrorsGoesBesideIt) {
  const Files disk{
      {"a/db", "new"}, {"b/status", "done"}, {"c/jobs", "J\0\0"s}, {"d/short", "1"}, {"e/log", "12"}};
  on_disk(disk);
  in_mirror(1000, {{"a/db", "new"},
                   {"a/db-journal", "old"},
                   {"b/status", "running"},
                   {"c/jobs", "J11"},
                   {"d/short", "12"},
                   {"e/log", "1"},
                   {"f/only", "x"}});
  Files expected{{"a+mirror/db", "new"},   {"a+mirror/db-journal", "old"}, {"b+mirror/status", "running"},
                 {"c+mirror/jobs", "J11"}, {"d+mirror/short", "12"},       {"f+mirror/only", "x"}};
  expected.insert(disk.begin(), disk.end());
  EXPECT_EQ(merged(), expected);
  EXPECT_THAT(run_.rows("mirrored.csv"), Contains("apps/a+mirror/db-journal,h1,beside,1000000000,whole,3,3"));
  EXPECT_THAT(warnings_, Contains(AllOf(HasSubstr("may lack its end"), HasSubstr("mirrored.csv"))));
}

TEST_F(MirroredFiles, ACopyBesideAFolderTakesNoOtherApplicationsName) {
  in_mirror(6000, {{"a/big", "12345"}});
  in_mirror(12000, {{"a/big", "12"}, {"a+mirror/own", "x"}}, {{"a/big", 5}});
  EXPECT_EQ(merged(), (Files{{"a/big", "12"}, {"a+mirror/own", "x"}, {"a+mirror2/big", "12345"}}));
}

TEST_F(MirroredFiles, OnlyALogIsLengthened) {
  on_disk({{"a.out", "1\0"s}, {"a.err", "123"}, {"a/own.out", "1"}, {"b.out", "other"}});
  in_mirror(1000,
            {{"a.out", "123"}, {"a.err", "12"}, {"a/own.out", "12"}, {"b.out", "123456"}, {"b.err", "1"}});
  EXPECT_EQ(merged(), (Files{{"a.out", "123"},
                             {"a.err", "123"},
                             {"a/own.out", "1"},
                             {"a+mirror/own.out", "12"},
                             {"b.out", "other"},
                             {"b.out+mirror", "123456"},
                             {"b.err", "1"}}));
  EXPECT_THAT(run_.rows("mirrored.csv"), Contains("apps/a.out,h1,lengthens,1000000000,whole,3,3"));
}

TEST_F(MirroredFiles, TheLatestMirrorStandsInAndNotTheLargest) {
  in_mirror(6000, {{"a.out", "1"}, {"a/state", std::string(1000, 'o')}, {"a/removed", "x"}});
  in_mirror(12000, {{"a.out", "12"}, {"a/state", "new"}});
  in_mirror(0, {{"a.out", "123"}, {"a/state", "an edition that broke off"}});
  EXPECT_EQ(merged(), (Files{{"a.out", "12"}, {"a/state", "new"}}));
  EXPECT_THAT(warnings_, Contains(AllOf(HasSubstr("what its mirrors had"), HasSubstr("12.0 s"))));
}

TEST_F(MirroredFiles, WhatTheLatestLacksIsNamedAndAnOlderOneThatHasItGoesBeside) {
  in_mirror(6000, {{"a/big", "12345"}});
  in_mirror(12000, {{"a/big", "12"}}, {{"a/big", 5}, {"a/=unsent", 9}});
  EXPECT_EQ(merged(), (Files{{"a/big", "12"}, {"a+mirror/big", "12345"}}));
  EXPECT_THAT(run_.rows("mirrored.csv"), ElementsAre("apps/a/=unsent,h1,stands_in,12000000000,behind,,9",
                                                     "apps/a/big,h1,stands_in,12000000000,behind,2,5",
                                                     "apps/a+mirror/big,h1,beside,6000000000,whole,5,5"));
  EXPECT_THAT(warnings_, Contains(AllOf(HasSubstr("apps/a/=unsent"), HasSubstr("apps/a/big"))));
}

TEST_F(MirroredFiles, AShorterVersionGoesBesideAHalfMadeMirrorButAMereBeginningDoesNot) {
  in_mirror(6000, {{"a/whole", "old"}, {"b/replaced", "old"}, {"c/as-long", "old!"}, {"d/grows", "12"}},
            {{"b/replaced", 9}, {"d/grows", 9}});
  Files files{{"a/whole", "1234"}, {"b/replaced", "1234"}, {"c/as-long", "1234"}, {"d/grows", "1234"}};
  in_mirror(12000, files, {{"a/whole", 9}, {"b/replaced", 9}, {"c/as-long", 9}, {"d/grows", 9}});
  files.insert({{"a+mirror/whole", "old"}, {"b+mirror/replaced", "old"}, {"c+mirror/as-long", "old!"}});
  EXPECT_EQ(merged(), files);
}

TEST_F(MirroredFiles, AMirrorThatIsMadeAgainStandsInOnlyWhereItHasCaughtUp) {
  in_mirror(
      6000,
      {{"a/same", "12345"}, {"b/replaced", "old"}, {"c/grows", "12"}, {"d/arrived", "old"}, {"e/db", "12"}});
  is_remade_ = true;
  mixed_ = {"e/db"};
  in_mirror(
      12000,
      {{"a/same", "12"}, {"b/replaced", "1234"}, {"c/grows", "1234"}, {"d/arrived", "new"}, {"e/db", "123"}},
      {{"a/same", 5}, {"b/replaced", 9}, {"c/grows", 9}, {"e/db", 9}});
  EXPECT_EQ(merged(), (Files{{"a/same", "12345"},
                             {"b/replaced", "old"},
                             {"b+mirror/replaced", "1234"},
                             {"c/grows", "1234"},
                             {"d/arrived", "new"},
                             {"e/db", "12"},
                             {"e+mirror-mixed/db", "123"}}));
  EXPECT_THAT(warnings_, Contains(HasSubstr("they date from 6.0 s")));
}

TEST_F(MirroredFiles, AFileOfNoOneInstantIsKeptApartWithItsDatabase) {
  mixed_ = {"a/deep/pages", "a/db-wal"};
  in_mirror(1000, {{"a/deep/pages", "12"}, {"a/db", "d"}, {"a/db-wal", "w"}, {"a/sound", "s"}},
            {{"a/deep/pages", 2}, {"a/db-wal", 1}});
  EXPECT_EQ(merged(), (Files{{"a+mirror-mixed/deep/pages", "12"},
                             {"a+mirror-mixed/db", "d"},
                             {"a+mirror-mixed/db-wal", "w"},
                             {"a/sound", "s"}}));
  EXPECT_THAT(run_.rows("mirrored.csv"),
              Contains("apps/a+mirror-mixed/deep/pages,h1,beside,1000000000,behind,2,2"));
}

TEST_F(MirroredFiles, AFileThatWasRenamedBeforeItsMirrorWasMadeAgainStaysWhole) {
  in_mirror(6000, {{"a/old", "12345"}, {"b/old", "12345"}, {"c/removed", "12345"}});
  is_remade_ = true;
  in_mirror(12000, {{"a/new", "12"}, {"b/new", ""}, {"c/other", "xy"}},
            {{"a/new", 5}, {"b/new", 5}, {"c/other", 5}});
  EXPECT_EQ(merged(), (Files{{"a/old", "12345"},
                             {"a+mirror/new", "12"},
                             {"b/new", ""},
                             {"b+mirror/old", "12345"},
                             {"c/other", "xy"}}));
}

TEST_F(MirroredFiles, ARecordingThatWasFinishedAndRenamedBeforeItsMirrorWasMadeAgainIsKept) {
  const std::string sound(3 << 20, 's'), begun(1 << 20, 's');
  in_mirror(6000,
            {{"header/old", sound}, {"cut/old", sound}, {"shifted/old", sound}, {"unfinished/old", sound}},
            {{"unfinished/old", sound.size() + 1}});
  is_remade_ = true;
  in_mirror(12000,
            {{"header/new", "RIFF" + begun},
             {"cut/new", begun},
             {"shifted/new", std::string(9000, 'h')},
             {"unfinished/new", begun}},
            {{"header/new", sound.size()},
             {"cut/new", sound.size() - 1},
             {"shifted/new", sound.size()},
             {"unfinished/new", sound.size()}});
  std::vector<std::string> whole;
  for (const auto& [path, bytes] : merged()) {
    if (bytes == sound) whole.push_back(path);
  }
  EXPECT_THAT(whole, ElementsAre("cut/old", "header/old", "shifted+mirror/old", "unfinished+mirror/old"));
}

TEST_F(MirroredFiles, AResultThatWasSavedWithoutSuchARecordingKeepsItsFiles) {
  const std::string sound(3 << 20, 's');
  follows_renames_ = false;
  in_mirror(6000, {{"a/old", sound}});
  is_remade_ = true;
  in_mirror(12000, {{"a/new", "RIFF"}}, {{"a/new", sound.size()}});
  EXPECT_EQ(merged(), (Files{{"a/new", "RIFF"}}));
}

TEST_F(MirroredFiles, OfTwoThatKeptGoingTheOneThatLacksLessStandsIn) {
  in_mirror(11900, {{"a/big", "12345"}});
  in_mirror(12000, {{"a/big", "12"}}, {{"a/big", 5}});
  EXPECT_EQ(merged(), (Files{{"a/big", "12345"}}));
}

class MirroredFilesOfFormat9 : public MirroredFiles {
 protected:
  MirroredFilesOfFormat9() : MirroredFiles(9) {}
};

TEST_F(MirroredFilesOfFormat9, TheEndOfALogInTheRecordsFollowsItsMirror) {
  run_.hosts[1].add(FilePiece{"a.out", 2, "34"});
  run_.hosts[1].add(FilePiece{"a.err", 2, "after a gap"});
  run_.hosts[1].seal();
  in_mirror(1000, {{"a.out", "12"}, {"a.err", "1"}});
  EXPECT_EQ(merged(), (Files{{"a.out", "1234"}, {"a.err", "1"}}));
}

class MirroredFilesOfFormat4 : public MirroredFiles {
 protected:
  MirroredFilesOfFormat4() : MirroredFiles(4) {}
};

TEST_F(MirroredFilesOfFormat4, GiveTheBytesThatTheyWereSavedWith) {
  const std::vector<Record> times{FileTime{"a/short", 1}, FileTime{"a/other", 1}};
  std::vector<Record> notes = times;
  notes.emplace_back(FileOutdated{"a/removed", 1});
  on_disk({{"a/short", "1"}, {"a/other", "new"}}, notes);
  sources_.outputs.push_back(
      part_of({{"a/short", "12"}, {"a/other", "old"}, {"a/only", "x"}, {"a/removed", "x"}}, times));
  EXPECT_EQ(merged(), (Files{{"a/short", "12"}, {"a/other", "new"}, {"a/only", "x"}}));
  EXPECT_THAT(warnings_, Contains(testing::EndsWith("what was left when it died, and may lack its end")));
  EXPECT_FALSE(std::filesystem::exists(run_.scratch / "out/mirrored.csv"));
}

}  // namespace
}  // namespace skein
