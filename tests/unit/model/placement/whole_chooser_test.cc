#include "model/placement/whole_chooser.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "support/worlds.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Satellite k is over longitude 15 k, as is the group gK. Links have 100 Mbit/s, and a talks from 1 to b
// at 4.
class SampledRing {
 public:
  explicit SampledRing(std::string_view more, std::string_view uplink = "1 Gbit/s")
      : network_(parse(world(uplink), more)) {
    builder_.build_next(epoch_);
  }

  // Those of which any flow runs whole.
  std::set<uint32_t> entries() const {
    const WholeFlows whole = choose();
    std::set<uint32_t> found;
    for (size_t number = 0; number < whole.is_whole.size(); ++number) {
      if (whole.is_whole[number] != 0) found.insert(demand_.flows()[number].entry);
    }
    return found;
  }
  // The satellites at which the first flow's packets are thinned.
  std::vector<uint32_t> thinned_at() const {
    const WholeFlows whole = choose();
    const uint32_t column = epoch_.slot->column_of[index_of(demand_.flows().front().to)];
    std::vector<uint32_t> found;
    for (uint32_t at = 0; at < network_.satellites(); ++at) {
      if (whole.is_past({NodeId{at}, column, 0})) found.push_back(at);
    }
    return found;
  }

 private:
  static std::string world(std::string_view uplink) {
    std::string groups;
    for (int at = 0; at < 8; ++at)
      groups += fmt::format(R"({{name = "g{}", count = 20, lat = 0, lon = {}}},)", at, 15 * at);
    return fmt::format(R"(
      duration = "10 s"
      shells = [{{name = "r", altitude = "1000 km", inclination = 0, planes = 1, per_plane = 24, phasing = 0}}]
      time.dilation = 0
      satellite.rate = "10 Gbit/s"
      isl = {{rate = "100 Mbit/s", queue = "20 ms"}}
      terminal.up_rate = "{}"
      background.sample = 0.1
      terminals = [{}]
      endpoints = [{{name = "a", lat = 0, lon = 15, up_rate = "5 Mbit/s"}},
                   {{name = "b", lat = 0, lon = 60, up_rate = "5 Mbit/s"}}])",
                       uplink, groups);
  }
  WholeFlows choose() const {
    ThreadPool pool{2};
    return *chooser_of_whole_flows(network_, demand_)(*epoch_.slot, pool);
  }

  Network network_;
  Demand demand_{network_};
  EpochBuilder builder_{network_};
  Epoch epoch_;
};

std::string sampled_load(int from, int to, int mbps, std::string_view more = {}) {
  return fmt::format("[[traffic]]\nfrom = 'g{}'\nto = 'g{}'\nrate = '{} Mbit/s'\nsize = '100 B'\n{}\n", from,
                     to, mbps, more);
}

TEST(WholeChooser, TakesTheFlowsOfBusyBucketsOnAPairsPathEitherWay) {
  EXPECT_THAT(SampledRing{sampled_load(1, 2, 85) + sampled_load(2, 3, 40) + sampled_load(5, 6, 150) +
                          sampled_load(4, 3, 50) + sampled_load(6, 3, 40)}
                  .entries(),
              ElementsAre(0, 3, 4));
}

TEST(WholeChooser, GoesByTheSlotsLeastRateAndTheEntriesThatSendInIt) {
  const std::string event = "[[events]]\nat = '5 s'\nlink = ['r/0/1', 'r/0/2']\nrate = '45 Mbit/s'";
  EXPECT_THAT(SampledRing{sampled_load(1, 2, 40) + event}.entries(), ElementsAre(0));
  EXPECT_THAT(SampledRing{sampled_load(1, 2, 40) + sampled_load(0, 2, 50, "start = '20 s'")}.entries(),
              IsEmpty());
}

TEST(WholeChooser, TakesABucketThatBurstsMayFillOrAtWhichWaitsAddUp) {
  EXPECT_THAT(SampledRing{sampled_load(1, 2, 50, "on = '1 s'\noff = '9 s'")}.entries(), ElementsAre(0));
  EXPECT_THAT(SampledRing{sampled_load(1, 2, 78)}.entries(), IsEmpty());
  EXPECT_THAT(SampledRing{sampled_load(1, 4, 78)}.entries(), ElementsAre(0));
}

TEST(WholeChooser, TakesASendersOtherFlowsUnlessTheySeldomHaveItsUplink) {
  const std::string loads = sampled_load(1, 2, 85) + sampled_load(1, 0, 1);
  EXPECT_THAT(SampledRing(loads, "10 Mbit/s").entries(), ElementsAre(0));
  EXPECT_THAT(SampledRing(loads, "4.5 Mbit/s").entries(), ElementsAre(0, 1));
}

// The pair's path starts at satellite 1. The second entry only shares the link before that with the first.
TEST(WholeChooser, TakesTheFlowsOfABusyBucketThatFeedsAHotOne) {
  const auto entries = [](int through, int beside) {
    return SampledRing{sampled_load(0, 2, through) + sampled_load(0, 1, beside) + sampled_load(1, 2, 80)}
        .entries();
  };
  EXPECT_THAT(entries(30, 60), ElementsAre(0, 1, 2));
  EXPECT_THAT(entries(30, 20), ElementsAre(0, 2));
  EXPECT_THAT(entries(5, 85), ElementsAre(0, 2));
}

// The first entry is from a cell. The second shares only a link before the pair's path with it.
TEST(WholeChooser, CountsWhatAFeederGivesOfEntriesThatAlwaysRunWhole) {
  const std::string cell = "[[cells]]\nmembers = 'g6'\nup_rate = '1 Gbit/s'\ndown_rate = '1 Gbit/s'\n";
  EXPECT_THAT(SampledRing{sampled_load(6, 3, 85) + sampled_load(7, 5, 5) + cell}.entries(), ElementsAre(1));
}

TEST(WholeChooser, ThinsAFlowJustPastItsLastHotBucket) {
  EXPECT_THAT(SampledRing{sampled_load(0, 7, 30) + sampled_load(2, 3, 60)}.thinned_at(), ElementsAre(3));
}

}  // namespace
}  // namespace skein
