#include <fmt/format.h>
#include <gtest/gtest.h>

#include "dataplane/engine/oracle.hh"
#include "dataplane/engine/reference_model.hh"
#include "dataplane/engine/scripted_edge.hh"

namespace skein {
namespace {

// Every kind of connection, beside open-loop traffic on the same terminals, in a sky that is small, fast and
// full.
std::string scenario_with_users(Random& random) {
  const auto text = [&](std::initializer_list<const char*> choices) { return pick(random, choices); };
  const auto queue = [&] { return fmt::format("queue = '{}'\n", text({"5 ms", "30 ms", "300 ms"})); };
  const auto discipline = [&] {
    return text({"", "", "discipline = 'codel'\n", "discipline = 'fq_codel'\n"});
  };
  std::string toml = fmt::format("seed = {}\nduration = '1300 ms'\n", random.below(1000));
  toml +=
      "shells = [{name = 'a', altitude = '1400 km', inclination = 60, planes = 9, per_plane = 11, phasing = "
      "1}]\n";
  toml += fmt::format("[time]\ndilation = {}\n", pick(random, {200, 600}));
  toml += fmt::format("epoch = '{}'\n", text({"7 ms", "20 ms"}));
  toml += fmt::format("[handover]\nslot = '40 s'\npolicy = '{}'\n", text({"highest", "spread"}));
  toml +=
      text({"", "outage = '9 ms'\n", "outage = '9 ms'\nduring_outage = 'hold'\n", "in_flight = 'drop'\n"});
  toml += fmt::format("[satellite]\nrate = '{} Mbit/s'\n", pick(random, {6, 40}));
  toml += queue();
  toml += "[isl]\nrate = '5 Mbit/s'\n" + queue();
  toml += "[gateway]\nrate = '4 Mbit/s'\nantennas = 3\nmin_elevation = 5\n" + queue();
  toml += discipline();
  toml += "[terminal]\nup_rate = '1 Mbit/s'\ndown_rate = '3 Mbit/s'\nmin_elevation = 10\n" + queue();
  toml += text({"", "access_delay = '3 ms'\naccess_jitter = '2 ms'\nloss = '2 %'\n"});
  toml += random_gateways(random, 6, 55);
  toml += R"(
[[pops]]
name = "hub"
lat = 30
lon = 0
radius = "20000 km"
detour = "0 %"
[[terminals]]
name = "world"
count = 24
lat_range = [-75, 75]
[[terminals]]
name = "city"
count = 6
lat = 40
lon = 10
radius = "50 km"
[[terminals]]
name = "others"
count = 6
lat_range = [-50, 50]
[[endpoints]]
name = "ship"
lat = 40
lon = 11
[[endpoints]]
name = "server"
)";
  toml += text({"gateway = 'g0'\n", "pop = 'hub'\n", "lat = -20\nlon = 60\n"});
  if (random.below(2) == 0) {
    toml += "[[cells]]\nmembers = ['ship', 'city']\nup_rate = '2 Mbit/s'\ndown_rate = '5 Mbit/s'\n";
    toml += text({"", "sharing = 'fifo'\n"});
    toml += discipline();
  }
  for (const char* sides :
       {"from = 'gateway'\nto = ['world', 'city']\n", "from = 'city'\nto = 'gateway'\n",
        "from = 'pop'\nto = 'world'\nflows = 7\n", "from = ['world', 'city']\nto = 'hub'\nflows = 7\n",
        "from = ['world', 'city']\nto = ['world', 'city']\nflows = 12\n",
        "along = ['server', 'ship']\nflows = 2\n", "along = ['ship', 'server']\nflows = 2\n"}) {
    toml += fmt::format("[[traffic]]\n{}", sides);
    toml +=
        text({"model = 'bulk'\n", "model = 'bulk'\n", "model = 'web'\nobject = '10 kB'\nthink = '50 ms'\n",
              "model = 'video'\nrates = ['50 kbit/s', '200 kbit/s']\n"});
    toml += text({"", "congestion_control = 'reno'\n", "ecn = true\n"});
    toml += text({"", "", "ground_delay = '1 ms'\n", "start = '33 ms'\nstop = '910 ms'\n"});
  }
  toml += R"(
[[traffic]]
from = ["world", "city", "others"]
to = ["world", "city", "others"]
rate = "2 Mbit/s"
size = "300 B"
[[traffic]]
from = "world"
to = "gateway"
rate = "1 Mbit/s"
[[traffic]]
along = ["server", "ship"]
busy = "40 %"
flows = 2
sizes = [{size = "200 B", share = 3}, {size = "3000 B", share = 1}]
)";
  return toml + text({"", R"(
[[events]]
at = "130 ms"
until = "400 ms"
node = "g1"
down = true
[[changes]]
known = "250 ms"
node = "a/2/3"
down = true
[[changes]]
known = "310 ms"
group = "world"
rate = "500 kbit/s"
[[changes]]
known = "380 ms"
by = "catching up after a loss"
no_births_until = "470 ms"
[[changes]]
known = "500 ms"
until = "700 ms"
node = "ship"
down = true
)"});
}

class UsersOracle : public testing::TestWithParam<int> {};

TEST_P(UsersOracle, UsersThatBackOffDoAsInThePlainModel) {
  Random random{key_of(GetParam(), 52)};
  const std::string toml = scenario_with_users(random);
  const unsigned hosts = 1 + (GetParam() + 2) % 4, workers = pick(random, {1, 2, 3});
  SCOPED_TRACE(fmt::format("{} hosts x {} workers\n{}", hosts, workers, toml));
  const Network network{with_rounded_times(toml)};
  const std::vector<Entry> entries = random_entries(random, network, {}, 20'000'000);
  const ReferenceRun expected = run_reference_model(network, entries);

  TestCluster cluster{network, hosts, workers};
  cluster.move_at_random(network, random);
  expect_synthetic_totals(run_with_entries(cluster, network, entries), expected.totals);
  expect_endings(cluster, expected.endings);

  std::vector<UserTally> tallies(network.scenario().traffic.size());
  UserTally all;
  for (Engine& engine : cluster.engines) {
    for (const UserSecond& second : engine.take_user_seconds()) {
      tallies[second.entry] += second.tally;
      all += second.tally;
    }
  }
  EXPECT_TRUE(tallies == expected.users);
  EXPECT_GT(all.round_trips, 10U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsersOracle, testing::Range(0, 8));

}  // namespace
}  // namespace skein
