#pragma once

#include "model/scenario/link_trace.hh"
#include "model/scenario/rate_change.hh"

namespace skein {

// The rates of a link that follows a trace, for as long as events and the link's own rate stay as they are.
class TracedRates {
 public:
  TracedRates(const StepSeries& values, RateChange change, double mean_value)
      : values_(&values), change_(change), mean_value_(mean_value) {}

  RunTime measured_from() const { return values_->measured_from(); }
  bool is_measured(RunTime time) const { return values_->is_measured(time); }
  StepSeries::Step at(RunTime time) const {
    StepSeries::Step step = values_->at(time);
    step.value = change_.of(step.value);
    return step;
  }
  double mean(RunTime from, RunTime to) const {
    return change_.fixed_bps + change_.share * values_->mean(from, to);
  }
  // At the whole trace's mean. It gives a queue its size, and a dead link its pace.
  double usual_bps() const { return std::max(change_.of(mean_value_), kMinLinkRateBps); }

  bool operator==(const TracedRates&) const = default;

 private:
  const StepSeries* values_;
  RateChange change_;
  double mean_value_;
};

}  // namespace skein
