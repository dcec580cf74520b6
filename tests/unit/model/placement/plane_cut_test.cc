#include "model/placement/plane_cut.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "model/placement/host_power.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Planes of one satellite each.
PlaneSurvey survey_of(const std::vector<std::vector<double>>& slots) {
  PlaneSurvey survey{.plane_of = std::vector<uint32_t>(slots[0].size()), .work = slots};
  std::iota(survey.plane_of.begin(), survey.plane_of.end(), 0);
  return survey;
}

std::vector<HostId> cut_planes(const PlaneSurvey& survey, std::span<const double> speeds) {
  return PlaneCutter{survey, survey.plane_of, speeds}.cut();
}

std::vector<int> planes_of_hosts(const PlaneSurvey& survey, const std::vector<double>& speeds) {
  std::vector<int> counts(speeds.size());
  for (const HostId host : cut_planes(survey, speeds)) ++counts[index_of(host)];
  return counts;
}

TEST(PlaneCut, GivesEachHostWorkForItsSpeed) {
  EXPECT_THAT(planes_of_hosts(survey_of({std::vector<double>(14, 1)}), {2, 1, 4}), ElementsAre(4, 2, 8));
}

TEST(PlaneCut, PairsPlanesThatAreBusyInTurns) {
  const std::vector<HostId> host_of =
      cut_planes(survey_of({{9, 9, 1, 1}, {1, 1, 9, 9}}), std::vector<double>{1, 1});
  EXPECT_NE(host_of[0], host_of[1]);
  EXPECT_NE(host_of[2], host_of[3]);
}

TEST(PlaneCut, KeepsPlanesThatTradePacketsTogether) {
  PlaneSurvey survey = survey_of({{9, 9, 9, 9}});
  survey.traffic = {{0, 2, 1}, {1, 3, 1}};
  const std::vector<HostId> host_of = cut_planes(survey, std::vector<double>{1, 1});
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
  EXPECT_EQ(cuts_of(survey, cut_planes(survey, std::vector<double>{1, 2, 2})), 0);
  EXPECT_EQ(cuts_of(survey, cut_planes(survey, std::vector<double>(5, 1))), 2);
  EXPECT_THAT(planes_of_hosts(survey, std::vector<double>(5, 1)), testing::Each(20));
}

TEST(PlaneCut, GivesEachOfManyHostsOneRunOfAShell) {
  const PlaneSurvey survey = rings({256});
  EXPECT_EQ(cuts_of(survey, cut_planes(survey, std::vector<double>(64, 1))), 64);
  EXPECT_THAT(planes_of_hosts(survey, std::vector<double>(64, 1)), testing::Each(4));
}

TEST(PlaneCut, ShiftsCutsAndMovesLittleWhenAHostSlows) {
  const PlaneSurvey survey = rings({60, 60});
  const PlaneCutter cutter{survey, survey.plane_of, std::vector<double>(4, 1)};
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
  const PlaneCutter cutter{survey, survey.plane_of, std::vector<double>(2, 1)};
  const std::vector<HostId> after = cutter.recut(cutter.cut(), std::vector<double>{1, 0.5});
  EXPECT_EQ(cuts_of(survey, after), 2);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(after, HostId{1})), 40, 1);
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

TEST(Recut, GivesAHostWithNoSpeedNothingAndLaterItsShareAgain) {
  PlaneSurvey survey{.plane_of = std::vector<uint32_t>(90), .work = {std::vector<double>(90, 1)}};
  std::iota(survey.plane_of.begin(), survey.plane_of.end(), 0);
  const std::vector<double> alike(3, 1), without_first{0, 2, 1};
  const PlaneCutter cutter{survey, survey.plane_of, alike};
  const std::vector<HostId> moved = cutter.recut(cutter.cut(), without_first);
  EXPECT_EQ(std::ranges::count(moved, HostId{0}), 0);
  EXPECT_EQ(std::ranges::count(moved, HostId{1}), 60);
  EXPECT_EQ(cutter.loads(moved, without_first)[0], 0);
  EXPECT_GE(std::ranges::count(cutter.recut(moved, alike), HostId{0}), 28);
  EXPECT_EQ(cutter.recut(moved, std::vector<double>{0, 0, 1}), std::vector<HostId>(90, HostId{2}));
}

}  // namespace
}  // namespace skein
