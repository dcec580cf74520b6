#include <gmock/gmock.h>

#include "base/errors.hh"
#include "model/scenario/changes.hh"
#include "model/timeline/timeline.hh"
#include "model/topology/link_rates.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Two rings in the equator's plane, of which the lower is the faster.
constexpr std::string_view kTwoRings = R"(
shells = [{ name = "s", altitude = "1000 km", inclination = 0, planes = 1, per_plane = 24 },
          { name = "t", altitude = "3000 km", inclination = 0, planes = 1, per_plane = 6, isl = "none" }]
)";

ScenarioBundle bundle_with_table(const std::string& table, std::string_view rest = "time.dilation = 0") {
  return {{"scenario.toml", fmt::format("{}isl.links = 'l.csv'\n{}", kTwoRings, rest)}, {"l.csv", table}};
}
Scenario with_table(const std::string& table, std::string_view rest = "time.dilation = 0") {
  return load_bundle(bundle_with_table(table, rest));
}

uint32_t link_between(const Network& network, const Epoch& epoch, const char* a, const char* b) {
  return epoch.slot->find_link(node(network, a), node(network, b));
}

// A # for each epoch that has the link.
std::string life_of(const Network& network, size_t epochs, const char* a, const char* b) {
  std::string life;
  for (const Epoch& epoch : first_epochs(network, epochs))
    life += link_between(network, epoch, a, b) == kNoSuchLink ? '.' : '#';
  return life;
}

std::string refusal_of_table(const std::string& table, std::string_view rest = "") {
  try {
    const Network network{with_table(table, rest)};
  } catch (const InputError& error) {
    return error.what();
  }
  return "nothing was refused";
}

TEST(OwnLinks, ATableIsReadHoweverItWasSaved) {
  for (const char* table :
       {"0 2\n0 24\n", "# mine\r\n2\t0\r\n\r\n0\t24", "\xEF\xBB\xBF\"a\";\"b\"\r\ns/0/0;s/0/2\r\nt/0/0;0\r\n",
        "s/0/0,s/0/2\ns/0/0,t/0/0", "From,To,Rate (Gbit/s)\n0,2,1\n0,24,\n",
        "from,to,sat1,sat2\n0 s,9 s,0,2\n,,0,24\n"}) {
    SCOPED_TRACE(table);
    const Network network{with_table(table, "isl.grid = false")};
    const auto slot = first_epochs(network, 1)[0].slot;
    EXPECT_EQ(slot->links.size(), 4);
    EXPECT_THAT(neighbours(*slot, NodeId{0}), ElementsAre(NodeId{2}, NodeId{24}));
    EXPECT_THAT(network.scenario().warnings, testing::IsEmpty());
  }
}

TEST(OwnLinks, AShellsTableReplacesItsGridAndCountsWithinIt) {
  const LoadedScenario loaded = resolve_bundle(
      {{"scenario.toml", std::string{kTwoRings}}, {"isls.txt", "0 1\n"}}, {{"shells.t.isl=isls.txt"}});
  const Network network{load_bundle(loaded.bundle)};
  const Epoch epoch = first_epochs(network, 1)[0];
  EXPECT_EQ(epoch.slot->links.size(), 2 * 24 + 2);
  EXPECT_NE(link_between(network, epoch, "t/0/1", "t/0/0"), kNoSuchLink);
}

TEST(OwnLinks, BadRowsAreRefusedWithTheirLines) {
  for (const auto& [row, problem] : std::initializer_list<std::pair<const char*, const char*>>{
           {"3,3,,,,", "to itself"},
           {"3,30,,,,", "no satellite number"},
           {"3,99999999999999999999999,,,,", "no satellite number"},
           {"3,,,,,", "two satellites"},
           {"3,s/0/24,,,,", "is named \"s/0/24\""},
           {"3,g,,,,", "not a satellite"},
           {"2,0,1 s,,,", "linked then already, by l.csv:2"},
           {"3,5,2 s,1 s,,", "no later than it starts"},
           {"3,5,2,,,", "needs a unit"},
           {"3,5,110.1 ms,110.9 ms,,", "no epoch is shorter"},
           {"3,5,,,0 bit/s,", "is not from"},
           {"3,5,,,,5", "is not from"},
           {"3,5,,,2 kbit/s,", "over 30 s"}}) {
    EXPECT_THAT(refusal_of_table(fmt::format("a,b,at,until,rate,loss\n0,2,,,,\n{}\n", row),
                                 "isl.queue = '1 MB'\ngateways = [{ name = 'g', lat = 0, lon = 0 }]"),
                testing::AllOf(HasSubstr("l.csv:3: "), HasSubstr(problem)));
  }
  EXPECT_THAT(refusal_of_table("0 2 100\n"), HasSubstr("l.csv:1: this has more than two"));
}

TEST(OwnLinks, ASatellitesPortsNeverRunOut) {
  std::string table;
  for (int other = 3; other < 203; ++other) table += fmt::format("0 {}\n", other);
  std::string gateways = "gateway.antennas = 1\n";
  for (int number = 0; number < 60; ++number)
    gateways += fmt::format("[[gateways]]\nname = 'g{}'\nlat = 0\nlon = 0\n", number);
  const auto load = [&] {
    return resolve_bundle(bundle_with_table(table, gateways), {{"shells.s.per_plane=2000"}}).scenario;
  };
  EXPECT_EQ(first_epochs(Network{load()}, 1)[0].slot->first_link[1], 254);
  table += "0 203\n";
  EXPECT_THROW(Network{load()}, InputError);
}

TEST(OwnLinks, AnyTableIsReadOrRefused) {
  const std::string whole =
      "a,b,at (s),until_ms,rate,loss\n0,s/0/2,0.1,900,5 Mbit/s,1 %\n3,24,,,,\n0,2,1,,,0.5\n";
  Random random{5};
  int read = 0;
  for (int round = 0; round < 300; ++round) {
    std::string table = whole.substr(round % 3 == 0 ? whole.find('0') : 0);
    for (uint32_t edits = 1 + random.below(3); edits > 0; --edits) {
      const auto place = [&] { return random.below(static_cast<uint32_t>(table.size())); };
      const std::string piece = table.substr(place(), 2);
      table.replace(place(), edits, piece);
    }
    read += refusal_of_table(table) == "nothing was refused" ? 1 : 0;
  }
  EXPECT_GT(read, 0);
  EXPECT_LT(read, 300);
}

TEST(OwnLinks, RowsHoldForTheirTimesAndOneThatFollowsOnNeedsNoSetup) {
  const std::string table = "a,b,at_ms,until_ms\n0,2,0,200\n2,0,395,800\n0,2,800,1000\n0,2,1100,1200\n";
  EXPECT_EQ(life_of(Network{with_table(table)}, 14, "s/0/0", "s/0/2"), "##..######.#..");
  const Network slow{with_table(table, "isl.setup = '200 ms'")};
  EXPECT_EQ(life_of(slow, 14, "s/0/0", "s/0/2"), "##....####....");
  EXPECT_THAT(doubtful_links(slow), ElementsAre(HasSubstr("l.csv:5: this link ends before isl.setup")));
}

TEST(OwnLinks, ALinkNeedsLineOfSightAndIsSetUpEachTimeThatItComes) {
  const std::string fast = "time.dilation = 600\nhandover.slot = '120 s'\n";
  const Network network{with_table("0 27\n", fast)};
  std::string life = life_of(network, 500, "s/0/0", "t/0/3");
  EXPECT_THAT(life, testing::MatchesRegex(R"(\.+#+\.+#+)"));
  EXPECT_THAT(doubtful_links(network), ElementsAre(HasSubstr("l.csv:1: this link has no line of sight")));
  for (size_t rise = 0; (rise = life.find(".#", rise)) != std::string::npos; rise += 4)
    life.replace(rise, 4, "....");
  const Network slow{with_table("0 27\n", fast + "isl.setup = '300 ms'")};
  EXPECT_EQ(life_of(slow, 500, "s/0/0", "t/0/3"), life);

  for (const size_t number : {life.find('#') - 1, life.find('#')}) {
    EpochBuilder builder{slow};
    builder.skip_to(number);
    Epoch epoch;
    builder.build_next(epoch);
    EXPECT_EQ(link_between(slow, epoch, "s/0/0", "t/0/3") != kNoSuchLink, life[number] == '#');
  }
}

TEST(OwnLinks, TheGridIsSetUpAgainAfterAnOutageButNotAfterATakeover) {
  const Network network{with_table("", R"(
    isl.setup = "300 ms"
    events = [{ at = "100 ms", until = "300 ms", node = "s/0/0", down = true },
              { at = "200 ms", until = "400 ms", link = ["s/0/5", "s/0/4"], down = true }]
    changes = [{ known = "100 ms", until = "300 ms", by = "the loss of h", satellites = ["s/0/9"] }]
  )")};
  EXPECT_EQ(life_of(network, 9, "s/0/0", "s/0/1"), "#.....###");
  EXPECT_EQ(life_of(network, 9, "s/0/4", "s/0/5"), "##.....##");
  EXPECT_EQ(life_of(network, 9, "s/0/8", "s/0/9"), "#..######");
}

TEST(OwnLinks, ARowSetsRateAndLossOfAGridsLinkTooAndAnEventWins) {
  const Network network{with_table("a,b,at,until,rate,loss\n0,1,100 ms,400 ms,8 Mbit/s,2 %\n", R"(
    time.dilation = 0
    events = [{ at = "200 ms", until = "300 ms", link = ["s/0/0", "s/0/1"], loss = 0, delay = "5 ms" }]
  )")};
  std::vector<std::tuple<int64_t, double, uint32_t>> seen;
  const std::vector<Epoch> epochs = first_epochs(network, 5);
  for (const Epoch& epoch : epochs) {
    EXPECT_EQ(epoch.slot->links.size(), 48);
    const uint32_t link = link_between(network, epoch, "s/0/1", "s/0/0");
    seen.emplace_back(std::llround(epoch.link_limiter(link).rate_bps() / 1e6), epoch.link_loss(link),
                      epoch.delay_ns[link] - epochs[0].delay_ns[link]);
  }
  EXPECT_EQ(seen, (decltype(seen){
                      {100'000, 0, 0}, {8, 0.02, 0}, {8, 0, 5'000'000}, {8, 0.02, 0}, {100'000, 0, 0}}));
}

TEST(OwnLinks, AStoredScenarioKeepsWhatScaleDidToItsRates) {
  const LoadedScenario scaled =
      resolve_bundle(bundle_with_table("a,b,rate\n0,2,8 Mbit/s\n"), {.scale = 0.25});
  const Network network{load_bundle(scaled.bundle)};
  EXPECT_EQ(isl_settings(network, 0, NodeId{0}, NodeId{2}).bucket.rate_bps, 2e6);
}

TEST(OwnLinks, AChangeWaitsForTheQueueOfASlowLink) {
  const Scenario scenario = with_table("a,b,rate\n0,2,1 Mbit/s\n", "isl.queue = '250 kB'");
  const auto start_on = [&](const char* link) {
    return ChangeReader{scenario}.read({"me", {link, "rate=5 Mbit/s"}}, at_ms(1000)).events[0].at;
  };
  EXPECT_EQ(start_on("link=['s/0/2', 's/0/0']"), at_ms(3100));
  EXPECT_EQ(start_on("link=['s/0/1', 's/0/0']"), at_ms(1100));
}

TEST(OwnLinks, OrdersStandUntilTheyAreReplaced) {
  const Network network{
      with_table("", "isl.setup = '200 ms'\nendpoints = [{ name = 'e', lat = 0, lon = 5 }]")};
  Timeline timeline{network, {.held_from = 1}};
  EpochCursor cursor{timeline};
  const auto satellite = [](uint32_t number) { return NodeId{number}; };
  timeline.order_from(
      1, {{{satellite(2), satellite(0)}, {satellite(0), satellite(1), false}, {satellite(0), satellite(12)}},
          {{0, satellite(12)}}});
  timeline.order_from(2,
                      {{{satellite(0), satellite(2)}, {satellite(0), satellite(23)}}, {{0, satellite(1)}}});
  timeline.order_from(4, {{{satellite(0), satellite(1)}}, {}});
  timeline.order_from(5, {{}, {{0, kNoNode}}});
  timeline.release({});
  std::vector<std::string> seen;
  for (uint64_t number = 0; number < 7; ++number) {
    const Slot& slot = *cursor.at(network.epoch_start(number)).slot;
    seen.push_back(fmt::format("on {}:", index_of(slot.satellite_of[0])));
    for (const NodeId other : neighbours(slot, satellite(0)))
      seen.back() += fmt::format(" {}", index_of(other));
  }
  EXPECT_THAT(seen, ElementsAre("on 24: 1 23", "on 24: 23", "on 1: 23", "on 1: 2 23", "on 1: 2 23",
                                "on 24: 2 23", "on 24: 1 2 23"));
}

TEST(OwnLinks, NeitherARowNorAnOrderLiftsTheGridsLimitOfLatitude) {
  const Network network{load_bundle({{"scenario.toml", R"(
    time.dilation = 0
    isl.links = "l.csv"
    [[shells]]
    name = "p"
    altitude = "780 km"
    inclination = 84
    planes = 6
    per_plane = 12
    pattern = "star"
    cross_plane_max_lat = 60
  )"},
                                     {"l.csv", "a,b,rate\np/0/3,p/1/3,1 Mbit/s\n"}})};
  Timeline timeline{network, {.held_from = 1}};
  EpochCursor cursor{timeline};
  for (const uint64_t epoch : {1, 2}) {
    timeline.order_from(epoch, {{{node(network, "p/0/0"), node(network, "p/1/0"), epoch == 2},
                                 {node(network, "p/0/9"), node(network, "p/1/9"), epoch == 2}},
                                {}});
  }
  timeline.release({});
  const Epoch& epoch = cursor.at(network.epoch_start(2));
  EXPECT_NE(link_between(network, epoch, "p/0/0", "p/1/0"), kNoSuchLink);
  EXPECT_EQ(link_between(network, epoch, "p/0/3", "p/1/3"), kNoSuchLink);
  EXPECT_EQ(link_between(network, epoch, "p/0/9", "p/1/9"), kNoSuchLink);
}

TEST(OwnLinks, AnOrderedLinkDoesNotInheritTheRateOfAnEndedRow) {
  const Network network{with_table("a,b,until,rate\n0,2,100 ms,8 Mbit/s\n")};
  const auto rate_in = [&](const Calendar& calendar, uint64_t epoch) {
    return isl_settings({network, calendar}, epoch, NodeId{0}, NodeId{2}).bucket.rate_bps;
  };
  const Calendar made = network.calendar().with_orders(3, {{{NodeId{0}, NodeId{2}}}, {}});
  const Calendar ended = made.with_orders(5, {{{NodeId{0}, NodeId{2}, false}}, {}});
  EXPECT_EQ(rate_in(network.calendar(), 3), 8e6);
  EXPECT_EQ(rate_in(made, 3), network.scenario().isl.rate_bps);
  EXPECT_EQ(rate_in(ended, 5), network.scenario().isl.rate_bps);
}

}  // namespace
}  // namespace skein
