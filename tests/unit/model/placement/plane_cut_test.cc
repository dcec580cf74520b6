#include "model/placement/plane_cut.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "model/placement/placement.hh"
#include "model/scenario/load.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Planes of one satellite each.
PlaneSurvey survey_of(const std::vector<std::vector<double>>& slots) {
  PlaneSurvey survey{.plane_of = std::vector<uint32_t>(slots[0].size()),
                     .sizes = std::vector<uint32_t>(slots[0].size(), 1)};
  std::iota(survey.plane_of.begin(), survey.plane_of.end(), 0);
  for (const std::vector<double>& work : slots) survey.slots.push_back({work});
  return survey;
}

std::vector<HostId> cut_planes(const PlaneSurvey& survey, std::span<const double> speeds, double easy_share) {
  return PlaneCutter{survey, speeds, easy_share}.cut();
}

std::vector<int> planes_of_hosts(const PlaneSurvey& survey, const std::vector<double>& speeds,
                                 double easy_share = 0) {
  std::vector<int> counts(speeds.size());
  for (const HostId host : cut_planes(survey, speeds, easy_share)) ++counts[index_of(host)];
  return counts;
}

TEST(PlaneCut, GivesEachHostWorkForItsSpeed) {
  EXPECT_THAT(planes_of_hosts(survey_of({std::vector<double>(14, 1)}), {2, 1, 4}), ElementsAre(4, 2, 8));
}

TEST(PlaneCut, PairsPlanesThatAreBusyInTurns) {
  const std::vector<HostId> host_of =
      cut_planes(survey_of({{9, 9, 1, 1}, {1, 1, 9, 9}}), std::vector<double>{1, 1}, 0);
  EXPECT_NE(host_of[0], host_of[1]);
  EXPECT_NE(host_of[2], host_of[3]);
}

TEST(PlaneCut, KeepsPlanesThatTradePacketsTogether) {
  PlaneSurvey survey = survey_of({{9, 9, 9, 9}});
  survey.slots[0].traffic = {{0, 2, 1}, {1, 3, 1}};
  const std::vector<HostId> host_of = cut_planes(survey, std::vector<double>{1, 1}, 0);
  EXPECT_EQ(host_of[0], host_of[2]);
  EXPECT_EQ(host_of[1], host_of[3]);
}

// Shells of these many planes, each a ring, with the same work in every plane.
PlaneSurvey rings(const std::vector<uint32_t>& shells) {
  PlaneSurvey survey = survey_of({std::vector<double>(std::accumulate(shells.begin(), shells.end(), 0U), 1)});
  uint32_t first = 0;
  for (const uint32_t planes : shells) {
    for (uint32_t plane = 0; plane < planes; ++plane)
      survey.neighbours.push_back({first + plane, first + (plane + 1) % planes, 4ms});
    first += planes;
  }
  return survey;
}

int64_t cuts_of(const PlaneSurvey& survey, const std::vector<HostId>& host_of) {
  return std::ranges::count_if(survey.neighbours,
                               [&](auto pair) { return host_of[pair.a] != host_of[pair.b]; });
}

TEST(PlaneCut, CutsOnlyTheShellsThatNoHostCanHold) {
  const PlaneSurvey survey = rings({6, 40, 12, 20, 14, 8});
  EXPECT_EQ(cuts_of(survey, cut_planes(survey, std::vector<double>{1, 2, 2}, 0)), 0);
  EXPECT_EQ(cuts_of(survey, cut_planes(survey, std::vector<double>(5, 1), 0)), 2);
  EXPECT_THAT(planes_of_hosts(survey, std::vector<double>(5, 1)), testing::Each(20));
}

TEST(PlaneCut, GivesEachOfManyHostsOneRunOfAShell) {
  const PlaneSurvey survey = rings({256});
  EXPECT_EQ(cuts_of(survey, cut_planes(survey, std::vector<double>(64, 1), 0)), 64);
  EXPECT_THAT(planes_of_hosts(survey, std::vector<double>(64, 1)), testing::Each(4));
}

TEST(PlaneCut, ShiftsCutsAndMovesLittleWhenAHostSlows) {
  const PlaneSurvey survey = rings({60, 60});
  const PlaneCutter cutter{survey, std::vector<double>(4, 1), 0};
  const std::vector<HostId> before = cutter.cut();
  EXPECT_EQ(cutter.recut(before, std::vector<double>(4, 1)), before);
  const std::vector<HostId> after = cutter.recut(before, std::vector<double>{1, 0.75, 1, 1});
  EXPECT_EQ(cuts_of(survey, after), 4);
  EXPECT_EQ(std::ranges::count(after, HostId{1}), 26);
  for (size_t plane = 0; plane < before.size(); ++plane)
    EXPECT_TRUE(after[plane] == before[plane] || before[plane] == HostId{1});
}

TEST(PlaneCut, OpensACutForASlowHostThatHasNone) {
  const PlaneSurvey survey = rings({60, 60});
  const PlaneCutter cutter{survey, std::vector<double>(2, 1), 0};
  const std::vector<HostId> after = cutter.recut(cutter.cut(), std::vector<double>{1, 0.5});
  EXPECT_EQ(cuts_of(survey, after), 2);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(after, HostId{1})), 40, 1);
}

TEST(PlaneCut, CutsAShortLinkOnlyToSpareAHostThatCouldNotCope) {
  PlaneSurvey survey = survey_of({std::vector<double>(6, 1)});
  for (uint32_t plane = 0; plane < 4; ++plane) survey.neighbours.push_back({plane, plane + 1, 2ms});
  EXPECT_THAT(planes_of_hosts(survey, {1, 1}, 0.9), testing::UnorderedElementsAre(5, 1));
  EXPECT_THAT(planes_of_hosts(survey, {1, 1}, 0.7), ElementsAre(3, 3));
  for (PlaneSurvey::Neighbours& pair : survey.neighbours) pair.delay = 200us;
  EXPECT_THAT(planes_of_hosts(survey, {1, 1}), testing::UnorderedElementsAre(5, 1));
  EXPECT_THAT(planes_of_hosts(survey, {1, 1, 1}), ElementsAre(2, 2, 2));
}

TEST(PlaneCut, GivesEveryHostAPlaneHoweverUnevenTheWork) {
  EXPECT_THAT(planes_of_hosts(survey_of({{0, 0, 0, 50}}), {1, 9, 1, 1}), ElementsAre(1, 1, 1, 1));
}

TEST(HostSpeeds, IgnoreNoiseAndNeedEveryHostsMeasurement) {
  EXPECT_THAT(host_speeds(std::vector<HostPower>{{6, 100}, {6, 110}, {6, 50}, {2, 90}}),
              ElementsAre(6, 6, 3, 2));
  EXPECT_THAT(host_speeds(std::vector<HostPower>{{6, 100}, {6, 0}, {3, 50}}), ElementsAre(6, 6, 3));
  EXPECT_THAT(host_speeds(std::vector<HostPower>{{4, 1}, {4, 100}, {4, 900}}), ElementsAre(1, 4, 6));
}

// The polar planes pass within 0.3 ms of each other.
TEST(Placement, CutsNoShortLinkInAnyEpoch) {
  const Network network{scenario_from_toml(R"(
    duration = "30 s"
    time = {dilation = 20}
    shells = [{name = "a", altitude = "550 km", inclination = 53, planes = 12, per_plane = 20},
              {name = "polar", altitude = "560 km", inclination = 89, planes = 18, per_plane = 30, pattern = "star"},
              {name = "b", altitude = "540 km", inclination = 43, planes = 12, per_plane = 20}]
    terminals = [{name = "users", lat_range = [-60, 60], count = 500}]
    traffic = [{from = "users", to = "users", rate = "1 Gbit/s", size = "100 B"}])")};
  const std::vector<HostId> host_of =
      place(network, Demand{network}, std::vector<std::string>(4, "h")).host_of_satellite;
  EXPECT_EQ(std::set(host_of.begin(), host_of.end()).size(), 4U);
  EpochBuilder builder{network, {.routes = false}};
  Nanos shortest = 1s, shortest_cut = 1s;
  for (Epoch epoch; epoch.end < RunTime{30s};) {
    builder.build_next(epoch);
    for (size_t at = 0; at < epoch.delay_ns.size(); ++at) {
      const Link& link = epoch.slot->links[at];
      Nanos& least = host_of[index_of(link.from)] == host_of[index_of(link.to)] ? shortest : shortest_cut;
      least = std::min(least, Nanos{epoch.delay_ns[at]});
    }
  }
  EXPECT_LT(shortest, 300us);
  EXPECT_GE(shortest_cut, 3ms);
}

}  // namespace
}  // namespace skein
