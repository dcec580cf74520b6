#include <gmock/gmock.h>

#include <deque>

#include "cluster/archive/archive.hh"
#include "cluster/archive/revisions.hh"
#include "support/wire_testing.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::Field;

TEST(AppFiles, AHostsOwnStandAloneAndOtherwiseTheLongestThatWereRescued) {
  const auto object = [](std::string name, uint64_t bytes) {
    return ObjectInfo{{"run", std::move(name)}, bytes};
  };
  const std::vector<ObjectInfo> objects{object("files-1", 5), object(rescued_files_name(HostId{1}, 7), 50),
                                        object(rescued_files_name(HostId{10}, 1), 5),
                                        object(rescued_files_name(HostId{10}, 2), 6)};
  EXPECT_THAT(
      parts_for_new_revision(objects, {}).value_or(std::vector<PartPrefix>{}),
      ElementsAre(Field(&PartPrefix::name, "files-1"), Field(&PartPrefix::name, objects[3].key.name)));
}

std::vector<std::string> names_to_merge(const std::map<std::string, uint64_t>& lengths) {
  std::vector<ObjectInfo> objects;
  objects.reserve(lengths.size());
  for (const auto& [name, bytes] : lengths) objects.push_back({{"run", name}, bytes});
  std::vector<std::string> names;
  const auto parts = parts_for_new_revision(objects, {});
  for (const PartPrefix& part : parts.value_or(std::vector<PartPrefix>{})) names.push_back(part.name);
  return names;
}

TEST(AppFiles, TheVeryDiskOutranksALongerCopyOfIt) {
  const std::string own = rescued_files_name(HostId{1}, 2), copied = rescued_files_name(HostId{1}, 1, true);
  EXPECT_THAT(names_to_merge({{own, 5}, {copied, 50}}), ElementsAre(own));
}

TEST(AppFiles, EveryMirrorCountsButForThoseOfEarlierReleases) {
  const std::string one = output_name(HostId{1}, HostId{0}, 3), other = output_name(HostId{1}, HostId{2}, 1);
  EXPECT_THAT(names_to_merge({{one, 5}, {other, 50}}), ElementsAre(one, other));
  EXPECT_THAT(names_to_merge({{one, 5}, {"files-1", 1}}), ElementsAre("files-1"));
  EXPECT_THAT(names_to_merge({{"output-1-on-0", 5}, {"output-1-on-2", 50}}), ElementsAre("output-1-on-2"));
}

TEST(AppFiles, ARevisionThatHasLessDoesNotStayTheLatest) {
  const std::vector<ObjectInfo> objects{{{"run", "part-0"}, 5}, {{"run", "files-1"}, 5}};
  const Revision more{.parts = {{"files-1", 5}, {"part-0", 5}}}, less{.parts = {{"part-0", 5}}};
  EXPECT_TRUE(parts_for_new_revision(objects, std::vector{more, less}));
  EXPECT_FALSE(parts_for_new_revision(objects, std::vector{less, more}));
}

// Hosts that hold one saved run, with the given contents for its applications' files.
class RivalFiles {
 public:
  RivalFiles(const std::vector<std::string>& contents, std::string_view saved) : lab_(contents.size()) {
    const Revision revision = decode_revision(encode_revision(
        {.number = 1, .parts = {{key_.name, saved.size()}}, .summary = R"({"verdict": "valid"})"}));
    for (size_t index = 0; index < contents.size(); ++index)
      listeners_.push_back(
          lab_.listen(index, [this, index](Caller& caller) { replicators_[index].serve(caller); }));
    for (size_t index = 0; index < contents.size(); ++index) {
      Store& store = stores_.emplace_back(lab_.cluster.hosts[index].data);
      store.put({key_.run, kScenarioObject}, "");
      store.put({key_.run, revision_name(revision)}, encode_revision(revision));
      store.put(key_, contents[index]);
      Replicator& replicator = replicators_.emplace_back(store, lab_.cluster, lab_.credentials(index));
      archives_.emplace_back(store, ArchiveOptions{.replicator = &replicator});
    }
  }

  Archive& operator[](size_t host) { return archives_[host]; }
  std::optional<std::string> held_by(size_t host) { return stores_[host].read(key_); }

 private:
  const ObjectKey key_{"run", "files-0"};
  TestCluster lab_;
  std::deque<Store> stores_;
  std::deque<Replicator> replicators_;
  std::deque<Archive> archives_;
  std::vector<std::unique_ptr<Listener>> listeners_;
};

TEST(AppFiles, WhatAnEarlierReleaseRescuedFromAnOldDiskGivesWay) {
  for (const std::string wrong : {"old", "a scratch file", "rapport"}) {
    RivalFiles asked({wrong, "reports", "reports"}, "reports");
    const StoredRun stored = asked[0].settle("run", false).runs.at(0);
    EXPECT_EQ(asked.held_by(0), "reports");
    EXPECT_TRUE(stored.saved && stored.revisions.size() == 1);

    RivalFiles idle({wrong, "reports", "reports"}, "reports");
    for (size_t host = 3; host-- > 0;) idle[host].maintain(true, true);
    for (size_t host = 0; host < 3; ++host) EXPECT_EQ(idle.held_by(host), "reports");
  }
}

TEST(AppFiles, TheResultOutweighsTheMajorityAndATieIsRefused) {
  RivalFiles outvoted({"old", "old", "reports"}, "reports");
  outvoted[0].settle("run", false);
  EXPECT_EQ(outvoted.held_by(0), "reports");

  RivalFiles tied({"rapport", "reports"}, "reports");
  EXPECT_THROW(tied[0].settle("run", false), NotSaved);
  EXPECT_EQ(tied.held_by(0), "rapport");
}

}  // namespace
}  // namespace skein
