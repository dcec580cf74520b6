#include "tools/client/other_sides.hh"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace skein {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The run has b, c and d of the cluster, and d is down.
std::vector<size_t> told_to_stop(const char* reason, HostId watched, HostSet others) {
  const Cluster cluster{.hosts = {{.name = "a"}, {.name = "b"}, {.name = "c"}, {.name = "d"}}};
  nlohmann::json summary = nlohmann::json::parse(R"({"stopped": null, "hosts": [
      {"name": "b", "state": "up"}, {"name": "c", "state": "up"}, {"name": "d", "state": "down"}]})");
  if (reason != nullptr) summary["stopped"] = {{"reason", reason}};
  Status status{.state = Status::State::kRunning, .summary = summary.dump(), .out_of_reach = {"d"}};
  status.word.facts.host = watched;
  return hosts_to_stop(status, others, cluster);
}

constexpr HostId kUp{0}, kDown{2};

TEST(HostsToStop, NoneWhileTheRunGoesOn) { EXPECT_THAT(told_to_stop(nullptr, kUp, only(kDown)), IsEmpty()); }

TEST(HostsToStop, AllIfTheUserAsked) { EXPECT_THAT(told_to_stop("asked", kUp, 0), ElementsAre(1, 2, 3)); }

TEST(HostsToStop, ALostHostIfTheOthersStoppedByThemselves) {
  for (const char* const reason : {"behind", "host_loss", "mismatch"}) {
    EXPECT_THAT(told_to_stop(reason, kUp, only(kDown)), ElementsAre(3));
    EXPECT_THAT(told_to_stop(reason, kDown, only(kUp)), ElementsAre(3));
  }
}

TEST(HostsToStop, NotOneThatMayBeDownOnlyForWantOfItsWord) {
  EXPECT_THAT(told_to_stop("behind", kUp, 0), IsEmpty());
}

}  // namespace
}  // namespace skein
