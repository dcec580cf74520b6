// format-1/ holds the parts of a real run on three hosts, one of which was killed, and what the first release
// merged from them. Never regenerate it: a later release may add to a result, but must keep what is there.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "support/fake_run.hh"
#include "support/source_folder.hh"

namespace skein {
namespace {

const std::filesystem::path kStored = source_folder() + "/tests/unit/results/merge/format-1";

void expect_same_leading_columns(const std::string& stored, const std::string& merged) {
  std::istringstream stored_rows(stored), merged_rows(merged);
  std::string row;
  for (std::string expected; std::getline(stored_rows, expected);) {
    ASSERT_TRUE(std::getline(merged_rows, row));
    ASSERT_TRUE(row == expected || row.starts_with(expected + ',')) << row << " was " << expected;
  }
  EXPECT_FALSE(std::getline(merged_rows, row));
}

void expect_same_values(const std::string& stored, const std::string& merged) {
  const nlohmann::json expected = nlohmann::json::parse(stored).flatten();
  const nlohmann::json found = nlohmann::json::parse(merged).flatten();
  for (const auto& item : expected.items()) {
    ASSERT_TRUE(found.contains(item.key())) << item.key();
    if (item.key().starts_with("/reasons/")) continue;  // Their wording is no part of the format.
    EXPECT_EQ(found[item.key()], item.value()) << item.key();
  }
}

ResultSources stored_sources() {
  ResultSources sources{.copies = 2};
  for (const auto& part : std::filesystem::directory_iterator(kStored / "parts"))
    sources.parts.push_back({part});
  return sources;
}

std::string heading_and_rows_of(const std::string& id, const std::string& table) {
  std::istringstream rows(table);
  std::string kept;
  for (std::string row; std::getline(rows, row);) {
    if (kept.empty() || row.starts_with(id + ',')) kept += row + '\n';
  }
  return kept;
}

TEST(Format, AnExcerptLacksOnlyTheBulk) {
  const ScratchFolder whole, excerpt;
  merge_result(stored_sources(), whole.path());
  merge_result(stored_sources(), excerpt.path(), Selection::excerpt(PacketId{64}));

  auto expected = files_under(whole.path());
  std::erase_if(expected, [](const auto& file) {
    return file.first.starts_with("pcap/") || file.first.starts_with("apps/");
  });
  for (const char* const table : {"packets.csv", "hops.csv"}) {
    expected[table] = heading_and_rows_of("64", expected[table]);
    ASSERT_NE(expected[table].find("\n64,"), std::string::npos);
  }
  EXPECT_EQ(files_under(excerpt.path()), expected);
}

TEST(Format, StoredPartsOfFormat1StillMerge) {
  const ScratchFolder folder;
  merge_result(stored_sources(), folder.path());

  const auto stored = files_under(kStored / "merged");
  ASSERT_TRUE(stored.contains("packets.csv") && stored.contains("pcap/rome.pcap"));
  for (const auto& [name, bytes] : stored) {
    SCOPED_TRACE(name);
    const std::string merged = read_file(folder / name);
    if (name.ends_with(".csv")) {
      expect_same_leading_columns(bytes, merged);
    } else if (name == "summary.json") {
      expect_same_values(bytes, merged);
    } else {
      EXPECT_EQ(merged, bytes);
    }
  }
}

TEST(Format, TablesFollowTheRulesOfTheirPartsFormat) {
  for (const uint32_t format : {1, 2, 3, 4, 5, 6}) {
    FakeRun run(2, {}, format);
    run.hosts[0].add(LinkSample{.satellite = kNoNode, .up_bps = 5, .down_bps = 7});
    run.hosts[0].add(Ending{run.enter(0, 1, at_ms(1)), Fate::kNoLink, Detail::kTtl});
    run.end_all();
    run.merge();
    EXPECT_EQ(run.rows("links.csv").at(0), format < 3 ? "0,0,e0,,,0,5,7,0,0,,0" : "0,0,e0,,,0,,,0,0,,0");
    const std::vector<std::string> counted = {"0,100000000,e0,e1,1,0,0,1,0,0,,,,,,0,0,0,1,0"}, left_out;
    EXPECT_EQ(run.rows("flows.csv"), format == 1 || format >= 5 ? counted : left_out);
  }
}

// Each host has lost the other. Today's rules would take h0 for the one that is up.
TEST(Format, TheSavedSummaryDecidesItsValuesAndTheLogOfChanges) {
  FakeRun run(2, {}, 2);
  for (const unsigned host : {0, 1}) {
    run.hosts[host].add(PeerLoss{.peer = static_cast<HostId>(1 - host), .time = at_ms(500)});
    run.hosts[host].add(AppliedChange{.text = fmt::format("[[changes]]\nnode = 'e{}'\n", host)});
  }
  run.end_all();
  const nlohmann::json today = nlohmann::json::parse(to_json(run.merge()));
  ASSERT_EQ(today["hosts"][0]["state"], "up");
  nlohmann::json saved = today;
  std::swap(saved["hosts"][0]["state"], saved["hosts"][1]["state"]);
  saved["reasons"] = {"as it was worded then"};
  saved["stopped"] = {{"reason", "behind"}, {"time_ns", 7}};
  nlohmann::json expected = saved;
  saved.erase("warnings");
  saved["hosts"][1].erase("satellites");

  ResultSources sources = run.sources();
  sources.saved_summary = saved.dump();
  merge_result(sources, run.scratch / "out");
  EXPECT_EQ(nlohmann::json::parse(read_file(run.scratch / "out/summary.json")), expected);
  EXPECT_TRUE(read_file(run.scratch / "out/scenario.toml").ends_with("began.\n[[changes]]\nnode = 'e1'\n"));
}

}  // namespace
}  // namespace skein
