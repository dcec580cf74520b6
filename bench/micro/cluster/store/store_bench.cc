#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <deque>

#include "cluster/store/replicator.hh"
#include "support/scratch_folder.hh"

namespace skein {
namespace {

const ObjectKey kKey{"run", "part"};

// Three hosts in this process, on one disk.
struct Stores {
  Stores() {
    const Cluster cluster = create_cluster(folder / "cluster.toml", local_hosts(3));
    for (const HostSpec& host : cluster.hosts) {
      const Credentials own{cluster.credentials, host.name};
      Replicator& replicator = replicators.emplace_back(stores.emplace_back(host.data), cluster, own);
      listeners.emplace_back(own, host, [&replicator](Caller& caller) { replicator.serve(caller); });
    }
  }

  ScratchFolder folder;
  std::deque<Store> stores;
  std::deque<Replicator> replicators;
  std::deque<Listener> listeners;
};

template <typename Step>
double seconds_for(Step step) {
  const auto start = std::chrono::steady_clock::now();
  step();
  return to_seconds(std::chrono::steady_clock::now() - start);
}

// Argument: megabytes, streamed in appends of 50 kB.
void stream_and_save(benchmark::State& state) {
  for ([[maybe_unused]] auto round : state) {
    Stores hosts;
    const auto writer = hosts.stores[0].stream(kKey);
    const std::string piece(50'000, 'x');
    state.counters["append_s"] = seconds_for([&] {
      for (int64_t count = 0; count < state.range(0) * 20; ++count) writer->append(piece);
    });
    state.counters["seal_s"] = seconds_for([&] { writer->seal(); });
    state.counters["save_s"] =
        seconds_for([&] { ensure(hosts.replicators[0].save({kKey}).saved, "it saves"); });
    state.counters["scrub_s"] = seconds_for(
        [&] { hosts.replicators[1].check_everything([] { return false; }, [](uint8_t /*percent*/) {}); });
  }
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  state.counters["peak_rss_MB"] = static_cast<double>(usage.ru_maxrss) / 1e3;
}
BENCHMARK(stream_and_save)->Iterations(1)->Arg(1)->Arg(1000);

// Argument: objects, ten to a run.
void catalog(benchmark::State& state) {
  Stores hosts;
  for (int64_t at = 0; at < state.range(0); ++at)
    hosts.stores[1].put({std::to_string(at / 10), std::to_string(at)}, "x");
  for ([[maybe_unused]] auto round : state) benchmark::DoNotOptimize(hosts.replicators[0].catalog());
}
BENCHMARK(catalog)->Iterations(3)->UseRealTime()->Unit(benchmark::kMillisecond)->Arg(10)->Arg(3000);

}  // namespace
}  // namespace skein
