#include "cluster/archive/archive.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/archive/revisions.hh"
#include "cluster/archive/spool.hh"
#include "results/merge/part.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> names_in(const Revision& revision) {
  std::vector<std::string> names;
  for (const PartPrefix& part : revision.parts) names.push_back(part.name);
  return names;
}

class ArchiveTest : public testing::Test {
 protected:
  ArchiveTest() {
    store_.put({"fake", kScenarioObject}, encode_bundle({{"scenario.toml", "name = 'a run'"}}));
  }

  void keep(const std::string& name, size_t host, bool torn) {
    Spool spool(store_, {"fake", name});
    spool.append(run_.hosts[host].bytes);
    spool.seal(torn);
  }
  StoredRun settle() { return archive_.settle("fake", false).runs.at(0); }

  ScratchFolder folder_;
  Store store_{folder_.path()};
  Archive archive_{store_};
  FakeRun run_{2};
};

TEST_F(ArchiveTest, ALatePartAddsARevisionAndChangesNoneThatWasSaved) {
  keep(mirror_name(HostId{1}, HostId{0}), 1, true);
  run_.hosts[0].add(PeerLoss{HostId{1}, at_ms(500), "silent"});
  run_.hosts[0].end();
  keep(part_name(HostId{0}), 0, false);
  const Revision first = settle().usual();
  EXPECT_THAT(names_in(first), ElementsAre("mirror-1-on-0", "part-0"));
  EXPECT_THAT(first.summary, HasSubstr("\"degraded\""));
  EXPECT_EQ(settle().revisions.size(), 1);

  run_.hosts[1].checkpoint(at_ms(400));
  keep(part_name(HostId{1}), 1, true);
  const StoredRun later = settle();
  EXPECT_EQ(later.usual().id, first.id);
  EXPECT_THAT(names_in(later.revision("latest")), ElementsAre("mirror-1-on-0", "part-0", "part-1"));
  EXPECT_THROW(later.revision("0123"), InputError);
}

TEST_F(ArchiveTest, AnIncompleteResultStaysTheAnswerWhenMoreTurnsUp) {
  const Revision first = archive_.conclude("fake").runs.at(0).usual();
  EXPECT_THAT(first.summary, HasSubstr("\"incomplete\""));
  keep(part_name(HostId{0}), 0, true);
  EXPECT_EQ(settle().usual().id, first.id);
  EXPECT_THAT(names_in(settle().revision("latest")), ElementsAre("part-0"));
}

TEST_F(ArchiveTest, AProofThatWasStoredWithARunIsPartOfItsResult) {
  run_.end_all();
  for (const unsigned host : {0U, 1U}) keep(part_name(static_cast<HostId>(host)), host, false);
  run_.proof.emplace();
  store_.put({"fake", kProofObject}, read_file(run_.sources().proof));
  EXPECT_THAT(names_in(settle().usual()), ElementsAre("part-0", "part-1", "proof"));
}

TEST_F(ArchiveTest, LastNeverMeansAReplayEvenIfItHasNoResult) {
  keep(part_name(HostId{0}), 0, true);
  store_.put({std::string("later") + kReplaySuffix, part_name(HostId{0})}, run_.hosts[0].bytes);
  EXPECT_EQ(archive_.last({}, false), "fake");
}

TEST_F(ArchiveTest, ListingWritesNothingAndShowsWhatFetchWillGive) {
  keep(part_name(HostId{1}), 1, true);
  keep(part_name(HostId{0}), 0, true);
  const std::vector<ObjectInfo> before = store_.list();
  const StoredRun listed = archive_.list({}).runs.at(0);
  EXPECT_EQ(archive_.last({}, false), "fake");
  EXPECT_EQ(store_.list(), before);
  EXPECT_EQ(listed.usual().id, settle().usual().id);
}

TEST_F(ArchiveTest, ARunThatAnotherProcessIsWritingGetsNoResult) {
  Archive archive(store_, {.running = [] { return std::vector<std::string>{"fake"}; }});
  EXPECT_THROW(archive.settle("fake", true), InputError);
  EXPECT_THROW(archive.last({}, false), InputError);
  EXPECT_THROW(archive.remove("fake"), InputError);
  EXPECT_EQ(store_.list().size(), 1);
}

TEST_F(ArchiveTest, ARevisionKeepsItsBytesWhenATornPartGrows) {
  keep(part_name(HostId{1}), 1, true);
  keep(part_name(HostId{0}), 0, true);
  const Revision first = settle().usual();
  const std::string beginning = run_.hosts[0].bytes;
  run_.hosts[0].checkpoint(at_ms(1000));
  keep(part_name(HostId{0}), 0, true);

  EXPECT_EQ(settle().revision("latest").parts.at(0).bytes, run_.hosts[0].bytes.size());
  const TemporaryFolder folder(std::filesystem::temp_directory_path());
  const std::vector<Part> parts = read_parts(gather(archive_, "fake", first, folder).parts);
  EXPECT_EQ(parts.at(0).file.size(), beginning.size());
  EXPECT_EQ(parts.at(0).intact_bytes, beginning.size());
}

TEST_F(ArchiveTest, AMirrorOfAWholePartAddsNothing) {
  for (const size_t host : {0U, 1U}) {
    run_.hosts[host].end();
    keep(part_name(static_cast<HostId>(host)), host, false);
  }
  EXPECT_THAT(settle().usual().summary, HasSubstr("\"valid\""));
  keep(mirror_name(HostId{0}, HostId{1}), 0, true);
  EXPECT_EQ(settle().revisions.size(), 1);
}

TEST_F(ArchiveTest, ListingLeavesARunningRunAlone) {
  EXPECT_TRUE(archive_.list({"fake"}).runs.empty());
  EXPECT_EQ(store_.list().size(), 1);
}

TEST_F(ArchiveTest, ARemovedRunIsGone) {
  archive_.remove("fake");
  EXPECT_TRUE(archive_.list({}).runs.empty());
  EXPECT_THROW(settle(), InputError);
  EXPECT_THROW(read_bundle(archive_, "fake"), InputError);
  EXPECT_THROW(archive_.settle("../fake", false), InputError);
}

}  // namespace
}  // namespace skein
