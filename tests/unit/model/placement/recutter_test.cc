#include "model/placement/recutter.hh"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/placement/balancer.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Most traffic stays within one of four crowds, of unequal size. The first crowd's stops after 3 s.
struct Crowds {
  explicit Crowds(std::string_view more, unsigned hosts = 4, std::vector<HostPower> powers = {})
      : network(scenario_from_toml(fmt::format(R"({}
          duration = "30 s"
          shells = [{{name = "s", altitude = "550 km", inclination = 53, planes = 40, per_plane = 30, phasing = 7}}]
          terminals = [{{name = "a", count = 900, lat = 40, lon = 0, radius = "2500 km"}},
                       {{name = "b", count = 900, lat = 35, lon = 110, radius = "2500 km"}},
                       {{name = "c", count = 900, lat = -25, lon = -60, radius = "2500 km"}},
                       {{name = "d", count = 900, lat = 40, lon = -100, radius = "2500 km"}}]
          traffic = [{{from = "a", to = "a", rate = "4 Gbit/s", size = "100 B", stop = "3 s"}},
                     {{from = "b", to = "b", rate = "3 Gbit/s", size = "100 B", zipf = 0.5}},
                     {{from = "c", to = "c", rate = "2 Gbit/s", size = "100 B"}},
                     {{from = "d", to = "d", rate = "1 Gbit/s", size = "100 B"}},
                     {{from = "d", to = "b", rate = "100 Mbit/s", size = "100 B"}}])",
                                               more))),
        placement(
            place(network, demand, std::vector<std::string>(hosts, "h"), powers, /*is_cut_again=*/true)) {}

  struct Outcome {
    double crossings = 0;       // A second.
    std::vector<double> loads;  // With those, over their mean.
  };
  Outcome outcome_at(RunTime time, std::span<const HostId> host_of) const {
    const uint64_t epoch = network.epoch_at(time);
    const PlaneSurvey survey = survey_planes(network, demand, placement.hosts, std::span{&epoch, 1}, 1);
    Outcome outcome{.loads = std::vector<double>(placement.hosts)};
    for (size_t at = 0; at < host_of.size(); ++at) outcome.loads[index_of(host_of[at])] += survey.work[0][at];
    for (const PlaneSurvey::Traffic& pair : survey.traffic) {
      if (host_of[pair.a] == host_of[pair.b]) continue;
      outcome.crossings += pair.packets_per_s;
      for (const uint32_t end : {pair.a, pair.b})
        outcome.loads[index_of(host_of[end])] += (kCrossingCost + kCarryingCost) * pair.packets_per_s;
    }
    const double mean = sum_of(outcome.loads) / placement.hosts;
    for (double& load : outcome.loads) load /= mean;
    return outcome;
  }
  Outcome first() const { return outcome_at(RunTime{}, placement.host_of_satellite); }

  Network network;
  Demand demand{network};
  Placement placement;
};

constexpr std::string_view kSlack = R"(background = {slack = "20 ms"}
                                       time = {dilation = 10})";

auto are_near(const std::vector<double>& loads) {
  return testing::Pointwise(testing::DoubleNear(0.05), loads);
}

TEST(CutByTraffic, HasFewerCrossingsThanPlanesAndIsEven) {
  const Crowds by_traffic{kSlack}, by_planes{"time = {dilation = 10}"};
  EXPECT_LT(by_traffic.first().crossings, 0.75 * by_planes.first().crossings);
  EXPECT_THAT(by_traffic.first().loads, are_near({1, 1, 1, 1}));
  EXPECT_EQ(Crowds{kSlack}.placement.host_of_satellite, by_traffic.placement.host_of_satellite);
}

TEST(CutByTraffic, GivesEachHostWorkForItsSpeed) {
  const Crowds crowds{kSlack, 3, {{.workers = 1}, {.workers = 3}, {.workers = 2}}};
  EXPECT_THAT(crowds.first().loads, are_near({0.5, 1.5, 1}));
}

TEST(Recutter, FollowsTheLoadAndTheHostsSpeeds) {
  const Crowds crowds{kSlack};
  Recutter recutter{crowds.network, crowds.demand, crowds.placement};
  const std::vector<HostId>& first = crowds.placement.host_of_satellite;
  const std::vector<double> alike(4, 1), uneven{1.5, 0, 1.5, 1};
  EXPECT_FALSE(better_placement(recutter.cutter_for(RunTime{}, RunTime{1500ms}), first, alike, 1.04));

  const RunTime later{6s};
  const PlaneCutter& cutter = recutter.cutter_for(later, later + 1500ms);
  EXPECT_GT(std::ranges::max(crowds.outcome_at(later, first).loads), 1.4);
  const std::vector<HostId> second = better_placement(cutter, first, alike, 1.04).value_or(first);
  EXPECT_THAT(crowds.outcome_at(later, second).loads, are_near(alike));
  EXPECT_FALSE(better_placement(cutter, second, alike, 1.04));

  const std::vector<HostId> third = better_placement(cutter, second, uneven).value_or(second);
  EXPECT_THAT(crowds.outcome_at(later, third).loads, are_near(uneven));
  EXPECT_THAT(crowds.outcome_at(later, cutter.recut(third, alike)).loads, are_near(alike));
}

TEST(CutByTraffic, IsMadeForTheFirstSlotsWithALeadToo) {
  const Crowds ahead{R"(background = {slack = "20 ms", lead = "1 s"}
                        time = {dilation = 10})"};
  EXPECT_THAT(ahead.placement.surveyed, testing::ElementsAre(0));
  EXPECT_THAT(Crowds{kSlack}.placement.surveyed, testing::ElementsAre(0));
}

std::vector<double> cut_times(std::string_view time, double rate, int count) {
  const Network network{scenario_from_toml(fmt::format(R"(time = {}
      shells = [{{name = "s", altitude = "550 km", inclination = 53, planes = 6, per_plane = 5}}])",
                                                       time))};
  std::vector<double> seconds;
  for (RunTime last{}; count-- > 0; seconds.push_back(to_seconds(last.time_since_epoch())))
    last = next_cut_time(network, last, last, rate);
  return seconds;
}

TEST(NextCutTime, IsAtSlotsStartsAndWithinLongSlots) {
  using testing::ElementsAre;
  EXPECT_THAT(cut_times("{dilation = 10}", 0.3, 3), ElementsAre(1.5, 3, 4.5));
  EXPECT_THAT(cut_times("{dilation = 10}", 4, 2), ElementsAre(4.5, 9));
  EXPECT_THAT(cut_times("{dilation = 3}", 1, 4), ElementsAre(1.5, 3, 5, 6.5));
  EXPECT_THAT(cut_times("{dilation = 0}", 1, 2), ElementsAre(1.5, 3));
}

TEST(NextCutTime, IsOnlyAtSlotsStartsWithSlack) {
  using testing::ElementsAre;
  const std::string slack = "\nbackground = {slack = '20 ms'}";
  EXPECT_THAT(cut_times("{dilation = 10}" + slack, 0.3, 3), ElementsAre(1.5, 3, 4.5));
  EXPECT_THAT(cut_times("{dilation = 3}" + slack, 1, 2), ElementsAre(5, 10));
  EXPECT_THAT(cut_times("{dilation = 0}" + slack, 1, 1), ElementsAre(testing::Gt(3600)));
}

}  // namespace
}  // namespace skein
