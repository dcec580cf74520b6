#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <vector>

#include "dataplane/scheduler/window.hh"

namespace skein {

// A time that only its owner moves, and only forward. It is stored after the packets that it covers have been
// queued, so a thread that reads it and then empties its queues has them all.
class Mark {
 public:
  explicit Mark(RunTime initial = {}) : time_(initial) {}

  RunTime get() const { return time_.load(std::memory_order_acquire); }
  void raise_to(RunTime time) {
    if (time > time_.load(std::memory_order_relaxed)) time_.store(time, std::memory_order_release);
  }

 private:
  alignas(64) std::atomic<RunTime> time_;
};

// One mark for each of several sources. Sources are added before any thread reads.
class Marks {
 public:
  Marks(size_t sources, RunTime initial) : initial_(initial) {
    while (marks_.size() < sources) add();
  }

  // Returns its number.
  size_t add() {
    marks_.emplace_back(initial_);
    return marks_.size() - 1;
  }
  Mark& operator[](size_t source) { return marks_[source]; }
  const Mark& operator[](size_t source) const { return marks_[source]; }

  // kNever if there is no source.
  RunTime least() const {
    RunTime least = kNever;
    for (const Mark& mark : marks_) least = std::min(least, mark.get());
    return least;
  }
  RunTime most() const {
    RunTime most = initial_;
    for (const Mark& mark : marks_) most = std::max(most, mark.get());
    return most;
  }

 private:
  RunTime initial_;
  std::deque<Mark> marks_;
};

// The least of several marks, for many readers. Whoever raises the hindmost mark raises it.
class JointMark {
 public:
  explicit JointMark(size_t sources) : marks_(sources, RunTime{}) {}

  RunTime least() const { return least_.load(std::memory_order_acquire); }
  void raise_to(size_t source, RunTime time) {
    marks_[source].raise_to(time);
    // Of two that raise their marks at once, one at least then sees the other's.
    raisings_.fetch_add(1, std::memory_order_acq_rel);
    RunTime known = least_.load(std::memory_order_relaxed);
    const RunTime least = marks_.least();
    while (known < least && !least_.compare_exchange_weak(known, least, std::memory_order_release)) {
    }
  }

 private:
  Marks marks_;
  alignas(64) std::atomic<uint64_t> raisings_{0};
  alignas(64) std::atomic<RunTime> least_{};
};

// What keeps a host's packets in exact order. Every source of packets has a watermark: nothing that it has
// yet to hand over reaches its router before that time. A window runs once every watermark is past its end.
struct Watermarks {
  // No link is shorter than a window, so the first needs nothing from anyone.
  static constexpr RunTime kFirst{kWindow};

  // The edge's marks for one host. Each has one for each share of the endpoints.
  struct FromEdge {
    Marks satellites{0, kFirst}, gateways{0, kFirst};
  };

  Watermarks(unsigned worker_count, unsigned hosts)
      : workers(worker_count, kFirst),
        edge_to(hosts),
        peers(hosts > 1 ? kFirst : kNever),
        gateways(peers.get()),
        progress(worker_count, RunTime{}),
        posted(worker_count),
        peer_progress(hosts, RunTime{}),
        peer_empty_at(hosts, RunTime{}),
        holding(worker_count + 1, RunTime{}) {}

  // Before any thread reads. Returns its number.
  size_t add_edge_share() {
    for (FromEdge& to : edge_to) to.satellites.add(), to.gateways.add();
    edge.gateways.add();
    return edge.satellites.add();
  }

  RunTime low_watermark() const { return std::min({workers.least(), edge.satellites.least(), peers.get()}); }
  // Packets for gateways may come from as early as this. Read it after low_watermark().
  RunTime at_gateways() const { return std::min(edge.gateways.least(), gateways.get()); }

  Marks workers;
  FromEdge edge;
  std::vector<FromEdge> edge_to;        // Each other host.
  Mark peers;                           // The least of all other hosts'.
  std::atomic<HostId> hindmost_peer{};  // Whose that is.
  Mark gateways;                        // The same for gateways. It is raised first.

  // Each worker has run the windows before this.
  Marks progress;
  // And has posted what the windows before this sent to other hosts.
  JointMark posted;
  // The progress of each other host, as far as its frames have said, or as it is known to send nothing.
  Marks peer_progress;
  // The latest at which it held nothing for others.
  Marks peer_empty_at;
  // Each worker, and then the uplinks, may hold something for other hosts until this. It is raised before the
  // progress passes it, and only while the host has no satellite.
  Marks holding;
};

}  // namespace skein
