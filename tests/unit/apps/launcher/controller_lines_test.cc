#include "apps/launcher/controller_lines.hh"

#include <gmock/gmock.h>

#include "base/errors.hh"
#include "record/packed_answer.hh"
#include "support/mutated.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

constexpr std::string_view kSmallSky = R"(
shells = [{ name = "s", altitude = "1000 km", inclination = 0, planes = 1, per_plane = 20 }]
gateways = [{ name = "g", lat = 0, lon = 54 }]
endpoints = [{ name = "a", lat = 0, lon = 0 }, { name = "v", gateway = "g" }]
terminals = [{ name = "town", count = 10, lat = 0, lon = 0, radius = "50 km" }]
)";

constexpr const char* kEveryKind = R"({
"weights": [{"from": "s/0/1", "to": "s/0/0", "weight": 2.5}, {"from": "g", "to": "s/0/3", "weight": null}],
"next_hops": [{"node": "s/0/2", "destination": "a", "next": "s/0/1", "share": 3},
              {"node": "s/0/1", "destination": "g", "next": null}],
"links": [{"a": "s/0/0", "b": "s/0/2"}, {"a": "s/0/4", "b": "s/0/5", "up": false}],
"terminals": [{"terminal": "town/9", "satellite": "s/0/1"}, {"terminal": "a", "satellite": null}]})";

TEST(ControllerLines, AnAnswerIsReadPackedAndUnpackedWhole) {
  const Network network{parse(kSmallSky)};
  const ControllerAnswer answer = unpack_answer(network, pack_answer(read_answer_line(network, kEveryKind)));
  const NodeId gateway{20}, endpoint{21};
  EXPECT_THAT(answer.routes.weights,
              testing::ElementsAre(LinkWeight{NodeId{1}, NodeId{0}, 2.5}, LinkWeight{gateway, NodeId{3}}));
  EXPECT_THAT(answer.routes.next_hops, testing::ElementsAre(NextHop{NodeId{2}, endpoint, NodeId{1}, 3},
                                                            NextHop{NodeId{1}, gateway, NextHop::kShortest}));
  using testing::FieldsAre;
  EXPECT_THAT(answer.orders.links, testing::ElementsAre(FieldsAre(NodeId{0}, NodeId{2}, true),
                                                        FieldsAre(NodeId{4}, NodeId{5}, false)));
  EXPECT_THAT(answer.orders.terminals, testing::ElementsAre(FieldsAre(11, NodeId{1}), FieldsAre(0, kNoNode)));
}

TEST(ControllerLines, ABadAnswerIsRefusedWithItsRow) {
  const Network network{parse(kSmallSky)};
  for (const std::pair<const char*, const char*>& bad :
       std::initializer_list<std::pair<const char*, const char*>>{
           {"[]", "not a JSON object"},
           {R"({"weight": []})", "the keys are weights, next_hops"},
           {R"({"weights": {}})", "must be a list"},
           {R"({"weights": [[1]]})", "weights[0]: a row must be an object"},
           {R"({"weights": [{"from": "g", "to": "s/0/0"}]})", "it has no weight"},
           {R"({"weights": [{"from": "g", "to": "s/0/0", "weight": -1}]})", "weights[0]"},
           {R"({"weights": [{"from": "g", "to": "s/0/0", "weight": Infinity}]})", R"(the weight "inf")"},
           {R"({"weights": [{"from": "g", "to": "s/0/0", "weight": 1},
                            {"from": "s/0/0", "to": "g", "weight": 3},
                            {"from": "g", "to": "s/0/0", "weight": 2}]})",
            "weights[0]: the link from g to s/0/0 has another weight"},
           {R"({"next_hops": [{"node": "s/0/2", "destination": "a", "next": null},
                              {"node": "s/0/1", "destination": "a", "next": null},
                              {"node": "s/0/1", "destination": "a", "next": "s/0/2"}]})",
            "next_hops[1]: a row whose next is empty"},
           {R"({"links": [{"a": "s/0/1", "b": "s/0/0", "up": null}]})", "true or false"},
           {R"({"links": [{"a": "g", "b": "s/0/0"}]})", "is no satellite"},
           {R"({"links": [{"a": "s/0/1", "b": "s/0/0", "up": 1}]})", "true or false"},
           {R"({"terminals": [{"terminal": "v", "satellite": null}]})", "has no dish"},
           {R"({"terminals": [{"terminal": "town/10", "satellite": null}]})", "no terminal is named"},
           {R"({"terminals": [{"terminal": "town/", "satellite": null}]})", "no terminal is named"}}) {
    EXPECT_THAT([&] { read_answer_line(network, bad.first); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(bad.second)));
  }
}

TEST(ControllerLines, WhateverIsReadCanBeUnpackedAndDamageIsAnInputError) {
  const Network network{parse(kSmallSky)};
  const std::string packed = pack_answer(read_answer_line(network, kEveryKind));
  std::mt19937_64 random{1};
  int accepted = 0;
  for (int trial = 0; trial < 4000; ++trial) {
    std::string bytes;
    try {
      bytes = pack_answer(trial % 2 == 0 ? read_answer_line(network, mutated(kEveryKind, random))
                                         : unpack_answer(network, mutated(packed, random)));
    } catch (const InputError&) {
      continue;
    }
    ++accepted;
    ASSERT_EQ(pack_answer(unpack_answer(network, bytes)), bytes);
  }
  EXPECT_GT(accepted, 100);
  EXPECT_LT(accepted, 2000);
}

}  // namespace
}  // namespace skein
