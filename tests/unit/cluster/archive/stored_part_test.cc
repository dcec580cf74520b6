#include "cluster/archive/stored_part.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "cluster/archive/archive.hh"
#include "results/merge/part.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

// Two hosts send at uneven rates. Captures, which do not shrink, make host 0's part large enough for an
// index.
class StoredPart : public testing::Test {
 protected:
  StoredPart() {
    std::mt19937_64 random(1);
    for (int number = 0; number < 40; ++number) {
      const unsigned from = number % 5 == 0 ? 1 : 0;
      const Entry& entry = entries_.emplace_back(run_.enter(from, 1 - from, at_ms(number)));
      run_.hosts[0].add(Hop{entry.id, 1, entry.from, entry.to, {}, entry.sent, entry.sent});
      if (number >= 20) run_.deliver(entries_[number - 20]);
      std::vector<uint64_t> noise(10'000);
      std::ranges::generate(noise, std::ref(random));
      run_.hosts[0].add(Capture{.packet = {reinterpret_cast<const char*>(noise.data()), 8 * noise.size()}});
      run_.hosts[0].add(Handover{at_ms(number)});
      run_.hosts[0].seal();
      if (number == 10) keep("mirror-0-on-1", run_.hosts[0].bytes, 50'000, true);
    }
    run_.hosts[1].add(AppliedChange{EpochId{1}, "[[changes]]\n"});
    run_.hosts[1].end();
    store_.put({"fake", kScenarioObject}, encode_bundle({{"scenario.toml", "name = 'a run'"}}));
    keep("part-0", run_.hosts[0].bytes, 30'001, true);
    keep("part-1", run_.hosts[1].bytes, 7, false);
    saved_ = archive_.conclude("fake").runs.at(0).usual();
    run_.merge();
  }

  void keep(const std::string& name, std::string_view bytes, size_t block, bool torn) {
    const std::unique_ptr<ObjectWriter> writer = store_.create({"fake", name});
    for (size_t at = 0; at < bytes.size(); at += block) writer->append(bytes.substr(at, block));
    writer->seal(torn);
  }
  void flip_bit(const char* path, double share) const {
    std::string bytes = read_file(folder_ / path);
    bytes[static_cast<size_t>(share * static_cast<double>(bytes.size()))] ^= 1;
    write_file(folder_ / path, bytes);
  }
  std::map<std::string, std::string> merged(Selection selection) {
    const TemporaryFolder parts(run_.scratch.path());
    merge_result(gather(archive_, "fake", saved_, parts, selection), parts.path() / "out", selection);
    return files_under(parts.path() / "out");
  }
  void expect_rows_of(size_t number) {
    const auto files = merged(Selection::excerpt(entries_[number].id));
    for (const char* const table : {"packets.csv", "hops.csv"}) {
      const std::string& text = files.at(table);
      EXPECT_EQ(text.substr(text.find('\n') + 1), run_.rows(table).at(number) + '\n');
    }
    EXPECT_THAT(files.at("scenario.toml"), testing::EndsWith("[[changes]]\n"));
    EXPECT_EQ(files.at("handovers.csv"), read_file(run_.scratch / "out/handovers.csv"));
  }

  static constexpr const char *kPart = "runs/fake/part-0", *kIndex = "indexes/fake/part-0";
  ScratchFolder folder_;
  Store store_{folder_.path()};
  Archive archive_{store_};
  FakeRun run_{2, [](RunHeader& header) { header.record_hops = true; }};
  std::vector<Entry> entries_;
  Revision saved_;
};

TEST_F(StoredPart, MergesInPlaceAndByExcerptAsItsFileDoes) {
  EXPECT_EQ(merged(Selection::whole()).at("packets.csv"), read_file(run_.scratch / "out/packets.csv"));
  for (const size_t number : {0, 1, 13, 14, 15, 19, 27, 39}) expect_rows_of(number);
  EXPECT_TRUE(std::filesystem::exists(folder_ / kIndex));
  archive_.remove("fake");
  EXPECT_FALSE(std::filesystem::exists(folder_ / kIndex));
}

TEST_F(StoredPart, AnExcerptReadsOnlyItsPacketsBlocksAndNoDamagePassesForAnEnd) {
  flip_bit(kPart, 0.9);
  expect_rows_of(1);
  EXPECT_THROW(merged(Selection::excerpt(entries_[38].id)), StoreError);
}

TEST_F(StoredPart, DamageSinceItWasVerifiedFailsAMerge) {
  flip_bit(kPart, 0.5);
  EXPECT_THROW(merged(Selection::whole()), StoreError);
}

TEST_F(StoredPart, AnIndexThatIsDamagedOrOfAnotherCopyIsMadeAgain) {
  const std::string index = read_file(folder_ / kIndex);
  flip_bit(kIndex, 0.97);
  expect_rows_of(19);
  EXPECT_EQ(read_file(folder_ / kIndex), index);

  std::filesystem::remove(folder_ / kPart);
  keep("part-0", run_.hosts[0].bytes, 1 << 20, true);
  expect_rows_of(19);
  EXPECT_NE(read_file(folder_ / kIndex), index);
}

}  // namespace
}  // namespace skein
