#include "dataplane/engine/effort_meter.hh"

#include <numeric>
#include <utility>

#include "model/placement/load_forecast.hh"
#include "model/placement/plane_survey.hh"

namespace skein {

void EffortMeter::note(Nanos span, RunTime progress, Nanos lag, Fault fault) {
  constexpr Nanos kFarBehind = std::chrono::milliseconds{7}, kStall = 2 * kLateAfter;
  const std::lock_guard lock{mutex_};
  sum_.span += span;
  if (lag > kLateAfter) sum_.behind += span;
  if (lag > kFarBehind) sum_.far_behind += span;
  sum_.longest_lag = std::max(sum_.longest_lag, lag);
  sum_.least_lag = std::min(sum_.least_lag, lag_ = lag);
  if (fault == Fault::kWorkers) sum_.holding += span;

  const Nanos counted = still_ > kStall ? still_ : Nanos{0};
  still_ = fault == Fault::kNotOwn ? Nanos{0} : still_ + span;
  if (still_ > kStall) sum_.stalled += still_ - counted;
  if (std::exchange(sum_.progress, progress) != progress) still_ = Nanos{0};
}

Effort EffortMeter::take(const Totals& totals) {
  std::unique_lock lock{mutex_};
  Effort effort = sum_;
  sum_.least_lag = lag_;
  lock.unlock();
  const uint64_t crossings = std::reduce(totals.synthetic_sent.begin(), totals.synthetic_sent.end()) +
                             std::reduce(totals.synthetic_received.begin(), totals.synthetic_received.end());
  effort.work = static_cast<double>(totals.releases.total) +
                (1 + kEntryCost) * static_cast<double>(totals.synthetic.offered) +
                kGatewayCost * static_cast<double>(totals.synthetic.delivered) +
                (kCrossingCost + kCarryingCost) * static_cast<double>(crossings);
  return effort;
}

}  // namespace skein
