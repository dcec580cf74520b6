#include "model/traffic/birth_supply.hh"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "model/traffic/crowds.hh"

namespace skein {
namespace {

using Births = std::vector<std::pair<uint32_t, RunTime>>;

// Flows from very thin to fast, under a sky with gaps. It lasts for longer than an alarm's ticks can count.
Scenario mixed_crowd(const std::string& epoch) {
  return scenario_from_toml(R"(
    duration = "80 s"
    time = {dilation = 10, epoch = ")" +
                            epoch + R"("}
    shells = [{name = "s", altitude = "1200 km", inclination = 53, planes = 12, per_plane = 12}]
    gateways = [{name = "a", lat = 40, lon = 0}, {name = "b", lat = -30, lon = 100}]
    terminals = [{name = "users", lat_range = [-80, 80], count = 301}]
    traffic = [
      {from = "users", to = "users", rate = "1 Mbit/s", size = "100 B", zipf = 2, on = "200 ms", off = "600 ms"},
      {from = "gateway", to = "users", rate = "400 kbit/s", size = "100 B", zipf = 0.6, on = "5 s", off = "40 s"},
      {from = "users", to = "gateway", rate = "9 Mbit/s", size = "100 B", start = "70.01 s", stop = "71.234 s"},
    ])");
}

void take_all(const Network& network, const Demand& demand, const std::vector<HostId>& host_of,
              const LocalShare& local_share, Births& births) {
  const auto deal = [&](const Slot& slot) {
    std::vector<uint8_t> worker_of(network.satellites());
    for (size_t at = 0; at < worker_of.size(); ++at)
      worker_of[at] = static_cast<uint8_t>((at + slot.number) % local_share.workers);
    return worker_of;
  };
  Timeline timeline{network, {.host_of_satellite = host_of, .assign_workers = deal}};
  EpochCursor cursor{timeline};
  cursor.at(RunTime{network.scenario().duration});
  BirthSupply supply{network, demand, local_share};
  GeneratorScratch scratch = supply.make_scratch();
  while (supply.next_tranche(0) < supply.stop_time()) {
    while (supply.work(cursor, scratch)) {
    }
    for (unsigned worker = 0; worker < local_share.workers; ++worker) {
      ASSERT_TRUE(supply.is_ready(worker));
      const RunTime tranche = supply.next_tranche(worker);
      supply.take_tranche(worker, [&](std::span<const Birth> row, RunTime block_start) {
        for (const Birth& birth : row) {
          const RunTime born = block_start + birth.since_block();
          EXPECT_TRUE(born >= tranche && born < tranche + BirthSupply::kTranche);
          births.emplace_back(birth.flow(), born);
        }
      });
    }
  }
}

void expect_the_sources_births(const std::string& epoch, unsigned hosts, unsigned workers) {
  const Network network{mixed_crowd(epoch)};
  const Demand demand{network};
  std::vector<HostId> host_of(network.satellites());
  for (size_t at = 0; at < host_of.size(); ++at) host_of[at] = static_cast<HostId>(at % hosts);
  Births taken;
  for (unsigned host = 0; host < hosts; ++host)
    take_all(network, demand, host_of, {hosts, static_cast<HostId>(host), workers}, taken);
  std::ranges::sort(taken);

  const Network plain{mixed_crowd("100 ms")};
  const Sources sources{plain.scenario(), demand};
  Births expected;
  for (uint32_t flow = 0; flow < demand.flows().size(); ++flow) {
    for (const RunTime born : births_of(sources, demand, flow)) expected.emplace_back(flow, born);
  }
  EXPECT_GT(expected.size(), 100'000U);
  EXPECT_TRUE(taken == expected) << taken.size() << " births for " << expected.size();
}

TEST(Birth, KeepsEachFieldApartAtItsLimits) {
  const Nanos since_block = std::chrono::milliseconds{50} - Nanos{1};
  const NodeId to{kMaxRouters + kMaxEndpoints + kMaxTerminals};
  const Birth pattern{kMaxFlows, to, {NodeId{kMaxRouters}, Course::kMaxIndex, 1}, 65535};
  const auto expect = [&](const Birth& birth, Birth::Kind kind, bool is_ordinary) {
    EXPECT_EQ(std::tuple(birth.flow(), birth.to(), birth.bytes(), birth.since_block()),
              std::tuple(kMaxFlows, to, 65535U, since_block));
    EXPECT_EQ(std::tuple(birth.course().node(), birth.course().column(), birth.course().hops()),
              std::tuple(NodeId{kMaxRouters}, Course::kMaxIndex, 1U));
    EXPECT_EQ(std::tuple(birth.kind(), birth.is_ordinary()), std::tuple(kind, is_ordinary));
  };
  for (int bit = 0; bit < 50; ++bit) {
    for (const Nanos delay : {Nanos{int64_t{1} << bit}, Nanos{(int64_t{2} << bit) - 1}}) {
      Birth birth{pattern, since_block};
      birth.set_delay(delay);
      expect(birth, Birth::Kind::kForRouter, bit < 38);
      EXPECT_EQ(birth.delay(), delay);
    }
  }
  for (const Fate fate : {Fate::kQueueFull, Fate::kNoLink}) {
    Birth birth{pattern, since_block};
    birth.drop(fate);
    expect(birth, Birth::Kind::kDropped, false);
    EXPECT_EQ(birth.fate(), fate);
  }
  Birth for_cell{pattern, since_block}, aside{pattern, since_block};
  for_cell.leave_to_cell();
  expect(for_cell, Birth::Kind::kForCell, false);
  aside.set_aside();
  expect(aside, Birth::Kind::kSetAside, false);
}

TEST(BirthSupply, GivesEachBirthOnceWhateverTheHostsWorkersAndEpochs) {
  expect_the_sources_births("100 ms", 1, 1);
  expect_the_sources_births("100 ms", 3, 2);
  expect_the_sources_births("130 ms", 2, 5);
}

TEST(BirthSupply, GivesTheSameBirthsWithEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    expect_the_sources_births("100 ms", 2, 1);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(BirthSupply, StartsNoBlockWhileAnEpochStarts) {
  using std::chrono::milliseconds;
  const Network network{mixed_crowd("100 ms")};
  const Demand demand{network};
  const std::vector<HostId> host_of(network.satellites());
  const auto one_worker = [&](const Slot&) { return std::vector<uint8_t>(network.satellites()); };
  Timeline timeline{network, {.host_of_satellite = host_of, .assign_workers = one_worker}};
  EpochCursor cursor{timeline};
  cursor.at(RunTime{milliseconds{400}});
  BirthSupply supply{network, demand, {}};
  GeneratorScratch scratch = supply.make_scratch();
  std::vector<RunTime> drawn_after;  // The starts of the tranches that were taken just before.
  for (RunTime taken{}; taken < RunTime{milliseconds{190}};) {
    if (supply.work(cursor, scratch)) drawn_after.push_back(taken);
    while (supply.work(cursor, scratch)) {
    }
    taken = supply.next_tranche(0);
    supply.take_tranche(0, [](std::span<const Birth>, RunTime) {});
  }
  EXPECT_EQ(drawn_after, (std::vector{RunTime{}, RunTime{milliseconds{52}}, RunTime{milliseconds{102}},
                                      RunTime{milliseconds{152}}}));
}

}  // namespace
}  // namespace skein
