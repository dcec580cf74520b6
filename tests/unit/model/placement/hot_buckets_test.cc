#include "model/placement/hot_buckets.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/routing/route_walk.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Links = std::vector<uint32_t>;

// Satellite k is over longitude 15 k, as are the group gK and the endpoint eK. Links have 100 Mbit/s.
class HotRing {
 public:
  explicit HotRing(std::string_view more, std::string_view endpoints_rate = "10 Mbit/s")
      : network_(parse(world(endpoints_rate), more)) {}

  struct Seen {
    const char *from, *to;
    float mbps = 10;
  };

  // The satellites whose links to the next are hot in the next epoch.
  Links next(const std::vector<Seen>& learnt = {}) {
    std::vector<PairRate> pairs;
    pairs.reserve(learnt.size());
    for (const auto& [from, to, mbps] : learnt)
      pairs.push_back({{node(network_, from), node(network_, to)}, mbps * 1e6F});
    builder_.build_next(epoch_);
    last = chooser_.choose(epoch_, pairs);
    return marked(last->links);
  }
  Links marked(const std::vector<uint8_t>& by_link) const {
    Links found;
    for (uint32_t from = 0; from < 23; ++from) {
      if (by_link[link_from(from)] != 0) found.push_back(from);
    }
    return found;
  }
  uint32_t link_from(uint32_t from) const { return epoch_.slot->find_link(NodeId{from}, NodeId{from + 1}); }

  std::shared_ptr<const HotBuckets> last;

 private:
  static std::string world(std::string_view endpoints_rate) {
    std::string terminals, endpoints;
    for (int at = 0; at < 8; ++at) {
      terminals +=
          fmt::format(R"({{name = "g{}", count = 20, lat = 0, lon = {}, radius = "20 km"}},)", at, 15 * at);
      endpoints +=
          fmt::format(R"({{name = "e{0}", lat = 0, lon = {1}, up_rate = "{2}", down_rate = "{2}"}},)", at,
                      15 * at, endpoints_rate);
    }
    return fmt::format(R"(
      shells = [{{name = "r", altitude = "1000 km", inclination = 0, planes = 1, per_plane = 24, phasing = 0}}]
      time = {{dilation = 0, epoch = "100 ms"}}
      satellite.rate = "10 Gbit/s"
      isl = {{rate = "100 Mbit/s", queue = "20 ms"}}
      background.lead = "1 s"
      terminals = [{}]
      endpoints = [{}])",
                       terminals, endpoints);
  }

  Network network_;
  Demand demand_{network_};
  EpochBuilder builder_{network_, {}};
  HotChooser chooser_{network_, demand_};
  Epoch epoch_;
};

std::string load(int from, int to, int mbps, std::string_view more = "size = \"64 B\"") {
  return fmt::format("\n[[traffic]]\nfrom = \"g{}\"\nto = \"g{}\"\nrate = \"{} Mbit/s\"\n{}\n", from, to,
                     mbps, more);
}

TEST(HotBuckets, AreThoseThatTheBackgroundNearlyFills) {
  HotRing ring{load(1, 3, 85) + load(4, 5, 75)};
  EXPECT_THAT(ring.next(), ElementsAre(1, 2));
  EXPECT_NEAR(ring.last->link_loads[ring.link_from(4)], 0.75, 0.001);
  EXPECT_EQ(std::ranges::count(ring.last->satellites, 1), 0);
  const std::shared_ptr<const HotBuckets> first = ring.last;
  ring.next();
  EXPECT_EQ(ring.last, first);
}

TEST(HotBuckets, CountTheMostThatAPairHasSent) {
  HotRing ring{load(4, 5, 75) + load(6, 7, 75)};
  EXPECT_THAT(ring.next(), IsEmpty());
  EXPECT_THAT(ring.next({{"e5", "e0"}}), IsEmpty());
  EXPECT_THAT(ring.next({{"e0", "e5", 3}}), IsEmpty());
  EXPECT_THAT(ring.next({{"e1", "e5", 3}}), ElementsAre(4));
  EXPECT_THAT(ring.next({{"e0", "e7", 6}, {"e0", "e7", 1}}), ElementsAre(4, 6));
}

TEST(HotBuckets, AreApproachedOverTheColdLinksOfAPairBeforeAFullOne) {
  HotRing ring{load(0, 7, 10) + load(2, 3, 90) + load(4, 5, 90)};
  EXPECT_THAT(ring.next({{"e0", "e2"}, {"e5", "e7"}}), ElementsAre(2, 4));
  EXPECT_THAT(ring.marked(ring.last->approaches), IsEmpty());
  ring.next({{"e1", "e7"}});
  EXPECT_THAT(ring.marked(ring.last->approaches), ElementsAre(1, 3));
}

TEST(HotBuckets, CountEachListedSendersLinkOnce) {
  const auto hot_with = [](std::string_view pairs, const std::vector<HotRing::Seen>& seen = {}) {
    return HotRing(fmt::format("background.pairs = [{}]", pairs) + load(2, 3, 65)).next(seen);
  };
  EXPECT_THAT(hot_with(R"(["e0", "e4"], ["e5", "e0"])"), IsEmpty());
  EXPECT_THAT(hot_with(R"(["e0", "e4"], ["e4", "e1"])"), ElementsAre(2));
  EXPECT_THAT(hot_with(R"(["e0", "e4"], ["e1", "e5"])"), ElementsAre(2));
  EXPECT_THAT(hot_with(R"(["e0", "e4"])", {{"e0", "e4", 10}}), IsEmpty());
  EXPECT_THAT(hot_with(R"(["e0", "e4"])", {{"e0", "e4", 20}}), ElementsAre(2));
}

TEST(HotBuckets, CountOneNamedPairAtItsLinksRateUntilItHasBeenMeasured) {
  const std::string apps = R"(apps = [{on = "e0", command = "ping e4"}, {on = "e1", command = "ping e4"}])";
  HotRing ring{apps + load(1, 2, 65) + load(2, 3, 75)};
  for (int epoch = 0; epoch < 40; ++epoch) EXPECT_THAT(ring.next(), ElementsAre(2));
  ring.next({{"e0", "e4", 1}, {"e4", "e1", 1}});
  for (int epoch = 0; epoch < 30; ++epoch) EXPECT_THAT(ring.next(), ElementsAre(2));
  for (int epoch = 0; epoch < 3; ++epoch) ring.next();
  EXPECT_THAT(ring.next(), IsEmpty());
}

TEST(HotBuckets, AreFollowedOnAPathUnlessAHeavyPairChangesTheirBackground) {
  const auto followed_with = [](float mbps) {
    HotRing ring{load(0, 3, 20) + load(0, 1, 65)};
    ring.next({{"e0", "e4", mbps}});
    std::vector<uint8_t> by_link(ring.last->links.size());
    for (const uint32_t bucket : ring.last->followed) {
      if (bucket >= 24) by_link[bucket - 24] = 1;
    }
    return ring.marked(by_link);
  };
  EXPECT_THAT(followed_with(5), ElementsAre(1, 2, 3));
  EXPECT_THAT(followed_with(20), ElementsAre(3));
}

TEST(HotBuckets, IncludeAShortQueueAndAManagedOne) {
  const auto hot_with = [](std::string_view setting) {
    const std::string event =
        fmt::format(R"(events = [{{at = "0 s", link = ["r/0/1", "r/0/2"], {}}}])", setting);
    return HotRing(event + load(1, 3, 50)).next({{"e0", "e5"}});
  };
  EXPECT_THAT(hot_with(R"(queue = "1 ms")"), IsEmpty());
  EXPECT_THAT(hot_with(R"(queue = "30 us")"), ElementsAre(1));
  EXPECT_THAT(hot_with(R"(discipline = "fq_codel")"), ElementsAre(1));
}

TEST(HotBuckets, IncludeThoseThatBurstsMayFill) {
  EXPECT_THAT(HotRing(load(1, 2, 50, "size = \"64 B\"\non = \"100 ms\"\noff = \"900 ms\"")).next(),
              ElementsAre(1));
}

// Packets of 1,500 B come in clumps of 0.25 ms at any load. With 150 B, each link holds one for 15.6 us.
TEST(HotBuckets, LeaveAPairNoNoticeableWaitAtColdOnes) {
  EXPECT_THAT(HotRing(load(1, 2, 20, "size = \"1500 B\"")).next({{"e0", "e5"}}), ElementsAre(1));
  const std::string small = load(0, 7, 65, "size = \"150 B\"");
  EXPECT_THAT(HotRing(small).next({{"e0", "e6"}}), IsEmpty());
  EXPECT_EQ(HotRing(small).next({{"e0", "e7"}}).size(), 1U);
}

TEST(HotBuckets, FollowTrafficAndRatesAndStayHotUntilTheyHaveDrained) {
  HotRing ring{R"(events = [{at = "200 ms", link = ["r/0/4", "r/0/5"], rate = "10 Mbit/s"}])" +
               load(4, 5, 20) + load(1, 2, 90, "size = \"64 B\"\nstart = \"150 ms\"\nstop = \"200 ms\"")};
  for (const Links& hot : {Links{}, Links{1}, Links{1, 4}, Links{1, 4}, Links{1, 4}, Links{4}})
    EXPECT_EQ(ring.next(), hot);
}

TEST(HotBuckets, OffTheListedPathsAreOnlyThoseWhoseLoadThePairsChange) {
  const std::string pairs = R"(background.pairs = [["e1", "e2"], ["e5", "e6"]])";
  EXPECT_THAT(HotRing(pairs + load(0, 7, 90)).next(), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_THAT(HotRing(pairs + load(1, 4, 90) + load(3, 6, 90)).next(), ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(HotRing(pairs + load(1, 3, 90) + load(3, 6, 90)).next(), ElementsAre(1, 2, 5));
}

// In packets of 64 B, each 1,000 Mbit/s takes 2 M hops a second at each link that it fills.
TEST(HotBuckets, AreNoMoreThanTheFrontCanForward) {
  const auto hot_with = [](int mbps, const std::vector<HotRing::Seen>& learnt) {
    return HotRing(load(0, 1, mbps) + load(2, 3, mbps + 1) + load(4, 7, mbps)).next(learnt);
  };
  EXPECT_THAT(hot_with(2000, {}), ElementsAre(0, 2, 4, 5, 6));
  EXPECT_THAT(hot_with(2100, {}), IsEmpty());
  EXPECT_THAT(hot_with(2100, {{"e0", "e3"}}), ElementsAre(0, 2));

  HotRing ring{load(0, 1, 6000) + load(2, 3, 6001)};
  EXPECT_THAT(ring.next({{"e0", "e3"}}), ElementsAre(0));
  EXPECT_THAT(ring.last->shed, testing::Contains(24 + ring.link_from(2)));
}

TEST(HotBuckets, AreAllIfAskedOrIfNothingIsToBeCopied) {
  EXPECT_EQ(HotRing("background.hot = \"0 %\"" + load(1, 2, 1)).next().size(), 23U);
  EXPECT_EQ(HotRing("").next().size(), 23U);
}

// The dishes could fill any link, so every bucket on their way is hot.
TEST(HotBuckets, IncludeTheDetoursOfPacketsInFlightAtASlotsStart) {
  const Network network{parse(kStarlink, R"(
    time = {dilation = 150, epoch = "100 ms"}
    handover.slot = "60 s"
    background = {lead = "1 s", pairs = [["a", "b"]]}
    terminal = {up_rate = "1 Tbit/s", down_rate = "1 Tbit/s"}
    endpoints = [{name = "a", lat = 40, lon = -74}, {name = "b", lat = -33, lon = 151}]
    terminals = [{name = "g", count = 2, lat = 0, lon = 0, radius = "1 km"}]
    traffic = [{from = "g", to = "g", rate = "1 kbit/s", size = "64 B"}])")};
  const Demand demand{network};
  HotChooser chooser{network, demand};
  const NodeId a = node(network, "a"), b = node(network, "b");
  std::vector<NodeId> before;
  size_t detours = 0;
  for (const Epoch& epoch : first_epochs(network, 20)) {
    const Slot& slot = *epoch.slot;
    const std::shared_ptr<const HotBuckets> hot = chooser.choose(epoch, {});
    const std::vector<NodeId> path = walk_route(network, slot, router_of(network, slot, a), b).routers;
    before.push_back(path.front());
    for (const NodeId router : std::exchange(before, path)) {
      detours += std::ranges::count(path, router) == 0 ? 1 : 0;
      for (const uint32_t link : walk_route(network, slot, router, b).links) EXPECT_EQ(hot->links[link], 1);
    }
    EXPECT_LT(std::ranges::count(hot->links, 1), std::ssize(slot.links) / 4);
  }
  EXPECT_GT(detours, 10U);
}

}  // namespace
}  // namespace skein
