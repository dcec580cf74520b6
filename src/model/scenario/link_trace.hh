#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.hh"

namespace skein {

// A value that changes in steps through run time. Copies share the steps.
class StepSeries {
 public:
  struct Step {
    double value = 0;
    RunTime start{}, end{};
  };

  // In order of time. The first value holds from 0, whatever its start. Not after it has been copied.
  void add(Nanos start, double value);
  // In place of the first add(): nothing was measured before `until`. The value is only for means.
  void stand_in(double value, Nanos until);
  // Otherwise the last value holds for ever. In later rounds it takes the place of a stand-in.
  void repeat_after(Nanos period) { period_ = period; }
  // Run time 0 is then so far into the series.
  void start_at(Nanos offset) { offset_ = offset; }

  bool empty() const { return !steps_; }
  bool varies() const { return !empty() && (steps_->values.size() > 1); }
  bool has_stand_in() const { return measured_from_ > Nanos{0}; }
  // A logger's first row is seldom at 0 exactly.
  bool holds_throughout() const { return !empty() && measured_from_ <= std::chrono::milliseconds{100}; }
  RunTime measured_from() const { return RunTime{measured_from_ - offset_}; }
  bool is_measured(RunTime time) const { return !empty() && std::max(time, RunTime{}) >= measured_from(); }
  Step at(RunTime time) const;
  double mean(RunTime from, RunTime to) const;
  // Over one period. If it does not repeat, from its first value to the last that was added, or until run
  // time `at_least`.
  double mean(Nanos at_least = {}) const;
  double greatest() const;
  // The last value, from when it was added. Nothing if the series repeats.
  std::optional<Step> tail() const;
  // When the last value was added, or never if it repeats.
  Nanos length() const { return period_ > Nanos{0} ? Nanos::max() : last_added_; }
  // Its part of the memory that it shares with its copies.
  double own_bytes() const;

 private:
  struct Steps {
    std::vector<Nanos> starts;
    std::vector<double> values;
  };

  std::shared_ptr<Steps> steps_;
  Nanos period_{0}, last_added_{0}, offset_{0}, measured_from_{0};
};

// What was measured of one direction of an endpoint's link. An empty series was not measured.
struct LinkTrace {
  // A link that has no rate for longer loses its packets, where a shorter pause holds them.
  static constexpr Nanos kLongestPause = std::chrono::seconds{30};

  StepSeries rate_bps;
  StepSeries delay_ns;  // Of the whole path.
  StepSeries loss;
  bool replaces_loss =
      false;  // Throughout. Otherwise `loss` may only have outages, with the link's own between.
  // The link's rate until one is measured, and the spread of its draws. Its settings have the trace's mean.
  double own_rate_bps = 0, own_spread_bps = 0;
  // If this is set, `rate_bps` holds shares of the link's own rate, which its settings keep.
  std::optional<double> mean_share;
  // The last rate or share. In the epochs that start within it, it takes the place of the mean.
  std::optional<StepSeries::Step> tail;
  // The link's delay until one is measured, if the trace leaves it alone for so long. Its settings have none.
  struct OwnDelay {
    Nanos fixed{0}, spread{0}, jitter{0};
  };
  std::optional<OwnDelay> own_delay;

  bool keeps_own_delay(RunTime time) const { return own_delay && !delay_ns.is_measured(time); }
  bool replaces_rate() const { return !rate_bps.empty() && !mean_share; }

  // A step may begin before run time 0 and never end, so its length need not fit in Nanos.
  static bool is_dead(const StepSeries::Step& rate) {
    return rate.value == 0 && rate.end > rate.start + kLongestPause;
  }
};

}  // namespace skein
