#include "results/replay/packet_reader.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/fake_run.hh"

namespace skein {
namespace {

// Names of 300 kB, so that every other row starts a chunk.
class LongRows : public testing::Test {
 protected:
  void write(char filling) {
    FakeRun run(1, [&](RunHeader& header) {
      header.node_names.back() = "a" + std::string(300'000, 'x') + filling + "z";
      header_ = header;
    });
    for (int number = 0; number < 5; ++number) run.deliver(run.enter(0, 0, at_ms(100 + number)));
    run.end_all();
    merge_result(run.sources(), folder_.path());
  }
  std::vector<int64_t> times_sent_ms() const {
    std::vector<int64_t> times;
    for (PacketReader reader(folder_.path(), header_); const std::optional<Ending> packet = reader.next();)
      times.push_back(to_ns(packet->entry.sent) / 1'000'000);
    return times;
  }

  ScratchFolder folder_;
  RunHeader header_;
};

TEST_F(LongRows, NoChunkStartsWithinAName) {
  write('\n');
  EXPECT_THAT(times_sent_ms(), testing::ElementsAre(100, 101, 102, 103, 104));
}

TEST_F(LongRows, ARowOutOfOrderIsNamedByItsLineWhereverChunksEnd) {
  write('y');
  const std::string text = read_file(folder_ / "packets.csv");
  for (const int number : {2, 3}) {
    std::string changed = text;
    changed[text.find(fmt::format(",10{}000000,", number)) + 3] = '0';
    write_file(folder_ / "packets.csv", changed);
    EXPECT_THAT([&] { times_sent_ms(); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(fmt::format(
                                              "packets.csv:{}: the rows are not in order", number + 2))));
  }
}

}  // namespace
}  // namespace skein
