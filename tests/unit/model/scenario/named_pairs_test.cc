#include "model/scenario/named_pairs.hh"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/worlds.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::Pair;

auto pairs_of(std::string_view apps) {
  return pairs_named_by_apps(parse(kStarlink, fmt::format(R"(
    endpoints = [{{name = "a", lat = 0, lon = 0}}, {{name = "b", lat = 0, lon = 9}},
                 {{name = "c", lat = 9, lon = 0}}, {{name = "server", lat = 9, lon = 9}}]
    apps = [{}])",
                                                          apps)));
}

TEST(NamedPairs, AreWholeWordsOfACommand) {
  EXPECT_THAT(pairs_of(R"({on = "c", command = "curl http://a:80/abc --server c b.txt"})"),
              ElementsAre(Pair(0, 2)));
}

TEST(NamedPairs, OfASharedCommandCountOnlyForEndpointsWithNoOther) {
  EXPECT_THAT(
      pairs_of(R"({on = ["a", "b"], command = "irtt server"}, {on = "c", command = "irtt client a"})"),
      ElementsAre(Pair(0, 2), Pair(1, 3)));
}

TEST(NamedPairs, OfACountGoByEachEndpointsIndex) {
  for (const std::string_view variable : {"$SKEIN_INDEX", "${SKEIN_INDEX}"}) {
    const Scenario scenario = parse(kStarlink, fmt::format(R"(
      endpoints = [{{name = "user", count = 2, lat = 0, lon = 0}}, {{name = "server", count = 2, lat = 9, lon = 9}}]
      apps = [{{on = "user", command = "curl http://server-{}:80"}}])",
                                                           variable));
    EXPECT_THAT(pairs_named_by_apps(scenario), ElementsAre(Pair(0, 2), Pair(1, 3)));
  }
}

}  // namespace
}  // namespace skein
