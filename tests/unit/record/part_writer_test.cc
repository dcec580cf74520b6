#include "record/part_writer.hh"

#include <gtest/gtest.h>

#include <future>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "base/files.hh"
#include "record/block.hh"
#include "record/file_part.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

// Decodes each block as it reaches the sink.
struct Collector {
  void operator()(std::string_view block) {
    EXPECT_TRUE(
        decoder.decode(block, offset, kAllKinds, [&](const Record& each) { records.push_back(each); }));
    offset += block.size();
  }

  template <typename Kind>
  std::vector<Kind> all() const {
    std::vector<Kind> found;
    for (const Record& record : records)
      if (const auto* kind = std::get_if<Kind>(&record)) found.push_back(*kind);
    return found;
  }

  BlockDecoder decoder;
  uint64_t offset = 0;
  std::vector<Record> records;
};

TEST(PartWriter, CutsRecordsThatNoBlockCouldHold) {
  constexpr uint64_t kLarge = uint64_t{1} << 62;
  constexpr size_t kLinks = 1'500'001, kViewers = 7'000'000;
  Collector collector;
  PartWriter writer({.sink = std::ref(collector)});
  writer.append(LinkLoads{
      run_time(1), run_time(2),
      std::vector(kLinks, LinkLoad{.tally = {kLarge, kLarge, kLarge, kLarge}, .rate_bps = kLarge})});
  writer.append(UserSecond{3, 4, {.sent = 5}, std::vector(kViewers, Playback{UINT32_MAX, UINT32_MAX})});
  writer.close(run_time(2));

  size_t links = 0, viewers = 0, sent = 0;
  for (const LinkLoads& loads : collector.all<LinkLoads>()) {
    EXPECT_EQ(std::pair(loads.start, loads.end), std::pair(run_time(1), run_time(2)));
    links += loads.links.size();
  }
  for (const UserSecond& users : collector.all<UserSecond>()) {
    EXPECT_EQ(std::pair(users.second, users.entry), std::pair(3U, 4U));
    viewers += users.playbacks.size();
    sent += users.tally.sent;
  }
  EXPECT_EQ(std::tuple(links, viewers, sent), std::tuple(kLinks, kViewers, size_t{5}));
}

TEST(PartWriter, KeepsEachThreadsRecordsInOrder) {
  constexpr uint32_t kThreads = 4, kEach = 2000;
  const auto payload = [](int64_t number) { return std::string(number % 97, static_cast<char>(number)); };
  Collector collector;
  PartWriter writer({.sink = std::ref(collector), .interval = Nanos{50'000}, .queue_bytes = 4096});
  {
    std::vector<std::jthread> threads;
    for (uint32_t thread = 0; thread < kThreads; ++thread)
      threads.emplace_back([&, thread] {
        for (int64_t number = 0; number < kEach; ++number)
          writer.capture(EndpointId{thread}, run_time(number), payload(number));
      });
  }
  writer.close(run_time(1));

  std::vector<int64_t> next(kThreads);
  for (const Capture& capture : collector.all<Capture>()) {
    ASSERT_EQ(to_ns(capture.time), next[index_of(capture.endpoint)]++);
    ASSERT_EQ(capture.packet, payload(to_ns(capture.time)));
  }
  EXPECT_EQ(next, std::vector<int64_t>(kThreads, kEach));
  EXPECT_TRUE(std::holds_alternative<PartEnd>(collector.records.back()));
}

struct CountingTally final : SheetTally {
  explicit CountingTally(uint64_t& sum) : total(sum) {}
  void add(std::span<const Entry> /*packets*/) override {}
  void add(std::span<const Ending> packets) override { count += packets.size(); }
  size_t bytes() const override { return 0; }
  void hand_in() override { total += std::exchange(count, 0); }

  uint64_t& total;
  uint64_t count = 0;
};

TEST(PartWriter, KeepsAndCountsEveryThreadsPacketsOnce) {
  constexpr uint64_t kThreads = 4, kEach = 5001;
  Collector collector;
  uint64_t counted = 0;
  PartWriter writer({.sink = std::ref(collector),
                     .make_tally = [&] { return std::make_unique<CountingTally>(counted); },
                     .interval = Nanos{50'000},
                     .queue_bytes = 4096});
  const auto write_share = [&](uint64_t share) {
    for (uint64_t number = share * kEach; number < (share + 1) * kEach; ++number) {
      const Entry entry{.id = PacketId{number}, .from = static_cast<NodeId>(share), .to = NodeId{9}};
      writer.write(entry);
      writer.write(Hop{.id = entry.id, .arrived = run_time(static_cast<int64_t>(number))});
      writer.write(Ending{entry});
    }
  };
  // The second set of threads may inherit the first's lanes.
  for (uint64_t share = 0; share < 2 * kThreads;) {
    std::vector<std::jthread> threads(kThreads);
    for (std::jthread& thread : threads) thread = std::jthread(write_share, share++);
  }
  EXPECT_EQ(writer.last_hop(), run_time(2 * kThreads * kEach - 1));
  EXPECT_EQ(writer.take_active_pairs(run_time(1)).size(), 2 * kThreads);
  writer.close(run_time(1));

  std::vector<std::string> seen(2 * kThreads * kEach);
  for (const Record& record : collector.records) {
    if (const auto* entry = std::get_if<Entry>(&record)) seen[index_of(entry->id)] += 'e';
    if (const auto* packet = std::get_if<Ending>(&record)) seen[index_of(packet->entry.id)] += 'x';
    if (const auto* hop = std::get_if<Hop>(&record)) seen[index_of(hop->id)] += 'h';
  }
  for (const std::string& kinds : seen) ASSERT_TRUE(kinds == "exh" || kinds == "ehx") << kinds;
  EXPECT_EQ(counted, seen.size());
}

// What a lost host's `unrecorded_after_ns` rests on. Threads take turns at one endpoint.
TEST(PartWriter, NoEntryIsMissingWhenARoundCloses) {
  constexpr uint64_t kEntries = 200'000;
  Collector collector;
  PartWriter writer({.sink = std::ref(collector), .interval = Nanos{10'000}});
  std::mutex turn;
  uint64_t last = 0;
  const auto take_turns = [&] {
    for (std::unique_lock lock(turn); last < kEntries; lock.lock()) {
      writer.write(Entry{.id = PacketId{++last}});
      lock.unlock();
    }
  };
  { const std::jthread first(take_turns), second(take_turns), third(take_turns); }
  writer.close(run_time(1));

  uint64_t count = 0, greatest = 0;
  bool is_open = false;
  for (const Record& record : collector.records) {
    if (const auto* round = std::get_if<EntryRound>(&record)) is_open = round->is_open;
    if (const auto* entry = std::get_if<Entry>(&record)) {
      ++count;
      greatest = std::max(greatest, index_of(entry->id));
    }
    ASSERT_TRUE(is_open || count == greatest);
  }
  EXPECT_EQ(count, kEntries);
  EXPECT_FALSE(is_open);
}

TEST(PartWriter, NoMarkVouchesForAnEntryThatComesAfterIt) {
  constexpr int64_t kEntries = 20'000;
  Collector collector;
  PartWriter writer({.sink = std::ref(collector)});
  for (int64_t sent = 0; sent < kEntries; ++sent) {
    writer.vouch_for_entries(run_time(sent));
    if (sent % 1000 == 999) writer.append(Usage{});
    writer.write(Entry{.sent = run_time(sent)});
  }
  writer.close(run_time(kEntries));

  int64_t entries = 0;
  for (const Record& record : collector.records) {
    entries += std::holds_alternative<Entry>(record) ? 1 : 0;
    const auto* const round = std::get_if<EntryRound>(&record);
    ASSERT_TRUE(round == nullptr || entries == 0 || round->whole_until <= run_time(entries));
  }
  EXPECT_EQ(collector.all<EntryRound>().back().whole_until, run_time(kEntries - 1));
}

TEST(PartWriter, LosesNothingToASinkThatIsOnlySlow) {
  Collector collector;
  const auto sink = [&](std::string_view block) {
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
    collector(block);
  };
  PartWriter writer({.sink = sink, .queue_bytes = 4096});
  for (int number = 0; number < 2000; ++number) writer.write(Entry{});
  writer.close(run_time(1));

  EXPECT_EQ(writer.facts().lost_records, 0U);
  EXPECT_EQ(collector.all<Entry>().size(), 2000U);
}

TEST(PartWriter, WaitsForAStuckSink) {
  std::promise<void> unstick;
  const std::future<void> unstuck = unstick.get_future();
  Collector collector;
  const auto sink = [&](std::string_view block) {
    unstuck.wait();
    collector(block);
  };
  PartWriter writer({.sink = sink, .queue_bytes = 4096});
  auto writing = std::async(std::launch::async, [&] {
    for (int number = 0; number < 10'000; ++number) writer.write(Entry{});
  });
  EXPECT_EQ(writing.wait_for(std::chrono::seconds{1}), std::future_status::timeout);
  EXPECT_FALSE(writer.facts().ended);
  unstick.set_value();
  writing.get();
  writer.close(run_time(1));

  EXPECT_EQ(writer.facts().lost_records, 0U);
  EXPECT_EQ(collector.all<Entry>().size(), 10'000U);
}

TEST(PartWriter, KeepsNobodyWaitingForAStuckSinkWhileThereIsRoom) {
  constexpr size_t kPackets = 300'000;
  std::promise<void> unstick;
  const std::future<void> unstuck = unstick.get_future();
  BlockDecoder decoder;
  size_t offset = 0, records = 0;
  PartWriter writer({.sink = [&](std::string_view block) {
    unstuck.wait();
    decoder.decode(block, offset, kKinds<Entry, Ending>, [&](const Record&) { ++records; });
    offset += block.size();
  }});
  auto writing = std::async(std::launch::async, [&] {
    std::mt19937_64 random(1);
    for (size_t number = 0; number < kPackets; ++number) {
      const Entry entry{.id = PacketId{random()}, .lag = Nanos{random()}};
      writer.write(entry);
      writer.write(Ending{.entry = entry, .wait = Nanos{random()}});
    }
  });
  EXPECT_EQ(writing.wait_for(std::chrono::seconds{60}), std::future_status::ready);
  unstick.set_value();
  writing.get();
  writer.close(run_time(1));
  EXPECT_EQ(records, 2 * kPackets);
}

TEST(PartWriter, KeepsNobodyWaitingOnceItIsClosed) {
  Collector collector;
  PartWriter writer({.sink = std::ref(collector), .queue_bytes = 4096});
  writer.close(run_time(1));
  for (int number = 0; number < 10'000; ++number) writer.write(Entry{});
  EXPECT_TRUE(collector.all<Entry>().empty());
}

TEST(PartWriter, AppendReturnsOnceTheSinkHasEverything) {
  Collector collector;
  PartWriter writer({.host = HostId{2}, .sink = std::ref(collector)});
  writer.write(Entry{.from = NodeId{1}, .to = NodeId{2}});
  writer.append(PeerLoss{.peer = HostId{1}});

  ASSERT_EQ(collector.records.size(), 3 + collector.all<EntryRound>().size());
  EXPECT_EQ(collector.all<Entry>().size(), 1U);
  EXPECT_TRUE(std::holds_alternative<PeerLoss>(collector.records.back()));
  EXPECT_EQ(std::get<PartStart>(collector.records[0]).host, HostId{2});
  EXPECT_EQ(writer.facts().losses.size(), 1U);
  EXPECT_TRUE(writer.take_active_pairs(RunTime{std::chrono::seconds{0}}).empty());
  EXPECT_EQ(writer.take_active_pairs(RunTime{std::chrono::seconds{1}}),
            (std::vector{std::pair{NodeId{1}, NodeId{2}}}));
  EXPECT_TRUE(writer.take_active_pairs(RunTime{std::chrono::seconds{1}}).empty());
}

TEST(PartWriter, APairIsActiveThoughItsReceiverWasFoundOnlyAfterItsEntry) {
  PartWriter writer({.sink = [](std::string_view) {}});
  writer.write(Entry{.from = NodeId{1}});
  writer.note_receiver({.from = NodeId{1}, .to = NodeId{2}});
  EXPECT_EQ(writer.take_active_pairs(run_time(1)).front(), std::pair(NodeId{1}, NodeId{2}));
}

TEST(PartWriter, CloseReportsAFailedSink) {
  int calls = 0;
  PartWriter writer({.sink = [&](std::string_view) {
    ++calls;
    throw std::runtime_error("disk full");
  }});
  writer.append(Usage{});
  EXPECT_THROW(writer.close(run_time(1)), std::runtime_error);
  EXPECT_EQ(calls, 1);
}

TEST(FilePart, TakesRegularFilesAndNoLinks) {
  const ScratchFolder folder;
  const std::map<std::string, std::string> files = {{"app.err", ""}, {"app/big", std::string(300'000, 'x')}};
  std::filesystem::create_directory(folder / "app");
  for (const auto& [name, bytes] : files) write_file(folder / name, bytes);
  std::filesystem::create_symlink(folder / "app/big", folder / "link");
  Collector collector;
  write_file_part(HostId{0}, folder.path(), std::ref(collector));

  std::map<std::string, std::string> read;
  for (const FilePiece& piece : collector.all<FilePiece>()) read[piece.path] += piece.bytes;
  EXPECT_EQ(read, files);
}

TEST(Totals, DelaySumCarries) {
  Totals sum{.synthetic_delay_ns = UINT64_MAX};
  sum += Totals{.synthetic_delay_ns = 3, .synthetic_delay_ns_high = 1};
  EXPECT_EQ(sum.synthetic_delay_ns, 2U);
  EXPECT_EQ(sum.synthetic_delay_ns_high, 2U);
}

}  // namespace
}  // namespace skein
