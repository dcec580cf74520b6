#include "cluster/clock/slew.hh"

#include <algorithm>

#include "base/system_clocks.hh"
#include "cluster/clock/shared_clock.hh"

namespace skein {

// An interruption between the two clocks would pass for a slew, so the quickest of a few readings counts.
Slew SlewMeter::read() {
  constexpr int kReadings = 3;
  Nanos quickest = Nanos::max(), own{}, crystal{};
  for (int reading = 0; reading < kReadings; ++reading) {
    const Nanos before = own_time(), between = read_clock(CLOCK_MONOTONIC_RAW), taken = own_time() - before;
    if (taken < quickest) quickest = taken, own = before + taken / 2, crystal = between;
  }
  return note(own, crystal);
}

Slew SlewMeter::note(Nanos own, Nanos crystal) {
  // A reading is good to some tens of nanoseconds, which over this long is about 10 ppm.
  constexpr Nanos kRateOver = std::chrono::milliseconds{4};
  const Reading now{own, own - crystal};
  if (!rate_from_) rate_from_ = now;
  if (const Nanos span = now.own - rate_from_->own; span >= kRateOver) {
    const double rate = to_seconds(now.total - rate_from_->total) / to_seconds(span);
    ppm_ = static_cast<int32_t>(std::clamp(rate, -1.0, 1.0) * Slew::kFastestPpm);
    rate_from_ = now;
  }
  return {now.total, ppm_};
}

}  // namespace skein
