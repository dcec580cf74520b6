#pragma once

#include <algorithm>

#include "dataplane/front/feed.hh"
#include "model/bucket/limiter.hh"
#include "model/placement/hot_buckets.hh"

namespace skein {

// What the front remembers of a bucket whose synthetic packets it is not given. They count as a fluid, which
// joins whatever backlog the last real packet left. While it is followed, they have the backlog that the last
// two summaries point to, and real packets add to that.
class alignas(64) ColdBucket {
 public:
  // The least `busy_until` that a real packet finds then. `load` is the background's share of the rate.
  TickTime busy_at(TickTime time, double load) const {
    const Ticks since = std::max(time - came_, Ticks{0}),
                held = std::clamp(held_until_ - came_, Ticks{0}, since);
    const Ticks gone = backlog_at(came_) - backlog_at(std::max(time, came_));
    return left_busy_ + held - gone +
           Ticks{static_cast<int64_t>(load * static_cast<double>((since - held).count()))};
  }

  // For a real packet that came then, had to `wait`, and left the bucket busy until then. Returns whether it
  // is rough: over kNoticeableWait of its wait is neither followed nor behind other real packets, or a
  // summary is in doubt.
  bool pass(const Limiter& limiter, uint32_t bytes, TickTime came, Ticks wait, TickTime busy_until) {
    const Ticks behind_real = std::max(real_busy_ - came, Ticks{0});
    limiter.charge(real_busy_, came, bytes);
    came_ = came;
    left_busy_ = busy_until;
    return wait - backlog_at(came) - behind_real > kNoticeableWait || came < doubted_until_;
  }

  // For a summary that tells only that the forecast was wrong.
  void doubt(TickTime now) { doubted_until_ = now + kSummaryEvery; }
  // For one that is renewed with each page. Returns the bucket's least `busy_until`.
  TickTime follow(TickTime now, Ticks backlog, double load, const Limiter& limiter) {
    const Ticks foreseen = backlog_at(now), real = busy_at(now, load) - now - foreseen;
    const Ticks growth = now < held_until_ ? backlog - backlog_ : Ticks{0};
    growth_ = std::chrono::abs(growth) > kLeastGrowth ? growth : Ticks{0};
    held_until_ = now + kHeldFor;
    if (std::chrono::abs(backlog - std::max<Ticks>(foreseen, kNoticeableWait)) > kNoticeableWait)
      doubted_until_ = std::max(doubted_until_, held_until_);
    backlog_ = backlog;
    came_ = now;
    return left_busy_ = now + backlog + std::max(std::min(real, limiter.queue - backlog), Ticks{0});
  }

  bool matters_at(RunTime time) const {
    return left_busy_ > time || doubted_until_ > time || held_until_ > time;
  }
  bool is_new() const {
    return came_ == TickTime{} && doubted_until_ == TickTime{} && held_until_ == TickTime{};
  }

 private:
  // A link's summaries come further apart while its satellite's backlog grows.
  static constexpr Nanos kHeldFor = Feed::kPageSpan + kNoticeableWait;

  // Less than this in a page is chance.
  static constexpr Nanos kLeastGrowth = kNoticeableWait / 2;

  Ticks backlog_at(TickTime time) const {
    if (time >= held_until_) return Ticks{0};
    const double pages = std::chrono::duration<double>{time - (held_until_ - kHeldFor)} / Feed::kPageSpan;
    return std::max(backlog_ + std::chrono::duration_cast<Ticks>(std::max(pages, 0.0) * growth_), Ticks{0});
  }

  TickTime came_{}, left_busy_ = Limiter::kIdle;
  TickTime real_busy_ = Limiter::kIdle;  // If it had no synthetic packets.
  TickTime doubted_until_{}, held_until_{};
  Ticks backlog_{0}, growth_{0};  // At the last summary, and in the page before it.
};

}  // namespace skein
