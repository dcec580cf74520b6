// Real packets' records, from the threads that write them to the part's sink, with the live counts.
// The arguments are the threads; the packets a second in all, or 0 for as many as they can; and how many
// packets of one flow come in a row. There are 400 flows of uneven rates.
#include <benchmark/benchmark.h>

#include <ctime>
#include <random>
#include <thread>

#include "cluster/run/live_feed.hh"
#include "record/part_writer.hh"

namespace skein {
namespace {

constexpr int64_t kPackets = 4'000'000, kPacketsPerTick = 250;
constexpr uint32_t kFlows = 400, kFirstEndpoint = 30'000;

double cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// Each thread has its own flows. There are too many draws for a block to hold one twice.
struct Draw {
  uint32_t flow, lag_ns, wait_ns, late_ns;
};

std::vector<Draw> draw_packets(uint32_t thread, uint32_t threads, int64_t burst) {
  std::mt19937_64 random(thread);
  std::vector<double> weights(kFlows / threads);
  for (size_t flow = 0; flow < weights.size(); ++flow) weights[flow] = 1 / (5.0 + static_cast<double>(flow));
  std::discrete_distribution<uint32_t> flows(weights.begin(), weights.end());
  const auto below = [&](uint32_t limit) { return static_cast<uint32_t>(random() % limit); };
  std::vector<Draw> draws;
  while (draws.size() < 16'384) {
    const uint32_t flow = flows(random) * threads + thread;
    for (int64_t packet = 0; packet < burst; ++packet)
      draws.push_back({flow, below(50'000), below(2'000'000), below(100'000)});
  }
  return draws;
}

void write_packet(Recorder& recorder, const Draw& draw, int64_t number) {
  const RunTime now = run_time(1'000'000'000 + number * 1000 + draw.late_ns % 1000);
  Entry entry{.id = packet_id(HostId{0}, static_cast<uint64_t>(number) + 100'000),
              .from = NodeId{kFirstEndpoint + draw.flow},
              .to = NodeId{kFirstEndpoint + (draw.flow ^ 1)},
              .protocol = 6,
              .src_port = static_cast<uint16_t>(32'768 + draw.flow * 67),
              .dst_port = static_cast<uint16_t>(32'768 + (draw.flow ^ 1) * 67),
              .bytes = static_cast<uint16_t>(draw.flow % 2 == 0 ? 1500 : 52),
              .sent = now,
              .ttl = 64,
              .lag = Nanos{draw.lag_ns}};
  recorder.write(entry);
  const Nanos propagation{10'000'000 + draw.flow * 211'111}, wait{draw.wait_ns};
  entry.sent -= propagation + wait;
  entry.id =
      packet_id(HostId{0}, static_cast<uint64_t>(number + 100'000 - (propagation + wait).count() / 1000));
  recorder.write(Ending{entry, Fate::kDelivered, Detail::kNone, entry.to, now, now + Nanos{draw.late_ns},
                        static_cast<uint8_t>(4 + draw.flow % 13), propagation, wait});
}

// Returns the processor time that it took.
double write_share(Recorder& recorder, uint32_t thread, uint32_t threads, int64_t rate, int64_t burst) {
  const std::vector<Draw> draws = draw_packets(thread, threads, burst);
  const auto start = std::chrono::steady_clock::now();
  size_t next = 0;
  for (int64_t number = thread, count = 0; number < kPackets; number += threads, ++count) {
    if (rate > 0 && count % kPacketsPerTick == 0)
      std::this_thread::sleep_until(start + Nanos{number * std::nano::den / rate});
    write_packet(recorder, draws[next], number);
    if (++next == draws.size()) next = 0;
  }
  return cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
}

void records(benchmark::State& state) {
  const auto threads = static_cast<uint32_t>(state.range(0));
  for ([[maybe_unused]] auto iteration : state) {
    const double cpu_before = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
    LiveFeed live;
    double bytes = 0;
    PartWriter writer({.sink = [&](std::string_view block) { bytes += static_cast<double>(block.size()); },
                       .observe = [&](const Record& record) { live.observe(record); },
                       .make_tally = [&] { return live.make_tally(); }});
    std::atomic<double> own_cpu = 0;
    std::vector<std::jthread> running;
    running.reserve(threads);
    for (uint32_t thread = 0; thread < threads; ++thread)
      running.emplace_back(
          [&, thread] { own_cpu += write_share(writer, thread, threads, state.range(1), state.range(2)); });
    running.clear();
    writer.close(run_time(0));

    uint64_t counted = 0;
    for (const FlowRow& row : live.read({}).flows) counted += row.sums.fates.delivered;
    if (writer.facts().lost_records > 0 || counted == 0) state.SkipWithError("records were lost");
    const double cpu = cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_before;
    state.counters["own_threads_ns"] = 1e9 * own_cpu / kPackets;
    state.counters["writer_ns"] = 1e9 * (cpu - own_cpu) / kPackets;
    state.counters["bytes"] = bytes / kPackets;
  }
  state.SetItemsProcessed(kPackets);
}

BENCHMARK(records)
    ->ArgNames({"threads", "rate", "burst"})
    ->ArgsProduct({{1, 2, 4, 8}, {0}, {1}})
    ->ArgsProduct({{4}, {1'000'000}, {1, 8}})
    ->Iterations(1)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace skein
