#pragma once

#include <algorithm>

#include "dataplane/front/feed.hh"
#include "model/bucket/limiter.hh"
#include "model/placement/hot_buckets.hh"

namespace skein {

// What the front remembers of a bucket whose synthetic packets it is not given. They count as a fluid, which
// joins whatever backlog the last real packet left.
class alignas(32) ColdBucket {
 public:
  // The least `busy_until` that a real packet finds then. `load` is the background's share of the rate.
  TickTime busy_at(TickTime time, double load) const {
    const Ticks since = std::max(time - came_, Ticks{0});
    return left_busy_ + Ticks{static_cast<int64_t>(load * static_cast<double>(since.count()))};
  }

  // For a real packet that came then, had to `wait`, and left the bucket busy until then. Returns whether it
  // is rough: over kNoticeableWait of its wait is not behind other real packets, or a summary is in force.
  bool pass(const Limiter& limiter, uint32_t bytes, TickTime came, Ticks wait, TickTime busy_until) {
    const Ticks behind_real = std::max(real_busy_ - came, Ticks{0});
    limiter.charge(real_busy_, came, bytes);
    came_ = came;
    left_busy_ = busy_until;
    return wait - behind_real > kNoticeableWait || came < summary_until_;
  }

  void note_summary(RunTime now) { summary_until_ = now + kSummaryEvery; }
  bool matters_at(RunTime time) const { return left_busy_ > time || summary_until_ > time; }
  bool is_new() const { return came_ == TickTime{} && summary_until_ == RunTime{}; }

 private:
  TickTime came_{}, left_busy_ = Limiter::kIdle;
  TickTime real_busy_ = Limiter::kIdle;  // If it had no synthetic packets.
  RunTime summary_until_{};
};

}  // namespace skein
