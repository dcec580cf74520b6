#pragma once

#include "model/scenario/link_trace.hh"

namespace skein {

// What a cell expects of a member's link that follows a trace. It reads only the trace, which no live change
// alters.
class TracedPace {
 public:
  // A dead link loses its packets at `usual_bps`.
  TracedPace(const StepSeries& rates, double usual_bps) : rates_(rates), usual_bps_(usual_bps) {}

  // The rate at `now`, or in a gap the rate after it.
  double sending_bps(RunTime now) const;
  // The mean from `now`. It is kept for a sixteenth of `span`, so that a long span is not walked for each
  // packet.
  double mean_bps(RunTime now, Nanos span);

 private:
  StepSeries::Step step_at(RunTime time) const;

  const StepSeries& rates_;
  double usual_bps_;
  double mean_bps_ = 0;
  RunTime mean_holds_until_ = RunTime::min();
};

}  // namespace skein
