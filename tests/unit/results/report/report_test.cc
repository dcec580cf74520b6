#include "results/report/report.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "results/report/explain.hh"
#include "results/report/report_data.hh"
#include "results/report/scenario_events.hh"
#include "support/fake_run.hh"
#include "support/source_folder.hh"

namespace skein {
namespace {

using testing::HasSubstr;

TEST(Report, ARunWithNoPartsHasOne) {
  const FakeRun run(0);
  merge_result(run.sources(), run.scratch / "out");
  add_report(run.scratch / "out");
  EXPECT_THAT(read_file(run.scratch / "out/report.html"), HasSubstr("<title>fake: incomplete</title>"));
}

TEST(Report, EventsHaveTheTimesAtWhichTheyWereInForce) {
  const ScratchFolder folder;
  write_file(folder / "scenario.toml", R"(
    time.epoch = "1 s"
    events = [{ at = "2.1 s", until = "2.9 s" }, { at = "1 s", until = "2 s" }, { at = "5001 ms" }]
    changes = [{ known = "6.5 s", for = "2 s" }, { known = "7 s", at = "9.2 s", until = "9.3 s" }]
  )");
  std::vector<std::pair<RunTime, RunTime>> spans;
  for (const DescribedEvent& event : events_of_result(folder.path()))
    spans.emplace_back(event.at, event.until);
  EXPECT_EQ(spans, (decltype(spans){{at_ms(1000), at_ms(2000)},
                                    {at_ms(3000), at_ms(4000)},
                                    {at_ms(6000), kNever},
                                    {at_ms(7000), at_ms(9000)},
                                    {at_ms(10'000), at_ms(11'000)}}));
}

TEST(Report, KeepsTheBusiestPairsAndCountsTheRest) {
  constexpr unsigned kHosts = 40;
  FakeRun run(kHosts);
  for (unsigned from = 0; from < kHosts; ++from)
    for (unsigned to = 0; to < kHosts; ++to) run.deliver(run.enter(from, to, at_ms(1)));
  run.deliver(run.enter(39, 7, at_ms(2)));
  run.end_all();
  run.merge();

  const nlohmann::json data = report_data(run.scratch / "out");
  EXPECT_EQ(data["pairs"].size(), 1000U);
  EXPECT_EQ(data["pairs_left_out"], 600);
  EXPECT_EQ(data["pairs"][0]["from"], "e39");
  EXPECT_EQ(data["pairs"][0]["packets"][0], 2);
}

TEST(Report, RefusesAnotherFormat) {
  const ScratchFolder folder;
  write_file(folder / "summary.json", R"({"format": 2})");
  EXPECT_THROW(report_page(folder.path()), InputError);
}

// Satellites 0 and 1, gateway 2 and endpoint 3.
TEST(Explain, NamesTheBucketOfADropAndNodesCsvCountsIt) {
  FakeRun run(2, [](RunHeader& header) {
    header.gateways = header.endpoints = 1;
    header.node_names = {"s0", "s1", "hub", "home"};
  });
  const std::vector<std::tuple<uint32_t, uint32_t, std::string, std::string>> drops = {
      {3, 0, "uplink,s0", "home's uplink to s0"},
      {0, 0, "satellite,", "that satellite's own queue"},
      {0, 1, "isl,s1", "ISL to s1"},
      {1, 2, "gateway_downlink,hub", "hub's downlink"},
      {2, 0, "gateway_uplink,s0", "hub's uplink to s0"},
      {1, 3, "downlink,home", "home's downlink"}};
  for (const auto& [node, to, cells, words] : drops) {
    run.hosts[0].add(Ending{.entry = run.enter(0, 1, at_ms(1)),
                            .fate = Fate::kQueueFull,
                            .node = NodeId{node},
                            .bucket_to = NodeId{to}});
  }
  run.hosts[1].add(NodeTable{{{.node = NodeId{1}, .packets = 9, .bytes = 900, .queue_full = 10}}});
  run.end_all();
  run.merge();
  for (size_t at = 0; at < drops.size(); ++at) {
    EXPECT_THAT(run.rows("packets.csv")[at], HasSubstr(',' + std::get<2>(drops[at]) + ','));
    EXPECT_THAT(explain_packet(run.scratch / "out", 64 * (at + 1)), HasSubstr(std::get<3>(drops[at])));
  }
  EXPECT_THAT(run.rows("nodes.csv"), testing::ElementsAre("s0,0,0,2,0", "s1,9,900,12,0", "hub,0,0,1,0"));
}

TEST(Explain, ReadsStoredResultsOfFormat1) {
  const std::string text = explain_packet(source_folder() + "/tests/unit/results/merge/format-1/merged", 64);
  EXPECT_THAT(text, HasSubstr("84 B of ICMP from london to rome"));
  EXPECT_THAT(text, HasSubstr("  1  london > s/"));
}

}  // namespace
}  // namespace skein
