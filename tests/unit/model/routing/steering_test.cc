#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <queue>

#include "base/errors.hh"
#include "model/routing/chosen_routes.hh"
#include "model/routing/ground_routes.hh"
#include "model/routing/path.hh"
#include "model/routing/route_reasons.hh"
#include "model/routing/route_walk.hh"
#include "model/timeline/timeline.hh"
#include "support/mutated.hh"
#include "support/random_routing.hh"

namespace skein {
namespace {

using testing::HasSubstr;

constexpr uint64_t kEndless = UINT64_MAX / 8;

// Plain searches, in thousandths of a weight, that take nothing from the slot but its links and rows.
class PlainRoutes {
 public:
  PlainRoutes(const Network& network, const Slot& slot) : network_(network), ways_(network.routers()) {
    const auto add = [&](NodeId from, NodeId to, uint32_t km) {
      const auto given = rows_with_key(slot.rules.weights(), LinkWeight{from, to}.key());
      const double weight = !given.empty() ? std::stod(fmt::to_string(given[0].weight))
                            : counts_hops_ ? 1.0
                                           : km;
      ways_[index_of(from)].emplace_back(
          index_of(to), std::isinf(weight) ? kEndless : static_cast<uint64_t>(std::llround(weight * 1000)));
    };
    for (size_t link = 0; link < slot.links.size(); ++link)
      add(slot.links[link].from, slot.links[link].to, slot.length_km[link]);
    for (const LostLink& lost : slot.lost_links) add(lost.from, lost.to, lost.length_km);
  }

  uint64_t cost_of(const Fibre& fibre) const { return 1000 * uint64_t{counts_hops_ ? 1 : km_of(fibre)}; }

  // `ends` are routers, each with what it costs to end there.
  void search(const std::map<uint32_t, uint64_t>& ends) {
    const GatewaySettings& gateway = network_.scenario().gateway;
    const uint64_t relay = !gateway.relay ? kEndless
                           : counts_hops_ ? 0
                                          : 1000 * uint64_t{relay_km_of(gateway)};
    landed_.assign(ways_.size(), kEndless);
    std::set<std::pair<uint64_t, uint32_t>> open;
    for (const auto& [router, cost] : ends) open.emplace(landed_[router] = cost, router);
    while (!open.empty()) {
      const auto [cost, router] = open.extract(open.begin()).value();
      for (const uint32_t from : neighbours_of(router)) {
        const uint64_t total = cost + std::ranges::find(ways_[from], router, &Way::first)->second +
                               (from < network_.satellites() ? 0 : relay);
        if (total < landed_[from]) open.emplace(landed_[from] = total, from);
      }
    }
  }
  // For a packet that leaves it by a link.
  uint64_t cost_from(uint32_t router) const {
    uint64_t least = kEndless;
    for (const auto& [to, cost] : ways_[router]) least = std::min(least, cost + landed_[to]);
    return least;
  }
  std::vector<uint8_t> best_ports(uint32_t router) const {
    std::vector<uint8_t> ports;
    const uint64_t least = cost_from(router);
    for (size_t port = 0; port < ways_[router].size() && least < kEndless; ++port) {
      if (ways_[router][port].second + landed_[ways_[router][port].first] == least)
        ports.push_back(static_cast<uint8_t>(port));
    }
    return ports;
  }

 private:
  using Way = std::pair<uint32_t, uint64_t>;

  std::vector<uint32_t> neighbours_of(uint32_t router) const {
    std::vector<uint32_t> all(ways_[router].size());
    std::ranges::transform(ways_[router], all.begin(), &Way::first);
    return all;
  }

  const Network& network_;
  const bool counts_hops_ = network_.scenario().routing.metric == RoutingSettings::Metric::kHops;
  std::vector<std::vector<Way>> ways_;
  std::vector<uint64_t> landed_;
};

void expect_ports(const Slot& slot, uint32_t router, uint32_t column, const std::vector<uint8_t>& best) {
  const bool is_live = !best.empty() && slot.first_link[router] + best[0] < slot.first_link[router + 1];
  ASSERT_EQ(slot.routes.port(NodeId{router}, column), is_live ? best[0] : RouteTable::kNoRoute) << router;
  const Forks* const forks = slot.routes.forks;
  if (forks == nullptr || forks->router(router).tie_rows == 0) return;
  ASSERT_EQ(forks->count_ties(NodeId{router}, column), best.size()) << router;
  for (const uint8_t port : best)
    ASSERT_TRUE(forks->ties(router, port / 8)[column] >> port % 8 & 1) << router;
}

void expect_lightest_routes(const Network& network, const Slot& slot, uint32_t step) {
  PlainRoutes plain{network, slot};
  for (uint32_t to = slot.number % step; to < network.routers(); to += step) {
    const uint32_t column = slot.column_of[to];
    if (column == RouteTable::kUnreachable) continue;
    plain.search({{to, 0}});
    ASSERT_EQ(slot.routes.port(NodeId{to}, column, [] { return SplitKey{}; }), RouteTable::kHere);
    for (uint32_t router = 0; router < network.routers(); ++router) {
      if (router != to) expect_ports(slot, router, column, plain.best_ports(router));
      ASSERT_FALSE(testing::Test::HasFailure()) << "to " << to << " in slot " << slot.number;
    }
  }
}

// Chords within shells, and links between them.
Scenario with_any_links(Scenario scenario, Random& random) {
  const Network network{scenario};
  LinkTable table{"links.csv"};
  for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite) {
    table.names.push_back(network.name(NodeId{satellite}));
    if (satellite > 0) table.rows.push_back({random.below(satellite), satellite});
  }
  scenario.own_links.tables.push_back(std::make_shared<LinkTable>(std::move(table)));
  return scenario;
}

TEST(Steering, WeightedRoutesAndTheirTiesEqualDijkstraOnEveryInstructionSet) {
  const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  size_t lost_links = 0;
  for (uint64_t seed = 0; seed < 48 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    hwy::SetSupportedTargetsForTest(targets[seed % targets.size()]);
    Random random{key_of(seed, 53)};
    const Network network{with_random_routing(
        seed % 3 == 0 ? with_any_links(random_scenario(seed), random) : random_scenario(seed), random,
        at_ms(400), 0)};
    for (const Epoch& epoch : first_epochs(network, 4, {.threads = seed % 2 == 0 ? 1U : 2U})) {
      expect_lightest_routes(network, *epoch.slot, 11);
      lost_links += epoch.slot->lost_links.size();
    }
  }
  hwy::SetSupportedTargetsForTest(0);
  EXPECT_GT(lost_links, 100U);
}

TEST(Steering, APopIsReachedAndLeftByItsLightestWays) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Random random{key_of(seed, 54)};
    const Network network{
        with_random_routing(with_random_pops(random_scenario(seed)), random, at_ms(300), 0)};
    if (network.gateways() == 0) continue;
    const NodeId server = node(network, "p0"), user = node(network, "e0");
    for (const Epoch& epoch : first_epochs(network, 3)) {
      const Slot& slot = *epoch.slot;
      PlainRoutes plain{network, slot};
      std::map<uint32_t, uint64_t> ends;
      for (const Fibre& fibre : slot.ground_routes[slot.ground_routes_of[network.terminal_of(server)]].fibres)
        ends[network.satellites() + fibre.gateway] = plain.cost_of(fibre);
      plain.search(ends);
      for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite)
        ASSERT_NO_FATAL_FAILURE(
            expect_ports(slot, satellite, slot.column_of[index_of(server)], plain.best_ports(satellite)));

      if (slot.routed_to[0] == kNoNode || ends.empty()) continue;
      plain.search({{index_of(slot.routed_to[0]), 0}});
      const auto whole = [&](uint32_t gateway) {
        return std::min(ends.at(gateway) + plain.cost_from(gateway), kEndless);
      };
      for (const auto& [gateway, cost] : ends)
        ASSERT_LE(whole(index_of(best_gateway(network, slot, server, user))), whole(gateway));
    }
  }
}

TEST(Steering, AnEndpointsOwnColumnDiffersOnlyByItsRows) {
  size_t compared = 0;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    Scenario scenario = with_random_pops(random_scenario(seed));
    if (scenario.gateways.empty()) continue;
    scenario.endpoints.push_back(
        {.name = "server", .settings = scenario.endpoints[0].settings, .gateway = 0});
    Random random{key_of(seed, 55)};
    const Network network{with_random_routing(std::move(scenario), random, at_ms(200), 0.01)};
    for (const Epoch& epoch : first_epochs(network, 2)) {
      const Slot& slot = *epoch.slot;
      for (const OwnColumn& own : slot.own_columns) {
        for (uint32_t router = 0; router < network.routers(); ++router) {
          if (!rows_with_key(slot.rules.next_hops(), NextHop{NodeId{router}, own.endpoint}.key()).empty())
            continue;
          ASSERT_EQ(slot.routes.port(NodeId{router}, own.column), slot.routes.port(NodeId{router}, own.like))
              << seed << " " << network.name(own.endpoint) << " at " << router;
        }
        compared += network.name(own.endpoint) == "server" ? 1 : 0;
      }
    }
  }
  EXPECT_GT(compared, 10U);
}

TEST(Steering, ChosenRoutesAreThoseOfTheWholeTable) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    Random random{key_of(seed, 56)};
    const Network network{
        with_random_routing(with_random_pops(random_scenario(seed)), random, at_ms(300), 0.01)};
    ChosenRoutes chosen{network};
    for (const Epoch& epoch : first_epochs(network, 3)) {
      std::vector destinations{network.terminal_node(random.below(network.endpoints()))};
      while (destinations.size() < 9) destinations.push_back(NodeId{random.below(network.routers())});
      const Slot& few = chosen.solve(*epoch.slot, destinations, ChosenRoutes::Rows::kAll);
      for (const NodeId to : destinations) {
        for (uint32_t router = 0; router < network.routers(); ++router) {
          const auto port_in = [&](const Slot& slot) {
            return slot.routes.port(NodeId{router}, slot.column_of[index_of(to)],
                                    [&] { return SplitKey{seed}; });
          };
          ASSERT_EQ(port_in(few), port_in(*epoch.slot))
              << seed << ": " << router << " to " << network.name(to);
        }
      }
    }
  }
}

// Twelve satellites over the equator, that stand still. `a` is under one, and `b` and `c` three further on.
class SteeredRing : public testing::Test {
 protected:
  static Scenario ring(std::string_view more = "") {
    return parse(R"(
      time = { dilation = 0, epoch = "100 ms" }
      shells = [{ name = "r", altitude = "2000 km", inclination = 0, planes = 1, per_plane = 12 }]
      terminal.min_elevation = 5
      endpoints = [{ name = "a", lat = 0, lon = 0 }, { name = "b", lat = 0, lon = 90 }, { name = "c", lat = 0, lon = 90 }]
      gateways = [{ name = "g", lat = 80, lon = 0 }, { name = "h", lat = 80, lon = 9 }]
    )",
                 more);
  }
  // So many satellites east of a's.
  std::string east(int steps) const { return fmt::format("r/0/{}", (first_ + 12 + steps) % 12); }
  static Path path(const Network& network, const Epoch& epoch, const char* from, const char* to) {
    return trace_path(network, epoch, node(network, from), node(network, to));
  }
  static std::vector<size_t> satellites_passed(const Network& network, size_t epochs, const char* from,
                                               const char* to) {
    std::vector<size_t> counts;
    for (const Epoch& epoch : first_epochs(network, epochs))
      counts.push_back(std::max<size_t>(path(network, epoch, from, to).nodes.size(), 2) - 2);
    return counts;
  }
  static std::string refusal(void (*set)(Scenario&, const std::string&), const std::string& rows) {
    try {
      Scenario scenario = ring();
      set(scenario, rows);
      const Network network{scenario};
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }

  const int first_ = static_cast<int>(index_of(first_epochs(Network{ring()}, 1)[0].slot->satellite_of[0]));
};

TEST_F(SteeredRing, AWeightHoldsOneWayFromItsEpochUntilItIsReplaced) {
  Scenario scenario = ring();
  set_weights(scenario, fmt::format("150000000,{0},{1},100000\n310000000,{0},{1},inf\n390000000,{0},{1},\n",
                                    east(1), east(2)));
  const Network network{scenario};
  EXPECT_THAT(satellites_passed(network, 5, "a", "b"), testing::ElementsAre(4, 4, 10, 10, 4));
  EXPECT_THAT(satellites_passed(network, 5, "b", "a"), testing::Each(4));
  for (const Epoch& epoch : first_epochs(network, 5))
    EXPECT_EQ(epoch.slot->is_planned, epoch.slot->number == 0);
}

TEST_F(SteeredRing, AThousandthDecidesBetweenWaysOfTheGreatestWeights) {
  for (const auto& [last, satellites] : {std::pair{"7.299", 4U}, {"7.301", 10U}}) {
    Scenario scenario = ring("routing.metric = 'hops'");
    std::string rows = fmt::format("0,{},{},{}\n0,{},{},1.3\n", east(2), east(3), last, east(4), east(3));
    for (const int way : {1, -1})
      rows += fmt::format("0,{0},{1},1000000\n0,{1},{2},1000000\n", east(0), east(way), east(2 * way));
    set_weights(scenario, rows);
    EXPECT_THAT(satellites_passed(Network{scenario}, 1, "a", "b"), testing::ElementsAre(satellites));
  }
}

TEST_F(SteeredRing, RowsForAnEndpointWinOverItsSatellitesAndSpareItsNeighbour) {
  Scenario scenario = ring();
  std::string rows;
  for (int step = 0; step > -9; --step)
    rows += fmt::format("100000000,{},b,{},\n", east(step), east(step - 1));
  set_next_hops(scenario, rows + fmt::format("200000000,{},{},drop,\n", east(0), east(3)));
  const Network network{scenario};
  EXPECT_THAT(satellites_passed(network, 3, "a", "b"), testing::ElementsAre(4, 10, 10));
  EXPECT_THAT(satellites_passed(network, 3, "a", "c"), testing::ElementsAre(4, 4, 0));
  EXPECT_THAT(path(network, first_epochs(network, 3)[2], "a", "c").why_not, HasSubstr("hops.csv:11"));
}

TEST_F(SteeredRing, ALoopAndADeadNextHopAreNotRepaired) {
  Scenario scenario = ring(
      fmt::format("events = [{{ at = '100 ms', link = ['{}', '{}'], down = true }}]", east(0), east(-1)));
  set_next_hops(scenario, fmt::format("0,{},b,{},\n", east(0), east(-1)));
  const Network network{scenario};
  const std::vector<Epoch> epochs = first_epochs(network, 2);
  EXPECT_EQ(path(network, epochs[0], "a", "b").why_not,
            fmt::format("loop: next hops send it from {0} to {1} to {0}", east(0), east(-1)));
  EXPECT_THAT(path(network, epochs[1], "a", "b").why_not,
              HasSubstr("dead next hop at " + east(0) + ": hops.csv:2"));
}

TEST_F(SteeredRing, RoutesKeepAFailedLinkUntilTheyConverge) {
  const Network network{
      ring(fmt::format("routing.convergence = '200 ms'\nevents = [{{ at = '100 ms', until = '500 ms', node = "
                       "'{}', down = true }}]",
                       east(2)))};
  EXPECT_THAT(satellites_passed(network, 6, "a", "b"), testing::ElementsAre(4, 0, 0, 10, 10, 4));
  EpochBuilder builder{network, {.only_to = node(network, "b")}};
  builder.skip_to(2);
  Epoch epoch;
  builder.build_next(epoch);
  EXPECT_EQ(path(network, epoch, "a", "b").why_not,
            fmt::format("dead next hop at {}: its link to {} has failed, and routes converge only at 0.3 s",
                        east(1), east(2)));
}

TEST_F(SteeredRing, ALinkThatIsSetUpAgainIsNoNewsOfItsFailure) {
  const Network network{ring(fmt::format(R"(
    routing.convergence = "300 ms"
    isl.setup = "400 ms"
    events = [{{ at = "100 ms", until = "200 ms", node = "{}", down = true }}])",
                                         east(2)))};
  EXPECT_THAT(satellites_passed(network, 7, "a", "b"), testing::ElementsAre(4, 0, 0, 0, 10, 10, 4));
}

TEST_F(SteeredRing, AFailedLinkIsBlamedThoughTheReceiverIsDownToo) {
  const Network network{ring(fmt::format(R"(
    routing.convergence = "300 ms"
    events = [{{ at = "100 ms", node = "{}", down = true }}, {{ at = "100 ms", node = "b", down = true }}])",
                                         east(2)))};
  const Epoch epoch = first_epochs(network, 2, {.only_to = node(network, "b")})[1];
  EXPECT_THAT(why_no_hop(network, *epoch.slot, node(network, east(1)), node(network, "b")),
              HasSubstr("its link to " + east(2)));
}

TEST_F(SteeredRing, RowsThatComeDuringARunHoldFromTheirEpochAndOutlastLaterChanges) {
  const Network network{ring()};
  Timeline timeline{network, {.held_from = 1}};
  EpochCursor cursor{timeline};
  const auto weigh = [&](uint64_t epoch, const char* weight) {
    timeline.steer_from(epoch,
                        [row = read_weight(network, east(0), east(1), weight)] { return RouteRows{{row}}; });
  };
  weigh(2, "7");
  weigh(2, "inf");
  weigh(5, "");
  timeline.place_from(3, std::vector<HostId>(network.satellites()));
  timeline.release({});
  std::vector<size_t> nodes(6);
  for (int epoch = 0; epoch < 6; ++epoch)
    nodes[epoch] = path(network, cursor.at(at_ms(100L * epoch)), "a", "b").nodes.size();
  EXPECT_THAT(nodes, testing::ElementsAre(6, 6, 12, 12, 12, 6));
}

TEST_F(SteeredRing, BadRowsAreRefusedWithTheirLines) {
  for (const auto& [row, problem] :
       std::map<std::string, std::string>{{"1,r/0/0,r/0/5,1", "never have a link"},
                                          {"1,r/0/0,r/0/77,1", "is named"},
                                          {"1,a,r/0/0,1", "is an endpoint"},
                                          {"1,g,h,1", "both gateways"},
                                          {"1,g,g,1", "itself"},
                                          {"1,r/0/0,r/0/1,0", "will not do"},
                                          {"1,r/0/0,r/0/1,-4", "will not do"},
                                          {"1,r/0/0,r/0/1,nan", "will not do"},
                                          {"1,r/0/0,r/0/1,1e9", "inf to close"},
                                          {"1,r/0/3,r/0/4,3", "another weight"},
                                          {"0,r/0/0,r/0/1,1", "sort the rows"}}) {
    EXPECT_THAT(refusal(set_weights, "1,r/0/3,r/0/4,2\n" + row),
                testing::AllOf(HasSubstr("weights.csv:3"), HasSubstr(problem)));
  }
  for (const auto& [row, problem] :
       std::map<std::string, std::string>{{"1,r/0/0,b,r/0/5,", "never have a link"},
                                          {"1,a,b,r/0/0,", "is an endpoint"},
                                          {"1,r/0/0,b,c,", "is an endpoint"},
                                          {"1,r/0/0,r/0/0,r/0/1,", "no further"},
                                          {"1,r/0/0,z,r/0/1,", "is named"},
                                          {"1,r/0/0,b,r/0/1,0", "every share"},
                                          {"1,r/0/0,b,r/0/1,-1", "will not do"},
                                          {"1,r/0/3,b,,", "takes every packet"}}) {
    EXPECT_THAT(refusal(set_next_hops, "1,r/0/3,b,r/0/4,\n" + row),
                testing::AllOf(HasSubstr("hops.csv:3"), HasSubstr(problem)));
  }
}

TEST_F(SteeredRing, DamagedFilesAreReadOrRefused) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const Scenario plain = ring();
  size_t read = 0;
  for (size_t round = 0; round < 900; ++round) {
    const std::string bytes = mutated(
        std::array{
            "time (ms);from;to;weight\r\n0;r/0/1;r/0/2;1,5\r\n100;r/0/1;r/0/0;inf\r\n",
            "time,node,destination,next,share\n0 s,r/0/1,b,r/0/2,30 %\n0 s,r/0/1,b,drop,0.7\n1 ms,r/0/1,g,,",
            "fstate_0.txt\n1,12,2,0,1\n13,12,-1,-1,-1\n\nfstate_100.txt\n1,12,0,1,0\n"}[round % 3],
        random);
    try {
      InputFile file{"file", bytes};
      Scenario scenario = plain;
      (round % 3 == 0 ? scenario.routing.weights : scenario.routing.next_hops) =
          std::make_shared<RouteFile>(round % 3 == 0 ? read_weights_file(file) : read_next_hops_file(file));
      satellites_passed(Network{scenario}, 2, "a", "b");
      ++read;
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), HasSubstr("file"));
    }
  }
  EXPECT_GT(read, 10U);
}

}  // namespace
}  // namespace skein
