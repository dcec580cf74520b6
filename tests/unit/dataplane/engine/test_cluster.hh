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
  TestCluster(const Network& network, unsigned hosts, unsigned workers, const RunClock* clock = nullptr,
              Nanos nap = ThreadPlan{}.nap)
      : demand(network),
        placement(place(network, demand, std::vector<std::string>(hosts, "h"))),
        threads_{.workers = workers, .nap = nap},
        clock_(clock) {
    make_engines(network, std::nullopt);
  }
  ~TestCluster() { finish(); }

  // From 200 ms on, at most slots' starts and at some epochs between, runs of satellites go to random hosts.
  // Call it first, since it makes the engines anew. Returns when some satellite's host changes.
  std::vector<RunTime> move_at_random(const Network& network, Random random) {
    const Calendar& calendar = network.calendar();
    const uint64_t first = network.epoch_at(RunTime{std::chrono::milliseconds{200}});
    const RunTime end = RunTime{network.scenario().duration} + std::chrono::seconds{1};
    // A slow builder applies the scenario's changes early, and can then hold only from the last of them.
    make_engines(network, first);
    std::vector<RunTime> moves;
    std::vector<HostId> host_of = placement.host_of_satellite;
    const auto longest_step = static_cast<uint32_t>(network.epoch_at(end) / 4 + 1);
    const auto after = [&](uint64_t epoch) {
      return std::min(calendar.stretch_end(epoch), epoch + 1 + random.below(1 + random.below(longest_step)));
    };
    for (uint64_t epoch = after(first); epoch < network.epoch_at(end); epoch = after(epoch)) {
      const std::vector<HostId> before = host_of;
      const bool must_move = placement.hosts > 1 && epoch == calendar.stretch_end(first);
      for (auto runs = static_cast<int>(random.below(4)); runs > 0 || (must_move && host_of == before);
           --runs) {
        const uint32_t from = random.below(network.satellites());
        const uint32_t count = 1 + random.below(network.satellites() - from);
        std::fill_n(host_of.begin() + from, count, static_cast<HostId>(random.below(placement.hosts)));
      }
      if (host_of != before) moves.push_back(network.epoch_start(epoch));
      for (Engine& engine : engines) engine.timeline().place_from(epoch, host_of);
    }
    for (Engine& engine : engines) {
      if (engine.timeline().hold(first) != first) throw std::logic_error("a move came too late");
      engine.timeline().release({});
    }
    return moves;
  }

  // From now on each stream between two hosts pauses at random, at its sender or with frames on their way.
  void delay_at_random(Random random) {
    for (Stream& stream : streams_) stream.random = Random{random.below(UINT32_MAX)};
  }

  void start(EdgePort* edge = nullptr) {
    for (Engine& engine : engines) engine.start(edge);
  }

  // Moves one frame between each pair of hosts. False if there was nothing to move.
  bool carry() {
    bool moved = false;
    for (unsigned from = 0; from < placement.hosts; ++from) {
      for (unsigned to = 0; to < placement.hosts; ++to) {
        if (from != to && !is_stalled(from, to)) moved |= carry(from, to);
      }
    }
    listen();
    return moved;
  }

  // Tells every host that nothing more has come.
  void listen() {
    if (placement.hosts == 1) return;
    for (Engine& engine : engines) engine.peer_port().caught_up();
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

  std::atomic<Tenure> tenure = Tenure::kHeld;
  Fence fence{[this] { return tenure.load(); }};
  std::function<bool(unsigned from, unsigned to)> is_stalled = [](unsigned, unsigned) { return false; };
  // Sees each frame as it is received.
  std::function<void(unsigned from, std::string_view frame)> look_at_frame = [](unsigned, std::string_view) {
  };
  Demand demand;
  Placement placement;
  std::deque<KeptRecords> records;
  std::deque<Engine> engines;
  size_t longest_frame = 0;

 private:
  struct Stream {
    // Of the sender or the receiver, in calls of carry(). Most are short, and a few outlast any lookahead.
    uint32_t draw_pause() { return !random ? 0 : random->below(random->below(16) == 0 ? 150 : 3); }

    std::optional<Random> random;
    uint32_t until_collect = 0, until_receive = 0;
    std::deque<std::string> frames;
  };

  void make_engines(const Network& network, std::optional<uint64_t> held_from) {
    engines.clear();
    records.clear();
    for (unsigned host = 0; host < placement.hosts; ++host) {
      engines.emplace_back(EngineSetup{network, demand, placement, static_cast<HostId>(host), threads_,
                                       clock_, records.emplace_back(), fence, held_from});
    }
  }

  bool carry(unsigned from, unsigned to) {
    Stream& stream = streams_[from * placement.hosts + to];
    std::string frame;
    if (stream.until_collect == 0) {
      engines[from].peer_port().collect(static_cast<HostId>(to), frame);
    } else {
      --stream.until_collect;
    }
    if (!frame.empty()) {
      longest_frame = std::max(longest_frame, frame.size());
      stream.frames.push_back(std::move(frame));
      stream.until_collect = stream.draw_pause();
    }
    if (stream.frames.empty()) return false;
    if (stream.until_receive > 0) {
      --stream.until_receive;
      return false;
    }
    if (!engines[to].peer_port().receive(static_cast<HostId>(from), stream.frames.front()))
      throw std::logic_error("malformed frame");
    look_at_frame(from, stream.frames.front());
    stream.frames.pop_front();
    stream.until_receive = stream.draw_pause();
    return true;
  }

  ThreadPlan threads_;
  const RunClock* clock_;
  std::vector<Stream> streams_{size_t{placement.hosts} * placement.hosts};
};

}  // namespace skein
