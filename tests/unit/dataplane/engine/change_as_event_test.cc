#include "dataplane/engine/oracle.hh"
#include "dataplane/engine/reference_skies.hh"
#include "dataplane/engine/scripted_edge.hh"
#include "model/scenario/load.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {
namespace {

// Small and overloaded, so that every kind of queue is full when a change becomes known.
std::string random_world(Random& random) {
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  const auto queue = [&] { return text({"5 ms", "40 ms", "90 ms", "6 kB"}); };
  std::string toml = fmt::format("seed = {}\nduration = '1200 ms'\n", random.below(1000));
  toml += fmt::format("time = {{ dilation = {}, epoch = '{}' }}\n", pick(random, {0, 100, 300}),
                      text({"10 ms", "25 ms", "60 ms"}));
  toml += "shells = [{ name = 's', altitude = '3000 km', inclination = 55, planes = 6, per_plane = 7 }]\n";
  toml += fmt::format("[handover]\nslot = '60 s'\npolicy = '{}'\n", text({"highest", "sticky", "ground"}));
  toml += text({"", "in_flight = 'drop'\n", "outage = '15 ms'\n",
                "outage = '15 ms'\nduring_outage = 'hold'\n", "outage = '15 ms'\nduring_outage = '70 %'\n"});
  toml += fmt::format("[satellite]\nrate = '{}'\nqueue = '{}'\n", text({"5 Mbit/s", "40 Mbit/s"}), queue());
  toml += fmt::format("[isl]\nrate = '3 Mbit/s'\nqueue = '{}'\n", queue());
  toml +=
      fmt::format("[gateway]\nrate = '4 Mbit/s'\nantennas = 2\nmin_elevation = 5\nqueue = '{}'\n", queue());
  toml += fmt::format("rate_at_min_elevation = '{}'\n", text({"60 %", "100 %"}));
  toml += fmt::format("[terminal]\nup_rate = '1 Mbit/s'\ndown_rate = '1 Mbit/s'\nqueue = '{}'\n", queue());
  toml += fmt::format("min_elevation = 5\nrate_at_min_elevation = '{}'\n", text({"60 %", "100 %"}));
  toml += text({"", "access_jitter = '2 ms'\nloss = '2 %'\n", "up_rate_max = '1500 kbit/s'\n"});
  for (int number = 0; number < 4; ++number) {
    toml += fmt::format("[[gateways]]\nname = 'g{}'\nlat = {}\nlon = {}\n", number, 35 - 15 * number,
                        40 * number);
    toml += fmt::format("[[endpoints]]\nname = 'e{}'\nlat = {}\nlon = {}\n", number, 40 - 9 * number,
                        25 * number);
    toml += fmt::format("discipline = '{}'\n", text({"tail_drop", "tail_drop", "head_drop", "fq_codel"}));
    toml += text({"queue = '400 ms'\n", "queue = '30 packets'\n", "queue = '20 kB'\nburst = '3 kB'\n"});
  }
  return toml + R"(
[[endpoints]]
name = "server"
gateway = "g0"
[[terminals]]
name = "users"
count = 8
lat = 35
lon = 20
radius = "2500 km"
[[traffic]]
from = "users"
to = "gateway"
rate = "9 Mbit/s"
size = "900 B"
[[traffic]]
from = "gateway"
to = "users"
rate = "9 Mbit/s"
sizes = [{ size = "200 B", share = 1 }, { size = "1500 B", share = 1 }]
)";
}

// They name the satellites that carry the endpoints' packets as each becomes known.
std::string random_changes(Random& random, const Network& network) {
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  EpochBuilder builder{network, {.routes = false}};
  Epoch epoch;
  std::string toml;
  for (uint32_t known_ms = 150; known_ms < 1000; known_ms += random.below(130)) {
    while (epoch.end <= RunTime{std::chrono::milliseconds{known_ms}}) builder.build_next(epoch);
    const uint32_t number = random.below(4);
    const NodeId serving = epoch.endpoints[number].satellite;
    if (serving == kNoNode) continue;
    const Slot& slot = *epoch.slot;
    const std::string satellite = network.name(serving);
    const uint32_t first = slot.first_link[index_of(serving)];
    const Link& link = slot.links[first + random.below(slot.first_link[index_of(serving) + 1] - first)];
    const std::string endpoint = fmt::format("node = 'e{}'", number);
    const auto subject = pick<std::string>(
        random, {endpoint, endpoint, endpoint, fmt::format("link = ['e{}', '{}']", number, satellite),
                 fmt::format("node = '{}'", satellite), fmt::format("node = 'g{}'", number),
                 fmt::format("link = ['{}', '{}']", satellite, network.name(link.to)), "group = 'users'",
                 fmt::format("region = {{ lat = 35, lon = {}, radius = '2000 km' }}", 10 * number)});
    toml +=
        fmt::format("[[changes]]\nknown = '{} ms'\n{}\n{}\n", known_ms, subject,
                    text({"down = true\nfor = '70 ms'", "down = true\nfor = '200 ms'", "rate = '600 kbit/s'",
                          "rate = '8 Mbit/s'", "rate = '50 kbit/s'\nfor = '120 ms'", "queue = '3 kB'"}));
    if (subject == endpoint && random.below(3) == 0) toml += fmt::format("at = '{} ms'\n", known_ms + 80);
  }
  return toml;
}

std::vector<std::string> backlogs(const TestCluster& cluster, uint32_t from_epoch) {
  std::vector<std::string> lines;
  for (const KeptRecords& records : cluster.records) {
    for (const LinkSample& sample : records.samples) {
      if (index_of(sample.epoch) < from_epoch) continue;
      lines.push_back(fmt::format("{} {} {} {}", index_of(sample.epoch), index_of(sample.endpoint),
                                  sample.up_queue.count(), sample.down_queue.count()));
    }
  }
  std::ranges::sort(lines);
  return lines;
}

class ChangeAsEvent : public testing::TestWithParam<int> {};

TEST_P(ChangeAsEvent, EveryPacketEndsAsIfTheChangesHadBeenPlanned) {
  Random random{key_of(GetParam(), 57)};
  std::string toml = random_world(random);
  toml += random_changes(random, Network{with_rounded_times(toml)});
  const unsigned hosts = 1 + GetParam() % 3;
  SCOPED_TRACE(fmt::format("{} hosts\n{}", hosts, toml));
  const Network live{with_rounded_times(toml)}, planned{reference::as_planned(live.scenario())};
  const std::vector<Entry> entries = random_entries(random, live, {}, 5'000'000);

  TestCluster foreseen{planned, 1, 1}, changed{live, hosts, 2};
  const Totals expected = run_with_entries(foreseen, planned, entries);
  ASSERT_GT(expected.synthetic.queue_full, 0U);
  expect_synthetic_totals(run_with_entries(changed, live, entries), expected);
  expect_endings(changed, foreseen.records.front().endings);
  const auto last = static_cast<uint32_t>(live.epoch_at(live.scenario().events.back().known) + 1);
  EXPECT_EQ(backlogs(changed, last), backlogs(foreseen, last));
}

// Each uplink is offered 10 or 40% of its rate, and so keeps no queue through handovers until a fade.
TEST_P(ChangeAsEvent, SoDoesEveryPacketOfAnUplinkThatAChangeMakesBusy) {
  Random random{key_of(GetParam(), 58)};
  std::string toml = random_world(random);
  toml +=
      fmt::format(R"(
[[terminals]]
name = "light"
count = 10
lat = 35
lon = 20
radius = "2500 km"
up_rate = "3 Mbit/s"
rate_at_min_elevation = "100 %"
[[traffic]]
from = "light"
to = "gateway"
rate = "{}"
size = "700 B"
[[changes]]
known = "{} ms"
{}
up_rate = "{}"
)",
                  pick(random, {"12 Mbit/s", "3 Mbit/s"}), 100 + random.below(600),
                  pick(random, {"group = 'light'", "region = { lat = 35, lon = 20, radius = '2000 km' }"}),
                  pick(random, {"200 kbit/s", "1500 kbit/s"}));
  SCOPED_TRACE(toml);
  const Network live{with_rounded_times(toml)}, planned{reference::as_planned(live.scenario())};
  const Totals expected = run_reference_model(planned).totals;
  for (const Network* network : {&live, &planned})
    expect_synthetic_totals(TestCluster(*network, 1 + GetParam() % 3, 2).run_offline(), expected);
}

TEST_P(ChangeAsEvent, AGroupsChangesHoldSoonHoweverLongItsQueues) {
  Random random{key_of(GetParam(), 59)};
  std::string toml = random_world(random);
  const int64_t epoch_ms = with_rounded_times(toml).time.epoch / std::chrono::milliseconds{1};
  for (uint32_t known_ms = 300; known_ms < 1500; known_ms += random.below(pick(random, {50U, 500U}))) {
    toml += fmt::format("[[changes]]\nknown = '{} ms'\nat = '{} ms'\nsettled = true\n", known_ms,
                        (known_ms + epoch_ms - 1) / epoch_ms * epoch_ms + 400);
    toml += pick(random, {"group = 'users'\n", "region = { lat = 35, lon = 20, radius = '2000 km' }\n"});
    toml += pick(random, {"rate = '300 kbit/s'\n", "rate = '8 Mbit/s'\nfor = '100 ms'\n",
                          "rate = '900 kbit/s'\nburst = '3 kB'\n", "rate = '5 kbit/s'\nfor = '900 ms'\n",
                          "down = true\nfor = '70 ms'\n", "queue = '60 kB'\n"});
  }
  const unsigned hosts = 1 + GetParam() % 4;
  SCOPED_TRACE(fmt::format("{} hosts\n{}", hosts, toml));
  Scenario scenario =
      with_rounded_times(toml, {{"duration=2 s", "terminal.queue=100 kB", "terminal.up_rate=500 kbit/s",
                                 "terminal.down_rate=300 kbit/s"}});
  // As the present format would have read them.
  for (Event& event : scenario.events) event.times_again = event.known > RunTime{};
  const Network live{scenario};
  TestCluster cluster{live, hosts, 2};
  cluster.move_at_random(live, random);
  expect_synthetic_totals(cluster.run_offline(),
                          run_reference_model(Network{reference::as_planned(live.scenario())}).totals);
}

// The hosts learn of it only as it holds. None dies here, so each must cut what it has timed.
TEST_P(ChangeAsEvent, TheLossOfAHostCutsTheQueuesBetweenRoutersAsAPlannedDownDoes) {
  Random random{key_of(GetParam(), 60)};
  const auto queue = [&] { return pick(random, {"60 ms", "300 ms", "900 ms"}); };
  std::string toml = R"(duration = "1 s"
time = { dilation = 0, epoch = "50 ms" }
shells = [{ name = "s", altitude = "2000 km", inclination = 0, planes = 1, per_plane = 40 }]
gateways = [{ name = "g", lat = 0, lon = 46 }]
endpoints = [{ name = "a", satellite = "s/0/1" }, { name = "b", satellite = "s/0/8" }, { name = "v", gateway = "g" }]
terminals = [{ name = "u", count = 2, lat = 0, lon = 1, radius = "1 km" }]
traffic = [{ from = "u", to = "gateway", rate = "4 Mbit/s" }, { from = "gateway", to = "u", rate = "4 Mbit/s" }]
)";
  toml += fmt::format("handover.in_flight = '{}'\n", pick(random, {"forward", "drop"}));
  toml += fmt::format("isl = {{ rate = '3 Mbit/s', queue = '{}' }}\n", queue());
  toml += fmt::format("gateway = {{ rate = '{} Mbit/s', antennas = 1, ", pick(random, {2, 4}));
  toml += fmt::format("queue = '{}' }}\n", queue());
  const std::string loss = fmt::format(
      "changes = [{{ known = '500 ms', until = '550 ms', by = 'the loss of h9', satellites = ['s/0/{}'] "
      "}}]\n",
      2 + random.below(4));
  SCOPED_TRACE(toml + loss);
  const Network live{with_rounded_times(toml)};
  Scenario logged = with_rounded_times(toml + loss);
  logged.events.front().times_again = true;  // As the present format would have read it.
  Scenario ahead = reference::as_planned(logged);
  ahead.events.front().is_for_lost_host = false;
  const Network planned{ahead};
  const std::vector<Entry> entries = random_entries(random, live, {}, 5'000'000);

  TestCluster foreseen{planned, 1, 1}, surprised{live, 2, 2};
  std::vector<HostId> host_of(live.satellites());
  for (HostId& host : host_of) host = static_cast<HostId>(random.below(2));
  for (Engine& engine : surprised.engines) {
    ASSERT_EQ(engine.timeline().hold(8), 8U);
    engine.timeline().place_from(8, host_of);
    engine.timeline().release(logged.events);
  }
  const Totals expected = run_with_entries(foreseen, planned, entries);
  ASSERT_GT(expected.synthetic.no_link, 0U);
  expect_synthetic_totals(run_with_entries(surprised, live, entries), expected);
  expect_endings(surprised, foreseen.records.front().endings);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ChangeAsEvent, testing::Range(1, 61));

}  // namespace
}  // namespace skein
