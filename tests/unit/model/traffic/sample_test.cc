#include <gmock/gmock.h>

#include <cmath>

#include "base/errors.hh"
#include "model/scenario/changes.hh"
#include "model/traffic/least_sample.hh"
#include "model/traffic/sources.hh"
#include "support/worlds.hh"

namespace skein {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Each of its 20 homes is sent 1 Mbit/s.
Scenario town_with(std::vector<std::string> sets, std::string_view more = "") {
  return scenario_from_toml(fmt::format("{}{}{}", kStarlink, R"(
duration = "20 s"
satellite.rate = "50 Gbit/s"
isl.rate = "40 Gbit/s"
gateway.rate = "10 Gbit/s"
terminal = { up_rate = "10 Mbit/s", down_rate = "500 Mbit/s", queue = "50 ms" }
gateways = [{ name = "g", lat = 48, lon = 8 }]
endpoints = [{ name = "e", lat = 48, lon = 9 }]
[[terminals]]
name = "homes"
count = 20
lat_range = [40, 50]
[[traffic]]
from = "gateway"
to = "homes"
rate = "20 Mbit/s"
size = "1250 B"
)",
                                        more),
                            {std::move(sets)});
}

// Each flow's, in each 10 ms.
std::vector<int> births_by_time(const Scenario& scenario) {
  constexpr int64_t kSteps = 2000;
  const Network network{scenario};
  const Demand demand{network};
  const Sources sources{scenario, demand};
  std::vector<int> counts(demand.flows().size() * kSteps);
  for (uint32_t flow = 0; flow < demand.flows().size(); ++flow) {
    for (FlowState state = sources.start(flow); state.next_birth < RunTime{scenario.duration};
         sources.step(flow, state))
      ++counts[flow * kSteps + to_ns(state.next_birth) / 10'000'000];
  }
  return counts;
}

TEST(Sample, KeepsEachFlowsBurstsAndThinsTheirPackets) {
  std::vector<std::string> sets{"traffic.0.rate=400 Mbit/s", "traffic.0.on=100 ms", "traffic.0.off=300 ms"};
  const std::vector<int> whole = births_by_time(town_with(sets));
  sets.emplace_back("background.sample=0.03");
  const std::vector<int> sampled = births_by_time(town_with(sets));
  double all = 0, born = 0, while_off = 0;
  for (size_t at = 0; at < whole.size(); ++at) {
    all += whole[at];
    born += sampled[at];
    while_off += whole[at] == 0 ? sampled[at] : 0;
  }
  EXPECT_NEAR(born, 0.03 * all, 4 * std::sqrt(0.03 * all));
  EXPECT_LT(while_off, 0.001 * born);  // Another draw of the bursts would put most of them there.
}

TEST(Sample, LeavesWholeWhateverSharesALinkWithUsersOrACell) {
  const Scenario scenario = town_with({}, R"(
[[terminals]]
name = "offices"
count = 5
lat_range = [40, 50]
[[traffic]]
from = "gateway"
to = "offices"
model = "bulk"
[[traffic]]
from = ["offices", "homes"]
to = "gateway"
rate = "1 Mbit/s"
[[traffic]]
from = "homes"
to = "gateway"
rate = "1 Mbit/s"
[[cells]]
members = "e"
neighbours = 3
up_rate = "10 Mbit/s"
down_rate = "10 Mbit/s"
[[traffic]]
cell = "e"
busy = "50 %"
)");
  std::vector<bool> marks;
  for (const Traffic& traffic : scenario.traffic) marks.push_back(traffic.can_be_sampled);
  EXPECT_THAT(marks, ElementsAre(true, false, false, false, false));
}

std::string refusal_of_sample(std::vector<std::string> sets, std::string_view more = "") {
  sets.insert(sets.begin(), "background.sample=0.01");
  const Network network{town_with(std::move(sets), more)};
  try {
    require_sound_sample(network, Demand{network});
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

TEST(Sample, IsRefusedWhereLumpsWouldChangeTheAnswer) {
  const auto needs = [](const char* why, const char* least) {
    return testing::AllOf(HasSubstr(why), testing::EndsWith(least));
  };
  EXPECT_EQ(refusal_of_sample({}), "");
  EXPECT_THAT(refusal_of_sample({"background.sample=0.0099"}),
              needs("0.1 ms of a gateway's link", "is 0.01"));
  EXPECT_THAT(refusal_of_sample({"gateway.rate_at_min_elevation=0.3"}),
              needs("a gateway's link", "is 0.034"));
  EXPECT_THAT(refusal_of_sample({"satellite.rate=1 Gbit/s"}), needs("0.1 ms of a satellite", "is 0.1"));
  EXPECT_THAT(refusal_of_sample({"isl.queue=250 kB"}), needs("fewer than 50 lumps", "is 0.25"));
  EXPECT_THAT(refusal_of_sample({"isl.discipline=codel"}), needs("tail_drop", "run the whole load"));
  EXPECT_THAT(refusal_of_sample({}, "[[events]]\nat = '1 s'\nnode = 'g'\nrate = '5 %'"),
              needs("g under", "is 0.2"));
  EXPECT_THAT(refusal_of_sample({}, "[[events]]\nat = '1 s'\nnode = 's/0/0'\ndiscipline = 'codel'"),
              HasSubstr("tail_drop"));
  EXPECT_EQ(refusal_of_sample({}, "[[events]]\nat = '1 s'\nnode = 'e'\nrate = '1 %'\ndiscipline = 'codel'"),
            "");
  EXPECT_THAT(refusal_of_sample({"terminal.down_rate=1.2 Mbit/s"}), HasSubstr("downlinks of \"homes\""));
  EXPECT_THAT(refusal_of_sample({}, "[[events]]\nat = '1 s'\ngroup = 'homes'\ndown_rate = '1.2 Mbit/s'"),
              HasSubstr("downlinks of \"homes\" at 1.2 Mbit/s"));
}

TEST(Sample, IsRefusedIfShortBurstsWouldGetThroughInLumps) {
  const auto with_bursts = [](const char* on, const char* off) {
    return refusal_of_sample(
        {"background.sample=0.2", "terminal.down_rate=2 Mbit/s", "terminal.queue=200 ms", on, off});
  };
  EXPECT_THAT(with_bursts("traffic.0.on=5 ms", "traffic.0.off=495 ms"), HasSubstr("downlinks"));
  EXPECT_EQ(with_bursts("traffic.0.on=5 s", "traffic.0.off=495 s"), "");
}

TEST(Sample, RefusesALiveEventThatLumpsWouldGetWrong) {
  const ChangeReader sampled{town_with({"background.sample=0.05"})}, whole{town_with({})};
  using Keys = std::vector<std::string>;
  for (const Keys& keys : {Keys{"node=g", "rate=1 Gbit/s"}, Keys{"node=g", "discipline=codel"},
                           Keys{"group=homes", "down_rate=2 Mbit/s"}}) {
    EXPECT_THROW(sampled.read({"test", keys}, at_ms(1000)), InputError) << keys.back();
    EXPECT_NO_THROW(whole.read({"test", keys}, at_ms(1000)));
  }
  EXPECT_NO_THROW(sampled.read({"test", {"node=g", "rate=2 Gbit/s"}}, at_ms(1000)));
}

TEST(Sample, JudgesEventsOnTerminalsLinksTogether) {
  const std::string slow = "[[events]]\nat = '1 s'\ngroup = 'homes'\ndown_rate = '6 Mbit/s'\n",
                    wet = "[[events]]\nat = '1 s'\ngroup = 'homes'\nrain = '160 mm/h'\n";
  const std::vector<std::string> sets{"background.sample=0.1"};
  EXPECT_EQ(refusal_of_sample(sets, slow), "");
  EXPECT_EQ(refusal_of_sample(sets, wet), "");
  EXPECT_THAT(refusal_of_sample(sets, slow + wet), HasSubstr("downlinks of \"homes\" at 1.2"));

  const ChangeRequest slower{"test", {"group=homes", "down_rate=200 Mbit/s", "queue=1 s"}},
      shorter{"test", {"group=homes", "queue=10 ms"}};
  ChangeReader reader{
      town_with({"background.sample=0.1", "terminal.down_rate=10 Gbit/s", "terminal.up_rate=10 Gbit/s"})};
  EXPECT_NO_THROW(reader.read(shorter, at_ms(1000)));
  reader.note(reader.read(slower, at_ms(1000)));
  EXPECT_THROW(reader.read(shorter, at_ms(1000)), InputError);
}

}  // namespace
}  // namespace skein
