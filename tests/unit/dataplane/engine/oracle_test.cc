#include "dataplane/engine/oracle.hh"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <numeric>

#include "base/random.hh"
#include "dataplane/engine/reference_model.hh"
#include "dataplane/engine/scripted_edge.hh"
#include "dataplane/engine/test_cluster.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

// Small, fast-moving and overloaded, so that every run has handovers, full queues and queues that outlive
// slots.
std::string random_scenario(Random& random, int slow_satellite_mbps = 6) {
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  const auto queue = [&] { return text({"2 ms", "20 ms", "150 ms", "700 ms", "6 kB"}); };
  std::string toml = fmt::format("seed = {}\nduration = \"600 ms\"\n", random.below(1000));
  toml += fmt::format("[[shells]]\nname = \"a\"\naltitude = \"1400 km\"\ninclination = 60\nplanes = {}\n",
                      8 + random.below(5));
  toml += fmt::format("per_plane = {}\nphasing = 1\n", 9 + random.below(5));
  toml += "[[shells]]\nname = \"b\"\naltitude = \"1200 km\"\ninclination = 88\nplanes = 6\nper_plane = 12\n";
  toml += fmt::format("pattern = \"star\"\nisl = \"{}\"\n", text({"grid", "grid", "none"}));
  toml += fmt::format("[time]\ndilation = {}\n", pick(random, {0, 200, 1000, 1000}));
  toml += fmt::format("epoch = \"{}\"\n", text({"7 ms", "20 ms", "65 ms"}));
  toml += fmt::format("[handover]\nslot = \"40 s\"\npolicy = \"{}\"\n",
                      text({"highest", "sticky", "longest", "spread"}));
  toml += fmt::format("outage = \"{}\"\n", text({"0 ms", "0 ms", "9 ms"}));
  toml += fmt::format("in_flight = \"{}\"\n", text({"forward", "drop"}));
  toml += fmt::format("[satellite]\nrate = \"{} Mbit/s\"\n", pick(random, {slow_satellite_mbps, 40}));
  toml += fmt::format("queue = \"{}\"\n", queue());
  toml += fmt::format("[isl]\nrate = \"{} Mbit/s\"\n", pick(random, {2, 20}));
  toml += fmt::format("queue = \"{}\"\n", queue());
  toml += fmt::format("[gateway]\nrate = \"4 Mbit/s\"\nantennas = 3\nmin_elevation = 5\nqueue = \"{}\"\n",
                      queue());
  toml += text({"", "rate_at_min_elevation = \"50 %\"\n"});
  toml += fmt::format("delay = \"{}\"\n", text({"0 ms", "2 ms"}));
  toml +=
      "[terminal]\nup_rate = \"1 Mbit/s\"\ndown_rate = \"2 Mbit/s\"\nmin_elevation = "
      "10\nrate_at_min_elevation = \"40 %\"\n";
  toml += fmt::format("queue = \"{}\"\n", queue());
  toml += text({"", "access_delay = \"3 ms\"\naccess_jitter = \"2 ms\"\nloss = \"2 %\"\n"});
  toml += random_gateways(random, 10, 60);
  toml += R"(
[[terminals]]
name = "world"
count = 120
lat_range = [-75, 75]
[[terminals]]
name = "city"
count = 30
lat = 40
lon = 10
radius = "200 km"
[[traffic]]
from = ["world", "city"]
to = "gateway"
rate = "15 Mbit/s"
size = "200 B"
zipf = 0.8
on = "30 ms"
off = "50 ms"
[[traffic]]
from = "gateway"
to = ["world", "city"]
rate = "25 Mbit/s"
sizes = [{size = "64 B", share = 75}, {size = "1500 B", share = 24}, {size = "9000 B", share = 1}]
zipf = 1
[[traffic]]
from = "world"
to = ["world", "city"]
rate = "20 Mbit/s"
size = "100 B"
on = "100 ms"
off = "20 ms"
start = "33 ms"
stop = "510 ms"
)";
  toml += text({"", R"(
[[events]]
at = "130 ms"
until = "300 ms"
node = "g1"
down = true
[[events]]
at = "200 ms"
node = "a/2/3"
down = true
[[events]]
at = "100 ms"
until = "400 ms"
link = ["a/1/1", "a/1/2"]
rate = "300 kbit/s"
[[events]]
at = "60 ms"
until = "250 ms"
node = "g2"
rate = "400 kbit/s"
[[events]]
at = "150 ms"
until = "350 ms"
node = "a/3/3"
rate = "500 kbit/s"
)"});
  return toml;
}

// Endpoints of each kind, whose links have events of their own.
std::string random_endpoints(Random& random) {
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  std::string toml;
  for (int endpoint = 0; endpoint < 5; ++endpoint) {
    toml += fmt::format("[[endpoints]]\nname = \"e{}\"\nlat = {}\n", endpoint,
                        static_cast<int>(random.below(110)) - 55);
    toml += fmt::format("lon = {}\n", static_cast<int>(random.below(200)) - 100);
    toml += fmt::format("discipline = \"{}\"\n", text({"tail_drop", "head_drop", "fq_codel"}));
    toml += text({"", "queue = \"8 packets\"\n", "queue = \"30 ms\"\nburst = \"3 kB\"\n"});
  }
  toml += "[[endpoints]]\nname = \"near\"\ngateway = \"g0\"\n";
  toml += "[[endpoints]]\nname = \"far\"\ngateway = \"g1\"\nground_delay = \"4 ms\"\n";
  return toml + R"(
[[events]]
at = "90 ms"
until = "280 ms"
node = "e0"
rate = "200 kbit/s"
[[events]]
at = "250 ms"
until = "330 ms"
node = "e1"
down = true
)";
}

// Endpoints that follow files, and events on terminals' links.
constexpr const char* kImpairments = R"(
[[endpoints]]
name = "measured"
lat = 41
lon = 11
trace = "trace.csv"
[[endpoints]]
name = "replayed"
lat = 10
lon = 60
discipline = "head_drop"
trace = { up = "mahimahi.txt", down = "mahimahi.txt", delay = "delay.txt" }
handover = { during_outage = "hold" }
[[endpoints]]
name = "plane"
track = "track.csv"
track_end = "hold"
[[events]]
at = "40 ms"
until = "420 ms"
region = { lat = 40, lon = 10, radius = "160 km" }
up_rate = "150 kbit/s"
loss = "10 %"
delay = "6 ms"
[[events]]
at = "200 ms"
until = "500 ms"
group = "world"
down_rate = "700 kbit/s"
[[events]]
at = "300 ms"
until = "380 ms"
group = "world"
region = { lat = 0, lon = 0, radius = "6000 km" }
down = true
[[events]]
at = "150 ms"
until = "450 ms"
node = "e3"
down_rate = "400 kbit/s"
delay = "11 ms"
loss = "20 %"
)";

ScenarioBundle impairment_files() {
  return {{"trace.csv",
           "time_ms,up_mbps,down_mbps,delay_ms,loss\n0,1,2,60,0\n17.5,0.3,0,90,0.1\n45,0,3,5,0\n"
           "120,2,0.5,70,0.05\n444,0,0,80,0\n480,1,1,40,0\n"},
          {"mahimahi.txt", "1\n1\n2\n9\n20\n21\n47\n"},
          {"delay.txt", "50\n80\n45\n3\n66\n"},
          {"track.csv", "time_s,lat,lon,altitude_km\n0,30,-40,0\n200,35,-10,11\n500,20,10,3\n"}};
}

// Its rates dip and pause. It ends at a rate that soon drains a queue, or in a gap that loses every packet.
std::string random_trace(Random& random) {
  std::string csv = "time_ms,up_kbps,down_kbps,up_delay_ms,down_delay_ms,loss\n";
  const auto add_row = [&](uint32_t time_ms, std::initializer_list<int> rates) {
    csv += fmt::format("{},{},", time_ms, pick(random, rates));
    csv += fmt::format("{},", pick(random, rates));
    csv += fmt::format("{},", random.below(150));
    csv += fmt::format("{},", random.below(150));
    csv += fmt::format("{}\n", pick(random, {0.0, 0.0, 0.1}));
  };
  for (uint32_t time_ms = 0; time_ms < 550; time_ms += 1 + random.below(120))
    add_row(time_ms, {0, 1, 10, 300, 300, 2000, 20'000});
  add_row(550, {0, 900, 900, 900, 5000, 5000});
  return csv;
}

// Endpoints t0 and on, with the files that they follow.
std::string random_traced_endpoints(Random& random, ScenarioBundle& bundle) {
  std::string toml;
  int number = 0;
  for (const char* discipline : {"tail_drop", "head_drop", "fq_codel"}) {
    bundle[fmt::format("t{}.csv", number)] = random_trace(random);
    toml += fmt::format(
        "[[endpoints]]\nname = 't{0}'\ntrace = 't{0}.csv'\ndiscipline = '{1}'\n"
        "trace_holes = 'hold'\ntrace_end = 'hold'\ntrace_times = 'sending'\n",
        number++, discipline);
    toml += fmt::format("lat = 30\nlon = {}\n", random.below(90));
    toml += fmt::format("queue = '{}'\n", pick(random, {"40 ms", "12 kB", "15 packets"}));
    toml +=
        pick(random, {"", "burst = '3 kB'\n", "handover = { outage = '15 ms', during_outage = 'hold' }\n"});
  }
  return toml;
}

// Fades that are ended early, on every kind of bucket, among other changes that nothing foresees.
std::string random_changes(Random& random) {
  std::string toml;
  const auto add = [&](uint32_t known_ms, std::string_view subject, std::string_view change) {
    toml += fmt::format("[[changes]]\nknown = '{} ms'\n{}\n{}\n", known_ms, subject, change);
  };
  // Few different times, since the plain model builds a sky for each.
  const uint32_t first = 1 + random.below(150), second = first + 70 + random.below(150);
  const uint32_t third = second + 70 + random.below(100);
  std::vector<std::string> subjects{"group = 'world'", "region = { lat = 40, lon = 10, radius = '160 km' }",
                                    "node = 't0'", "node = 't1'", "node = 't2'"};
  for (int number = 0; number < 5; ++number) {
    subjects.push_back(fmt::format("node = 'e{}'", number));
    subjects.push_back(fmt::format("node = 'g{}'", number + 3));
    for (int place = 0; place < 3; ++place) {
      subjects.push_back(fmt::format("node = 'a/{}/{}'", number, 3 * place + random.below(3)));
      subjects.push_back(
          fmt::format("link = ['a/{0}/{1}', 'a/{0}/{2}']", number + 3, 2 * place, 2 * place + 1));
    }
  }
  for (const std::string& subject : subjects) {
    if (random.below(4) == 0) continue;
    add(first, subject, pick(random, {"rate = '250 kbit/s'\nqueue = '12 kB'", "rate = '400 kbit/s'"}));
    add(pick(random, {second, third}), subject,
        pick(random, {"rate = '5 Mbit/s'", "rate = '5 Mbit/s'", "rate = '30 Mbit/s'\nfor = '90 ms'",
                      "queue = '3 kB'", "down = true\nfor = '60 ms'"}));
  }
  add(second, "node = 'e4'", "delay = '20 ms'\nloss = '10 %'");
  if (first % 3 == 0) {
    add(second, "by = 'the loss of h'",
        fmt::format("satellites = ['a/1/1', 'a/1/2', 'a/2/1']\nuntil = '{} ms'", second + 20));
    add(second, "by = 'catching up after a loss'", fmt::format("no_births_until = '{} ms'", second + 60));
  }
  return toml;
}

class Oracle : public testing::TestWithParam<int> {};

TEST_P(Oracle, EngineEqualsThePlainModelPacketForPacket) {
  Random random{static_cast<uint64_t>(GetParam())};
  const std::string toml = random_scenario(random);
  const unsigned hosts = pick(random, {1, 2, 3, 5});
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(fmt::format("{} hosts x {} workers\n{}", hosts, workers, toml));
  const Network network{with_rounded_times(toml)};

  const Totals expected = run_reference_model(network).totals;
  ASSERT_GT(expected.synthetic.delivered, 1000U);
  TestCluster cluster{network, hosts, workers};
  cluster.move_at_random(network, random);
  const Totals totals = cluster.run_offline();
  expect_synthetic_totals(totals, expected);
  EXPECT_EQ(totals.releases.total, expected.synthetic_hops);
}

void compare_entries(Random& random, const Network& network, const std::vector<Entry>& entries,
                     unsigned hosts, unsigned workers) {
  const ReferenceRun expected = run_reference_model(network, entries);
  ASSERT_GT(std::ranges::count(expected.endings, Fate::kDelivered, &Ending::fate), 20);

  TestCluster cluster{network, hosts, workers};
  cluster.move_at_random(network, random);
  const Totals totals = run_with_entries(cluster, network, entries);
  expect_endings(cluster, expected.endings);
  EXPECT_EQ(totals.synthetic_digest, expected.totals.synthetic_digest);
  expect_loads(cluster, expected.tallies);
}

void compare_real_packets(Random& random, const Network& network, unsigned hosts, unsigned workers) {
  compare_entries(random, network, random_entries(random, network), hosts, workers);
}

TEST_P(Oracle, RealPacketsEndAsInThePlainModel) {
  Random random{key_of(GetParam())};
  // So slow that around a handover the old satellite still has a queue for the endpoint.
  std::string toml = random_scenario(random, 1);
  toml += random_endpoints(random);
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(fmt::format("{} hosts x {} workers\n{}", hosts, workers, toml));
  const Network network{with_rounded_times(toml)};
  compare_real_packets(random, network, hosts, workers);
}

// The lumps are far longer than a run would accept, so that they meet every change of rate and link.
TEST_P(Oracle, ASampleEndsAsInThePlainModel) {
  Random random{key_of(GetParam(), 71)};
  std::string toml = random_scenario(random) + random_endpoints(random);
  toml += pick(random, {"", R"(
[[terminals]]
name = "homes"
count = 12
lat_range = [-50, 50]
[[traffic]]
from = "gateway"
to = "homes"
model = "bulk"
[[traffic]]
from = "homes"
to = "gateway"
rate = "2 Mbit/s"
size = "300 B"
[[traffic]]
along = ["e0", "near"]
busy = "20 %"
)"});
  Overrides overrides{{pick(random, {"isl.burst=0 B", "isl.burst=3 kB", "satellite.burst=2 kB"})}};
  overrides.background["sample"] = pick(random, {"0.7", "0.3", "0.125", "0.05"});
  const unsigned hosts = 1 + GetParam() % 5, workers = pick(random, {1, 2, 4});
  overrides.background["pairs"] = GetParam() % 3 == 0 ? "[]" : R"([["e0", "near"], ["e0", "e1"]])";
  SCOPED_TRACE(fmt::format("{} hosts x {} workers, sample {}, {}\n{}", hosts, workers,
                           overrides.background["sample"], overrides.sets[0], toml));
  compare_real_packets(random, Network{with_rounded_times(toml, overrides)}, hosts, workers);
}

TEST_P(Oracle, MovesChangeNoRowOfTheBuckets) {
  Random random{key_of(GetParam())};
  std::string toml = random_scenario(random, 1);
  toml += random_endpoints(random);
  const Network network{with_rounded_times(toml, {{"record.buckets=true"}})};
  const std::vector<Entry> entries = random_entries(random, network);
  const auto rows_of = [&](TestCluster& cluster) {
    run_with_entries(cluster, network, entries);
    std::multiset<std::string> rows;
    for (const KeptRecords& records : cluster.records) {
      for (const BucketSample& row : records.buckets) {
        rows.insert(fmt::format("{} for {}: {} to {} at {} to {}: {} {} {}", to_ns(row.time),
                                row.span.count(), index_of(row.from), index_of(row.to), index_of(row.node),
                                index_of(row.bucket_to), row.packets, row.own_packets, row.queue_full));
      }
    }
    return rows;
  };
  TestCluster alone{network, 1, 1}, moving{network, 3, 2};
  moving.move_at_random(network, random);
  const std::multiset<std::string> expected = rows_of(alone), rows = rows_of(moving);
  ASSERT_GT(expected.size(), 100U);
  ASSERT_EQ(rows.size(), expected.size());
  EXPECT_EQ(rows, expected);
}

TEST_P(Oracle, HeldOutagesImpairmentsAndTracesEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 17)};
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  std::string toml = random_scenario(random, 3);
  toml += random_endpoints(random) + kImpairments;
  const Overrides overrides{
      {text({"handover.during_outage=hold", "handover.during_outage=60 %", "handover.during_outage=drop"}),
       text({"handover.overlap=0 ms", "handover.overlap=12 ms"}),
       text({"handover.outage_every_slot=true", "handover.outage_every_slot=false"}),
       text({"handover.in_flight=forward", "handover.in_flight=forward", "handover.in_flight=drop"}),
       "handover.outage=5 ms", "handover.outage_max=25 ms",
       R"(endpoints.e2.handover={during_outage = "hold", outage = "15 ms"})",
       text({"terminal.up_loss=0", "terminal.up_loss=3 %"}),
       text({"terminal.down_jitter=0 ms", "terminal.down_jitter=4 ms"})}};
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(
      fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
  ScenarioBundle bundle = impairment_files();
  bundle["scenario.toml"] = toml;
  compare_real_packets(random, Network{with_rounded_times(bundle, overrides)}, hosts, workers);
}

TEST_P(Oracle, RandomTracesAndLiveChangesEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 21)};
  ScenarioBundle bundle;
  std::string toml = random_scenario(random, 3);
  toml += random_endpoints(random);
  toml += random_traced_endpoints(random, bundle);
  toml += random_changes(random);
  bundle["scenario.toml"] = toml;
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(fmt::format("{} hosts x {} workers\n{}", hosts, workers, toml));
  compare_real_packets(random, Network{with_rounded_times(bundle)}, hosts, workers);
}

// Programs and instruments on satellites, some of which go down or are slowed by the other events.
constexpr const char* kOnBoard = R"(
[[endpoints]]
name = "fleet"
satellite = ["a/[123]/[13]", "b/0/0"]
[[endpoints]]
name = "beside"
satellite = "a/2/3"
board_delay = "3 ms"
[[events]]
at = "310 ms"
until = "420 ms"
link = ["fleet-a-3-1", "a/3/1"]
down = true
[[traffic]]
from = ["a/[0-3]/*", "b/*"]
to = "gateway"
rate = "12 Mbit/s"
sizes = [{size = "200 B", share = 9}, {size = "3000 B", share = 1}]
zipf = 1
[[traffic]]
from = "a/*/3"
to = ["g1", "g4"]
rate = "5 Mbit/s"
on = "60 ms"
off = "40 ms"
[[traffic]]
from = "a/1/*"
to = "city"
rate = "5 Mbit/s"
)";

class OracleInOrbit : public Oracle {};

TEST_P(OracleInOrbit, EndpointsAndTrafficOnSatellitesEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 53)};
  ScenarioBundle bundle;
  std::string toml = random_scenario(random, 3);
  toml += random_endpoints(random) + kOnBoard;
  toml += random_traced_endpoints(random, bundle);
  toml += GetParam() % 2 == 0 ? random_changes(random) : random_outages(random, {}, "beside");
  bundle["scenario.toml"] = toml;
  const unsigned hosts = 1 + (GetParam() + 2) % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(fmt::format("{} hosts x {} workers\n{}", hosts, workers, toml));
  const Overrides overrides{
      {pick(random, {"satellite.discipline=tail_drop", "satellite.discipline=fq_codel"})}};
  compare_real_packets(random, Network{with_rounded_times(bundle, overrides)}, hosts, workers);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OracleInOrbit, testing::Range(2, 6));

constexpr const char* kPops = R"(
[[pops]]
name = "wide"
lat = 30
lon = 0
radius = "20000 km"
detour = "0 %"
[[pops]]
name = "narrow"
lat = -10
lon = 80
gateways = ["g0", "g2", "g3", "g4"]
[[endpoints]]
name = "p0"
pop = "wide"
[[endpoints]]
name = "p1"
pop = "wide"
ground_delay = "3 ms"
[[endpoints]]
name = "p2"
pop = "narrow"
[[events]]
at = "120 ms"
until = "300 ms"
link = ["p2", "g3"]
down = true
[[changes]]
known = "210 ms"
node = "g4"
down = true
for = "150 ms"
)";

TEST_P(Oracle, ServersAtPopsAndThePolicyGroundEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 33)};
  std::string toml = random_scenario(random, 3);
  toml += random_endpoints(random) + kPops;
  const Overrides overrides{
      {pick(random, {"handover.policy=ground", "handover.policy=ground", "seed=1"}),
       pick(random, {"gateway.relay=true", "gateway.relay=true", "gateway.relay=false"}),
       // Buckets are then watched, which must change nothing.
       GetParam() % 2 == 0 ? "record.hops=true" : "record.hops=false",
       GetParam() % 2 == 0 ? "record.buckets=true" : "record.buckets=false"}};
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(
      fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
  compare_real_packets(random, Network{with_rounded_times(toml, overrides)}, hosts, workers);
}

std::string random_links(Random& random) {
  const auto ground = [&] {
    std::string keys =
        fmt::format("ground = true, delay = '{}', ", pick(random, {"0 ms", "1 ms", "7 ms", "45 ms"}));
    keys += fmt::format("rate = '{} Mbit/s', ", pick(random, {1, 3, 30}));
    keys +=
        pick(random, {"queue = '20 ms', ", "queue = '8 packets', ", "queue = '150 ms', burst = '3 kB', "});
    return keys + pick(random, {"loss = '5 %'", "jitter = '3 ms'", "discipline = 'fq_codel'", "loss = 0"});
  };
  std::string toml = fmt::format(
      "[[endpoints]]\nname = 'm'\nlat = 20\nlon = 10\nlinks = [{{ name = 'a' }}, "
      "{{ name = 'b', avoid = 'a', handover = {{ phase = '{} s' }} }}, ",
      1 + random.below(30));
  toml += fmt::format("{{ name = 'lte', {} }}]\n", ground());
  toml +=
      fmt::format("[[endpoints]]\nname = 'n'\nlat = 21\nlon = 10\nlinks = [{{ name = 'dsl', {}", ground());
  toml += pick(random, {" }]\n", ", gateway = 'g1' }]\n", ", pop = 'wide' }]\n"});
  toml +=
      "[[changes]]\nknown = '150 ms'\nnode = 'm.lte'\nrate = '500 kbit/s'\ndelay = '4 ms'\nfor = '100 ms'\n";
  toml += "[[events]]\nat = '260 ms'\nuntil = '340 ms'\nnode = 'g1'\ndown = true\n";
  return toml + random_outages(random, {"m.lte", "n.dsl", "m.b"}, "p1");
}

class OracleOfLinks : public Oracle {};
INSTANTIATE_TEST_SUITE_P(Seeds, OracleOfLinks, testing::Range(1, 7));

TEST_P(OracleOfLinks, SeveralLinksEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 54)};
  std::string toml = random_scenario(random, 3);
  toml += random_endpoints(random) + kPops;
  toml += random_links(random);
  const Overrides overrides{{pick(random, {"fibre.between_servers=true", "fibre.detour=0"}),
                             GetParam() % 2 == 0 ? "record.buckets=true" : "record.buckets=false"}};
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(
      fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
  compare_real_packets(random, Network{with_rounded_times(toml, overrides)}, hosts, workers);
}

// Two cells with endpoints, whose neighbours overload them each way. The first is so wide that its members
// cannot always share a satellite.
std::string random_cells(Random& random) {
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  std::string toml;
  for (const auto& [name, lat] : {std::pair{"c0", 40.0}, {"c1", 40.7}, {"c2", -20.0}, {"c3", -20.1}}) {
    toml += fmt::format("[[endpoints]]\nname = '{}'\nlat = {}\nlon = 10\ndiscipline = '{}'\n", name, lat,
                        text({"tail_drop", "head_drop", "fq_codel"}));
    toml += fmt::format("queue = '{}'\n", text({"20 ms", "300 ms", "5 kB", "8 packets"}));
    toml += fmt::format("up_rate = '{}'\n", text({"200 kbit/s", "5 Mbit/s"}));
    toml += fmt::format("burst = '{}'\n", text({"0 B", "0 B", "3 kB"}));
  }
  for (const char* members : {"['c0', 'c1', 'city']", "['c2', 'c3']"}) {
    toml += fmt::format("[[cells]]\nmembers = {}\nsharing = '{}'\n", members, text({"fair", "fifo"}));
    toml += fmt::format("up_rate = {}\n", text({"'1 Mbit/s'", "['300 kbit/s', '3 Mbit/s']"}));
    toml += fmt::format("down_rate = {}\n", text({"'700 kbit/s'", "['200 kbit/s', '2 Mbit/s']"}));
    toml += fmt::format("queue = '{}'\n", text({"3 ms", "40 ms", "200 ms", "6 kB"}));
  }
  return toml + R"(
[[traffic]]
cell = "c2"
busy = "150 %"
size = "300 B"
zipf = 1
[[traffic]]
cell = "cell1"
direction = "up"
busy = "120 %"
size = "200 B"
)";
}

TEST_P(Oracle, CellsEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 33)};
  ScenarioBundle bundle;
  std::string toml = random_scenario(random);
  toml += random_endpoints(random);
  toml += random_cells(random);
  if (GetParam() % 3 == 0) {
    toml += random_traced_endpoints(random, bundle);
    toml += random_changes(random);
  }
  bundle["scenario.toml"] = toml;
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  const Overrides overrides{
      {text({"handover.during_outage=hold", "handover.during_outage=60 %", "handover.during_outage=drop"}),
       text({"handover.outage_every_slot=true", "handover.outage_every_slot=false"}),
       text({"terminal.down_rate_max=2 Mbit/s", "terminal.down_rate_max=9 Mbit/s"}),
       text({"terminal.loss=0", "terminal.loss=5 %"}),
       text({"terminal.down_jitter=0 ms", "terminal.down_jitter=4 ms"}), "handover.outage=5 ms",
       "handover.outage_max=40 ms",
       text({"events=[]", "events=[{at='100 ms', until='300 ms', group='cell1', rate='50 kbit/s'}]",
             "events=[{at='200 ms', until='300 ms', node='c2', down=true}]", "name=as-drawn"})}};
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(
      fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
  compare_real_packets(random, Network{with_rounded_times(bundle, overrides)}, hosts, workers);
}

// Its antennas and endpoints are so slow that their default queues are one packet.
TEST_P(Oracle, ShortOutagesAndDefaultQueuesEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 61)};
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  const auto without_events = [](const std::string& part) { return part.substr(0, part.find("[[events]]")); };
  std::string toml = without_events(random_scenario(random));
  toml += without_events(random_endpoints(random));
  toml += random_cells(random);
  toml += random_outages(random, {"e0", "e1", "e2", "e3", "c0", "c2"}, "near");
  const Overrides overrides{
      {"time.epoch=20 ms",
       text({"handover.during_outage=hold", "handover.during_outage=60 %", "handover.during_outage=drop"}),
       text({"handover.outage=0 ms", "handover.outage=15 ms"}), "gateway.queue=2 ms or 1 packet",
       "endpoints.e0.queue=50 ms or 1 packet", "endpoints.e0.up_rate=100 kbit/s",
       "endpoints.e1.queue=300 ms"}};
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(
      fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
  compare_real_packets(random, Network{scenario_from_toml(toml, overrides)}, hosts, workers);
}

TEST_P(Oracle, LinksThatVaryBySlotEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 25)};
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  ScenarioBundle bundle = impairment_files();
  std::string toml = random_scenario(random, 3);
  toml += random_endpoints(random);
  toml += random_traced_endpoints(random, bundle);
  // With no area, only the draws take a synthetic link off its plain path.
  const bool is_impaired = random.below(2) == 0;
  toml += is_impaired ? kImpairments : "";
  toml += random.below(3) == 0 ? random_changes(random) : "";
  bundle["scenario.toml"] = toml;
  Overrides overrides{{text({"terminal.up_rate_max=1 Mbit/s", "terminal.up_rate_max=3 Mbit/s"}),
                       text({"terminal.down_rate_max=2 Mbit/s", "terminal.down_rate_max=9 Mbit/s"}),
                       text({"terminal.access_delay_max=6 ms", "terminal.access_delay_max=40 ms"}),
                       text({"terminal.rate_at_min_elevation=40 %", "terminal.rate_at_min_elevation=100 %"}),
                       text({"terminal.loss=0", "terminal.loss=5 %"}),
                       text({"terminal.loss_burst=4 ms", "terminal.up_loss_burst=500 us"}),
                       text({"handover.during_outage=hold", "handover.during_outage=drop"}),
                       text({"handover.outage_every_slot=true", "handover.outage_every_slot=false"}),
                       R"(handover.phase=["0 s", "40 s"])",
                       R"(endpoints.t1.trace_offset=["0 s", "300 ms"])"}};
  if (is_impaired) {
    overrides.sets.insert(overrides.sets.end(),
                          {"endpoints.replayed.trace_offset=33 ms", "endpoints.plane.track_offset=150 s"});
  }
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(
      fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
  compare_real_packets(random, Network{with_rounded_times(bundle, overrides)}, hosts, workers);
}

// With times so short that every law has work to do within the run.
std::vector<std::string> random_management(Random& random) {
  return {fmt::format("discipline='{}'", pick(random, {"tail_drop", "head_drop", "codel", "codel", "fq_codel",
                                                       "fq_codel", "dualpi2", "dualpi2", "priority"})),
          fmt::format("target='{}'", pick(random, {"1 ms", "5 ms"})),
          fmt::format("interval='{}'", pick(random, {"8 ms", "40 ms"}))};
}

std::string random_changes_of_discipline(Random& random) {
  std::vector<std::string> subjects{"cell = 'cell0'", "cell = 'c2'", "node = 'c0'", "node = 'c3'"};
  for (int number = 0; number < 5; ++number) {
    subjects.insert(subjects.end(),
                    {fmt::format("node = 'e{}'", number), fmt::format("node = 'g{}'", number)});
    for (int place = 0; place < 8; ++place) {
      subjects.push_back(fmt::format("node = 'a/{}/{}'", number, place));
      subjects.push_back(fmt::format("link = ['a/{0}/{1}', 'a/{0}/{2}']", number + 3, place, place + 1));
    }
  }
  const uint32_t known_ms = 1 + random.below(400);
  std::string toml;
  for (const std::string& subject : subjects) {
    const uint32_t at_ms = known_ms + random.below(100);
    toml += random.below(2) == 0 ? "[[events]]\n" : fmt::format("[[changes]]\nknown = '{} ms'\n", known_ms);
    toml += fmt::format("at = '{} ms'\nuntil = '{} ms'\n", at_ms, at_ms + 70 + random.below(200));
    toml += fmt::format("{}\n{}\n", subject, fmt::join(random_management(random), "\n"));
  }
  return toml;
}

TEST_P(Oracle, ManagedQueuesEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 71)};
  ScenarioBundle bundle;
  std::string toml = random_scenario(random, 3);
  toml += random_endpoints(random);
  toml += random_cells(random);
  toml += GetParam() % 2 == 0 ? random_changes_of_discipline(random) : "";
  if (GetParam() % 3 == 0) {
    toml += random_traced_endpoints(random, bundle);
    toml += random_changes(random);
  }
  bundle["scenario.toml"] = toml;
  Overrides overrides{{pick(random, {"handover.during_outage=hold", "handover.during_outage=drop"}),
                       pick(random, {"record.buckets=true", "record.buckets=false"}), "traffic.0.dscp=10",
                       "traffic.3.dscp=46", "traffic.1.ecn=true", "traffic.2.ecn=ect1",
                       "traffic.4.ecn=true"}};
  for (const char* table : {"satellite", "isl", "gateway", "cells.0", "cells.1", "endpoints.e2",
                            "endpoints.e3", "endpoints.c1"}) {
    for (const std::string& key : random_management(random))
      overrides.sets.push_back(fmt::format("{}.{}", table, key));
  }
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(
      fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
  const Network network{with_rounded_times(bundle, overrides)};
  std::vector<Entry> entries = random_entries(random, network);
  for (Entry& entry : entries) {
    const auto ecn = static_cast<uint8_t>(random.below(3));
    entry.traffic_class = traffic_class_of(pick(random, {0, 0, 10, 46}), ecn);
    entry.ecn = ecn != 0;
  }
  compare_entries(random, network, entries, hosts, workers);
}

// Chords and links between the shells, which come and go, and some of the grid's own.
std::string random_link_table(Random& random) {
  std::set<std::pair<uint32_t, uint32_t>> pairs;
  while (pairs.size() < 500) {
    const uint32_t a = random.below(143);
    pairs.emplace(a, a + 1 + random.below(143 - a));
  }
  std::string table = "a,b,at_ms,until_ms,rate,loss\n";
  for (const auto& [a, b] : pairs) {
    for (uint32_t at_ms = 0; at_ms < 600; at_ms += 150) {
      if (random.below(4) == 0) continue;
      table += fmt::format("{},{},{},{},{},", a, b, at_ms, at_ms + 150,
                           pick(random, {"", "300 kbit/s", "9 Mbit/s"}));
      table += pick(random, {"\n", "\n", "10 %\n"});
    }
  }
  return table;
}

class OwnLinksOracle : public Oracle {};

TEST_P(OwnLinksOracle, TablesSetupAndImpairedRoutersEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 83)};
  ScenarioBundle bundle{{"links.csv", random_link_table(random)}};
  std::string toml = random_scenario(random, 3);
  toml += random_endpoints(random);
  if (GetParam() % 3 == 0) {
    toml += random_traced_endpoints(random, bundle);
    toml += random_changes(random);
  }
  for (const char* server : {"near", "far"})
    toml += fmt::format(
        "[[events]]\nat = '65 ms'\nuntil = '455 ms'\nnode = '{}'\nloss = '20 %'\ndelay = '9 ms'\n", server);
  for (int number = 0; number < 8; ++number) {
    for (const std::string& subject :
         {fmt::format("node = 'g{}'", number), fmt::format("link = ['a/{0}/2', 'a/{0}/3']", number)}) {
      toml += pick(random, {"[[events]]\nat", "[[changes]]\nknown"});
      toml += fmt::format(" = '130 ms'\nuntil = '390 ms'\n{}\n{}\n", subject,
                          pick(random, {"loss = '20 %'", "delay = '30 ms'", "delay = '1 s'\nloss = '5 %'"}));
    }
  }
  bundle["scenario.toml"] = toml;
  const Overrides overrides{
      {"isl.links=links.csv", pick(random, {"isl.setup=0 ms", "isl.setup=30 ms", "isl.setup=70 ms"}),
       pick(random, {"isl.burst=0 B", "isl.burst=3 kB"}),
       pick(random, {"isl.discipline=tail_drop", "isl.discipline=tail_drop", "isl.discipline=fq_codel"})}};
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(
      fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
  compare_real_packets(random, Network{with_rounded_times(bundle, overrides)}, hosts, workers);
}

SkyOrders random_orders(Random& random, const Network& network) {
  SkyOrders orders;
  for (int row = 0; row < 800; ++row) {
    const NodeId a{random.below(network.satellites())}, b{random.below(network.satellites())};
    if (a != b) orders.links.push_back({a, b, random.below(2) == 0});
    orders.terminals.push_back({random.below(network.terminals()), row % 8 == 0 ? kNoNode : a});
  }
  return orders;
}

TEST_P(OwnLinksOracle, OrdersGiveOneAnswerOnAnyHosts) {
  Random random{key_of(GetParam(), 84)};
  const std::string toml = random_scenario(random);
  const Network network{with_rounded_times(toml, {{pick(random, {"isl.setup=0 ms", "isl.setup=70 ms"})}})};
  const auto run_on = [&](unsigned hosts, unsigned workers, int answers) {
    TestCluster cluster{network, hosts, workers};
    for (Engine& engine : cluster.engines) {
      Random same = random;
      uint64_t epoch = engine.timeline().hold(network.epoch_at(RunTime{std::chrono::milliseconds{200}}));
      for (int answer = 0; answer < answers; ++answer, epoch += 1 + same.below(3))
        engine.timeline().order_from(epoch, random_orders(same, network));
      engine.timeline().release({});
    }
    return cluster.run_offline();
  };
  const Totals alone = run_on(1, 1, 4);
  EXPECT_NE(alone.synthetic_digest, run_on(1, 1, 0).synthetic_digest);
  expect_synthetic_totals(run_on(2 + GetParam() % 3, 2, 4), alone);
}

TEST_P(OwnLinksOracle, ThePolicyCapacityEndsAsInThePlainModel) {
  Random random{key_of(GetParam(), 85)};
  ScenarioBundle bundle;
  std::string toml = random_scenario(random, 3);
  toml += random_endpoints(random);
  if (GetParam() % 2 == 0) toml += random_cells(random);
  if (GetParam() % 3 == 0) {
    toml += random_traced_endpoints(random, bundle);
    toml += random_changes(random);
  }
  bundle["scenario.toml"] = toml;
  const Overrides overrides{
      {"handover.policy=capacity", fmt::format("handover.max_terminals={}", pick(random, {2, 40}))}};
  const unsigned hosts = 1 + GetParam() % 5;
  const unsigned workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(
      fmt::format("{} hosts x {} workers\n{}\n{}", hosts, workers, fmt::join(overrides.sets, "\n"), toml));
  compare_real_packets(random, Network{with_rounded_times(bundle, overrides)}, hosts, workers);
}

class MatrixOracle : public Oracle {};
INSTANTIATE_TEST_SUITE_P(Seeds, MatrixOracle, testing::Range(1, 7));

std::string random_matrix(Random& random) {
  const std::array ends{"world", "city", "g0", "g1", "g2", "Paris", "Tokyo", "Lima"};
  std::string rows =
      "from,to,rate_kbps,start_ms,stop_ms\ngateway,city,900,,\nLima,gateway,400,,\nworld,world,900,,\n";
  for (const std::string_view from : ends) {
    for (const std::string_view to : ends) {
      if (from == to) continue;
      for (const char* times : {pick(random, {"0,200", "45,130"}), pick(random, {"200,", "310,470"})})
        rows += fmt::format("{},{},{},{}\n", from, to, pick(random, {0, 50, 300, 1500}), times);
    }
  }
  return rows;
}

void expect_tally(const DemandTally& tally, const std::vector<FlowEnd>& ends) {
  std::vector<Nanos> delays;
  for (const FlowEnd& end : ends) {
    if (end.fate == Fate::kDelivered) delays.push_back(end.delay);
  }
  EXPECT_EQ(tally.queue_full, std::ranges::count(ends, Fate::kQueueFull, &FlowEnd::fate));
  EXPECT_EQ(tally.no_link, std::ranges::count(ends, Fate::kNoLink, &FlowEnd::fate));
  ASSERT_EQ(tally.delivered, delays.size());
  if (delays.empty()) return;
  std::ranges::sort(delays);
  EXPECT_EQ(tally.least_delay, delays.front());
  EXPECT_EQ(tally.mean_delay(), std::accumulate(delays.begin(), delays.end(), Nanos{0}) / std::ssize(delays));
  const double p99_s = to_seconds(delays[(99 * delays.size() + 99) / 100 - 1]);
  EXPECT_NEAR(to_seconds(tally.delay_p99()), p99_s, 0.004 * p99_s);
}

TEST_P(MatrixOracle, EachDemandEndsAsInThePlainModel) {
  Random random{key_of(GetParam(), 76)};
  const std::string toml = random_scenario(random) + "[[traffic]]\nmatrix = 'tm.csv'\nsize = '300 B'\n" +
                           pick(random, {"", "on = '20 ms'\noff = '30 ms'\n"}) +
                           "[[traffic]]\nfrom = 'a/1/*'\nto = 'gateway'\nrate = '1 Mbit/s'\n";
  Overrides overrides{{pick(random, {"handover.policy=highest", "handover.policy=capacity"})}};
  const bool has_slack = GetParam() == 5;
  if (has_slack) overrides.sets.emplace_back("record.demands=false");
  if (GetParam() == 6) overrides.background["sample"] = "0.3";
  const unsigned hosts = has_slack ? 3 : pick(random, {1, 2, 5}), workers = pick(random, {1, 2, 4});
  SCOPED_TRACE(fmt::format("{} hosts x {} workers\n{}", hosts, workers, toml));
  const Scenario scenario =
      with_rounded_times({{"scenario.toml", toml}, {"tm.csv", random_matrix(random)}}, overrides);
  const Network network{has_slack ? with_random_slack(scenario, random, hosts) : scenario};

  const ReferenceRun expected = run_reference_model(network);
  TestCluster cluster{network, hosts, workers};
  if (!has_slack) cluster.move_at_random(network, random);
  expect_synthetic_totals(cluster.run_offline(), expected.totals);
  if (GetParam() >= 5) return;  // Slack and a sample have no tallies.
  std::vector<DemandTally> tallies(scenario.demands);
  for (Engine& engine : cluster.engines) {
    const std::vector<DemandTally> own = engine.take_demands();
    for (size_t row = 0; row < own.size(); ++row) tallies.at(row) += own[row];
  }
  // Only the last entry's flows have further numbers, towards other gateways.
  const std::vector<uint32_t>& rows = cluster.demand.rows_of_flows();
  std::vector<std::vector<FlowEnd>> ends(scenario.demands);
  for (const FlowEnd& end : expected.flow_ends)
    (end.flow < rows.size() ? ends[rows[end.flow]] : ends.back()).push_back(end);
  for (size_t row = 0; row < ends.size(); ++row) expect_tally(tallies[row], ends[row]);
  EXPECT_GT(std::ranges::count_if(tallies, [](const DemandTally& tally) { return tally.delivered > 0; }), 20);
}

class SlackOracle : public Oracle {};

TEST_P(SlackOracle, ParkedPacketsEndAsInThePlainModel) {
  Random random{key_of(GetParam(), 86)};
  ScenarioBundle bundle{{"links.csv", random_link_table(random)}};
  std::string toml = random_scenario(random, pick(random, {3, 6}));
  if (GetParam() % 2 == 0) toml += random_endpoints(random) + kOnBoard;
  if (GetParam() % 4 == 0) toml += random_traced_endpoints(random, bundle);
  if (GetParam() % 4 == 0) toml += random_changes(random);
  bundle["scenario.toml"] = toml;
  Overrides overrides{
      {pick(random, {"handover.during_outage=hold", "handover.during_outage=drop"}), "traffic.1.ecn=true"}};
  if (GetParam() % 4 == 1) overrides.sets.emplace_back("isl.links=links.csv");
  for (const char* table : {"satellite", "isl", "gateway"}) {
    for (const std::string& key :
         GetParam() % 3 == 0 ? random_management(random) : std::vector<std::string>{})
      overrides.sets.push_back(fmt::format("{}.{}", table, key));
  }
  SCOPED_TRACE(fmt::format("{}\n{}", fmt::join(overrides.sets, "\n"), toml));
  compare_with_slack(with_rounded_times(bundle, overrides), random);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlackOracle, testing::Range(1, 7));
// In these, a managed queue moves and then loses its antenna, or drains over a short link that has ended.
INSTANTIATE_TEST_SUITE_P(RareSeeds, SlackOracle, testing::Values(18, 21));
INSTANTIATE_TEST_SUITE_P(Seeds, OwnLinksOracle, testing::Range(2, 4));
INSTANTIATE_TEST_SUITE_P(Seeds, Oracle, testing::Range(1, 41));
// In these, a change takes a link down while packets wait in its Backlog, or after an outage has taken one.
INSTANTIATE_TEST_SUITE_P(RareSeeds, Oracle, testing::Values(46, 95, 105, 216));

}  // namespace
}  // namespace skein
