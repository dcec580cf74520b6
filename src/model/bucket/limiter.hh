#pragma once

#include <algorithm>
#include <cstdint>

#include "model/bucket/ticks.hh"
#include "model/scenario/limits.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// The settings of a token bucket with a FIFO queue, for as long as they stay the same. The bucket's whole
// state is one time, `busy_until`, which its owner keeps; kIdle is a full bucket with an empty queue.
//
// is_full() and charge() are right only while the packet leaves by `until`. RateSchedule has the general
// rule.
struct Limiter {
  static constexpr TickTime kIdle{Ticks{-(int64_t{1} << 60)}};
  static constexpr TickTime kForever = TickTime::max();
  static constexpr double kTicksPerByteAtOneBps = 8.0 * Ticks::period::den;

  double ticks_per_byte = 0;  // Not a whole number: at 100 Tbit/s it is 5.24.
  Ticks queue{0};
  Ticks burst{0};
  TickTime until = kForever;

  // A queue that is counted in packets is as long as any may be here: its owner counts them.
  static Limiter of(const BucketSpec& spec, double rate_fraction = 1, TickTime until = kForever) {
    Limiter limiter{kTicksPerByteAtOneBps / (spec.rate_bps * rate_fraction), kLongestQueueWait, Ticks{0},
                    until};
    const auto bounded_time_for = [&](int64_t bytes) {
      return limiter.time_for(std::min(static_cast<double>(bytes), limiter.bytes_in(kLongestQueueWait)));
    };
    if (spec.queue.unit == QueueLimit::Unit::kNanoseconds) {
      limiter.queue = std::min(Nanos{spec.queue.amount}, kLongestQueueWait);
      if (limiter.ticks_per_byte * static_cast<double>(spec.queue.least_bytes) >
          static_cast<double>(limiter.queue.count()))
        limiter.queue = bounded_time_for(spec.queue.least_bytes);
    }
    if (spec.queue.unit == QueueLimit::Unit::kBytes) limiter.queue = bounded_time_for(spec.queue.amount);
    if (spec.burst_bytes != 0) limiter.burst = bounded_time_for(spec.burst_bytes);
    return limiter;
  }

  bool operator==(const Limiter&) const = default;

  constexpr double rate_bps() const { return kTicksPerByteAtOneBps / ticks_per_byte; }
  constexpr Ticks time_for(double bytes) const { return Ticks{static_cast<int64_t>(ticks_per_byte * bytes)}; }
  constexpr double bytes_in(Ticks span) const { return static_cast<double>(span.count()) / ticks_per_byte; }

  constexpr bool is_full(TickTime busy_until, TickTime arrival) const { return busy_until - arrival > queue; }

  // Charges for a packet, and returns when it leaves.
  constexpr TickTime charge(TickTime& busy_until, TickTime arrival, uint32_t bytes) const {
    busy_until = std::max(busy_until, arrival - burst) + time_for(bytes);
    return std::max(arrival, busy_until);
  }
};

}  // namespace skein
