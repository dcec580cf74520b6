#include "model/scenario/trace_holes.hh"

#include <algorithm>

namespace skein {

bool Hole::is_long() const {
  return is_in_steady_log && end - start >= std::max<Nanos>(std::chrono::seconds{1}, 3 * usual_step);
}

std::vector<Hole> HoleFinder::holes(bool is_dated) const {
  if (rows_.size() < 3) return {};
  std::vector<Nanos> steps;
  for (size_t row = 1; row < rows_.size(); ++row) steps.push_back(rows_[row].time - rows_[row - 1].time);
  const auto percentile = [&](ptrdiff_t percent) {
    const auto step = steps.begin() + (std::ssize(steps) - 1) * percent / 100;
    std::ranges::nth_element(steps, step);
    return *step;
  };
  const Nanos median = percentile(50);
  const auto near_median =
      std::ranges::count_if(steps, [&](Nanos step) { return std::chrono::abs(step - median) <= median / 2; });
  const bool is_steady = steps.size() > 2 && 3 * near_median >= 2 * std::ssize(steps);
  if (!is_steady && !is_dated) return {};
  const Nanos usual = is_steady ? median : percentile(90);
  // A short table without dates may have been typed, with a row for each change.
  constexpr size_t kMostTypedRows = 20;
  const bool is_log = is_steady && (is_dated || rows_.size() > kMostTypedRows);
  // In a steady log one row is missing, though its neighbours may be a little off their times.
  const double least_s = to_seconds(usual) * (is_steady ? 1.75 : 10);

  std::vector<Hole> found;
  const Entry* last = nullptr;
  for (const Entry& row : rows_) {
    if (row.kind == Row::kEmpty) continue;
    if (last == nullptr && &row != &rows_.front())
      found.push_back({rows_.front().time, row.time, usual, rows_.front().line, false, is_log});
    if (last != nullptr && last->kind == Row::kWorking && to_seconds(row.time - last->time) > least_s)
      found.push_back({last->time + usual, row.time, usual, last->line, false, is_log});
    last = &row;
  }
  if (last != nullptr && last != &rows_.back() && last->kind == Row::kWorking)
    found.push_back({last->time + usual, rows_.back().time + usual, usual, last->line, true, is_log});
  return found;
}

StepSeries with_outages(const StepSeries& loss, double untraced, std::span<const Hole> holes) {
  if (holes.empty()) return loss;
  StepSeries series;
  RunTime time{};
  const auto copy_until = [&](RunTime end) {
    while (time < end) {
      const StepSeries::Step step = loss.empty() ? StepSeries::Step{untraced, time, kNever} : loss.at(time);
      series.add(time.time_since_epoch(), step.value);
      time = step.end;
    }
  };
  for (const Hole& hole : holes) {
    copy_until(RunTime{hole.start});
    series.add(hole.start, 1);
    time = hole.is_last ? kNever : RunTime{hole.end};
  }
  copy_until(kNever);
  const Nanos length =
      std::max(loss.length(), holes.back().is_last ? holes.back().end - holes.back().usual_step : Nanos{0});
  if (length > series.length()) series.add(length, series.at(RunTime{length}).value);
  return series;
}

}  // namespace skein
