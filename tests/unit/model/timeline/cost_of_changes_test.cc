// What a change leaves alone is not worked out again, and is still what a full build would give.
#include <gtest/gtest.h>

#include "model/handover/handover_policy.hh"
#include "model/orbit/trig.hh"
#include "model/routing/ground_routes.hh"
#include "model/routing/next_hop.hh"
#include "model/timeline/known_events.hh"
#include "model/timeline/timeline.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using SlotCheck = std::function<void(const Slot& before, const Slot& slot)>;

// The scenario's changes become known as a run's would, so they displace slots that were built ahead.
void for_each_later_slot(const Network& network, uint64_t epochs, const SlotCheck& check) {
  Timeline timeline{network, {.threads = 2}};
  EpochCursor cursor{timeline};
  timeline.wait_until_ready();
  std::shared_ptr<const Slot> before = cursor.at(RunTime{}).slot;
  for (uint64_t epoch = 1; epoch < epochs && !testing::Test::HasFailure(); ++epoch) {
    SCOPED_TRACE(fmt::format("epoch {}", epoch));
    cursor.move_to(network.epoch_start(epoch));
    const std::shared_ptr<const Slot>& slot = cursor.at(network.epoch_start(epoch)).slot;
    if (slot != before) check(*std::exchange(before, slot), *slot);
  }
}

// Takes all kinds of things down, some for good, in a scenario with slots of ten epochs.
Scenario with_random_downs(Scenario scenario, uint64_t epochs) {
  scenario.time.dilation = 15;
  const Network network{scenario};
  const std::vector<Epoch> unchanged = first_epochs(network, epochs, {.routes = false});
  Random random{key_of(scenario.seed, 3)};
  for (uint64_t epoch = 3; epoch < epochs; epoch += random.below(3)) {
    const Slot& slot = *unchanged[epoch].slot;
    const NodeId serving = slot.satellite_of[random.below(network.terminals())];
    Event event{.at = network.epoch_start(epoch + random.below(2) * random.below(12)),
                .names = {network.name(NodeId{static_cast<uint32_t>(random.below(network.routers()))})},
                .down = true,
                .known = network.epoch_start(epoch)};
    if (random.below(2) == 0) event.until = event.at + network.scenario().time.epoch * (1 + random.below(8));
    const uint64_t kind = random.below(8);
    if (kind < 3 && serving != kNoNode) event.names = {network.name(serving)};
    if (kind == 3) event.names = {"e0"};
    if (kind == 4 && !slot.links.empty()) {
      const Link& link = slot.links[random.below(slot.links.size())];
      event.names = {network.name(link.from), network.name(link.to)};
    }
    if (kind == 5) {
      event.names.clear();
      event.area = Area{.lon_deg = 360 * random.uniform() - 180, .radius_m = 5e6};
    }
    scenario.events.push_back(event);
  }
  return scenario;
}

// Fills tables of its own for other builders' slots.
class OwnTables {
 public:
  OwnTables(const Network& network, double most_mended)
      : columns_(network, kNoNode), builder_(network, columns_, pool_, most_mended) {}

  void keep_to(RouteShare share) { builder_.keep_to(std::move(share)); }
  const Slot& fill(const Slot& slot, std::vector<HostId> host_of = {}) {
    slot_.host_of = std::move(host_of);
    slot_.satellite_of = slot.satellite_of;
    slot_.routed_to = slot.routed_to;
    slot_.ground_routes_of = slot.ground_routes_of;
    slot_.stretch_number = slot.stretch_number;
    slot_.start = slot.start;
    slot_.first_link = slot.first_link;
    slot_.links = slot.links;
    slot_.length_km = slot.length_km;
    slot_.column_of = slot.column_of;
    slot_.ground_routes = slot.ground_routes;
    slot_.routes.stride = slot.routes.stride;
    builder_.fill_table(slot_);
    return slot_;
  }
  // Fills the last slot's again, once two terminals have each other's satellite.
  void swap_satellites(const Network& network, uint32_t a, uint32_t b) {
    std::swap(slot_.satellite_of[a], slot_.satellite_of[b]);
    std::swap(slot_.column_of[network.routers() + a], slot_.column_of[network.routers() + b]);
    builder_.fill_table(slot_);
  }

 private:
  ThreadPool pool_{2};
  Columns columns_;
  RouteBuilder builder_;
  Slot slot_;
};

size_t columns_of(const Slot& slot) {
  return (std::ranges::max(slot.column_of) / kBlockColumns + 1) * kBlockColumns;
}

void expect_whole_solution(const Network& network, const Slot& slot) {
  OwnTables fresh{network, 0};
  const Slot& whole = fresh.fill(slot);
  const size_t columns = columns_of(slot);
  for (uint32_t router = 0; router < network.routers(); ++router) {
    const auto row = [&](const Slot& of) {
      return std::span{of.routes.view().entry(NodeId{router}, 0), columns};
    };
    ASSERT_TRUE(std::ranges::equal(row(slot), row(whole))) << "at " << network.name(NodeId{router});
  }
}

void expect_fresh_choices(const Network& network, const Slot& before, const Slot& slot) {
  const uint64_t epoch = network.epoch_at(slot.start);
  std::vector<Vec3> at_start, at_end;
  network.positions(network.calendar().stretch_start(epoch), at_start);
  network.positions(network.calendar().stretch_end(epoch), at_end);
  Sky sky{at_start, at_end, slot.version.calendar.get(), slot.is_up};
  for (uint32_t satellite = 0; satellite < network.satellites(); ++satellite) {
    if (sky.is_up[satellite]) sky.up.push_back(satellite);
  }
  HandoverPolicy::survey(network, network.epoch_at(slot.start), sky);
  HandoverPolicy::survey_links(network, slot, sky);
  Slot fresh;
  fresh.satellite_of = before.satellite_of;
  fresh.routed_to = before.routed_to;
  ThreadPool pool{1};
  SatelliteSelector{network, pool}.choose(sky, epoch, fresh);
  EXPECT_TRUE(slot.satellite_of == fresh.satellite_of);
}

TEST(CostOfChanges, TerminalsChooseAsIfAllHadChosenAgain) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario = random_scenario(seed);
    if (seed % 5 == 0) scenario.handover.policy = HandoverSettings::Policy::kGround;
    if (seed % 3 == 0) {
      scenario.cells.push_back({.groups = {1}, .up = {1e6, 1e6}, .down = {1e6, 1e6}});
      scenario.terminal_groups[1].settings.cell = 0;
    }
    const Network network{with_random_downs(std::move(scenario), 35)};
    for_each_later_slot(network, 35, [&](const Slot& before, const Slot& slot) {
      expect_fresh_choices(network, before, slot);
    });
  }
}

// These skies are too small to be worth mending, so the limit is lifted.
TEST(CostOfChanges, MendedTablesEqualSolvedOnesInRandomScenarios) {
  size_t mended = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const Network network{with_random_downs(with_random_pops(random_scenario(seed)), 30)};
    OwnTables eager{network, 100};
    for_each_later_slot(network, 30, [&](const Slot&, const Slot& slot) {
      expect_whole_solution(network, slot);
      const Slot& copy = eager.fill(slot);
      expect_whole_solution(network, copy);
      mended += copy.routes.columns_solved != 0 && copy.routes.columns_solved != columns_of(copy);
    });
  }
  EXPECT_GT(mended, 200);
}

void expect_same_route(const Network& network, const Slot& whole, const Slot& share, NodeId from, NodeId to) {
  const uint32_t column = share.column_of[index_of(to)];
  for (NodeId at = first_router(network, share, from, to); at != kNoNode;
       at = next_router(whole, at, column)) {
    ASSERT_EQ(share.routes.port_anywhere(at, column), whole.routes.port(at, column))
        << "from " << network.name(from) << " to " << network.name(to) << " at " << network.name(at);
  }
}

void expect_same_routes(const Network& network, const Slot& whole, const Slot& part,
                        const RouteShare& share) {
  for (const auto& [from, to] : share.flows) expect_same_route(network, whole, part, from, to);
  for (uint32_t from = 0; from < network.endpoints(); ++from) {
    for (uint32_t to = 0; to < network.endpoints(); ++to)
      expect_same_route(network, whole, part, network.terminal_node(from), network.terminal_node(to));
  }
}

void expect_same_rows(const Network& network, const Slot& whole, const Slot& share, HostId host) {
  const size_t columns = columns_of(whole);
  for (uint32_t router = 0; router < network.routers(); ++router) {
    const bool is_needed = router >= network.satellites() || share.host_of[router] == host;
    const auto row = [&](const Slot& of) {
      return std::span{of.routes.view().entry(NodeId{router}, 0), is_needed ? columns : 1};
    };
    ASSERT_TRUE(std::ranges::equal(row(share), row(whole))) << "at " << network.name(NodeId{router});
  }
}

// Satellites change host every few slots, so a table's memory has had other rows before.
TEST(CostOfChanges, AHostsShareOfATableHasItsRowsAndTheRoutesThatItFollows) {
  size_t shares = 0, completed = 0;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    const Network network{with_random_downs(with_random_pops(random_scenario(seed)), 30)};
    Random random{key_of(seed, 5)};
    const auto any_terminal = [&] {
      return network.terminal_node(network.endpoints() +
                                   random.below(network.terminals() - network.endpoints()));
    };
    RouteShare share{.host = HostId{1}, .entries_for_route = 0};
    while (share.flows.size() < 40) share.flows.push_back({any_terminal(), any_terminal()});
    OwnTables own{network, RouteBuilder::kMostMended};
    own.keep_to(share);
    std::vector<HostId> host_of(network.satellites());
    for_each_later_slot(network, 30, [&](const Slot&, const Slot& slot) {
      if (slot.number % 4 == 1)
        std::ranges::generate(host_of, [&] { return static_cast<HostId>(random.below(3)); });
      const Slot& part = own.fill(slot, host_of);
      expect_same_rows(network, slot, part, share.host);
      expect_same_routes(network, slot, part, share);
      shares += !part.routes.has_row.empty();

      const std::shared_ptr<const TracedRoutes> traced = part.routes.traced;
      own.swap_satellites(network, 0, network.terminal_of(share.flows[slot.number].first));
      expect_same_routes(network, slot, part, share);
      EXPECT_EQ(part.routes.columns_solved, 0);
      completed += part.routes.traced != traced;
    });
  }
  EXPECT_GT(shares, 300);
  EXPECT_GT(completed, 100);
}

Network large_sky_with(const std::string& changes) {
  return Network{parse(R"(
    time = { dilation = 15, epoch = "100 ms" }
    shells = [{ name = "s", altitude = "550 km", inclination = 53, planes = 70, per_plane = 70, phasing = 7 }]
    gateways = [{ name = "g", lat = 40, lon = 0 }, { name = "h", lat = -30, lon = 140 }]
    terminals = [{ name = "users", count = 100_000, lat_range = [-50, 50] }]
    endpoints = [{ name = "a", lat = 50, lon = 0 }])",
                       fmt::format("changes = [{}]", changes))};
}

// The second regular slot is built before the first change is known, and displaced by it.
TEST(CostOfChanges, AnEndpointsRateSolvesNoRouteAndMovesNoTerminal) {
  std::string changes;
  for (int epoch = 8; epoch < 16; ++epoch)
    changes += fmt::format(R"({{ node = "a", up_rate = "{0} Mbit/s", known = "{0}00 ms" }},)", epoch);
  const Network network = large_sky_with("");
  Timeline timeline{network, {}};
  EpochCursor cursor{timeline};
  timeline.wait_until_ready();
  const Network changed = large_sky_with(changes);
  timeline.hold(8);
  timeline.release(changed.scenario().events);
  for (uint64_t epoch = 8; epoch < 16; ++epoch) {
    const Slot& slot = *cursor.at(network.epoch_start(epoch)).slot;
    EXPECT_EQ(slot.version.number, epoch - 7);
    EXPECT_EQ(slot.routes.columns_solved, 0) << epoch;
    EXPECT_EQ(slot.terminals_reviewed, 0) << epoch;
  }
}

TEST(CostOfChanges, ASatelliteThatGoesAndReturnsCostsASmallShareOfASlot) {
  std::string changes;
  for (int plane = 1; plane < 5; ++plane) {
    changes += fmt::format(
        R"({{ node = "s/{0}/{1}", down = true, known = "{2}00 ms", for = "100 ms", settled = true }},)",
        plane * 13, plane * 17, 2 * plane);
  }
  const Network network = large_sky_with(changes);
  size_t slots = 0, mended = 0;
  for_each_later_slot(network, 10, [&](const Slot& before, const Slot& slot) {
    expect_whole_solution(network, slot);
    expect_fresh_choices(network, before, slot);
    EXPECT_LT(slot.terminals_reviewed, network.terminals() / 20);
    ++slots;
    mended += slot.routes.columns_solved <= columns_of(slot) / 4;
  });
  EXPECT_EQ(slots, 8);
  EXPECT_EQ(mended, 8);
}

TEST(CostOfChanges, ABuilderMayTakeMoreThreadsForThem) {
  const Network network =
      large_sky_with(R"({ node = "s/9/9", down = true, known = "100 ms", settled = true })");
  EpochBuilder builder{network, {.start_threads = 3}};
  Epoch first, epoch;
  builder.build_next(first);
  builder.slots().end_start();
  builder.slots().widen(8);
  builder.build_next(epoch);
  EXPECT_EQ(builder.slots().time_saved(), Nanos{0});
  expect_whole_solution(network, *epoch.slot);
  expect_fresh_choices(network, *first.slot, *epoch.slot);
}

// Nothing here is ever over or replaced, so nothing can be forgotten.
TEST(CostOfChanges, DoesNotGrowWithTheEventsAndChangesBefore) {
  constexpr uint32_t kEvents = 20'000, kChanges = 3000;
  Scenario scenario = parse(kStarlink, R"(
    time.epoch = "10 ms"
    terminals = [{ name = "users", count = 100, lat = 50, lon = 0, radius = "500 km" }]
    endpoints = [{ name = "a", lat = 50, lon = 0 }])");
  Random random{key_of(4)};
  for (uint32_t number = 0; number < kEvents + kChanges; ++number) {
    const RunTime known = at_ms(number < kEvents ? 0 : 10 * (1 + number - kEvents));
    Event& event = scenario.events.emplace_back(
        Event{.at = known + (at_ms(10) - RunTime{}) * random.below(3000), .known = known});
    event.until = event.at + (at_ms(10) - RunTime{}) * (1 + random.below(3000));
    event.down = number % 3 == 0;
    if (!event.down) (number % 2 == 0 ? event.rate_bps : event.up_rate_bps) = 1e6 + number;
    event.names = {event.down ? fmt::format("s/{}/{}", number % 71, number % 22) : "a"};
    if (number % 100 != 1) continue;
    event.names.clear();
    event.area = Area{.lat_deg = 50, .lon_deg = static_cast<double>(number % 7), .radius_m = 2e5};
  }
  const Network network{std::move(scenario)};
  KnownEvents known{network};
  const Areas* const areas = &known.version().calendar->areas();
  while (const std::optional<uint64_t> epoch = known.next_change()) {
    known.apply(*epoch, known.take_next());
    const Calendar &calendar = *known.version().calendar, &whole = network.calendar();
    ASSERT_EQ(&calendar.areas(), areas);
    const NodeId satellite{static_cast<uint32_t>(random.below(network.satellites()))};
    ASSERT_EQ(calendar.is_down(satellite, *epoch, *epoch), whole.is_down(satellite, *epoch, *epoch));
    const auto events_at = [&](const Calendar& of) {
      std::vector<const Event*> events;
      for (const PlannedEvent* planned : of.events_at(*epoch)) events.push_back(planned->event);
      return events;
    };
    ASSERT_EQ(events_at(calendar), events_at(whole));
    for (const uint32_t terminal : {0U, random.below(network.terminals())}) {
      const NodeId node = network.terminal_node(terminal);
      const auto rate_in = [&](const Calendar& of) {
        return of.changes()
            .of_terminal(network.epoch_start(*epoch), {}, Direction::kUp, node, NodeId{0},
                         of.areas().around(node))
            .new_rate_bps;
      };
      ASSERT_EQ(rate_in(calendar), rate_in(whole)) << *epoch;
    }
  }
  EXPECT_LT(known.events_laid(), 150 * kChanges);
}

TEST(Areas, HoldExactlyTheTerminalsWithinTheirRadius) {
  Scenario scenario = parse(kStarlink, R"(
    terminals = [{ name = "all", count = 30_000, lat_range = [-90, 90] },
                 { name = "some", count = 9000, lat_range = [0, 60], min_elevation = 40 }])");
  Random random{key_of(5)};
  for (int number = 0; number < 40; ++number) {
    const Area area{.group = number % 4 == 0 ? "some" : "",
                    .lat_deg = 180 * random.uniform() - 90,
                    .lon_deg = 360 * random.uniform() - 180,
                    .radius_m = 1e5 * number * number / 9};
    scenario.events.push_back({.area = area, .loss = 0.1});
  }
  const Network network{std::move(scenario)};
  const Areas& areas = network.calendar().areas();
  for (uint32_t terminal = 0; terminal < network.terminals(); ++terminal) {
    std::vector<NodeId> expected;
    for (size_t number = 0; number < areas.all().size(); ++number) {
      const Area area = network.scenario().events[number].area.value_or(Area{});
      const Vec3 axis = site_at(network.scenario().earth, {area.lat_deg, area.lon_deg}).up;
      const bool is_near = area.radius_m == 0 || dot(axis, network.terminal_site(terminal).up) >=
                                                     trig::sincos(area.radius_m / 6'371'000).cos;
      if (is_near && (area.group.empty() || network.group_of(terminal) == 1))
        expected.push_back(areas.all()[number]);
    }
    ASSERT_TRUE(std::ranges::equal(areas.around(network.terminal_node(terminal)), expected)) << terminal;
  }
}

}  // namespace
}  // namespace skein
