#include "record/block.hh"

#include <gtest/gtest.h>

#include <random>

#include "base/files.hh"
#include "record/field_codec.hh"
#include "record/part_file.hh"
#include "support/mutated.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

std::vector<Record> one_of_each_kind() {
  const Entry entry{packet_id(HostId{3}, 77), NodeId{5}, kNoNode, 17, 5000, 65535, 1500, run_time(-4)};
  Checkpoint checkpoint{run_time(1'000'000'000), {.synthetic_digest = UINT64_MAX, .in_flight = 9}};
  checkpoint.totals.real_received[kMaxHosts - 1] = 12;
  return {
      PartStart{.host = HostId{63}},
      PartEnd{kNever},
      RunHeader{
          .run = "r", .hosts = {"a", ""}, .host_of_satellite = {HostId{1}}, .ground_places = {{-1.5, 2}}},
      entry,
      Ending{entry, Fate::kNoLink, Detail::kTtl, NodeId{2}, run_time(9), run_time(8), 255, Nanos{1},
             Nanos{2}},
      Hop{entry.id, 1, NodeId{1}, NodeId{2}, EpochId{3}, run_time(4), run_time(5), Nanos{6}},
      Handover{run_time(1), EndpointId{2}, NodeId{3}, NodeId{4}, Nanos{5}, kNever, true},
      Notice{EndpointId{1}, Notice::Kind::kCancelled, true, true},
      LinkSample{.elevation_deg = 33.3, .up_bps = 2e7},
      AppliedEpoch{.digest = 1ULL << 63, .late = true},
      Capture{EndpointId{1}, run_time(2), std::string("\0\xff", 2)},
      checkpoint,
      NodeTable{{{NodeId{1}, 2, 3, 4, 5}}},
      PeerLoss{HostId{1}, run_time(2), "silent", 3},
      Stop{Stop::Reason::kFailed, run_time(1), "why"},
      AppExit{"app", EndpointId{1}, -1, true},
      Usage{.peak_rss_bytes = 1ULL << 40},
      FilePiece{"a/b", 7, "bytes"},
      LostRecords{3},
      PathSample{run_time(1), {NodeId{1}}, {{1, 2}}},
      NotStored{"full", "/apps"},
      Doubt{"why"},
      Platform{"6.1"},
      AppliedChange{EpochId{4}, "[[changes]]"},
      Waits{.time = run_time(9), .for_peer = {Nanos{1}, Nanos{2}}, .busiest_load = 0.5, .stolen = Nanos{3}},
      Move{run_time(1), NodeId{2}, 3, HostId{4}, HostId{5}},
      BucketSample{run_time(1), Nanos{2}, NodeId{3}, NodeId{4}, NodeId{5}, NodeId{6}, 7.5, 8, 9, 10, 11,
                   Nanos{12}},
      TakenDown{HostId{1}, run_time(2)},
      Outvoted{5},
      FilePatch{"a", 1, "b"},
      FilesLook{2, run_time(3), 4},
      FileState{"f", 6, FileState::Copy::kNoRoom},
      FileOutdated{"c", 3},
      FileTime{"d", 4},
      FileMove{"e", 5, true},
      EntryRound{true},
      HostStall{run_time(6), Nanos{7}},
      Takeover{{run_time(9), NodeId{3}, 4, HostId{1}, HostId{2}}, run_time(8), run_time(10)},
      UserSecond{1, 2, {.sent = 3, .stalls_ms = 4, .first_bin = 5, .bins = {6, 7}}},
      LinkLoads{
          run_time(1), run_time(2), {{NodeId{3}, NodeId{4}, {5, 6, 7, 8}, 9, Nanos{10}}}, {{NodeId{11}}}},
      LoggedAnswer{run_time(1), "rows", true, false},
      LumpError{},
      DemandRows{1,
                 {{2,
                   3,
                   4,
                   5.5,
                   run_time(6),
                   run_time(7),
                   {8, 9, 10, 11, 12, 13, 14, 15, Nanos{16}, Nanos{17}, {18, 19}}}}}};
}

std::string plain_bytes(const std::vector<Record>& records) {
  BlockEncoder encoder;
  for (const Record& record : records) encoder.add(record);
  return std::string(encoder.plain());
}

std::string three_blocks(std::vector<size_t>& ends) {
  BlockEncoder encoder;
  std::string part;
  for (int block = 0; block < 3; ++block) {
    encoder.add(LostRecords{static_cast<uint64_t>(block)});
    part += encoder.seal();
    ends.push_back(part.size());
  }
  return part;
}

size_t intact_bytes(const ScratchFolder& folder, std::string_view part) {
  write_file(folder / "part", part);
  BlockDecoder decoder;
  return PartFile(folder / "part").read({0, UINT64_MAX}, decoder, kAllKinds, [](const Record&) {});
}

size_t last_end_within(const std::vector<size_t>& ends, size_t size) {
  const auto after = std::upper_bound(ends.begin(), ends.end(), size);
  return after == ends.begin() ? 0 : *std::prev(after);
}

TEST(Block, EveryKindComesBack) {
  std::vector<Record> written = one_of_each_kind();
  ASSERT_EQ(written.size(), kRecordKinds);
  for (const Record& again : one_of_each_kind()) written.push_back(again);
  BlockEncoder encoder;
  for (const Record& record : written) encoder.add(record);

  std::vector<Record> read;
  ASSERT_TRUE(
      BlockDecoder().decode(encoder.seal(), 0, kAllKinds, [&](const Record& r) { read.push_back(r); }));
  EXPECT_EQ(plain_bytes(read), plain_bytes(written));
  EXPECT_EQ(std::get<Ending>(read[kRecordKinds + tag_of<Ending>()]).entry.sent, run_time(-4));
  EXPECT_EQ(std::get<Checkpoint>(read[tag_of<Checkpoint>()]).totals.real_received.back(), 12U);
}

TEST(Block, UnknownKindsAndFieldsAreSkippedAndMissingFieldsAreDefaults) {
  const std::string unknown_kind = "\xc8\x02zz";
  const std::string longer = {tag_of<LostRecords>(), 2, 14, 1};
  const std::string shorter = {tag_of<Handover>(), 1, 10};
  std::vector<Record> read;
  ASSERT_TRUE(decode_records(unknown_kind + longer + shorter, kAllKinds,
                             [&](const Record& r) { read.push_back(r); }));
  ASSERT_EQ(read.size(), 2U);
  EXPECT_EQ(std::get<LostRecords>(read[0]).count, 7U);
  EXPECT_EQ(std::get<Handover>(read[1]).time, run_time(5));
  EXPECT_EQ(std::get<Handover>(read[1]).notice, kNever);
}

TEST(PartFile, EveryPrefixGivesItsWholeBlocks) {
  const ScratchFolder folder;
  std::vector<size_t> ends;
  const std::string part = three_blocks(ends);
  for (size_t size = 0; size <= part.size(); ++size)
    EXPECT_EQ(intact_bytes(folder, part.substr(0, size)), last_end_within(ends, size)) << size;
}

TEST(PartFile, ReadingStopsAtAnyFlippedBit) {
  const ScratchFolder folder;
  std::vector<size_t> ends;
  const std::string part = three_blocks(ends);
  for (size_t bit = 0; bit < part.size() * 8; ++bit) {
    std::string damaged = part;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_EQ(intact_bytes(folder, damaged), last_end_within(ends, bit / 8)) << bit;
  }
}

TEST(PartFile, ReadingStopsAtAMissingBlock) {
  const ScratchFolder folder;
  std::vector<size_t> ends;
  const std::string part = three_blocks(ends);
  EXPECT_EQ(intact_bytes(folder, part.substr(0, ends[0]) + part.substr(ends[1])), ends[0]);
}

// Checksums stop damage before it gets this far, so the records' own bytes are mutated.
TEST(Block, WhateverSurvivesMutationIsWellFormed) {
  const std::string plain = plain_bytes(one_of_each_kind());
  std::mt19937_64 random(1);
  int refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::vector<Record> read;
    HostFacts facts;
    const bool whole = decode_records(mutated(plain, random), kAllKinds, [&](const Record& record) {
      facts.absorb(record);
      read.push_back(record);
    });
    refused += whole ? 0 : 1;
    ASSERT_LT(index_of(facts.host), kMaxHosts);
    ASSERT_TRUE(decode_records(plain_bytes(read), kAllKinds, [](const Record&) {})) << round;
  }
  EXPECT_GT(refused, 5'000);
}

std::string encode_facts(const HostFacts& facts) {
  std::string bytes;
  PreviousWords none{};
  FieldEncoder(bytes, none).put(facts);
  return bytes;
}

std::optional<HostFacts> decode_facts(std::string_view bytes) {
  HostFacts facts;
  PreviousWords none{};
  if (!FieldDecoder(bytes, none).take(facts)) return std::nullopt;
  return facts;
}

TEST(HostFacts, ComeBackAndSurviveMutation) {
  HostFacts facts;
  for (const Record& record : one_of_each_kind()) facts.absorb(record);
  const std::string bytes = encode_facts(facts);
  EXPECT_EQ(encode_facts(decode_facts(bytes).value()), bytes);
  EXPECT_FALSE(decode_facts(bytes.substr(0, bytes.size() - 1)));
  std::mt19937_64 random(2);
  for (int round = 0; round < 20'000; ++round)
    ASSERT_LT(index_of(decode_facts(mutated(bytes, random)).value_or(facts).host), kMaxHosts);
}

}  // namespace
}  // namespace skein
