#include "model/scenario/link_trace.hh"

#include <algorithm>

namespace skein {

void StepSeries::add(Nanos start, double value) {
  last_added_ = start;
  if (!empty() && value == steps_->values.back()) return;
  if (empty()) {
    start = Nanos{0};
    steps_ = std::make_shared<Steps>();
  }
  steps_->starts.push_back(start);
  steps_->values.push_back(value);
}

void StepSeries::stand_in(double value, Nanos until) {
  add(Nanos{0}, value);
  measured_from_ = until;
}

StepSeries::Step StepSeries::at(RunTime time) const {
  const Nanos since_start = std::max(time.time_since_epoch() + offset_, Nanos{0});
  const Nanos in_round = period_ > Nanos{0} ? since_start % period_ : since_start;
  const RunTime round{since_start - in_round - offset_};
  const auto next =
      static_cast<size_t>(std::ranges::upper_bound(steps_->starts, in_round) - steps_->starts.begin());
  const RunTime last_end = period_ > Nanos{0} ? round + period_ : kNever;
  const Nanos unmeasured = since_start > in_round ? measured_from_ : Nanos{0};
  if (in_round < unmeasured) return {steps_->values.back(), round, round + unmeasured};
  return {steps_->values[next - 1], round + std::max(steps_->starts[next - 1], unmeasured),
          next < steps_->starts.size() ? round + steps_->starts[next] : last_end};
}

double StepSeries::mean(RunTime from, RunTime to) const {
  double sum = 0;
  for (RunTime time = from; time < to;) {
    const Step step = at(time);
    sum += step.value * to_seconds(std::min(step.end, to) - time);
    time = step.end;
  }
  return sum / to_seconds(to - from);
}

double StepSeries::mean(Nanos at_least) const {
  const Nanos length = period_ > Nanos{0} ? period_ : std::max(last_added_, offset_ + at_least);
  return length > Nanos{0} ? mean(RunTime{-offset_}, RunTime{length - offset_}) : steps_->values.back();
}

double StepSeries::greatest() const { return empty() ? 0 : std::ranges::max(steps_->values); }

std::optional<StepSeries::Step> StepSeries::tail() const {
  if (period_ > Nanos{0}) return std::nullopt;
  return Step{steps_->values.back(), RunTime{last_added_ - offset_}, kNever};
}

double StepSeries::own_bytes() const {
  if (empty()) return 0;
  return static_cast<double>(steps_->values.size() * (sizeof(Nanos) + sizeof(double))) /
         static_cast<double>(steps_.use_count());
}

}  // namespace skein
