#pragma once

#include <atomic>
#include <cstdint>

#include "base/time.hh"

namespace skein {

// How far a host is with its unread objects. See Scrubber.
enum class StoreCheck : uint8_t {
  kReading,
  kMending,  // The next round replaces what was damaged.
  kDone,
};

// When a host repairs its store: every few seconds, but never in a run. A sweep leaves no gap for that, so a
// host that has gone without for long asks for one. Only one thread may call is_due() and note_round().
class UpkeepClock {
 public:
  static constexpr Nanos kInterval = std::chrono::seconds{5}, kLongestWithout = std::chrono::minutes{5};

  explicit UpkeepClock(Nanos now) { note_round(now, StoreCheck::kDone); }

  // Call it many times a second. A round that falls in a run is skipped, not put off to the run's end, or
  // every run of a sweep would cost a survey of all stores.
  bool is_due(Nanos now, bool is_in_run, StoreCheck check) {
    const bool is_time = now >= next_;
    if (is_time) next_ = now + kInterval;
    return !is_in_run &&
           (is_time || check == StoreCheck::kMending || (check == StoreCheck::kDone && is_overdue(now)));
  }
  // Clients should give the host no run for now.
  bool wants_a_gap(Nanos now) const { return is_overdue(now); }
  // One that no run has cut short, whatever it achieved.
  void note_round(Nanos now, StoreCheck check) {
    next_ = now + kInterval;
    if (check == StoreCheck::kDone) overdue_at_ = now + kLongestWithout;
  }

 private:
  bool is_overdue(Nanos now) const { return now >= overdue_at_.load(); }

  Nanos next_{};
  std::atomic<Nanos> overdue_at_;
};

}  // namespace skein
