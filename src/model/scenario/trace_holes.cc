#include "model/scenario/trace_holes.hh"

#include <fmt/format.h>

#include <algorithm>

namespace skein {

Nanos step_between(const Sample& before, const Sample& after) {
  return (after.time - before.time) / (after.number.value_or(1) - before.number.value_or(0));
}

Nanos median_step(std::span<const Sample> column) {
  if (column.size() < 2) return Nanos{0};
  std::vector<Nanos> steps;
  for (size_t at = 1; at < column.size(); ++at) steps.push_back(step_between(column[at - 1], column[at]));
  return median_of(std::move(steps));
}

bool keeps_step(std::span<const Sample> column, Nanos step) {
  size_t kept = 0;
  for (size_t at = 1; at < column.size(); ++at)
    kept += std::chrono::abs(step_between(column[at - 1], column[at]) - step) <= step / 4 ? 1 : 0;
  return 2 * kept >= column.size();
}

std::vector<Hole> holes_in(std::span<const Sample> column, Nanos step) {
  std::vector<Hole> holes;
  for (size_t at = 1; at < column.size(); ++at) {
    const Sample &before = column[at - 1], &after = column[at];
    if (before.number ? after.number > *before.number + 1 : after.time - before.time > overdue_after(step)) {
      const Nanos due = before.time + (before.number ? step_between(before, after) : step);
      holes.push_back({due, after.time, step, before.line});
    }
  }
  return holes;
}

void join_holes(std::vector<Hole>& holes) {
  std::ranges::stable_sort(holes, {}, &Hole::start);
  std::vector<Hole> joined;
  for (const Hole& hole : holes) {
    if (joined.empty() || joined.back().end < hole.start) joined.push_back(hole);
    joined.back().end = std::max(joined.back().end, hole.end);
    joined.back().is_last |= hole.is_last;
  }
  holes = std::move(joined);
}

std::string told_holes(const Hole& longest, size_t count) {
  if (longest.loss_of_pause) {
    return fmt::format(
        R"(no ping was sent for {:g} s after line {}; avoid that with trace_offset, or set trace_holes = "outage" )"
        R"(to give it the log's median delay and share of loss, or "hold" for the delay alone)",
        to_seconds(longest.end - longest.start), longest.line);
  }
  return fmt::format(
      R"(its rows come every {:g} s, but leave {}, of {:g} s after line {}; set trace_holes = "outage" if the )"
      R"(link was down, or "hold" to keep the row before)",
      to_seconds(longest.usual_step),
      count == 1 ? "a hole" : fmt::format("{} holes, with the longest", count),
      to_seconds(longest.end - longest.start), longest.line);
}

std::vector<Hole> holes_of_way(std::span<const Hole> holes, bool is_up) {
  std::vector<Hole> own;
  bool is_turn_of_up = false;
  for (Hole hole : holes) {
    if (hole.round_trip > Nanos{0}) is_turn_of_up = !is_turn_of_up;
    if (is_up && !is_turn_of_up) hole.end -= hole.round_trip;
    if (!is_up && is_turn_of_up) hole.start += hole.round_trip;
    if (hole.round_trip == Nanos{0} || hole.start < hole.end) own.push_back(hole);
  }
  return own;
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
    series.add(hole.start, hole.loss_of_pause.value_or(1));
    time = hole.is_last ? kNever : RunTime{hole.end};
  }
  copy_until(kNever);
  const Nanos length =
      std::max(loss.length(), holes.back().is_last ? holes.back().end - holes.back().usual_step : Nanos{0});
  if (length > series.length()) series.add(length, series.at(RunTime{length}).value);
  return series;
}

}  // namespace skein
