#include <nlohmann/json.hpp>

#include "apps/api/api_rig.hh"
#include "apps/api/notice_publisher.hh"
#include "model/topology/sight_line.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

TEST(ObstructionNotices, PlansAndTheLinksStateCoverJustTheBlockedTime) {
  ApiRig rig(scenario_from_toml(
      ApiRig::toml(""), {{"endpoints.a.obstructions=[{ azimuth = [20, 110] }, { azimuth = [250, 280] }]",
                          "endpoints.a.notice_gaps=1 ms"}}));
  std::vector<std::pair<RunTime, RunTime>> plans;
  std::vector<RunTime> dones;
  int handovers = 0;
  NoticePublisher board(rig.setup(), {EndpointId{0}}, [&](EndpointId, std::string_view text) {
    const auto line = nlohmann::json::parse(text);
    if (line["kind"] == "done") dones.push_back(rig.now());
    if (line["kind"] != "planned") return;
    const RunTime at = run_time(line["at_ns"].get<int64_t>());
    plans.emplace_back(at, at + Nanos{line["outage_ns"].get<int64_t>()});
    handovers += line["from"] != line["to"] ? 1 : 0;
  });
  const auto is_blocked = [&](RunTime time) {
    return SightLine{rig.network, 0, rig.truth.at(time).endpoints[0].satellite}.is_blocked(time);
  };
  int blocked_ms = 0;
  bool has_been_clear = false;  // There is no notice of a gap that the run starts in.
  for (RunTime time{}; time < RunTime{6s}; time += 1ms) {
    rig.time = time;
    board.advance();
    const bool is_told = std::ranges::any_of(
        plans, [&](const auto& plan) { return plan.first <= time && time < plan.second; });
    has_been_clear |= !is_blocked(time);
    blocked_ms += is_blocked(time) ? 1 : 0;
    ASSERT_TRUE(!has_been_clear || is_told == is_blocked(time)) << to_ns(time);
    ASSERT_EQ(nlohmann::json::parse(board.present_link(EndpointId{0}).value())["state"],
              is_blocked(time) ? "obstructed" : "up");
  }
  EXPECT_GT(blocked_ms, 1000);
  EXPECT_GT(handovers, 5);
  EXPECT_GT(dones.size(), 5U);
  EXPECT_TRUE(std::ranges::none_of(dones, is_blocked));
}

}  // namespace
}  // namespace skein
