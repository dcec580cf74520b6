#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.hh"

namespace skein {

// When a share's transmitters send. A send to a steered station must interrupt its core, and wake its reader,
// unless one has just done so. That is most of what it costs both cores, so a busy share sends only at
// multiples of a tick, which is longer the busier it is. A quiet one sends each packet at its own time.
class SendTick {
 public:
  static constexpr Nanos kStep = std::chrono::microseconds{125}, kLongest = 2 * kStep;
  static constexpr Nanos kCountFor = std::chrono::milliseconds{10};
  static constexpr size_t kCountForStep = 400;  // Five a tick. Fewer would rarely share an interrupt.

  // One thread at a time. So many more packets are on their way to steered stations.
  void count(size_t packets, RunTime now) {
    counted_ += packets;
    if (now < count_end_) return;
    const Nanos length = kStep * static_cast<Nanos::rep>(counted_ / kCountForStep);
    length_.store(std::min(length, kLongest), std::memory_order_relaxed);
    counted_ = 0;
    count_end_ = now + kCountFor;
  }

  // Any thread may call the rest.

  // The longest that a packet is kept for it.
  Nanos length() const noexcept { return length_.load(std::memory_order_relaxed); }
  // The last time to send that is not after `time`, and the first that is not before it.
  // Ticks are put off by `phase`.
  RunTime last_by(RunTime time, Nanos phase = {}) const noexcept {
    return floor(time - phase, length()) + phase;
  }
  RunTime first_from(RunTime time, Nanos phase = {}) const noexcept {
    const Nanos tick = length();
    if (time == kNever) return kNever;
    const RunTime last = floor(time - phase, tick) + phase;
    return last == time ? time : last + tick;
  }

 private:
  static RunTime floor(RunTime time, Nanos tick) noexcept {
    return tick == Nanos{0} ? time : time - (time.time_since_epoch() % tick + tick) % tick;
  }

  size_t counted_ = 0;
  RunTime count_end_{};
  alignas(64) std::atomic<Nanos> length_{};
};

}  // namespace skein
