#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "base/random.hh"
#include "dataplane/engine/engine.hh"
#include "support/kept_records.hh"

namespace skein {

class SteppedClock final : public RunClock {
 public:
  RunTime now() const noexcept override { return time; }
  Nanos error_bound() const noexcept override { return Nanos{0}; }

  std::atomic<RunTime> time{};
};

// Several engines in one process, whose messages the test carries by hand.
class TestCluster {
 public:
  TestCluster(const Network& network, unsigned hosts, unsigned workers, const RunClock* clock = nullptr)
      : demand(network), placement(place(network, demand, std::vector<std::string>(hosts, "h"))) {
    for (unsigned host = 0; host < hosts; ++host) {
      const auto id = static_cast<HostId>(host);
      engines.emplace_back(EngineSetup{
          network, demand, placement, id, {.workers = workers}, clock, records.emplace_back(), fence});
    }
  }
  ~TestCluster() { finish(); }

  // At most slots' starts from 200 ms on, runs of satellites go to random hosts. Call it before start().
  void move_at_random(const Network& network, Random random) {
    const Calendar& calendar = network.calendar();
    const uint64_t first = network.epoch_at(RunTime{std::chrono::milliseconds{200}});
    const RunTime end = RunTime{network.scenario().duration} + std::chrono::seconds{1};
    // A slow builder applies the scenario's changes early, and then holds only from the last of them.
    uint64_t held = first;
    for (Engine& engine : engines) held = std::max(held, engine.timeline().hold(first));
    std::vector<HostId> host_of = placement.host_of_satellite;
    for (uint64_t epoch = calendar.stretch_end(first); epoch < network.epoch_at(end);
         epoch = calendar.stretch_end(epoch)) {
      for (uint32_t runs = random.below(4); runs > 0; --runs) {
        const uint32_t from = random.below(network.satellites());
        const uint32_t count = 1 + random.below(network.satellites() - from);
        std::fill_n(host_of.begin() + from, count, static_cast<HostId>(random.below(placement.hosts)));
      }
      if (epoch < held) continue;
      for (Engine& engine : engines) engine.timeline().place_from(epoch, host_of);
    }
    for (Engine& engine : engines) engine.timeline().release({});
  }

  void start(EdgePort* edge = nullptr, Sync sync = Sync::kExact) {
    for (Engine& engine : engines) engine.start(edge, sync);
  }

  // Moves one frame between each pair of hosts. False if there was nothing to move.
  bool carry() {
    bool moved = false;
    for (unsigned from = 0; from < placement.hosts; ++from) {
      for (unsigned to = 0; to < placement.hosts; ++to) {
        if (from == to || is_stalled(from, to)) continue;
        std::string message;
        engines[from].peer_port().collect(static_cast<HostId>(to), message);
        if (message.empty()) continue;
        moved = true;
        if (!engines[to].peer_port().receive(static_cast<HostId>(from), message))
          throw std::logic_error("malformed frame");
      }
    }
    listen(RunTime{});
    return moved;
  }

  // Tells every host that nothing more had come by `time`.
  void listen(RunTime time) {
    if (placement.hosts == 1) return;
    for (Engine& engine : engines) engine.peer_port().caught_up(time);
  }

  Totals totals() const {
    Totals sum;
    for (const Engine& engine : engines) sum += engine.totals();
    return sum;
  }

  bool is_drained() const {
    if (!std::all_of(engines.begin(), engines.end(),
                     [](const Engine& engine) { return engine.is_drained(); })) {
      return false;
    }
    const FateCounts counts = totals().synthetic;
    return counts.offered == counts.delivered + counts.queue_full + counts.no_link + counts.host_lost;
  }

  Totals finish() {
    for (Engine& engine : engines) engine.finish();
    return totals();
  }

  Totals run_offline() {
    start();
    while (!is_drained()) {
      if (!carry()) std::this_thread::sleep_for(std::chrono::microseconds{20});
    }
    return finish();
  }

  Fence fence;
  std::function<bool(unsigned from, unsigned to)> is_stalled = [](unsigned, unsigned) { return false; };
  Demand demand;
  Placement placement;
  std::deque<KeptRecords> records;
  std::deque<Engine> engines;
};

}  // namespace skein
