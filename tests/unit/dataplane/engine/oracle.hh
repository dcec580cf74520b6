#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hh"
#include "dataplane/engine/reference_model.hh"
#include "dataplane/engine/test_cluster.hh"
#include "model/scenario/load.hh"

// What the tests that compare the engine with the reference model share.
namespace skein {

template <typename Choice>
Choice pick(Random& random, std::initializer_list<Choice> choices) {
  return choices.begin()[random.below(static_cast<uint32_t>(choices.size()))];
}

// For a scenario whose times were drawn with no regard to its epoch. Format 5 rounds those that the present
// one would refuse. The engine then runs it by the present rules.
inline Scenario with_rounded_times(const ScenarioBundle& bundle, Overrides overrides = {}) {
  overrides.sets.emplace_back("format=5");
  Scenario scenario = resolve_bundle(bundle, overrides).scenario;
  scenario.waivers = {};
  scenario.control = {.records_loads = scenario.seed % 2 == 1, .period = 3 * scenario.time.epoch};
  // Every other endpoint keeps the earlier FQ-CoDel, which stored results need.
  for (size_t at = 0; at < scenario.endpoints.size(); at += 2) {
    TerminalSettings& settings = scenario.endpoints[at].settings;
    settings.up.management.spares_short_flows = settings.down.management.spares_short_flows = false;
  }
  return scenario;
}
inline Scenario with_rounded_times(const std::string& toml, const Overrides& overrides = {}) {
  return with_rounded_times(ScenarioBundle{{"scenario.toml", toml}}, overrides);
}

// Outages of these endpoints that end within epochs of 20 ms, some of them unforeseen. A region's loss and a
// lesser one lie beneath.
inline std::string random_outages(Random& random, std::initializer_list<const char*> terminals,
                                  const char* server) {
  std::string toml =
      "[[events]]\nat = '200 ms'\nregion = { lat = 0, lon = 0, radius = '20000 km' }\nloss = '3 %'\n";
  const auto add = [&](const char* node, std::initializer_list<const char*> choices) {
    for (uint32_t at_ms = 20 + random.below(80); at_ms < 560; at_ms += 90 + random.below(100)) {
      const uint32_t until_us = 1000 * at_ms + 1 + random.below(pick(random, {15'000U, 65'000U}));
      toml += pick(random, {"[[events]]\nat", "[[changes]]\nknown"});
      toml += fmt::format(" = '{} ms'\nuntil = '{} us'\nnode = '{}'\n{}\n", at_ms, until_us, node,
                          pick(random, choices));
    }
  };
  for (const char* node : terminals) add(node, {"down = true", "down = true", "loss = 1", "loss = '40 %'"});
  add(server, {"down = true"});
  return toml;
}

// Gives it slack, a cut with no regard to links, and a few moves.
inline Scenario with_random_slack(Scenario scenario, Random& random, unsigned hosts) {
  scenario.background.slack = std::chrono::milliseconds{pick(random, {1, 20, 100})};
  const uint32_t satellites = Network{scenario}.satellites();
  TimedCut cut{.host_of = std::vector<HostId>(satellites)};
  for (; cut.at < RunTime{scenario.duration}; cut.at += std::chrono::milliseconds{1 + random.below(400)}) {
    for (uint32_t runs = cut.at == RunTime{} ? 30 : 3; runs > 0; --runs) {
      const uint32_t from = random.below(satellites), most = std::min(satellites - from, satellites / 4);
      std::fill_n(cut.host_of.begin() + from, 1 + random.below(most),
                  static_cast<HostId>(random.below(hosts)));
    }
    scenario.background.cuts.push_back(cut);
  }
  return scenario;
}

// Named g0 and on.
inline std::string random_gateways(Random& random, int count, int most_lat) {
  std::string toml;
  for (int gateway = 0; gateway < count; ++gateway) {
    toml += fmt::format("[[gateways]]\nname = 'g{}'\nlat = {}\n", gateway,
                        static_cast<int>(random.below(2 * most_lat)) - most_lat);
    toml += fmt::format("lon = {}\n", static_cast<int>(random.below(360)) - 180);
  }
  return toml;
}

// In order of time. Bursts fill the endpoints' own queues, and some packets share an instant.
inline std::vector<Entry> random_entries(Random& random, const Network& network, RunTime start = {},
                                         uint32_t longest_gap_ns = 2'000'000) {
  std::vector<Entry> entries;
  for (RunTime time = start; time < RunTime{network.scenario().duration};
       time += Nanos{1 + random.below(longest_gap_ns)}) {
    const NodeId from = network.terminal_node(random.below(network.endpoints()));
    const NodeId to = network.terminal_node(random.below(network.endpoints()));
    for (int count = from == to ? 0 : pick(random, {1, 1, 1, 2, 12}); count > 0; --count) {
      entries.push_back({.id = packet_id(HostId{0}, entries.size() + 1),
                         .from = from,
                         .to = to,
                         .src_port = static_cast<uint16_t>(random.below(2)),
                         .bytes = static_cast<uint16_t>(40 + random.below(pick(random, {100U, 1460U}))),
                         .sent = time,
                         .ttl = static_cast<uint8_t>(random.below(10) == 0 ? 1 + random.below(6) : 255),
                         .fragment = random.below(10) == 0,
                         .ecn = random.below(4) == 0});
    }
  }
  return entries;
}

// One line for each packet, by id.
inline std::vector<std::string> describe(std::vector<Ending> endings) {
  std::ranges::sort(endings, {}, [](const Ending& ending) { return ending.entry.id; });
  std::vector<std::string> lines;
  lines.reserve(endings.size());
  for (const Ending& one : endings) {
    lines.push_back(fmt::format(
        "packet {} from {} to {}, sent at {}: fate {}, detail {}, at node {} at {}, {} hops, "
        "jitter {}, bucket to {}, class {}",
        index_of(one.entry.id), index_of(one.entry.from), index_of(one.entry.to), to_ns(one.entry.sent),
        index_of(one.fate), index_of(one.detail), index_of(one.node), to_ns(one.due), one.hops,
        one.jitter.count(), index_of(one.bucket_to), index_of(one.delivered_class)));
  }
  return lines;
}

inline void expect_endings(const TestCluster& cluster, const std::vector<Ending>& expected) {
  std::vector<Ending> endings;
  for (const KeptRecords& records : cluster.records)
    endings.insert(endings.end(), records.endings.begin(), records.endings.end());
  const std::vector<std::string> got = describe(endings), want = describe(expected);
  for (size_t at = 0; at < std::min(got.size(), want.size()); ++at) ASSERT_EQ(got[at], want[at]);
  EXPECT_EQ(got.size(), want.size());
}

inline void expect_loads(TestCluster& cluster, const PeriodTallies& expected) {
  std::map<RunTime, std::vector<LinkLoad>> periods;
  for (Engine& engine : cluster.engines) {
    for (std::vector<LinkLoads> shares; !(shares = engine.take_loads()).empty();) {
      for (const LinkLoads& share : shares)
        std::ranges::copy(share.links, std::back_inserter(periods[share.start]));
    }
  }
  size_t count = 0;
  for (auto& [start, loads] : periods) {
    add_up(loads);
    for (const LinkLoad& load : loads) {
      if (load.tally.is_empty()) continue;
      const auto wanted = expected.find({start, load.from, load.to});
      ASSERT_TRUE(wanted != expected.end() && wanted->second == load.tally)
          << "from " << index_of(load.from) << " to " << index_of(load.to) << " at " << to_ns(start);
      ++count;
    }
  }
  EXPECT_EQ(count, expected.size());
}

inline void expect_synthetic_totals(const Totals& totals, const Totals& expected) {
  EXPECT_EQ(totals.synthetic.offered, expected.synthetic.offered);
  EXPECT_EQ(totals.synthetic.delivered, expected.synthetic.delivered);
  EXPECT_EQ(totals.synthetic.queue_full, expected.synthetic.queue_full);
  EXPECT_EQ(totals.synthetic.no_link, expected.synthetic.no_link);
  EXPECT_EQ(totals.synthetic_skipped, expected.synthetic_skipped);
  EXPECT_EQ(totals.synthetic_hops, expected.synthetic_hops);
  EXPECT_EQ(totals.synthetic_delay_ns, expected.synthetic_delay_ns);
  EXPECT_EQ(totals.synthetic_digest, expected.synthetic_digest);
  EXPECT_EQ(totals.releases.out_of_order, 0U);
  EXPECT_EQ(totals.in_flight, 0U);
}

// The cluster may have a host more than the cuts use.
inline void compare_with_slack(const Scenario& scenario, Random& random) {
  const unsigned hosts = 2 + random.below(4), workers = pick(random, {1, 2, 3});
  SCOPED_TRACE(fmt::format("{} hosts x {} workers", hosts, workers));
  const Network network{with_random_slack(scenario, random, hosts)};
  const ReferenceRun expected = run_reference_model(network);
  TestCluster cluster{network, hosts + random.below(2), workers};
  cluster.delay_at_random(random);
  expect_synthetic_totals(cluster.run_offline(), expected.totals);
  expect_loads(cluster, expected.tallies);
  EXPECT_NE(expected.totals.synthetic_digest, run_reference_model(Network{scenario}).totals.synthetic_digest);
}

}  // namespace skein
