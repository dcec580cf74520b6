#pragma once

#include <algorithm>
#include <vector>

#include "base/host_set.hh"
#include "model/placement/placement.hh"

namespace skein {

// Who runs each cell, and how far behind. A cell's queues stay with one worker, its keeper, whichever
// satellite serves it. Packets are sent to the keeper as they reach either end of a member's link, and it
// runs the cell a `lag` behind the clock. No member's link is shorter than `least_delay`, so whatever leaves
// the cell is still passed on before it lands. No answer depends on the lags.
//
//   reaches the link ── lag ──► the keeper has it ── least_delay - lag ──► the soonest that it can land
//
// Users that are in no cell have keepers too, which are numbered after the cells: see Connections.
class CellPlan {
 public:
  CellPlan() = default;
  CellPlan(const Network& network, const Placement& placement, unsigned workers,
           const Connections& connections = {});

  uint32_t keepers() const { return static_cast<uint32_t>(homes_.size()); }
  // Or other keepers.
  bool has_cells() const { return !homes_.empty(); }
  // That of its first endpoint, if it has any. The next host takes the cells of one that is down, with empty
  // queues.
  HostId host_of(uint32_t cell, HostSet down) const;
  unsigned worker_of(uint32_t cell) const { return homes_[cell].worker; }

  Nanos least_delay() const { return least_delay_; }
  Nanos lag(Direction direction) const { return direction == Direction::kUp ? up_lag_ : down_lag_; }
  // Nothing that a worker sends to a keeper, or a keeper to a worker, is due sooner than this.
  Nanos lookahead() const {
    return least_delay_ == Nanos{0} ? user_delay_
                                    : std::min({user_delay_, down_lag_, least_delay_ - up_lag_});
  }
  // Whether any cell has endpoints on two hosts.
  bool is_split() const { return is_split_; }

 private:
  struct Home {
    HostId host{};
    unsigned worker = 0;
  };

  std::vector<Home> homes_;
  unsigned hosts_ = 1;
  Nanos least_delay_{0}, up_lag_{0}, down_lag_{0};
  Nanos user_delay_ = Nanos::max();
  bool is_split_ = false;
};

// No link of a cell's member is shorter than this.
Nanos least_cell_delay(const Network& network);
// Nor does any packet take less between a router and an end of a connection. It is in whole windows.
Nanos least_user_delay(const Network& network);

}  // namespace skein
