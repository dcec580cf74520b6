#pragma once

#include <deque>
#include <map>

#include "dataplane/engine/reference_links.hh"
#include "model/topology/cells.hh"

namespace skein::reference {

// Cells' queues, as src/model/README.md words them.
class Cells {
 public:
  explicit Cells(const Network& network) : network_(network) {}

  std::optional<RunTime> pass(Links& sky, NodeId satellite, NodeId member, Direction direction, RunTime now,
                              uint32_t bytes) {
    for (; !charges_.empty() && charges_.front().due <= now; charges_.pop_front())
      take(sky, charges_.front());
    advance(sky, now);
    const uint32_t cell = cell_of(network_, member).value();
    const Limiter limiter = cell_limiter(network_, cell, direction, now);
    Queue& queue = queues_[{cell, direction, satellite}];
    queue.drain_until(now);
    const NodeId user = user_of(member);
    Ticks& backlog = queue.backlogs[user];
    if (queue.time_for(backlog) > limiter.queue) return std::nullopt;
    backlog += limiter.time_for(bytes);
    const Slot& slot = *sky.at(now).slot;
    if (satellite != slot.satellite_of[network_.terminal_of(member)] &&
        satellite != satellite_of_cell(network_, slot, cell))
      charges_.push_back({now + std::chrono::milliseconds{10}, member, bytes});
    RunTime& last = queue.last_leaves[user];
    return last = std::max(last, from_ticks(now + queue.time_for(backlog)));
  }

 private:
  struct Queue {
    RunTime as_of{};
    std::map<NodeId, Ticks> backlogs;
    std::map<NodeId, RunTime> last_leaves;

    // To send up to that much for each user.
    Ticks time_for(Ticks each) const {
      Ticks sum{0};
      for (const auto& entry : backlogs) sum += std::min(entry.second, each);
      return sum;
    }
    void drain_until(RunTime now) {
      const Ticks passed = now - std::exchange(as_of, now);
      const auto fits = [&](int64_t each) { return time_for(Ticks{each}) <= passed; };
      int64_t served = 0;
      for (int64_t step = int64_t{1} << 60; step > 0; step /= 2) served += fits(served + step) ? step : 0;
      for (auto& entry : backlogs) entry.second -= std::min(entry.second, Ticks{served});
    }
  };

  struct Charge {
    RunTime due;
    NodeId member;
    uint32_t bytes;
  };

  NodeId user_of(NodeId member) const {
    return network_.scenario().cells[cell_of(network_, member).value()].is_fair ? member : kNoNode;
  }

  void take(Links& sky, const Charge& charge) {
    advance(sky, charge.due);
    const uint32_t cell = cell_of(network_, charge.member).value();
    Queue& queue =
        queues_[{cell, Direction::kUp, satellite_of_cell(network_, *sky.at(charge.due).slot, cell)}];
    queue.drain_until(charge.due);
    queue.backlogs[user_of(charge.member)] +=
        cell_limiter(network_, cell, Direction::kUp, charge.due).time_for(charge.bytes);
  }

  void advance(Links& sky, RunTime now) {
    for (; epoch_ < network_.epoch_at(now); ++epoch_) {
      const Slot& before = *sky.at(network_.epoch_start(epoch_)).slot;
      const Slot& next = *sky.at(network_.epoch_start(epoch_ + 1)).slot;
      if (next.start != before.start) begin_slot(before, next);
    }
  }

  void begin_slot(const Slot& before, const Slot& slot) {
    for (auto& [key, queue] : queues_) {
      const auto [cell, direction, satellite] = key;
      queue.drain_until(slot.start);
      const double stretch = cell_limiter(network_, cell, direction, slot.start).ticks_per_byte /
                             cell_limiter(network_, cell, direction, before.start).ticks_per_byte;
      for (auto& entry : queue.backlogs)
        entry.second = std::chrono::duration_cast<Ticks>(entry.second * stretch);
    }
    for (uint32_t cell = 0; cell < network_.scenario().cells.size(); ++cell) {
      const NodeId from = satellite_of_cell(network_, before, cell),
                   to = satellite_of_cell(network_, slot, cell);
      if (from == kNoNode || to == kNoNode) continue;
      for (const Direction direction : {Direction::kUp, Direction::kDown})
        queues_[{cell, direction, to}] = queues_[{cell, direction, from}];
    }
  }

  const Network& network_;
  uint64_t epoch_ = 0;
  std::deque<Charge> charges_;
  std::map<std::tuple<uint32_t, Direction, NodeId>, Queue> queues_;
};

}  // namespace skein::reference
