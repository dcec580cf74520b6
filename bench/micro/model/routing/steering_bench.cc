#include <benchmark/benchmark.h>

#include "../../scenarios.hh"
#include "base/random.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {
namespace {

using Weigh = double (*)(uint32_t km, double uniform);

// From a new weight for every link of Halyard's 12,000 satellites, to an epoch with its routes.
void new_weights(benchmark::State& state, Weigh weigh, bool equal_cost) {
  Scenario scenario = halyard({"time.dilation=0"});
  // With terminals on the oceans too, nearly every satellite is a destination.
  if (state.range(1) != 0) {
    TerminalGroup& users = scenario.terminal_groups.front();
    users.layout = TerminalGroup::Layout::kBand;
    users.min_lat_deg = -(users.max_lat_deg = 90);
  }
  scenario.routing.equal_cost = equal_cost;
  const Network network{std::move(scenario)};
  EpochBuilder builder{network, {.threads = static_cast<unsigned>(state.range(0))}};
  Epoch epoch;
  builder.build_next(epoch);
  Random random{key_of(1)};
  const auto steer = [&] {
    RouteRows rows;
    const Slot& slot = *epoch.slot;
    for (size_t link = 0; link < slot.links.size(); ++link) {
      rows.weights.push_back({slot.links[link].from, slot.links[link].to,
                              static_cast<float>(weigh(slot.length_km[link], random.uniform()))});
    }
    builder.steer(std::move(rows));
    builder.build_next(epoch);
  };
  for (int warm_up = 0; warm_up < 2; ++warm_up) steer();
  for ([[maybe_unused]] auto round : state) steer();
  state.counters["columns"] = static_cast<double>(epoch.slot->routes.stride);
  state.counters["links"] = static_cast<double>(epoch.slot->links.size());
}

double by_length(uint32_t km, double /*uniform*/) { return km; }
double by_load(uint32_t km, double uniform) { return km / 300.0 * (1 + uniform); }
double small_at_random(uint32_t /*km*/, double uniform) { return std::ceil(1e-9 + 100 * uniform); }
double wide_at_random(uint32_t /*km*/, double uniform) { return std::pow(1e6, uniform); }
double all_alike(uint32_t /*km*/, double /*uniform*/) { return 1; }

void on_threads(benchmark::internal::Benchmark* benchmark) {
  benchmark->Unit(benchmark::kMillisecond)
      ->MeasureProcessCPUTime()
      ->UseRealTime()
      ->Iterations(5)
      ->ArgsProduct({{1, 4}, {0, 1}});
}

BENCHMARK_CAPTURE(new_weights, length, by_length, false)->Apply(on_threads);
BENCHMARK_CAPTURE(new_weights, load, by_load, false)->Apply(on_threads);
BENCHMARK_CAPTURE(new_weights, small, small_at_random, false)->Apply(on_threads);
BENCHMARK_CAPTURE(new_weights, wide, wide_at_random, false)->Apply(on_threads);
BENCHMARK_CAPTURE(new_weights, ties, all_alike, true)->Apply(on_threads);

}  // namespace
}  // namespace skein
