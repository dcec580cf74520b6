#pragma once

#include <atomic>

#include "base/time.hh"

namespace skein {

// When a host repairs its store: every few seconds, but never in a run. A sweep leaves no gap for that, so a
// host that has gone without for long asks for one. Only one thread may call is_due().
class UpkeepClock {
 public:
  static constexpr Nanos kInterval = std::chrono::seconds{5}, kLongestWithout = std::chrono::minutes{5};

  explicit UpkeepClock(Nanos now) { note_round(now); }

  // Call it many times a second. A round that falls in a run is skipped, not put off to the run's end, or
  // every run of a sweep would cost a survey of all stores.
  bool is_due(Nanos now, bool is_in_run) {
    const bool is_time = now >= next_;
    if (is_time) next_ = now + kInterval;
    return !is_in_run && (is_time || is_overdue(now));
  }
  // Clients should give the host no run until it has had a round.
  bool is_overdue(Nanos now) const { return now >= overdue_at_.load(); }
  // One that no run has cut short, whatever it achieved.
  void note_round(Nanos now) {
    next_ = now + kInterval;
    overdue_at_ = now + kLongestWithout;
  }

 private:
  Nanos next_{};
  std::atomic<Nanos> overdue_at_;
};

}  // namespace skein
