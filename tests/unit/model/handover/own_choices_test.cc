#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/errors.hh"
#include "model/scenario/load.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {
namespace {

// For each epoch of a second, each endpoint's satellite.
std::vector<std::vector<NodeId>> choices_of(const std::string& links, const std::vector<std::string>& sets) {
  const std::string toml = R"(
duration = "600 s"
time = { epoch = "1 s" }
shells = [
  { name = "low", altitude = "1000 km", inclination = 60, planes = 24, per_plane = 24, phasing = 1 },
  { name = "high", altitude = "1400 km", inclination = 70, planes = 18, per_plane = 18, phasing = 1 },
]
gateways = [{ name = "g", lat = 48, lon = 8 }]
endpoints = [{ name = "near", lat = 46, lon = 6 }, { name = "home", lat = 47, lon = 7, links = [)";
  const Network network{scenario_from_toml(toml + links + "] }]", {.sets = sets})};
  EpochBuilder builder{network, {}};
  std::vector<std::vector<NodeId>> choices(network.endpoints());
  while (choices[0].size() < 600) {
    const std::shared_ptr<const Slot> slot = builder.pass_slot();
    for (uint32_t endpoint = 0; endpoint < network.endpoints(); ++endpoint)
      choices[endpoint].resize(std::min<size_t>(network.epoch_at(slot->end), 600),
                               slot->satellite_of[endpoint]);
  }
  return choices;
}

class OwnChoicesByPolicy : public testing::TestWithParam<const char*> {
 protected:
  const std::string policy_ = fmt::format("handover.policy={}", GetParam());
};

TEST_P(OwnChoicesByPolicy, AnOwnPhaseIsThatPhaseForOneDishAlone) {
  const auto own = choices_of("{ name = 'a', handover = { phase = '7 s' } }", {policy_});
  EXPECT_EQ(own[0], choices_of("{ name = 'a' }", {policy_})[0]);
  EXPECT_EQ(own[1], choices_of("{ name = 'a' }", {policy_, "handover.phase=7s"})[1]);
  EXPECT_NE(own[1], choices_of("{ name = 'a' }", {policy_})[1]);
}

TEST_P(OwnChoicesByPolicy, DishesThatAvoidEachOtherNeverShareAndMoveOnlyInTheirOwnTurn) {
  for (const size_t phase : {0, 7}) {
    const auto choices = choices_of(
        fmt::format("{{ name = 'a' }}, {{ name = 'b', avoid = 'a', handover = {{ phase = '{} s' }} }}",
                    phase),
        {policy_});
    const std::vector<NodeId>&a = choices[1], &b = choices[2];
    for (size_t second = 1; second < a.size(); ++second) {
      ASSERT_TRUE(a[second] != b[second] && a[second] != kNoNode && b[second] != kNoNode) << second;
      ASSERT_TRUE(a[second] == a[second - 1] || second % 15 == 0) << second;
      ASSERT_TRUE(b[second] == b[second - 1] || second % 15 == phase) << second;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Policies, OwnChoicesByPolicy,
                         testing::Values("highest", "sticky", "longest", "spread"));

TEST(OwnChoices, DishesShareASatelliteRatherThanGoWithout) {
  const auto choices =
      choices_of("{ name = 'a' }, { name = 'b', avoid = 'a' }", {"terminal.min_elevation=62"});
  size_t shared = 0;
  for (size_t second = 0; second < choices[1].size(); ++second) {
    ASSERT_EQ(choices[1][second] == kNoNode, choices[2][second] == kNoNode);
    shared += choices[1][second] != kNoNode && choices[1][second] == choices[2][second] ? 1 : 0;
  }
  EXPECT_GT(shared, 0U);
}

TEST(OwnChoices, ADishKeepsToItsShells) {
  using testing::Each;
  const auto choices = choices_of("{ name = 'a', shells = 'low' }, { name = 'b', shells = ['high'] }", {});
  EXPECT_THAT(choices[1], Each(testing::Lt(NodeId{576})));
  EXPECT_THAT(choices[2], Each(testing::AllOf(testing::Ge(NodeId{576}), testing::Ne(kNoNode))));
  EXPECT_THAT([] { choices_of("{ name = 'a', shells = 'hihg' }", {}); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("no shell is called")));
}

}  // namespace
}  // namespace skein
