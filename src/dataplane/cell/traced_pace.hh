#pragma once

#include "model/scenario/traced_rates.hh"

namespace skein {

// What a cell expects of a member's link that follows a trace. It takes no event to come into account, so a
// live one is as a planned one.
class TracedPace {
 public:
  // A dead link loses its packets at `usual_bps`.
  TracedPace(const TracedRates& rates, double usual_bps) : rates_(rates), usual_bps_(usual_bps) {}

  const TracedRates& rates() const { return rates_; }

  // The rate at `now`, or in a gap the rate after it.
  double sending_bps(RunTime now) const;
  // The mean from `now`. It is kept for a sixteenth of `span`, so that a long span is not walked for each
  // packet.
  double mean_bps(RunTime now, Nanos span);

 private:
  StepSeries::Step step_at(RunTime time) const;

  TracedRates rates_;
  double usual_bps_;
  double mean_bps_ = 0;
  RunTime mean_holds_until_ = RunTime::min();
};

}  // namespace skein
