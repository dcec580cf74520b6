#pragma once

#include <algorithm>

#include "base/time.hh"

namespace skein {

// Loose order's one rule, for the packets of one peer: those that this host has stopped waiting for enter
// later than they should, when they are found. All else is exact, so no link passes its rate. A later packet
// never enters sooner than an earlier one, so no flow is reordered.
//
// A backlog enters kCatchUp times as fast as it was sent, until it has caught up. All at one instant, it
// would fill queues that it would have passed.
class Slip {
 public:
  static constexpr int kCatchUp = 16;

  // When a packet enters that is due at `time`. Requires that it is not before any watermark given below.
  RunTime entry_time(RunTime time) const {
    return time < caught_up_at_ ? std::max(time, entered_from_ + (time - missed_from_) / kCatchUp) : time;
  }

  // The host waits no longer for anything before `limit`. The peer's own watermark is `watermark`.
  void give_up_until(RunTime limit, RunTime watermark) {
    if (entry_time(watermark) >= limit) return;
    missed_from_ = watermark;
    entered_from_ = limit;
    caught_up_at_ = limit + (limit - watermark) / (kCatchUp - 1);
  }

 private:
  RunTime missed_from_{}, entered_from_{}, caught_up_at_{};
};

}  // namespace skein
