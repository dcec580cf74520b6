#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster/archive/archive.hh"
#include "cluster/archive/revisions.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

// A store that other stores' backups are copied into.
class OneResultTest : public testing::Test {
 protected:
  void put_parts(const std::string& run, const std::vector<unsigned>& hosts) {
    store_.put({run, kScenarioObject}, encode_bundle({}));
    for (const unsigned host : hosts)
      store_.put({run, part_name(static_cast<HostId>(host))}, run_.hosts[host].bytes);
  }

  // A first revision, made where only those hosts' parts were in sight. With no author, by release 0.3.0.
  Revision put_first(const std::vector<unsigned>& hosts, std::optional<Author> author,
                     const std::string& run = "fake") {
    put_parts(run, hosts);
    Revision revision{.number = 1, .copies = ++copies_, .author = author};
    for (const unsigned host : hosts)
      revision.parts.push_back({part_name(static_cast<HostId>(host)), run_.hosts[host].bytes.size()});
    const TemporaryFolder parts(folder_.path());
    revision.summary = to_json(merge_summary(gather(archive_, run, revision, parts)));
    revision = decode_revision(encode_revision(revision));
    store_.put({run, revision_name(revision)}, encode_revision(revision));
    return revision;
  }

  void put_run(const std::string& run, Nanos clock) {
    store_.put({run, start_name({archive_.next_order(clock), 3})}, {});
    put_first({0, 1, 2}, Author::kClient, run);
  }

  void cut_off_last_host() {
    for (const unsigned host : {0U, 1U}) {
      run_.hosts[host].add(PeerLoss{HostId{2}, at_ms(500), "silent"});
      run_.hosts[2].add(PeerLoss{static_cast<HostId>(host), at_ms(500), "silent"});
    }
    run_.end_all();
  }

  StoredRun settle() { return archive_.settle("fake", false).runs.at(0); }

  ScratchFolder folder_;
  Store store_{folder_.path() / "store"};
  Archive archive_{store_};
  FakeRun run_{3};
  uint32_t copies_ = 0;  // Each revision is better kept than the one before.
};

TEST_F(OneResultTest, AnAbsentPartIsNotTakenForALostHost) {
  run_.end_all();
  for (const std::vector<unsigned>& hosts : {std::vector<unsigned>{}, {0, 2}}) {
    put_parts("fake", hosts);
    EXPECT_THROW(settle(), NotSaved);
    EXPECT_EQ(archive_.settle("fake", true).runs.at(0).standing, Standing::kDraft);
    EXPECT_FALSE(archive_.list({}).runs.at(0).saved);
    EXPECT_EQ(store_.list().size(), 1 + hosts.size());
  }
  EXPECT_THAT([&] { settle(); }, ThrowsMessage<NotSaved>(HasSubstr("records of h1")));
  put_parts("fake", {1});
  EXPECT_THAT(settle().usual().summary, HasSubstr("\"valid\""));
}

TEST_F(OneResultTest, AnAdoptedDraftIsTheResultAndLateRecordsOnlyAddToIt) {
  run_.end_all();
  put_parts("fake", {0, 2});
  EXPECT_THAT([&] { settle(); }, ThrowsMessage<NotSaved>(HasSubstr("`skein save fake`")));
  const Revision draft = archive_.settle("fake", true).runs.at(0).usual();
  const StoredRun adopted = archive_.adopt("fake").runs.at(0);
  EXPECT_TRUE(adopted.saved);
  EXPECT_EQ(adopted.usual().summary, draft.summary);
  put_parts("fake", {1});
  const StoredRun again = archive_.adopt("fake").runs.at(0);
  EXPECT_EQ(again.usual().id, adopted.usual().id);
  EXPECT_EQ(again.revision("latest").parts.size(), 3);
}

TEST_F(OneResultTest, LastDoesNotPassOverAnAdoptedDraftThatHasNoOrder) {
  run_.end_all();
  put_run("1-before", Nanos{1});
  put_parts("2-adopted", {});
  EXPECT_EQ(archive_.last({}, false), "1-before");
  ASSERT_TRUE(archive_.adopt("2-adopted").runs.at(0).saved);
  EXPECT_THAT([&] { archive_.last({}, false); }, ThrowsMessage<InputError>(HasSubstr("2-adopted")));
  put_run("3-after", Nanos{2});
  EXPECT_EQ(archive_.last({}, false), "3-after");
}

TEST_F(OneResultTest, AResultThatTurnsUpWinsOverAnAdoptedDraft) {
  cut_off_last_host();
  const Revision told = put_first({0, 1}, Author::kHost);
  put_first({0, 1, 2}, Author::kOperator);
  EXPECT_EQ(settle().usual().id, told.id);
}

TEST_F(OneResultTest, HostsThatDiedBeforeTheyStoredAnythingLeaveAnIncompleteResult) {
  put_parts("fake", {});
  store_.put({"fake", start_name({1, 2})}, {});
  for (const HostId host : {HostId{0}, HostId{1}}) {
    EXPECT_THROW(settle(), NotSaved);
    Enrolment(store_, "fake", host).begin();
  }
  EXPECT_THAT(settle().usual().summary, HasSubstr("\"incomplete\""));
  EXPECT_EQ(archive_.last({}, false), "fake");
}

TEST_F(OneResultTest, ARunThatIsRemovedWhileItIsListedIsLeftOut) {
  run_.end_all();
  put_run("fake", Nanos{1});
  // A survey asks which runs are running before and after it lists the store.
  int asked = 0;
  Archive racing(store_, {.running = [&] {
                   if (++asked == 2) store_.remove("fake");
                   return std::vector<std::string>{};
                 }});
  const Listing listing = racing.list({});
  EXPECT_TRUE(listing.runs.empty() && notes_of(listing).empty());
}

TEST_F(OneResultTest, TheClientsResultWinsEvenOverOneWithMoreRecords) {
  cut_off_last_host();
  const Revision told = put_first({0, 1}, Author::kClient);
  const Revision rival = put_first({0, 1, 2}, Author::kHost);
  const StoredRun stored = settle();
  EXPECT_EQ(stored.usual().id, told.id);
  EXPECT_EQ(stored.revision("latest").saved_id, told.id);
  EXPECT_EQ(stored.revision("latest").parts.size(), 3);
  EXPECT_EQ(stored.revision(rival.id).id, rival.id);
}

TEST_F(OneResultTest, AnEarlierReleasesResultWinsOverOneThatAHostHasMadeSince) {
  cut_off_last_host();
  const Revision told = put_first({0, 1}, {});
  put_first({0, 1, 2}, Author::kHost);
  put_first({2}, Author::kHost);
  EXPECT_EQ(settle().usual().id, told.id);
}

TEST_F(OneResultTest, OfAnEarlierReleasesResultsTheOneThatIncludesTheOthersWins) {
  cut_off_last_host();
  const Revision told = put_first({0, 1, 2}, {});
  for (const std::vector<unsigned>& hosts : {std::vector<unsigned>{}, {0}, {2}, {0, 1}}) put_first(hosts, {});
  const StoredRun stored = settle();
  EXPECT_EQ(stored.usual().id, told.id);
  EXPECT_EQ(stored.revision("latest").id, told.id);
}

TEST_F(OneResultTest, TwoResultsThatNothingRanksAreBothKeptAndNamed) {
  cut_off_last_host();
  const Revision one = put_first({0, 1}, {}), other = put_first({2}, {});
  const StoredRun stored = settle();
  for (const char* const which : {"", "latest"}) {
    EXPECT_THAT([&] { stored.revision(which); },
                ThrowsMessage<NotSaved>(AllOf(HasSubstr(one.id), HasSubstr(other.id))));
  }
  EXPECT_EQ(stored.revision(one.id).summary, one.summary);
  EXPECT_EQ(stored.revision(other.id).summary, other.summary);
  EXPECT_EQ(archive_.list({}).runs.at(0).standing, Standing::kDisputed);
}

TEST_F(OneResultTest, ASideThatCouldConfirmEventsAndLeftNoEndIsWarnedOf) {
  cut_off_last_host();
  const auto warnings = [](const Revision& made) {
    return nlohmann::json::parse(made.summary)["warnings"].dump();
  };
  EXPECT_THAT(warnings(put_first({2}, {})), AllOf(HasSubstr("h0, h1"), HasSubstr("event")));
  EXPECT_EQ(warnings(put_first({0, 1}, {})), R"(["if host h2 ran applications, their output is missing"])");
}

TEST_F(OneResultTest, ApplicationsFilesThatAreOutOfReachDegradeTheResultUntilTheyTurnUp) {
  run_.hosts[1].add(AppExit{"writer"});
  run_.hosts[2].add(AppExit{"filler"});
  run_.hosts[2].add(NotStored{"no room", "/unsaved", {7, 0x1f}});
  run_.end_all();
  put_parts("fake", {0, 1, 2});
  const auto reasons = [](const Revision& made) { return nlohmann::json::parse(made.summary)["reasons"]; };
  // They may be in the rest of a backup, so only the run's client makes a result without them.
  EXPECT_THAT([&] { settle(); }, ThrowsMessage<NotSaved>(HasSubstr("applications' files")));
  EXPECT_THAT(archive_.conclude("fake").runs.at(0).usual().summary, HasSubstr("\"degraded\""));
  EXPECT_EQ(reasons(settle().usual()).size(), 2);
  EXPECT_THAT(reasons(settle().usual()).dump(),
              AllOf(HasSubstr("out of reach on host h1: writer"), HasSubstr("/unsaved")));

  store_.put({"fake", app_files_name(HostId{1})}, "files");
  store_.put({"fake", rescued_files_name(HostId{2}, 0x1f)}, "files");
  EXPECT_THAT(settle().revision("latest").summary, HasSubstr("\"valid\""));
}

TEST_F(OneResultTest, FilesThatTurnUpDegradeTheResultUnlessTheyAreWhatTheRunLeft) {
  run_.hosts[2].add(AppExit{"writer"});
  run_.hosts[2].add(NotStored{"an error", "/unsaved", {7}});
  run_.end_all();
  put_parts("fake", {0, 1, 2});
  store_.put({"fake", rescued_files_name(HostId{2}, 8)}, "files");
  EXPECT_THAT(settle().usual().summary,
              AllOf(HasSubstr("\"degraded\""), HasSubstr("may not be all that it left")));
}

TEST_F(OneResultTest, LastFollowsNeitherIdsNorAClockThatGoesBack) {
  run_.end_all();
  put_first({0, 1, 2}, {}, "z-of-0.3.0");
  const Nanos later = std::chrono::years{55};  // Than the start of that run.
  put_run("y", later + std::chrono::hours{2});
  put_run("x", later + std::chrono::hours{1});
  EXPECT_EQ(archive_.last({}, false), "x");
  EXPECT_THROW(archive_.last({}, true), InputError);
  EXPECT_EQ(archive_.list({}).runs.back().run, "x");
}

TEST_F(OneResultTest, LastIsRefusedIfARunOfAnEarlierReleaseStartedAfterIt) {
  run_.end_all();
  put_run("x", std::chrono::hours{1});
  put_first({0, 1, 2}, {}, "z-of-0.3.0");
  EXPECT_THROW(archive_.last({}, false), InputError);
  EXPECT_THROW(archive_.last({}, true), InputError);
}

TEST_F(OneResultTest, EarlierReleasesRunsFollowTheirHostsClockAndAreNotRemovedIfTheirIdsDisagree) {
  put_first({0, 1, 2}, {}, "20990101-000000-000000");
  run_.hosts = FakeRun(3, [](RunHeader& header) { ++header.start_unix_ns; }).hosts;
  put_first({0, 1, 2}, {}, "20231114-221320-000000");
  EXPECT_EQ(archive_.last({}, false), "20231114-221320-000000");
  EXPECT_THROW(archive_.last({}, true), InputError);
}

TEST_F(OneResultTest, TheNextOrderComesFromAnIndexAndFromTheRunsThatItLacks) {
  for (uint64_t order = 1; order <= 70; ++order)
    store_.put({fmt::format("r{}", order), start_name({order, 1})}, {});
  ASSERT_EQ(archive_.next_order(Nanos{0}), 71);
  std::filesystem::remove(store_.folder() / "runs/r70" / start_name({70, 1}));
  EXPECT_EQ(archive_.next_order(Nanos{0}), 71) << "it looked into the folder of a run that is in the index";
  store_.put({"restored", start_name({90, 1})}, {});
  EXPECT_EQ(archive_.next_order(Nanos{0}), 91);
}

TEST_F(OneResultTest, ARefusedRunIsNeverLast) {
  put_first({0, 1, 2}, {}, "20231114-221320-000000");
  put_first({}, {}, "20240101-000000-000000");
  put_parts("refused", {});
  store_.put({"refused", start_name({1, 3})}, {});
  EXPECT_EQ(archive_.last({}, false), "20231114-221320-000000");
  EXPECT_THROW(archive_.last({}, true), InputError);
}

TEST_F(OneResultTest, ARunWithAResultHasEndedWhateverAHostSays) {
  put_run("earlier", {});
  put_run("fake", {});
  Archive archive(store_, {.running = [] { return std::vector<std::string>{"fake"}; }});
  EXPECT_EQ(archive.last({"fake"}, true), "fake");
  EXPECT_TRUE(archive.list({"fake"}).runs.at(1).saved);
  archive.remove("fake");
  EXPECT_TRUE(store_.is_removed("fake"));
}

TEST_F(OneResultTest, LastIsNotRemovedWhileALaterRunIsUnderWay) {
  put_run("earlier", {});
  EXPECT_EQ(archive_.last({"starting"}, false), "earlier");
  EXPECT_THROW(archive_.last({"starting"}, true), InputError);
}

}  // namespace
}  // namespace skein
