#include <benchmark/benchmark.h>
#include <hwy/targets.h>
#include <sys/resource.h>

#include <thread>

#include "../../scenarios.hh"
#include "base/files.hh"
#include "base/random.hh"
#include "model/orbit/element_file.hh"
#include "model/timeline/epoch_builder.hh"
#include "model/timeline/known_events.hh"
#include "model/timeline/timeline.hh"

namespace skein {
namespace {

// Halyard's ground under the element file that SKEIN_ELEMENTS names.
Scenario catalogue(const char* file) {
  Scenario scenario = halyard();
  const std::vector<ElementSet> objects = parse_elements(read_file(file), file);
  scenario.shells = {{"real", ElementOrbits{objects}}};
  scenario.time.start = median_epoch(objects);
  return scenario;
}

// One slot and all its epochs, in steady state.
void slot(benchmark::State& state, const Scenario& scenario, BuildOptions options) {
  const Network network{scenario};
  EpochBuilder builder{network, std::move(options)};
  Epoch epoch;
  const auto build_slot = [&] {
    do builder.build_next(epoch);
    while (epoch.end != epoch.slot->end);
  };
  // Terminals that keep their satellite all begin with a fresh one, and take minutes to fall out of step.
  const Nanos settling =
      std::chrono::seconds{scenario.handover.policy == HandoverSettings::Policy::kHighest ? 3 : 20};
  while (epoch.end < RunTime{settling}) build_slot();
  for ([[maybe_unused]] auto round : state) build_slot();
  state.counters["columns"] = static_cast<double>(epoch.slot->routes.stride);
  state.counters["handovers"] = static_cast<double>(epoch.slot->handovers);
}

void catalogue_slot(benchmark::State& state) {
  const char* const file = std::getenv("SKEIN_ELEMENTS");
  if (file == nullptr) return state.SkipWithError("SKEIN_ELEMENTS is not set");
  slot(state, catalogue(file), {});
}

void slot_without_avx512(benchmark::State& state) {
  hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  slot(state, halyard(), {});
  hwy::DisableTargets(0);
}

void start_up(benchmark::State& state, const Scenario& scenario, unsigned threads) {
  for ([[maybe_unused]] auto round : state) {
    const Network network{scenario};
    Timeline{network, {.threads = threads}}.wait_until_ready();
  }
}

// Follows the timeline for 20 s by the clock. Page faults are counted over the second half.
void paced(benchmark::State& state, const Scenario& scenario, unsigned threads) {
  constexpr std::chrono::seconds kHalf{10};
  const auto usage = [] {
    rusage now{};
    ::getrusage(RUSAGE_SELF, &now);
    return now;
  };
  const Network network{scenario};
  Timeline timeline{network, {.threads = threads}};
  EpochCursor cursor{timeline};
  timeline.wait_until_ready();
  for ([[maybe_unused]] auto round : state) {
    const auto zero = std::chrono::steady_clock::now();
    rusage halfway{};
    for (RunTime time; time < RunTime{2 * kHalf}; time = cursor.at(time).end) {
      std::this_thread::sleep_until(zero + time.time_since_epoch());
      if (time == RunTime{kHalf}) halfway = usage();
      cursor.move_to(time);
    }
    state.counters["faults"] = static_cast<double>(usage().ru_minflt - halfway.ru_minflt);
  }
  state.counters["late_epochs"] = static_cast<double>(cursor.waits());
  state.counters["peak_MB"] = static_cast<double>(usage().ru_maxrss) / 1000;
}

// The slot that each of a series of changes starts, under 42,000 satellites with 10 million terminals. A
// `down` takes a random satellite; if it `returns`, it does so in every other slot.
void change(benchmark::State& state, bool down, bool returns) {
  const Network network{scenario_from_toml(R"(
    presets = ["starlink-gateways"]
    shells = [{ name = "s", altitude = "550 km", inclination = 53, planes = 210, per_plane = 200, phasing = 7 }]
    terminals = [{ name = "users", count = 10_000_000, lat_range = [-50, 50] }]
    endpoints = [{ name = "a", lat = 50, lon = 0 }])")};
  KnownEvents known{network};
  EpochBuilder builder{network};
  Epoch epoch;
  builder.build_next(epoch);
  Random random{key_of(1)};
  const auto make_change = [&] {
    const uint64_t number = index_of(epoch.id) + 1;
    Event event{.at = epoch.end, .names = {"a"}, .rate_bps = 1e7, .known = epoch.end};
    if (down && (!returns || number % 2 == 1)) {
      event = {.at = epoch.end,
               .until = returns ? network.epoch_start(number + 1) : kNever,
               .names = {network.name(NodeId{random.below(network.satellites())})},
               .down = true,
               .known = epoch.end};
    }
    known.add(event);
    known.apply(number, known.take_next());
    builder.resume(known.version(), number, epoch.slot);
    builder.build_next(epoch);
  };
  for (int warm_up = 0; warm_up < 4; ++warm_up) make_change();
  double columns = 0;
  for ([[maybe_unused]] auto round : state) {
    make_change();
    columns += static_cast<double>(epoch.slot->routes.columns_solved);
  }
  state.counters["columns_solved"] = {columns, benchmark::Counter::kAvgIterations};
  state.counters["columns"] = static_cast<double>(epoch.slot->routes.stride);
}

void terminal_links(benchmark::State& state) {
  const Network network{halyard()};
  Epoch epoch;
  EpochBuilder{network, {.routes = false}}.build_next(epoch);
  uint32_t terminal = 0;
  for ([[maybe_unused]] auto round : state) {
    do terminal = (terminal + 1) % network.terminals();
    while (epoch.slot->satellite_of[terminal] == kNoNode);
    benchmark::DoNotOptimize(terminal_link(network, epoch, terminal, Direction::kUp));
  }
}

void once(benchmark::internal::Benchmark* benchmark) {
  benchmark->Unit(benchmark::kMillisecond)->MeasureProcessCPUTime()->UseRealTime()->Iterations(1);
}

void ten_times(benchmark::internal::Benchmark* benchmark) { benchmark->Apply(once)->Iterations(10); }

Scenario sticky_1s() { return halyard({"handover.policy=sticky", "handover.slot=1s"}); }

BENCHMARK_CAPTURE(slot, halyard, halyard(), {})->Apply(ten_times);
BENCHMARK_CAPTURE(slot, halyard_without_routes, halyard(), {.routes = false})->Apply(ten_times);
BENCHMARK(slot_without_avx512)->Apply(ten_times);
BENCHMARK_CAPTURE(slot, sticky_1s, sticky_1s(), {})->Apply(ten_times);
BENCHMARK_CAPTURE(slot, longest, halyard({"handover.policy=longest"}), {})->Apply(ten_times);
BENCHMARK_CAPTURE(slot, spread, halyard({"handover.policy=spread"}), {})->Apply(ten_times);
BENCHMARK_CAPTURE(slot, capacity, halyard({"handover.policy=capacity"}), {})->Apply(ten_times);
BENCHMARK(catalogue_slot)->Apply(ten_times);
BENCHMARK_CAPTURE(slot, grown, grown(), {.threads = 4})->Apply(ten_times);
BENCHMARK_CAPTURE(slot, grown_without_routes, grown(), {.threads = 4, .routes = false})->Apply(ten_times);
BENCHMARK_CAPTURE(start_up, halyard, halyard(), 1)->Apply(ten_times);
BENCHMARK_CAPTURE(start_up, longest, halyard({"handover.policy=longest"}), 1)->Apply(once);
BENCHMARK_CAPTURE(start_up, grown, grown(), 4)->Apply(once);
BENCHMARK_CAPTURE(paced, halyard, halyard(), 1)->Apply(once);
BENCHMARK_CAPTURE(paced, sticky_1s, sticky_1s(), 1)->Apply(once);
BENCHMARK_CAPTURE(paced, grown, grown(), 4)->Apply(once);
BENCHMARK_CAPTURE(change, rate, false, false)->Apply(once)->Iterations(30);
BENCHMARK_CAPTURE(change, down, true, false)->Apply(once)->Iterations(30);
BENCHMARK_CAPTURE(change, down_and_return, true, true)->Apply(once)->Iterations(30);
BENCHMARK(terminal_links);

}  // namespace
}  // namespace skein
