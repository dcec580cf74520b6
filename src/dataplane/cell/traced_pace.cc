#include "dataplane/cell/traced_pace.hh"

namespace skein {

StepSeries::Step TracedPace::step_at(RunTime time) const {
  StepSeries::Step step = rates_.at(time);
  if (LinkTrace::is_dead(step)) step.value = usual_bps_;
  return step;
}

// A gap is two steps where the trace repeats.
double TracedPace::sending_bps(RunTime now) const {
  StepSeries::Step step = step_at(now);
  for (int gaps = 0; gaps < 2 && step.value == 0; ++gaps) step = step_at(step.end);
  return step.value;
}

double TracedPace::mean_bps(RunTime now, Nanos span) {
  if (now < mean_holds_until_) return mean_bps_;
  span = std::max(span, Nanos{1});
  double bits = 0;
  for (RunTime time = now; time < now + span;) {
    const StepSeries::Step step = step_at(time);
    bits += step.value * to_seconds(std::min(step.end, now + span) - time);
    time = step.end;
  }
  mean_holds_until_ = now + span / 16;
  return mean_bps_ = bits / to_seconds(span);
}

}  // namespace skein
