#include "cluster/capacity/engine_probe.hh"

#include <ctime>
#include <thread>

#include "cluster/capacity/hardware.hh"
#include "cluster/capacity/preview.hh"
#include "dataplane/engine/engine.hh"
#include "model/scenario/load.hh"

namespace skein {
namespace {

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

class NoRecorder final : public Recorder {
 public:
  void write(const Entry& /*record*/) noexcept override {}
  void write(const Ending& /*record*/) noexcept override {}
  void write(const Hop& /*record*/) noexcept override {}
  void write(const Handover& /*record*/) noexcept override {}
  void write(const Notice& /*record*/) noexcept override {}
  void write(const LinkSample& /*record*/) noexcept override {}
  void write(const AppliedEpoch& /*record*/) noexcept override {}
  void capture(EndpointId /*endpoint*/, RunTime /*time*/, std::string_view /*packet*/) noexcept override {}
};

Scenario probe_for(unsigned workers) {
  Scenario scenario = scenario_from_toml(kProbeScenario, {.scale = static_cast<double>(workers)});
  scenario.terminal_groups.front().count *= workers;
  return scenario;
}

unsigned most_workers(const HostRoom& room) {
  Scenario scenario = scenario_from_toml(kProbeScenario);
  scenario.traffic.clear();
  return Preview{std::move(scenario), {room}, kQuickSurvey}.needs.front().plan.most_workers;
}

struct Sprint {
  double hops_per_s = 0;
  double cores = 0;  // That the process was given.
};

// Times the engine once the network has filled.
Sprint sprint(Engine& engine, Nanos duration) {
  using namespace std::chrono_literals;
  engine.start(nullptr);
  for (int wait = 0; wait < 100 && engine.progress() < RunTime{300ms}; ++wait)
    std::this_thread::sleep_for(10ms);
  const auto start = std::chrono::steady_clock::now();
  const std::clock_t cpu_before = std::clock();
  const uint64_t before = engine.totals().releases.total;
  uint64_t hops = 0;
  for (; hops == 0; hops = engine.totals().releases.total - before) std::this_thread::sleep_for(duration);
  const double wall_s = to_seconds(std::chrono::steady_clock::now() - start);
  return {static_cast<double>(hops) / wall_s,
          static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC / wall_s};
}

}  // namespace

EngineSpeed measure_engine(const Cores& cores, Nanos duration) {
  HostRoom room{.cores = cores.empty() ? local_hardware().cores : static_cast<unsigned>(cores.size()),
                .is_pinned = !cores.empty()};
  room.workers = most_workers(room);
  const Preview probe{probe_for(room.workers), {room}, kQuickSurvey};

  ThreadPlan threads = plan_threads(probe.network, probe.demand, probe.placement,
                                    {.cores = cores, .workers = room.workers, .offline = true});
  // So that a worker uses all the processor time that it is given.
  if (room.cores > 1) threads.nap = Nanos{0};
  Fence fence;
  NoRecorder recorder;
  Engine engine{{.network = probe.network,
                 .demand = probe.demand,
                 .placement = probe.placement,
                 .threads = threads,
                 .recorder = recorder,
                 .fence = fence}};
  const Sprint timed = sprint(engine, duration);

  const FlowTotals& flows = probe.found.flows;
  room.hop_ns *= flows.hops / timed.hops_per_s / probe.needs.front().busy;
  const double scale = estimate_needs(probe.network, probe.demand, probe.placement, probe.found, {&room, 1})
                           .front()
                           .work_headroom;
  return {room.workers, room.hop_ns, flows.offered * scale, flows.hops * scale, timed.cores / room.workers};
}

}  // namespace skein
