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
    const Ticks wait = queue.wait_behind(backlog, limiter);
    if (wait > limiter.queue) return std::nullopt;
    const Ticks for_newcomers = wait - queue.time_for(backlog);
    queue.recent_bytes[user] += bytes;
    backlog += limiter.time_for(bytes);
    const Slot& slot = *sky.at(now).slot;
    if (satellite != slot.satellite_of[network_.terminal_of(member)] &&
        satellite != satellite_of_cell(network_, slot, cell))
      charges_.push_back({now + std::chrono::milliseconds{10}, member, bytes});
    RunTime& last = queue.last_leaves[user];
    return last = std::max(last, from_ticks(now + for_newcomers + queue.time_for(backlog)));
  }

 private:
  static constexpr Nanos kHalfLife = std::chrono::milliseconds{100};

  struct Queue {
    RunTime as_of{};
    std::map<NodeId, Ticks> backlogs;
    std::map<NodeId, RunTime> last_leaves;
    std::map<NodeId, uint64_t> recent_bytes;

    // The least time in which each user can be sent that much, or all that it has and will have got.
    Ticks wait_behind(Ticks own, const Limiter& limiter) {
      __extension__ using Wide = __int128;
      constexpr int64_t kOne = 65'536;
      std::vector<std::pair<Wide, Wide>> users;  // What each has, and gets in a tick.
      for (const auto& [user, backlog] : backlogs) {
        double share = static_cast<double>(recent_bytes[user]) /
                       limiter.bytes_in(kHalfLife + as_of.time_since_epoch() % kHalfLife);
        if (as_of > last_leaves[user])
          share = std::min(share, 6000 / limiter.bytes_in(as_of - last_leaves[user]));
        users.emplace_back(Wide{backlog.count()} * kOne, static_cast<int64_t>(std::min(share, 1.0) * kOne));
      }
      const auto is_too_soon = [&](int64_t wait) {
        Wide work = 0;
        for (const auto& [has, gets] : users) work += std::min(has + gets * wait, Wide{own.count()} * kOne);
        return work > Wide{wait} * kOne;
      };
      int64_t too_soon = -1;
      for (int64_t step = int64_t{1} << 54; step > 0; step /= 2)
        too_soon += is_too_soon(too_soon + step) ? step : 0;
      return Ticks{too_soon + 1};
    }
    // To send up to that much for each user.
    Ticks time_for(Ticks each) const {
      Ticks sum{0};
      for (const auto& entry : backlogs) sum += std::min(entry.second, each);
      return sum;
    }
    void drain_until(RunTime now) {
      for (int64_t period = as_of.time_since_epoch() / kHalfLife; period < now.time_since_epoch() / kHalfLife;
           ++period) {
        for (auto& entry : recent_bytes) entry.second /= 2;
      }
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
    const NodeId user = user_of(charge.member);
    queue.recent_bytes[user] += charge.bytes;
    queue.last_leaves[user] = std::max(queue.last_leaves[user], charge.due);
    queue.backlogs[user] += cell_limiter(network_, cell, Direction::kUp, charge.due).time_for(charge.bytes);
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
