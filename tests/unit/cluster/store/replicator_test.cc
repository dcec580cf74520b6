#include "cluster/store/replicator.hh"

#include <gmock/gmock.h>

#include <shared_mutex>
#include <thread>

#include "base/files.hh"
#include "support/wire_testing.hh"

namespace skein {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const ObjectKey kKey{"run-1", "part"};
const std::string kContent(kMaxBlock + 1000, 'c');

// Hosts keep their ports throughout; one that is down hangs up on every caller.
class Stores {
 public:
  explicit Stores(unsigned count) : lab_(count), hosts_(count) {
    for (size_t host = 0; host < count; ++host) {
      hosts_[host].listener = lab_.listen(host, [&own = hosts_[host]](Caller& caller) {
        if (own.calls_before_break-- <= 0 && own.calls_to_break-- > 0) return;
        if (own.calls_to_ignore-- > 0) return std::this_thread::sleep_for(kHostSilence * 5 / 4);
        if (own.refuses) return caller.refuse("it has not started");
        const std::shared_lock lock{own.mutex};
        if (own.replicator) own.replicator->serve(caller);
      });
    }
    for (size_t host = 0; host < count; ++host) start(host);
  }

  void start(size_t host) {
    const std::lock_guard lock{hosts_[host].mutex};
    hosts_[host].store.emplace(disk(host));
    hosts_[host].replicator.emplace(store(host), lab_.cluster, lab_.credentials(host));
  }
  void stop(size_t host) {
    const std::lock_guard lock{hosts_[host].mutex};
    hosts_[host].replicator.reset();
  }
  // Unlike a host that hangs up, it is not waited for.
  void refuse_calls(size_t host, bool refuses) { hosts_[host].refuses = refuses; }
  // As if their packets were lost.
  void ignore_calls(size_t host, int count) { hosts_[host].calls_to_ignore = count; }
  // As if the network had no way there.
  void break_calls(size_t host, int count, int after = 0) {
    hosts_[host].calls_before_break = after;
    hosts_[host].calls_to_break = count;
  }
  int calls_to_break(size_t host) const { return hosts_[host].calls_to_break; }
  RepairReport restart(size_t host, const std::function<void(const fs::path&)>& change_disk) {
    stop(host);
    change_disk(disk(host));
    start(host);
    return (*this)[host].repair(true);
  }

  Replicator& operator[](size_t host) { return *hosts_[host].replicator; }
  Store& store(size_t host) { return *hosts_[host].store; }
  fs::path disk(size_t host) const { return lab_.cluster.hosts[host].data; }

  SaveReport save(size_t host) {
    store(host).put(kKey, kContent);
    return (*this)[host].save({kKey});
  }
  int copies() {
    int count = 0;
    for (Host& host : hosts_)
      count += host.store->find(kKey) && host.store->open(kKey)->read_all() == kContent;
    return count;
  }

 private:
  struct Host {
    std::atomic<bool> refuses = false;
    std::atomic<int> calls_to_ignore = 0, calls_before_break = 0, calls_to_break = 0;
    std::shared_mutex mutex;
    std::optional<Store> store;
    std::optional<Replicator> replicator;
    std::unique_ptr<Listener> listener;
  };

  TestCluster lab_;
  std::vector<Host> hosts_;
};

void wipe(const fs::path& disk) { fs::remove_all(disk); }

void damage(const fs::path& disk) {
  const fs::path file = disk / "runs/run-1/part";
  if (!fs::exists(file)) return;
  std::string bytes = read_file(file);
  bytes[bytes.size() / 2] ^= 1;
  write_file(file, bytes);
}

TEST(Replicator, RepairDoesNotWaitOncePerObjectForAPeerThatFallsSilent) {
  constexpr int kObjects = 40, kCalls = 1'000'000;
  Stores stores{2};
  for (int each = 0; each < kObjects; ++each) stores.store(each % 2).put({"run", std::to_string(each)}, "x");
  stores.break_calls(1, kCalls, 1);
  EXPECT_FALSE(stores[0].repair(true).complete);
  EXPECT_LT(kCalls - stores.calls_to_break(1), kObjects);

  stores.break_calls(1, 0);
  EXPECT_TRUE(stores[0].repair(false).complete);
  for (const size_t host : {0, 1}) EXPECT_EQ(stores.store(host).list().size(), kObjects);
}

TEST(Replicator, SavedMeansThreeCopiesOrAllThatAreUpButNeverOneOfSeveral) {
  struct Case {
    unsigned hosts, down, copies;
    bool saved;
  };
  for (const Case each : {Case{1, 0, 1, true},
                          {2, 0, 2, true},
                          {2, 1, 1, false},
                          {3, 1, 2, true},
                          {3, 2, 1, false},
                          {6, 0, 3, true},
                          {6, 3, 3, true},
                          {6, 4, 2, true}}) {
    Stores stores{each.hosts};
    for (unsigned host = 1; host <= each.down; ++host) stores.stop(host);
    const SaveReport report = stores.save(0);
    EXPECT_EQ(report.saved, each.saved) << each.hosts << " hosts, " << each.down << " down";
    EXPECT_EQ(report.copies, each.copies);
    EXPECT_EQ(stores.copies(), each.copies);
  }
}

TEST(Replicator, ConnectionsThatStallDoNotMakeAHostDown) {
  Stores stores{3};
  stores.ignore_calls(2, 3);
  EXPECT_EQ(stores.save(0).copies, 3);
  stores.ignore_calls(1, 3);
  EXPECT_THAT(stores[0].catalog().unreachable, IsEmpty());
}

TEST(Replicator, OnlyHostsThatHaveLivedSinceARunAttendIt) {
  Stores stores{4};
  for (const size_t host : {0, 1, 2}) {
    stores[host].attendance().enter(kKey.run);
    stores[host].attendance().leave(kKey.run);
  }
  stores.restart(1, wipe);
  EXPECT_THAT(stores[3].catalog(kKey.run).attendees, ElementsAre("h0", "h2"));
  EXPECT_THAT(stores[0].claim(kKey.run).attendees, ElementsAre("h0", "h2"));
  EXPECT_THAT(stores[0].catalog("run-2").attendees, IsEmpty());
}

TEST(Replicator, AHostThatCannotWriteIsUpButNoCopy) {
  for (const unsigned hosts : {3, 4}) {
    Stores stores{hosts};
    fs::remove(stores.disk(1) / "open");
    const SaveReport report = stores.save(0);
    EXPECT_EQ(report.saved, hosts == 4);
    EXPECT_EQ(report.copies, hosts - 1);
    if (hosts == 3) {
      EXPECT_THAT(report.problems, ElementsAre(HasSubstr("h1: ")));
    }
  }
}

TEST(Replicator, NeitherAMissingObjectNorOtherContentCountsAsACopy) {
  Stores stores{2};
  EXPECT_FALSE(stores[0].save({kKey}).saved);
  stores.store(1).put(kKey, "other");
  EXPECT_FALSE(stores.save(0).saved);
  EXPECT_EQ(stores.store(1).open(kKey)->read_all(), "other");
}

TEST(Replicator, SavingAgainReplacesDamagedCopies) {
  Stores stores{3};
  stores.save(0);
  damage(stores.disk(0));
  damage(stores.disk(1));
  EXPECT_TRUE(stores[0].save({kKey}).saved);
  EXPECT_EQ(stores.copies(), 3);
}

TEST(Replicator, AnyHostFetchesFromAnyOther) {
  Stores stores{5};
  stores.save(4);
  stores.stop(4);
  const Catalog catalog = stores[0].catalog();
  ASSERT_EQ(catalog.objects.size(), 1);
  EXPECT_EQ(catalog.objects[0].holders.size(), 2);
  EXPECT_THAT(catalog.unreachable, ElementsAre("h4"));
  for (size_t host = 0; host < 4; ++host) EXPECT_TRUE(stores[host].fetch(kKey));
  EXPECT_EQ(stores.copies(), 5);
  EXPECT_FALSE(stores[0].fetch(ObjectKey{"run-1", "unknown"}));
}

TEST(Replicator, EachHostInTurnComesBackEmptyOrDamaged) {
  for (const auto harm : {wipe, damage}) {
    Stores stores{4};
    stores.save(0);
    for (size_t host = 0; host < 4; ++host) {
      EXPECT_TRUE(stores.restart(host, harm).complete);
      EXPECT_EQ(stores.copies(), 3);
    }
  }
}

TEST(Replicator, AnOldDiskGetsTheRestOfAStreamAndRevivesNothing) {
  Stores stores{3};
  const ObjectKey removed{"run-0", "scenario"};
  stores.store(0).put(removed, "unwanted");
  const auto writer = stores.store(0).stream(kKey);
  writer->append(kContent.substr(0, 10));
  const ScratchFolder snapshot;
  fs::copy(stores.disk(0), snapshot.path(), fs::copy_options::recursive);
  writer->append(kContent.substr(10));
  writer->seal();
  ASSERT_TRUE(stores[0].save({kKey}).saved && stores[1].remove(removed.run).saved);

  const RepairReport report = stores.restart(0, [&](const fs::path& disk) {
    wipe(disk);
    fs::copy(snapshot.path(), disk, fs::copy_options::recursive);
  });
  EXPECT_EQ(report.restored, 2);
  EXPECT_EQ(stores.copies(), 3);
  for (size_t host = 0; host < 3; ++host) EXPECT_EQ(stores.store(host).find(removed), std::nullopt);
}

TEST(Replicator, SaysWhenItCannotRepairAndDoesSoLater) {
  Stores stores{3};
  stores.save(0);
  stores.stop(1);
  stores.stop(2);
  const RepairReport alone = stores.restart(0, damage);
  EXPECT_FALSE(alone.complete);
  EXPECT_EQ(alone.damaged, 1);
  EXPECT_THAT(alone.unreachable, ElementsAre("h1", "h2"));
  EXPECT_THAT(alone.problems, ElementsAre(HasSubstr("run-1/part is damaged")));

  stores.start(1);
  const RepairReport later = stores[0].repair(false);
  EXPECT_TRUE(later.complete);
  EXPECT_THAT(later.problems, IsEmpty());
  EXPECT_EQ(stores.copies(), 3);
}

TEST(Replicator, ARunHasNotEndedWhileARestartedHostIsStoringItsOutput) {
  Stores stores{2};
  stores.stop(1);
  fs::create_directories(stores.disk(1) / "unsaved/run-1.1/apps");
  stores.start(1);
  EXPECT_THAT(stores[0].catalog("run-1").running, ElementsAre("run-1"));
  stores[1].repair(true);
  EXPECT_THAT(stores[0].catalog("run-1").running, IsEmpty());
}

// Keeps what is sent, and plays back what it was given.
struct ScriptedChannel final : MessageChannel {
  void send(std::string_view message, Nanos /*patience*/) override { sent.emplace_back(message); }
  std::string receive(Nanos patience) override {
    waits.push_back(patience);
    if (waits.size() > script.size()) throw WireError("hung up");
    return script[waits.size() - 1];
  }

  std::vector<std::string> script, sent;
  std::vector<Nanos> waits;
};

TEST(Replicator, AHostThatTakesInABackupKeepsItsCallerWaitingForEachFile) {
  Stores stores{2};
  const std::string run = "20270101-000000-abcdef";
  const std::string large(3 * kMaxBlock, 'c');
  for (const char* const name : {"one", "two"}) stores.store(0).put({run, name}, large);
  fs::copy(stores.disk(0) / "runs", stores.disk(1) / "runs/backup", fs::copy_options::recursive);
  ScriptedChannel host, caller;
  host.script = {encode({.kind = StoreMessage::Kind::kList})};
  stores[1].serve(host);
  caller.script = host.sent;
  EXPECT_EQ(Transfer(stores.store(0), caller).list({}, StoreMessage::Kind::kList).objects.size(), 2);
  EXPECT_GT(caller.waits.at(1), caller.waits.at(0));
  EXPECT_EQ(decode_store_message(host.sent.at(1)).kind, StoreMessage::Kind::kBusy);
}

TEST(Replicator, AHostWithManyRunsKeepsItsCallerWaitingWhileItListsThem) {
  Stores stores{2};
  for (int run = 0; run < 32; ++run) stores.store(1).put({"run-" + std::to_string(run), "part"}, "c");
  ScriptedChannel host;
  host.script = {encode({.kind = StoreMessage::Kind::kList})};
  stores[1].serve(host);
  for (size_t at = 0; at < 4; ++at)
    EXPECT_EQ(decode_store_message(host.sent.at(at)).kind, StoreMessage::Kind::kBusy);
}

TEST(Replicator, ACallThatFailsAtOnceDoesNotMakeAHostDown) {
  Stores stores{3};
  stores.break_calls(2, 1);
  EXPECT_EQ(stores.save(0).copies, 3);
}

TEST(Replicator, ALoneCopySpreadsWhenPeersReturn) {
  Stores stores{3};
  stores[0].repair(true);
  stores.stop(1);
  stores.stop(2);
  EXPECT_FALSE(stores.save(0).saved);
  stores.start(1);
  stores.start(2);
  EXPECT_EQ(stores[0].repair(false).spread, 2);
  EXPECT_EQ(stores.copies(), 3);
}

TEST(Replicator, HostsThatStartOneByOneDoNotMultiplyTheCopies) {
  constexpr size_t kHosts = 7;
  Stores stores(kHosts);
  ASSERT_TRUE(stores.save(0).saved);
  for (size_t host = 0; host < kHosts; ++host) stores.refuse_calls(host, true);
  for (size_t host = 0; host < kHosts; ++host) {
    stores.refuse_calls(host, false);
    stores.restart(host, [](const fs::path& /*disk*/) {});
  }
  EXPECT_LE(stores.copies(), 4);
}

TEST(Replicator, ALoneCopyDoesNotWaitForTheLastTwoHostsToStart) {
  constexpr size_t kHosts = 5;
  for (size_t survivor = 0; survivor < kWantedCopies; ++survivor) {
    Stores stores(kHosts);
    ASSERT_TRUE(stores.save(0).saved);
    std::vector<size_t> living;
    for (size_t host = 0, holders = 0; host < kHosts; ++host) {
      const bool is_dead = stores.store(host).find(kKey) && holders++ != survivor;
      is_dead ? stores.refuse_calls(host, true) : living.push_back(host);
    }
    for (const size_t host : living) stores.restart(host, [](const fs::path& /*disk*/) {});
    EXPECT_EQ(stores.copies(), 4) << survivor;
  }
}

}  // namespace
}  // namespace skein
