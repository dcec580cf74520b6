#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <utility>

#include "cluster/protocol/live.hh"
#include "record/sheet.hh"
#include "results/merge/real_drops.hh"

namespace skein {

// The last items of a growing list.
template <typename T, size_t kKept>
class Recent {
 public:
  void add(T item) {
    if (items_.size() == kKept) items_.pop_front();
    items_.push_back(std::move(item));
    ++count_;
  }
  // Those that are kept, after the first `taken`, which it moves on.
  std::vector<T> since(uint64_t& taken) const {
    const uint64_t unread = count_ - std::min(count_, std::exchange(taken, count_));
    return {items_.end() - static_cast<ptrdiff_t>(std::min<uint64_t>(unread, items_.size())), items_.end()};
  }

 private:
  std::deque<T> items_;
  uint64_t count_ = 0;
};

// A host's recent past, in bounded memory, for any number of live views. Thread-safe.
class LiveFeed {
 public:
  struct Probes {
    std::function<std::vector<NodeTotals>()> nodes;
    std::function<std::vector<NodeId>(NodeId from, NodeId to)> path;  // Empty if there is none.
    std::function<std::vector<NodeId>()> endpoints_down, without_satellite;
  };

  // For PartOptions. Between them they take every record of the host's part.
  void observe(const Record& record);
  std::unique_ptr<SheetTally> make_tally();
  // Call it often. It uses the probes at a fixed pace however many read, and not at all if none does.
  void sample(RunTime now, const Probes& probes);
  // All of one period. It does nothing unless some view has read since the last.
  void note_loads(std::span<const LinkLoads> shares);
  Live read(LiveBookmark bookmark);

 private:
  class Tally;

  void add(const Flows& flows, const RealDrops& drops);
  void close_flows();

  std::mutex mutex_;
  Flows open_flows_{kLiveInterval};
  Recent<FlowRow, 32'768> flows_;
  Recent<Handover, 8192> handovers_;
  Recent<Notice, 8192> notices_;
  Recent<HostSecond, 128> seconds_;
  std::map<std::pair<NodeId, NodeId>, RunTime> last_packet_;

  bool paths_wanted_ = false, nodes_wanted_ = false, links_wanted_ = false;
  RunTime now_{}, next_paths_{}, next_nodes_{}, paths_time_{}, nodes_time_{};
  std::vector<PathSample> paths_;
  std::vector<NodeId> endpoints_down_, without_satellite_;
  uint32_t routers_ = 0;
  RealDrops real_drops_;
  std::vector<NodeTotals> nodes_;
  std::vector<LiveLink> links_;
  uint64_t node_samples_ = 0;
};

}  // namespace skein
