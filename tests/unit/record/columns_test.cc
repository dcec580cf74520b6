#include "record/columns.hh"

#include <gtest/gtest.h>

#include <random>

#include "record/field_codec.hh"
#include "support/mutated.hh"

namespace skein {
namespace {

// Each field has its own spread, from none to all 64 bits, and its own chance of staying as it was.
template <typename Kind>
std::vector<Kind> draw_batch(std::mt19937_64& random) {
  std::vector<Kind> records(random() % 2 == 0 ? kBatchRecords : 1 + random() % kBatchRecords);
  const uint64_t seed = random();
  for (size_t at = 0; at < records.size(); ++at) {
    if (at > 0) records[at] = records[at - 1];
    std::mt19937_64 shapes(seed);
    const auto draw = [&](auto& field) {
      const uint64_t base = shapes() >> shapes() % 64, bits = shapes() % 65, shift = shapes() % 8;
      const uint64_t odds = 1 + shapes() % 4 * 5;
      if (at > 0 && random() % odds != 0) return;
      uint64_t word = base + (bits == 0 ? 0 : random() >> (64 - bits) << shift);
      while (!set_from_stored(field, word)) word >>= 1;
    };
    std::apply([&](auto&... each) { (draw(each), ...); }, fields(records[at]));
  }
  return records;
}

template <typename Kind>
std::string as_rows(const std::vector<Kind>& records) {
  std::string bytes;
  PreviousWords none{};
  FieldEncoder(bytes, none).put(records);
  return bytes;
}

template <typename Kind>
std::string packed(std::vector<Kind> records) {
  std::string bytes;
  pack_columns<Kind>(records, bytes);
  return bytes;
}

template <typename Kind>
class Columns : public testing::Test {};
using PackedKinds = testing::Types<Entry, Ending, Hop>;
TYPED_TEST_SUITE(Columns, PackedKinds);

TYPED_TEST(Columns, AnyValuesComeBack) {
  std::mt19937_64 random(1);
  std::vector<TypeParam> read;
  for (int round = 0; round < 500; ++round) {
    const auto written = draw_batch<TypeParam>(random);
    ASSERT_TRUE(unpack_columns(packed(written), read)) << round;
    ASSERT_EQ(as_rows(read), as_rows(written)) << round;
  }
}

TYPED_TEST(Columns, WhateverSurvivesMutationIsWellFormed) {
  std::mt19937_64 random(2);
  std::vector<TypeParam> read, again;
  int refused = 0;
  for (int batch = 0; batch < 50; ++batch) {
    const std::string bytes = packed(draw_batch<TypeParam>(random));
    for (int round = 0; round < 100; ++round) {
      if (unpack_columns(mutated(bytes, random), read)) {
        ASSERT_TRUE(unpack_columns(packed(read), again));
      } else {
        ++refused;
      }
    }
  }
  EXPECT_GT(refused, 500);
}

// These bytes are the format's, and may not change.
TEST(ColumnLayout, IsAsDocumented) {
  using namespace std::string_literals;
  std::vector<Hop> hops(8, Hop{.id = PacketId{5}, .from = NodeId{1}});
  for (size_t at = 0; at < hops.size(); ++at) hops[at].hop = static_cast<uint8_t>(1 + at % 2 * 4);
  hops.back().from = NodeId{256};
  const std::string id = "\x00\x0a"s, hop = "\x01\x02\x02\xaa"s, from = "\x88\x02\x00\x81\x00\xff"s;
  EXPECT_EQ(packed(hops), "\x08" + id + hop + from + std::string(10, '\0'));
}

TEST(ColumnLayout, UnknownColumnsAreSkippedAndMissingOnesAreDefaults) {
  using namespace std::string_literals;
  std::vector<Entry> read(2, Entry{.to = NodeId{1}});
  ASSERT_TRUE(unpack_columns("\x02\x00\x0a"s, read));
  EXPECT_EQ(as_rows(read), as_rows(std::vector(2, Entry{.id = PacketId{5}})));
  EXPECT_TRUE(unpack_columns(packed(read) + "\x00\x02"s, read));
}

TEST(ColumnLayout, AValueThatItsFieldCannotHoldIsRefused) {
  std::vector<Ending> read;
  EXPECT_FALSE(unpack_columns(packed(std::vector{Ending{.fate = Fate{9}}}), read));
  EXPECT_FALSE(unpack_columns(packed(std::vector{Ending{}, Ending{.fate = Fate{9}}}), read));
}

}  // namespace
}  // namespace skein
