#include "model/scenario/migration_holes.hh"

#include <algorithm>
#include <map>

namespace skein {
namespace {

// A short table without dates may have been typed, with a row for each change.
constexpr size_t kMostTypedRows = 20;

Nanos step_at_percentile(std::span<const Nanos> sorted, size_t percent) {
  return sorted[(sorted.size() - 1) * percent / 100];
}

bool are_steady(std::span<const Nanos> sorted) {
  const Nanos median = step_at_percentile(sorted, 50);
  const auto near_median = std::ranges::count_if(
      sorted, [&](Nanos step) { return std::chrono::abs(step - median) <= median / 2; });
  return sorted.size() > 2 && 3 * near_median >= 2 * std::ssize(sorted);
}

// Too long for a row that was late, or a packet or two that were lost. Never in a log of uneven steps.
bool is_long(const Hole& hole) {
  return hole.is_in_steady_log &&
         hole.end - hole.start >= std::max<Nanos>(std::chrono::seconds{1}, 3 * hole.usual_step);
}

}  // namespace

std::vector<Nanos> HoleFinder::sorted_steps() const {
  std::vector<Nanos> steps;
  std::optional<Nanos> last;
  for (const Entry& row : rows_) {
    if (!row.sets_pace) continue;
    if (last) steps.push_back(row.time - *last);
    last = row.time;
  }
  std::ranges::sort(steps);
  return steps;
}

std::optional<Nanos> HoleFinder::hidden_pace() const {
  const std::vector<Nanos> steps = sorted_steps();
  if (steps.size() < kMostTypedRows) return std::nullopt;
  const Nanos short_step = step_at_percentile(steps, 5);
  const Nanos pace =
      step_at_percentile({steps.begin(), std::ranges::upper_bound(steps, short_step + short_step / 2)}, 50);
  if (pace <= Nanos{0} || (are_steady(steps) && step_at_percentile(steps, 50) - pace < pace / 2))
    return std::nullopt;
  std::map<int64_t, size_t> of_multiple;
  size_t in_pace = 0, most = 0;
  for (const Nanos step : steps) {
    const Nanos over = step % pace;
    if (std::min(over, pace - over) > pace / 4) continue;
    ++in_pace;
    most = std::max(most, ++of_multiple[step / pace + (over > pace / 2 ? 1 : 0)]);
  }
  return 10 * in_pace >= 9 * steps.size() && 2 * of_multiple[1] >= most ? std::optional{pace} : std::nullopt;
}

std::optional<Nanos> HoleFinder::merged_pace() const {
  HoleFinder fastest;
  for (unsigned bit = 1; bit <= UINT8_MAX; bit *= 2) {
    HoleFinder own;
    for (const Entry& row : rows_)
      if ((row.filled & bit) != 0) own.add(row);
    if (own.rows_.size() > fastest.rows_.size()) fastest = std::move(own);
  }
  const auto with_values = std::ranges::count_if(rows_, [](const Entry& row) { return row.filled != 0; });
  if (5 * std::ssize(fastest.rows_) > 4 * with_values) return std::nullopt;
  if (const std::optional<Nanos> pace = fastest.hidden_pace()) return pace;
  const std::vector<Nanos> steps = fastest.sorted_steps();
  if (steps.empty() || !are_steady(steps)) return std::nullopt;
  return step_at_percentile(steps, 50);
}

void HoleFinder::heed_working_ways() {
  for (Entry& row : rows_) {
    if (row.kind == Row::kDown && row.has_working_way) row.kind = Row::kWorking;
  }
}

std::vector<Hole> HoleFinder::holes(bool is_dated, std::optional<Nanos> pace) const {
  const std::vector<Nanos> steps = sorted_steps();
  if (steps.size() < 2) return {};
  const bool is_steady = pace || are_steady(steps);
  if (!is_steady && !is_dated) return {};
  const Nanos usual = pace.value_or(step_at_percentile(steps, is_steady ? 50 : 90));
  const bool is_log = is_steady && (is_dated || rows_.size() > kMostTypedRows);
  // In a steady log one row is missing, though its neighbours may be a little off their times.
  const double least_s = to_seconds(usual) * (is_steady ? 1.75 : 10);

  std::vector<Hole> found;
  const Entry* last = nullptr;
  for (const Entry& row : rows_) {
    if (row.kind == Row::kEmpty) continue;
    if (last == nullptr && &row != &rows_.front())
      found.push_back({rows_.front().time, row.time, usual, rows_.front().line, false, is_log});
    if (last != nullptr && last->kind == Row::kWorking && to_seconds(row.time - last->time) > least_s &&
        !(last + 1 == &row && last->ping_number && row.ping_number == *last->ping_number + 1))
      found.push_back({last->time + usual, row.time, usual, last->line, false, is_log});
    last = &row;
  }
  if (last != nullptr && last != &rows_.back() && last->kind == Row::kWorking)
    found.push_back({last->time + usual, rows_.back().time + usual, usual, last->line, true, is_log});
  return found;
}

// A ping that was due while the link was down tells nothing. Any other makes a hole from when the link came
// up until the next is due.
void HoleFinder::add_missed_pings(const Hole& gap, std::vector<Hole>& found) const {
  const Nanos step = gap.usual_step;
  const auto is_down = [](const Entry& row) { return row.kind == Row::kDown; };
  const auto is_up = [](const Entry& row) { return row.kind == Row::kWorking; };
  const auto last = std::ranges::lower_bound(rows_, gap.end, {}, &Entry::time);
  auto row = std::prev(std::ranges::upper_bound(rows_, gap.start, {}, &Entry::time));
  while (row != rows_.begin() && row->kind == Row::kEmpty) --row;
  while (row < last && (row = std::find_if(row, last, is_up)) != last) {
    Hole hole = gap;
    hole.start = std::max(row->time, gap.start);
    row = std::find_if(row, last, is_down);
    const Nanos up_until = row == last ? gap.end : row->time;
    // The ping that ends the gap may be a little late.
    const Nanos last_due =
        gap.start + (std::min(up_until, gap.end - step / 2) - Nanos{1} - gap.start) / step * step;
    if (last_due < hole.start) continue;
    if (row != last) hole.end = std::min(gap.end, std::max(up_until, last_due + step));
    hole.is_last &= row == last;
    if (!found.empty() && found.back().end >= hole.start) {
      hole.start = found.back().start;
      found.pop_back();
    }
    found.push_back(hole);
  }
}

std::vector<Hole> HoleFinder::holes_of_pings(bool is_dated, bool as_due) const {
  HoleFinder pings;
  bool some_lack = false;
  for (Entry row : rows_) {
    some_lack |= row.lacks_ping && row.kind == Row::kWorking;
    row.sets_pace = !row.lacks_ping && row.kind != Row::kEmpty;
    if (as_due && row.kind == Row::kDown) row.kind = Row::kWorking;
    // Other rows only tell when the link goes down or comes back, and when the log starts and ends.
    const bool is_turn = row.lacks_ping && (pings.rows_.empty() || row.kind != pings.rows_.back().kind);
    if (row.sets_pace || is_turn || row.line == rows_.back().line) pings.add(row);
  }
  if (!some_lack) return {};
  std::vector<Hole> found = pings.holes(is_dated, pings.hidden_pace());
  // No answer came before such a one.
  if (const Entry& first = pings.rows_.front();
      !found.empty() && first.lacks_ping && found.front().line == first.line)
    found.front().start = first.time;
  if (!as_due) return found;
  std::vector<Hole> missed;
  for (const Hole& gap : found) add_missed_pings(gap, missed);
  return missed;
}

std::vector<Hole> earlier_holes_of_pings(InputFile& file, const HoleFinder& finder, bool is_dated) {
  std::vector<Hole> as_due = finder.holes_of_pings(is_dated, true),
                    plain = finder.holes_of_pings(is_dated, false);
  const bool may_differ = file.follows(Rule::kHolesOfPings) && as_due != plain;
  return may_differ && file.applies(Rule::kPingsAsDue) ? std::move(as_due) : std::move(plain);
}

std::vector<Hole> earlier_holes_of_rows(InputFile& file, HoleFinder& finder, bool is_dated, bool is_regular) {
  std::optional<Nanos> pace = is_regular ? finder.hidden_pace() : std::nullopt;
  if (pace && !file.applies(Rule::kPaceOfLossyLogs)) pace.reset();
  std::vector<Hole> found = finder.holes(is_dated, pace);
  if (const std::optional<Nanos> own = found.empty() ? std::nullopt : finder.merged_pace()) {
    if (std::vector<Hole> fewer = finder.holes(is_dated, own);
        fewer.size() < found.size() && file.applies(Rule::kPaceOfMergedLogs)) {
      found = std::move(fewer);
      pace = own;
    }
  }
  finder.heed_working_ways();
  std::vector<Hole> all = finder.holes(is_dated, pace);
  return all.size() > found.size() && file.applies(Rule::kHolesOfOneWay) ? std::move(all) : std::move(found);
}

void check_earlier_holes(Reading& reading, const BothWays& trace, Nanos from, Nanos to) {
  const Hole* longest = nullptr;
  size_t count = 0;
  Nanos missing{0};
  for (const Hole& hole : *trace.holes) {
    if (hole.end <= from || hole.start >= to) continue;
    ++count;
    missing += std::min(hole.end, to) - std::max(hole.start, from);
    if (longest == nullptr || hole.end - hole.start > longest->end - longest->start) longest = &hole;
  }
  if (longest == nullptr) return;
  InputFile file{trace.file_name, {}, reading.scenario.waivers};
  const std::string problem = told_holes(*longest, count);
  if (is_long(*longest)) {
    file.reject(trace.dates ? Flaw::kLongHole : Flaw::kLongHoleWithoutDates, problem);
  } else if (longest->is_in_steady_log && missing >= std::max(3 * longest->usual_step, (to - from) / 1000)) {
    file.reject(Flaw::kShortHole, problem);
  } else {
    file.warn(problem);
  }
  reading.warn(file.warnings.front());
}

}  // namespace skein
