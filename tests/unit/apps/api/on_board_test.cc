#include "apps/api/on_board.hh"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <numbers>

#include "base/errors.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

// A ring over the equator, whose first satellite starts above the gateway.
class OnBoardApi : public testing::Test {
 protected:
  static constexpr double kEarthM = 6371e3, kOrbitM = kEarthM + 1000e3, kDegree = std::numbers::pi / 180;

  nlohmann::json ask(std::string_view path, std::string_view query = "", size_t epoch = 0,
                     uint32_t endpoint = 1) const {
    return nlohmann::json::parse(
        answer_on_board(network_, epochs_[epoch], {EndpointId(endpoint), path, query, 1000}));
  }
  // Over the ground.
  static double radians_per_s() { return std::sqrt(3.986e14 / std::pow(kOrbitM, 3)) - 7.2921e-5; }

 private:
  Network network_{parse(R"(
    shells = [{ name = "s", altitude = "1000 km", inclination = 0, planes = 1, per_plane = 12 }]
    earth.model = "sphere"
    time = { dilation = 10, epoch = "100 ms" }
    gateways = [{ name = "g", lat = 0, lon = 0 }, { name = "east", lat = 0, lon = 90 }]
    endpoints = [{ name = "ship", lat = 0, lon = 1 }, { name = "node", satellite = "s/0/[01]" }]
    events = [{ at = "200 ms", node = "s/0/0", down = true }])")};
  std::vector<Epoch> epochs_ = first_epochs(network_, 3);
};

TEST_F(OnBoardApi, ThePositionIsThatOfTheEpoch) {
  const nlohmann::json answer = ask("/position", "", 1);
  EXPECT_EQ(answer["endpoint"], "node-s-0-0");
  EXPECT_EQ(answer["satellite"], "s/0/0");
  EXPECT_EQ(answer["unix_ns"], 100'001'000);
  EXPECT_NEAR(answer["lat_deg"], 0, 1e-9);
  EXPECT_NEAR(answer["lon_deg"], radians_per_s() / kDegree, 1e-5);
  EXPECT_NEAR(answer["altitude_m"], 1000e3, 0.01);
  EXPECT_NEAR(answer["ecef_m"][1], kOrbitM * radians_per_s(), 1);
}

TEST_F(OnBoardApi, NeighboursAreThoseThatHaveALink) {
  const nlohmann::json up = ask("/neighbours"), down = ask("/neighbours", "", 2);
  std::vector<std::string> lines;
  for (const nlohmann::json& one : up["neighbours"]) {
    lines.push_back(fmt::format("{} {} {} us {} {}", one["kind"].get<std::string>(),
                                one["name"].get<std::string>(), one["delay_ns"].get<int>() / 1000,
                                one["rate_bps"].dump(), one["endpoints"].dump()));
  }
  EXPECT_THAT(lines, testing::UnorderedElementsAre(R"(satellite s/0/1 12727 us 100000000000 ["node-s-0-1"])",
                                                   "satellite s/0/11 12727 us 100000000000 []",
                                                   "gateway g 3335 us 20000000000 []",
                                                   R"(terminal ship 3359 us 200000000 ["ship"])"));
  EXPECT_EQ(up["state"], "up");
  EXPECT_EQ(down["state"], "down");
  EXPECT_TRUE(down["neighbours"].empty());
}

TEST_F(OnBoardApi, ContactsBeginAndEndAtTheLeastElevation) {
  const double reach = std::acos(kEarthM / kOrbitM * std::cos(25 * kDegree)) - 25 * kDegree;
  const auto run_ns = [](double angle) { return angle / radians_per_s() * 1e8; };
  const nlohmann::json contacts = ask("/contacts", "within_s=200")["contacts"];
  ASSERT_EQ(contacts.size(), 3U);
  EXPECT_EQ(contacts[0]["start_ns"], 0);
  EXPECT_EQ(contacts[1]["kind"], "terminal");
  EXPECT_EQ(contacts[2]["name"], "east");
  EXPECT_NEAR(contacts[2]["start_ns"], run_ns(90 * kDegree - reach), 1e8);
  EXPECT_NEAR(contacts[2]["end_ns"], run_ns(90 * kDegree + reach), 1e8);
  EXPECT_EQ(contacts[2]["end_unix_ns"], contacts[2]["end_ns"].get<int64_t>() + 1000);
  EXPECT_EQ(ask("/contacts")["contacts"].size(), 5U);
}

TEST_F(OnBoardApi, AWrongQuestionIsRefused) {
  EXPECT_THROW(ask("/position", "", 0, 0), InputError);
  for (const char* query :
       {"within_s=", "within_s=-1", "within_s=nan", "within_s=8641", "within_s=5s", "hours=1"})
    EXPECT_THROW(ask("/contacts", query), InputError) << query;
}

}  // namespace
}  // namespace skein
