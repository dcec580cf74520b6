#include <benchmark/benchmark.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "../../scenarios.hh"
#include "model/placement/plane_cut.hh"
#include "model/placement/slabs.hh"

namespace skein {
namespace {

constexpr unsigned kThreads = 8;

// Halyard, and the forecast for every one of its slots, by which a cut is judged.
struct Run {
  explicit Run(int seconds) : network(halyard({"duration=" + std::to_string(seconds) + " s"})) {
    std::vector<uint64_t> epochs;
    for (uint64_t epoch = 0; network.epoch_start(epoch) < RunTime{network.scenario().duration};
         epoch = network.calendar().slot_end(epoch))
      epochs.push_back(epoch);
    every_slot = survey_planes(network, demand, 1, epochs, kThreads);
  }

  Network network;
  Demand demand{network};
  PlaneSurvey every_slot;
};

enum class Method : uint8_t { kRunsByFirstSlot, kWholeRun, kEachSlot };

// Each plane's host.
std::vector<HostId> cut_planes(const PlaneSurvey& survey, std::span<const double> speeds) {
  const std::vector<HostId> of_satellite = PlaneCutter{survey, speeds, 0}.cut();
  std::vector<HostId> host_of(survey.sizes.size());
  for (size_t satellite = 0; satellite < of_satellite.size(); ++satellite)
    host_of[survey.plane_of[satellite]] = of_satellite[satellite];
  return host_of;
}

std::vector<HostId> cut_for(Method method, const Run& run, size_t slot, std::span<const double> speeds) {
  const auto hosts = static_cast<unsigned>(speeds.size());
  if (method == Method::kWholeRun) {
    const std::vector<uint64_t> epochs = slots_to_survey(run.network, run.demand);
    return cut_planes(survey_planes(run.network, run.demand, hosts, epochs, kThreads), speeds);
  }
  const PlaneSurvey& all = run.every_slot;
  if (method == Method::kEachSlot)
    return cut_planes({all.plane_of, all.sizes, {all.slots[slot]}, all.neighbours}, speeds);
  std::vector<HostId> host_of;
  for (const uint8_t slab : cut_slabs(all.slots[slot].work, hosts)) host_of.push_back(HostId{slab});
  return host_of;
}

// The arguments are the run's seconds, its hosts, and the last host's speed in percent.
void balance(benchmark::State& state, Method method) {
  static std::map<int64_t, Run> runs;
  const Run& run = runs.try_emplace(state.range(0), state.range(0)).first->second;
  std::vector<double> speeds(static_cast<size_t>(state.range(1)), 1);
  speeds.back() = static_cast<double>(state.range(2)) / 100;
  std::vector<HostId> host_of;
  for ([[maybe_unused]] auto round : state) host_of = cut_for(method, run, 0, speeds);

  const auto slots = static_cast<double>(run.every_slot.slots.size());
  std::vector<double> in_slots, in_run(speeds.size());  // Work over the mean, for their speeds.
  double crossings = 0, busiest = 0;
  for (const PlaneSurvey::SlotLoad& slot : run.every_slot.slots) {
    if (method == Method::kEachSlot) host_of = cut_for(method, run, in_slots.size(), speeds);
    std::vector<double> work(speeds.size());
    for (size_t plane = 0; plane < host_of.size(); ++plane)
      work[index_of(host_of[plane])] += slot.work[plane];
    for (const PlaneSurvey::Traffic& pair : slot.traffic) {
      if (host_of[pair.a] == host_of[pair.b]) continue;
      crossings += pair.packets_per_s / slots;
      for (const uint32_t plane : {pair.a, pair.b})
        work[index_of(host_of[plane])] += kCrossingCost * pair.packets_per_s;
    }
    const double mean =
        std::accumulate(work.begin(), work.end(), 0.0) / std::accumulate(speeds.begin(), speeds.end(), 0.0);
    for (size_t host = 0; host < work.size(); ++host)
      in_run[host] += (work[host] /= speeds[host]) / mean / slots;
    busiest += std::ranges::max(work) / slots;
    in_slots.push_back(std::ranges::max(work) / mean);
  }
  std::ranges::sort(in_slots);
  Nanos shortest = Nanos::max();
  std::set<std::pair<HostId, HostId>> share_a_cut;
  for (const PlaneSurvey::Neighbours& pair : run.every_slot.neighbours) {
    if (host_of[pair.a] == host_of[pair.b]) continue;
    shortest = std::min(shortest, pair.delay);
    share_a_cut.insert(std::minmax(host_of[pair.a], host_of[pair.b]));
  }
  state.counters["run"] = std::ranges::max(in_run);
  state.counters["slot_median"] = in_slots[in_slots.size() / 2];
  state.counters["slot_p95"] = in_slots[in_slots.size() * 95 / 100];
  state.counters["slot_worst"] = in_slots.back();
  state.counters["busiest"] = busiest;
  state.counters["crossings"] = crossings / run.demand.packets_per_s();
  state.counters["pairs"] = static_cast<double>(share_a_cut.size());
  state.counters["shortest_ms"] = 1e3 * to_seconds(shortest);
}

void clusters(benchmark::internal::Benchmark* benchmark) {
  benchmark->Unit(benchmark::kMillisecond)->Iterations(1)->MeasureProcessCPUTime();
  for (const int64_t seconds : {20, 600})
    benchmark->Args({seconds, 2, 100})
        ->Args({seconds, 4, 100})
        ->Args({seconds, 8, 100})
        ->Args({seconds, 8, 50})
        ->Args({seconds, 16, 100})
        ->Args({seconds, 32, 100})
        ->Args({seconds, 64, 100});
}

BENCHMARK_CAPTURE(balance, runs_by_first_slot, Method::kRunsByFirstSlot)->Apply(clusters);
BENCHMARK_CAPTURE(balance, whole_run, Method::kWholeRun)->Apply(clusters);
BENCHMARK_CAPTURE(balance, each_slot, Method::kEachSlot)->Apply(clusters);

}  // namespace
}  // namespace skein
