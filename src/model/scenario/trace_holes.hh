#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "model/scenario/link_trace.hh"

// A log has a hole wherever a column skips a value that was due: by its sequence numbers, or else by its
// step.
namespace skein {

struct Hole {
  Nanos start{0}, end{0};  // From when the next value was due.
  Nanos usual_step{0};
  size_t line = 0;               // Of the row before it.
  bool is_last = false;          // No value comes after it, so it holds as a last row does.
  bool is_in_steady_log = true;  // Only for migration_holes.hh.
  // Only if no ping was sent in it: the share that each direction then loses.
  std::optional<double> loss_of_pause;
  Nanos round_trip{0};  // Of the ping before it, if it is one of lost round trips.

  bool operator==(const Hole&) const = default;
};

// One value of a column.
struct Sample {
  Nanos time{0};
  size_t line = 0;
  std::optional<int64_t> number;  // All of a column's have one, and then they rise, or none has.
};

// The lower one, of at least one value.
template <typename Value>
Value median_of(std::vector<Value> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// From one value to the next, or from one number to the next.
Nanos step_between(const Sample& before, const Sample& after);
// 0 for fewer than two.
Nanos median_step(std::span<const Sample> column);
// Whether over half of its steps are within a quarter of `step`.
bool keeps_step(std::span<const Sample> column, Nanos step);
// How long after a value the next is missing, and not just late.
inline Nanos overdue_after(Nanos step) { return step + step / 4 * 3; }
// Those between its values, in order.
std::vector<Hole> holes_in(std::span<const Sample> column, Nanos step);
// Sorts them, and makes one of any that overlap.
void join_holes(std::vector<Hole>& holes);
// With their remedy.
std::string told_holes(const Hole& longest, size_t count);

// Those of one direction. A ping is lost if either direction loses it, so the two take turns to lose a hole
// in whole, and the other leaves out the round trip in which it would lose further pings.
std::vector<Hole> holes_of_way(std::span<const Hole> holes, bool is_up);
// `loss`, with every packet lost in each hole but a pause. If it is empty, `untraced` holds between them.
StepSeries with_outages(const StepSeries& loss, double untraced, std::span<const Hole> holes);

}  // namespace skein
