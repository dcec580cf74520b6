#include <benchmark/benchmark.h>

#include "base/random.hh"
#include "model/link/noise_lanes.hh"

namespace skein {
namespace {

// Jitter and bursts of loss, as the preset `starlink` has, for blocks of that many packets.
void draw_noise(benchmark::State& state) {
  const auto count = static_cast<size_t>(state.range(0));
  NoiseLanes::Plan plan{Scenario{}, Direction::kDown};
  plan.has_jitter = plan.loses_bursts = true;
  const NoiseLanes::Settings settings{.jitter_ns = 4e6, .burst_ns = 2e7, .burst_loss = 0.005};
  NoiseLanes lanes;
  Random random{1};
  for (size_t lane = 0; lane < count; ++lane)
    lanes.set(lane, random.below(2'000'000), settings, RunTime{Nanos{random.below(4'000'000'000)}});
  for ([[maybe_unused]] auto turn : state) {
    lanes.draw(plan, count);
    benchmark::DoNotOptimize(lanes.added);
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
}
BENCHMARK(draw_noise)->Arg(8)->Arg(64);

}  // namespace
}  // namespace skein
