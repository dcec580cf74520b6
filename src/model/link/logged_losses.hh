#pragma once

#include <optional>
#include <set>

#include "model/link/link_end.hh"

namespace skein {

// The losses of hosts that a scenario's log has. In the run that wrote it, the packets that a lost
// satellite had queued went with its host. A rerun loses no host, so it must cut those queues itself.
class LoggedLosses {
 public:
  explicit LoggedLosses(const Network& network) : network_(network) {
    for (const Event& event : network.scenario().events) {
      if (cuts_queues_at_once(event)) times_.insert(event.at);
    }
  }

  RunTime next_after(RunTime time) const {
    const auto next = times_.upper_bound(time);
    return next == times_.end() ? kNever : *next;
  }

  // When the link's queue is first lost so, after one time and by the other. With `from` as `to`, that of a
  // satellite's own bucket.
  std::optional<RunTime> cut_of(NodeId from, NodeId to, RunTime after, RunTime latest) const {
    for (RunTime time = next_after(after); time <= latest; time = next_after(time)) {
      const uint64_t epoch = network_.epoch_at(time);
      if (network_.calendar().is_severed(from, to, epoch, epoch)) return time;
    }
    return std::nullopt;
  }

 private:
  const Network& network_;
  std::set<RunTime> times_;
};

}  // namespace skein
