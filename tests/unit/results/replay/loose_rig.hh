#pragma once

#include "base/random.hh"
#include "dataplane/engine/scripted_edge.hh"
#include "dataplane/peers/peer_intake.hh"

namespace skein {

// For so long, no frame gets from one host to another.
struct FrameStall {
  unsigned from = 0, to = 0;
  RunTime start{}, end{};
};

inline std::vector<FrameStall> draw_stalls(Random& random, unsigned hosts, size_t count, Nanos shortest,
                                           Nanos longest, Nanos duration) {
  const auto up_to = [&](Nanos most) { return Nanos{1000} * random.below(most.count() / 1000 + 1); };
  std::vector<FrameStall> stalls(count);
  for (FrameStall& stall : stalls) {
    stall.from = random.below(hosts);
    stall.to = (stall.from + 1 + random.below(hosts - 1)) % hosts;
    stall.start = RunTime{up_to(duration)};
    stall.end = stall.start + shortest + up_to(longest - shortest);
  }
  return stalls;
}

// What a run wrote about its real packets, in order of sending.
struct RigResult {
  Totals totals;
  std::vector<Ending> endings;
  std::vector<Hop> hops;

  RigResult(const Totals& counted, const TestCluster& cluster) : totals(counted) {
    for (const KeptRecords& records : cluster.records) {
      endings.insert(endings.end(), records.endings.begin(), records.endings.end());
      hops.insert(hops.end(), records.hops.begin(), records.hops.end());
    }
    std::ranges::sort(endings, {},
                      [](const Ending& each) { return std::pair(each.entry.sent, each.entry.id); });
  }
};

inline RigResult run_exactly(const Network& network, std::span<const Entry> entries) {
  TestCluster cluster(network, 1, 2);
  const Totals totals = run_with_entries(cluster, network, entries);
  return {totals, cluster};
}

// Engines in loose order under a stepped clock. Every worker finishes a step before any frame moves, so the
// result depends on the seed and the stalls alone, however busy the machine is.
class LooseRig {
 public:
  LooseRig(const Network& network, unsigned hosts, std::span<const Entry> entries,
           std::vector<FrameStall> stalls, uint64_t seed, uint32_t most_delay_ms = 1)
      : cluster_(network, hosts, 1, &clock_),
        packets_(entries.size()),
        stalls_(std::move(stalls)),
        random_(seed),
        most_delay_ms_(most_delay_ms),
        wires_(size_t{hosts} * hosts) {
    for (unsigned host = 0; host < hosts; ++host)
      edges_.emplace_back(cluster_, network, static_cast<HostId>(host), entries);
    for (unsigned host = 0; host < hosts; ++host) cluster_.engines[host].start(&edges_[host], Sync::kLoose);
  }
  ~LooseRig() { cluster_.finish(); }

  RigResult run() {
    while (!have_ended() || !cluster_.is_drained()) step();
    const Totals totals = cluster_.finish();
    return {totals, cluster_};
  }

 private:
  static constexpr Nanos kStep = std::chrono::milliseconds{1};  // As often as an engine reports its progress.

  struct Frame {
    RunTime arrival{};
    std::string bytes;
  };

  void step() {
    const RunTime now = clock_.now() + kStep;
    // Its edge takes in what is sent up to 2 ms after the time that it is given.
    for (ScriptedEdge& edge : edges_) edge.turn(now - std::chrono::milliseconds{2});
    for (unsigned from = 0; from < edges_.size(); ++from) {
      for (unsigned to = 0; to < edges_.size(); ++to) {
        if (from != to) carry(from, to, now);
      }
    }
    cluster_.listen(now + PeerIntake::kPatience);
    clock_.time = now;
    for (Engine& engine : cluster_.engines) {
      for (; engine.progress() < now; std::this_thread::sleep_for(std::chrono::microseconds{20})) {
        // In case an epoch was not built yet.
        engine.peer_port().caught_up(now + PeerIntake::kPatience);
      }
    }
  }

  void carry(unsigned from, unsigned to, RunTime now) {
    std::deque<Frame>& wire = wires_[from * edges_.size() + to];
    Frame frame{now + kStep * random_.below(most_delay_ms_ + 1)};
    for (const FrameStall& stall : stalls_) {
      if (stall.from == from && stall.to == to && stall.start <= now)
        frame.arrival = std::max(frame.arrival, stall.end);
    }
    cluster_.engines[from].peer_port().collect(static_cast<HostId>(to), frame.bytes);
    if (!frame.bytes.empty()) wire.push_back(std::move(frame));
    for (; !wire.empty() && wire.front().arrival <= now; wire.pop_front()) {
      if (!cluster_.engines[to].peer_port().receive(static_cast<HostId>(from), wire.front().bytes))
        throw std::logic_error("malformed frame");
    }
  }

  bool have_ended() const {
    size_t ended = 0;
    for (const ScriptedEdge& edge : edges_) ended += edge.counts().ended();
    return ended == packets_;
  }

  SteppedClock clock_;
  TestCluster cluster_;
  std::deque<ScriptedEdge> edges_;
  size_t packets_;
  std::vector<FrameStall> stalls_;
  Random random_;
  uint32_t most_delay_ms_;
  std::vector<std::deque<Frame>> wires_;
};

}  // namespace skein
