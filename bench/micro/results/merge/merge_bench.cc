// Merges the parts of a run between 400 endpoints, for its summary alone, as saving does, and then whole.
// The arguments are the run's seconds, its hosts, and its real packets a second.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <fstream>
#include <map>
#include <random>

#include "record/part_writer.hh"
#include "results/merge/part.hh"
#include "support/fake_run.hh"

namespace skein {
namespace {

constexpr uint32_t kEndpoints = 400;
constexpr int64_t kRoundNs = 5'000'000, kRoundsPerSecond = 200;

void describe(RunHeader& header, int64_t seconds) {
  header.duration = std::chrono::seconds{seconds};
  header.endpoints = kEndpoints;
  while (header.node_names.size() < header.satellites + kEndpoints)
    header.node_names.push_back(fmt::format("endpoint-{}", header.node_names.size()));
}

// A packet that takes from 10 to 100 ms.
Ending draw_packet(FakeRun& run, RunTime sent, std::mt19937_64& random) {
  const auto from = static_cast<unsigned>(random() % kEndpoints);
  const size_t host = from % run.hosts.size();
  const Entry entry{packet_id(static_cast<HostId>(host), ++run.hosts[host].entered),
                    run.endpoint(from),
                    run.endpoint(from ^ 1),
                    17,
                    static_cast<uint16_t>(40'000 + from),
                    5201,
                    1228,
                    sent};
  const Nanos propagation{10'000'000 + from * 222'111}, wait{random() % 2'000'000};
  const RunTime due = sent + propagation + wait;
  return {entry, Fate::kDelivered, Detail::kNone, entry.to, due, due + Nanos{random() % 100'000},
          10,    propagation,      wait};
}

// Each ending is written in the round in which it is due.
ResultSources write_parts(FakeRun& run, int64_t seconds, int64_t rate) {
  ResultSources sources = run.sources();
  const RunHeader header = read_parts(sources.parts).front().header.value();
  std::vector<std::ofstream> files;
  for (const PartSource& part : sources.parts) files.emplace_back(part.path);
  std::deque<PartWriter> writers;
  for (std::ofstream& file : files) {
    const PartOptions options{.host = static_cast<HostId>(writers.size()),
                              .sink = [&file](std::string_view block) { file << block; }};
    writers.emplace_back(options).append(header);
  }
  const auto writer_of = [&](NodeId node) -> PartWriter& { return writers[index_of(node) % writers.size()]; };

  std::mt19937_64 random(1);
  std::map<int64_t, std::vector<Ending>> flying;
  const int64_t packets = rate / kRoundsPerSecond, gap = kRoundNs / packets;
  for (int64_t round = 0; round < seconds * kRoundsPerSecond || !flying.empty(); ++round) {
    for (int64_t packet = 0; packet < packets && round < seconds * kRoundsPerSecond; ++packet) {
      const Ending drawn =
          draw_packet(run, run_time(round * kRoundNs + packet * gap) + Nanos{random() % gap}, random);
      writer_of(drawn.entry.from).write(drawn.entry);
      flying[to_ns(drawn.due) / kRoundNs].push_back(drawn);
    }
    for (const Ending& packet : flying[round]) writer_of(packet.entry.to).write(packet);
    flying.erase(round);
    for (uint32_t endpoint = 0; round % 20 == 0 && endpoint < kEndpoints; ++endpoint)
      writer_of(run.endpoint(endpoint))
          .write(LinkSample{static_cast<EpochId>(round / 20), EndpointId{endpoint}, NodeId{0}, 45});
    for (PartWriter& writer : writers) {
      writer.append_all({});
      if ((round + 1) % kRoundsPerSecond == 0) writer.append(Checkpoint{run_time((round + 1) * kRoundNs)});
    }
  }
  return sources;
}

void merge(benchmark::State& state) {
  FakeRun run(static_cast<unsigned>(state.range(1)),
              [&](RunHeader& header) { describe(header, state.range(0)); });
  const ResultSources sources = write_parts(run, state.range(0), state.range(2));
  const auto start = std::chrono::steady_clock::now();
  const auto packets = static_cast<double>(merge_summary(sources).totals.real.delivered);
  state.counters["summary_s"] = to_seconds(std::chrono::steady_clock::now() - start);
  if (packets != static_cast<double>(state.range(0) * state.range(2)))
    state.SkipWithError("packets are missing");
  for ([[maybe_unused]] auto iteration : state) merge_result(sources, run.scratch / "out");

  double part_bytes = 0;
  for (const auto& part : sources.parts)
    part_bytes += static_cast<double>(std::filesystem::file_size(part.path));
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  state.counters["packets"] = packets;
  state.counters["part_bytes_a_packet"] = part_bytes / packets;
  state.counters["peak_rss_mb"] = static_cast<double>(usage.ru_maxrss) / 1000;
}

BENCHMARK(merge)
    ->Args({60, 1, 33'000})
    ->Args({60, 8, 33'000})
    ->Args({10, 1, 1'000'000})
    ->Args({1800, 8, 33'000})
    ->Iterations(1)
    ->Unit(benchmark::kSecond)
    ->MeasureProcessCPUTime();

}  // namespace
}  // namespace skein
