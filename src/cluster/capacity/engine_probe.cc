#include "cluster/capacity/engine_probe.hh"

#include "cluster/capacity/hardware.hh"
#include "cluster/capacity/preview.hh"
#include "cluster/capacity/unpaced_engine.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

using namespace std::chrono_literals;

// Large enough that its tables outgrow the caches, as those of a scenario that tests a machine would.
// As it stands it loads one worker.
constexpr std::string_view kProbeScenario = R"(
name = "doctor"
duration = "1 h"
presets = ["starlink-gen1", "starlink-gen2", "starlink-gateways"]
time = { dilation = 5 }
satellite = { rate = "100 Mbit/s", queue = "20 ms" }
isl = { rate = "50 Mbit/s", queue = "20 ms" }
gateway = { rate = "50 Mbit/s", queue = "20 ms" }
terminals = [{ name = "users", count = 30_000, around = "preset:cities", radius = "100 km" }]
endpoints = [{ name = "user", lat = 0, lon = 0 }]
traffic = [
  { from = "users", to = "gateway", rate = "160 Mbit/s", size = "64 B", zipf = 0.6, on = "200 ms", off = "600 ms" },
  { from = "gateway", to = "users", rate = "400 Mbit/s", size = "64 B", zipf = 0.6, on = "200 ms", off = "600 ms" },
  { from = "users", to = "users", rate = "240 Mbit/s", size = "64 B", zipf = 0.6, on = "200 ms", off = "600 ms" },
]
)";

Scenario probe_for(unsigned workers) {
  Scenario scenario = scenario_from_toml(kProbeScenario, {.scale = static_cast<double>(workers)});
  scenario.terminal_groups.front().count *= workers;
  return scenario;
}

HostRoom room_of(const Cores& cores) {
  return {.cores = cores.empty() ? local_hardware().cores : static_cast<unsigned>(cores.size()),
          .is_pinned = !cores.empty()};
}

unsigned most_workers(const HostRoom& room) {
  Scenario scenario = scenario_from_toml(kProbeScenario);
  scenario.traffic.clear();
  return Preview{std::move(scenario), {room}, kQuickSurvey}.needs.front().plan.most_workers;
}

// Then the processor time that the engine gets is the time that it would take with no other work there.
bool has_one_core() { return allowed_cores().size() == 1; }

}  // namespace

ScenarioBundle probe_bundle() {
  return resolve_bundle({{"scenario.toml", std::string{kProbeScenario}}}, {}).bundle;
}

EngineSpeed measure_engine(const Cores& cores, Nanos duration) {
  constexpr Nanos kFilling = 200ms;
  constexpr double kLeastCoreShare = 0.93;
  HostRoom room = room_of(cores);
  room.workers = most_workers(room);
  const Preview probe{probe_for(room.workers), {room}, kQuickSurvey};
  ThreadPlan threads = plan_threads(probe.network, probe.demand, probe.placement,
                                    {.cores = cores, .workers = room.workers, .offline = true});
  // So that a worker uses all the processor time that it is given.
  if (room.cores > 1) threads.nap = Nanos{0};
  UnpacedEngine engine{probe.network, probe.demand, probe.placement, threads};
  engine.start();
  const UnpacedEngine::Mark first = engine.wait_for(RunTime{kFilling}, 1s);
  const FlowTotals& flows = probe.found.peak().flows;
  // In seconds of the run, a second. The median of three leaves out a stall.
  std::array<double, 3> paces{};
  UnpacedEngine::Mark last = first;
  for (double& pace : paces) {
    const UnpacedEngine::Mark before = last;
    while (last.hops == before.hops) last = engine.wait_for(kNever, duration / 3);
    pace = static_cast<double>(last.hops - before.hops) / flows.hops /
           (has_one_core() ? last.cpu_s - before.cpu_s : to_seconds(last.wall - before.wall));
  }
  std::ranges::sort(paces);
  const double scale = paces[1] * most_busy(1);
  return {room.workers, room.hop_ns / paces[1] / probe.needs.front().busy, flows.offered * scale,
          flows.hops * scale,
          last.cpu_s - first.cpu_s < kLeastCoreShare * to_seconds(last.wall - first.wall) * room.workers};
}

}  // namespace skein
