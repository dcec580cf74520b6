#pragma once

#include <atomic>

#include "base/time.hh"
#include "dataplane/scheduler/trial.hh"

namespace skein {

// When a share's transmitters send. A send to a steered station must interrupt its core, and perhaps wake it,
// unless one has just done so. That is most of a send's cost, so a busy share sends only at multiples of
// kTick. A quiet one sends each packet at its own time.
class SendTick {
 public:
  static inline const Nanos kTick = std::chrono::microseconds{trial("XTICK", 100)};
  static constexpr Nanos kCountFor = std::chrono::milliseconds{10};
  static constexpr size_t kBusyCount = 400;  // Four a tick. Fewer would rarely share an interrupt.

  // One thread at a time. So many more packets are on their way to steered stations.
  void count(size_t packets, RunTime now) {
    counted_ += packets;
    if (now < count_end_) return;
    is_ticking_.store(counted_ >= kBusyCount && kTick > std::chrono::microseconds{1}, std::memory_order_relaxed);
    counted_ = 0;
    count_end_ = now + kCountFor;
  }

  // Any thread may call the rest.

  // The longest that a packet is kept for it.
  Nanos length() const noexcept { return is_ticking_.load(std::memory_order_relaxed) ? kTick : Nanos{0}; }
  // The last time to send that is not after `time`, and the first that is not before it.
  RunTime last_by(RunTime time) const noexcept {
    return length() == Nanos{0} ? time : time - (time.time_since_epoch() % kTick + kTick) % kTick;
  }
  RunTime first_from(RunTime time) const noexcept {
    const RunTime last = last_by(time);
    return last == time || time == kNever ? time : last + kTick;
  }

 private:
  size_t counted_ = 0;
  RunTime count_end_{};
  alignas(64) std::atomic<bool> is_ticking_{false};
};

}  // namespace skein
