#include "cluster/capacity/engine_probe.hh"

#include <thread>

#include "base/core_times.hh"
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

// The scenario of a preview, on one host.
class Trial {
 public:
  Trial(const Preview& preview, const Cores& cores, unsigned workers)
      : preview_(preview),
        cores_(cores),
        room_(room_of(cores)),
        placement_(place(preview.network, preview.demand, std::vector<std::string>{"h"})) {
    room_.workers = workers;
  }

  HostNeeds needs() const {
    return estimate_needs(preview_.network, preview_.demand, placement_, preview_.found, {&room_, 1}).front();
  }

  // Times the engine once the network has filled at the busiest moment, or from as near as it gets in
  // `patience`. Nothing if that time has too little of the traffic.
  std::optional<EngineSpeed> run(Nanos patience, Nanos duration) {
    constexpr double kLeastCoreShare = 0.93;
    const Network& network = preview_.network;
    ThreadPlan threads = plan_threads(network, preview_.demand, placement_,
                                      {.cores = cores_, .workers = room_.workers, .offline = true});
    // So that a worker uses all the processor time that it is given.
    if (room_.cores > 1) threads.nap = Nanos{0};
    UnpacedEngine engine{network, preview_.demand, placement_, threads};
    engine.start();
    const UnpacedEngine::Mark first = engine.wait_for(preview_.found.peak().start + kFilling, patience);
    const FlowTotals& flows = preview_.found.peak().flows;
    // In seconds of the busiest traffic, a second. The median of three leaves out a stall.
    std::vector<double> paces;
    UnpacedEngine::Mark last = first;
    for (const RunTime end{network.scenario().duration}; paces.size() < 3 && last.progress < end;) {
      const UnpacedEngine::Mark before = last;
      while (last.progress == before.progress) last = engine.wait_for(end, duration / 3);
      paces.push_back(static_cast<double>(last.hops - before.hops) / flows.hops /
                      (has_one_core() ? last.cpu_s - before.cpu_s : to_seconds(last.wall - before.wall)));
    }

    const double busiest_s = static_cast<double>(last.hops - first.hops) / flows.hops;
    if (busiest_s <= to_seconds(last.progress - first.progress) / 4) return std::nullopt;
    std::ranges::sort(paces);
    room_.hop_ns /= paces[paces.size() / 2] * needs().busy;
    const double scale = needs().work_headroom;
    return EngineSpeed{
        room_.workers, room_.hop_ns, flows.offered * scale, flows.hops * scale,
        last.cpu_s - first.cpu_s < kLeastCoreShare * to_seconds(last.wall - first.wall) * room_.workers};
  }

  static constexpr Nanos kFilling = 200ms;

 private:
  const Preview& preview_;
  const Cores& cores_;
  HostRoom room_;
  Placement placement_;
};

// How many of the cores that this process may use are without work just now.
double free_cores() {
  const Cores cores = allowed_cores();
  const auto start = std::chrono::steady_clock::now();
  const Nanos before = working_time(cores);
  std::this_thread::sleep_for(100ms);
  const Nanos worked = working_time(cores) - before;
  return static_cast<double>(cores.size()) -
         to_seconds(worked) / to_seconds(std::chrono::steady_clock::now() - start);
}

}  // namespace

ScenarioBundle probe_bundle() {
  return resolve_bundle({{"scenario.toml", std::string{kProbeScenario}}}, {}).bundle;
}

EngineSpeed measure_engine(const Cores& cores, Nanos duration) {
  HostRoom room = room_of(cores);
  room.workers = most_workers(room);
  const Preview probe{probe_for(room.workers), {room}, kQuickSurvey};
  return Trial{probe, cores, room.workers}
      .run(1s, duration)
      .value_or(EngineSpeed{.workers = room.workers, .hop_ns = kUsualHopNs, .was_disturbed = true});
}

std::optional<double> time_scenario(const Preview& preview, const Cores& cores) {
  // No scenario's hop has been seen to cost that many times the usual.
  constexpr double kPlainHeadroom = 4;
  constexpr double kMostBytes = 3e9;
  constexpr double kSlightWork = 0.5;  // Of a core.
  unsigned workers = 0;
  double busy = 0;
  for (size_t host = 0; host < preview.needs.size(); ++host) {
    const HostNeeds& needs = preview.needs[host];
    const unsigned asked = preview.rooms[host].workers;
    const unsigned own = asked > 0 ? std::min(asked, needs.plan.most_workers) : needs.plan.most_workers;
    workers += own;
    busy = std::max(busy, needs.plan.most_workers / needs.work_headroom / own);
  }
  const bool is_short =
      RunTime{preview.network.scenario().duration} < preview.found.peak().start + 2 * Trial::kFilling;
  if (busy * kPlainHeadroom < 1 || preview.found.peak().flows.hops == 0 || is_short) return std::nullopt;

  const Hardware here = local_hardware();
  Trial trial{preview, cores, std::min(workers, kMaxWorkers)};
  // Its workers would make a run that is under way late.
  if (free_cores() + kSlightWork < std::min(workers, here.cores) ||
      trial.needs().memory_bytes.total() > std::min(kMostBytes, here.memory_bytes / 2))
    return std::nullopt;
  const std::optional<EngineSpeed> speed = trial.run(500ms, 500ms);
  if (!speed || (speed->was_disturbed && !has_one_core())) return std::nullopt;
  return speed->hop_ns;
}

}  // namespace skein
