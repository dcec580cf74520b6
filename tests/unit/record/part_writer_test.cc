#include "record/part_writer.hh"

#include <gtest/gtest.h>

#include <future>
#include <map>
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

  ASSERT_EQ(collector.records.size(), 3U);
  EXPECT_EQ(std::get<PartStart>(collector.records[0]).host, HostId{2});
  EXPECT_EQ(writer.facts().losses.size(), 1U);
  EXPECT_TRUE(writer.take_active_pairs(RunTime{std::chrono::seconds{0}}).empty());
  EXPECT_EQ(writer.take_active_pairs(RunTime{std::chrono::seconds{1}}),
            (std::vector{std::pair{NodeId{1}, NodeId{2}}}));
  EXPECT_TRUE(writer.take_active_pairs(RunTime{std::chrono::seconds{1}}).empty());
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
