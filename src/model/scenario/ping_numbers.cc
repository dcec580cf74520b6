#include "model/scenario/ping_numbers.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.hh"

namespace skein {
namespace {

// From one number to another, forwards round the circle.
int64_t numbers_ahead(int64_t from, int64_t to) { return (to - from) & (kPingNumbers - 1); }

class RunNumbering {
 public:
  RunNumbering(InputFile& file, std::span<const PingRun> runs, const PingClock& clock)
      : file_(file), clock_(clock) {
    std::vector<Ping> replies;
    for (const PingRun& run : runs) {
      for (const Ping& row : run.rows) {
        may_wrap_ = may_wrap_ && row.number < kPingNumbers;
        if (row.is_answered()) replies.push_back(row);
      }
    }
    pace_ = clock.pace_of(replies);
  }

  void add(PingRun run) {
    std::span<const Ping> rows = run.rows;
    do {
      std::vector<Ping> own = take_run(rows, run.has_heading);
      count(std::move(own), run.has_heading, rows.empty() ? run.totals : std::nullopt);
    } while (!rows.empty());
  }

  std::vector<NumberedRun> finish() {
    if (!duplicates_.empty())
      file_.warn(fmt::format("second replies to a ping are left out (lines {})", first_few(duplicates_)));
    return std::move(numbered_);
  }

 private:
  // Takes the rows of one run from the front, and counts their numbers on past each wrap. A ping that left
  // after a reply had come is a later one than that. If its number is no higher, the numbers have wrapped or
  // ping has started again, and the time between the two tells which.
  std::vector<Ping> take_run(std::span<const Ping>& rows, bool is_one_run) const {
    // Within a run, only a stall of ping makes a reply look later than it is.
    const Nanos doubt = is_one_run ? std::chrono::seconds{1} : clock_.tick;
    std::vector<Ping> run;
    std::optional<size_t> latest;  // The reply with the highest number.
    int64_t highest = rows.empty() ? 0 : rows.front().number.value();
    for (Ping row : rows) {
      const int64_t printed = row.number.value();
      int64_t number = may_wrap_ ? highest + static_cast<int16_t>(printed - highest) : printed;
      if (latest && row.is_answered() && clock_.sending_of(row) > run[*latest].time + doubt) {
        const Ping& before = run[*latest];
        if (may_wrap_ && number <= before.number) number += kPingNumbers;
        if (!is_one_run && printed <= rows[*latest].number &&
            !keeps_pace(number - before.number.value(), clock_.sending_of(row) - clock_.sending_of(before))) {
          while (run.size() > *latest + 1 && rows[run.size() - 1].number <= printed) run.pop_back();
          break;
        }
      }
      row.number = number;
      highest = std::max(highest, number);
      if (row.is_answered() && (!latest || number > run[*latest].number)) latest = run.size();
      run.push_back(row);
    }
    rows = rows.subspan(run.size());
    return run;
  }

  bool keeps_pace(int64_t numbers, Nanos time) const {
    const double due_s = static_cast<double>(numbers) * to_seconds(pace_);
    return due_s > 0 && to_seconds(time) + 1 > due_s / 2 && to_seconds(time) - 1 < due_s * 2;
  }

  // Ping counts from 1, but a log with no heading may begin in the middle of a run.
  void count(std::vector<Ping> rows, bool has_heading, const std::optional<PingRun::Totals>& totals) {
    std::ranges::stable_sort(rows, {}, &Ping::number);
    NumberedRun run{first_replies(rows)};
    for (auto reply = run.replies.begin(); const Ping& row : rows) {
      if (!row.is_answered()) continue;
      if (row.number > reply->number) ++reply;
      if (row.line != reply->line) duplicates_.push_back(fmt::to_string(row.line));
    }
    const int64_t lowest = rows.empty() ? 1 : rows.front().number.value();
    const int64_t first = has_heading || !numbered_.empty() ? std::min<int64_t>(lowest, 1) : lowest;
    int64_t last = rows.empty() ? 0 : rows.back().number.value();
    if (totals) {
      const int64_t more =
          has_heading || rows.empty() ? totals->sent - last : numbers_ahead(last, totals->sent);
      if (more < 0 ||
          (has_heading && totals->answered > std::ssize(run.replies) && (more > 0 || lowest > 1))) {
        refuse_ping(
            file_, totals->line,
            "these totals are not those of the lines above; if you took lines out, take out the totals "
            "and the line PING too");
      }
      last += more;
    }
    for (Ping& reply : run.replies) reply.number = reply.number.value() - first + 1;
    run.probes = last - first + 1;
    if (has_heading && totals && !run.replies.empty()) {
      const Ping &from = run.replies.front(), &to = run.replies.back();
      if (const int64_t outer = run.probes - 1 - (to.number.value() - from.number.value()); outer > 0)
        run.outer_step = (totals->length - (clock_.sending_of(to) - clock_.sending_of(from))) / outer;
    }
    numbered_.push_back(std::move(run));
  }

  InputFile& file_;
  const PingClock& clock_;
  bool may_wrap_ = true;
  Nanos pace_{0};
  std::vector<NumberedRun> numbered_;
  std::vector<std::string> duplicates_;  // Their lines.
};

}  // namespace

// Coarse stamps show the pace only over several ticks, from the first reply of each.
Nanos PingClock::pace_of(std::span<const Ping> replies) const {
  std::vector<const Ping*> marks;
  for (const Ping& reply : replies) {
    if (tick == Nanos{0} || marks.empty() || reply.time > marks.back()->time) marks.push_back(&reply);
  }
  const size_t apart = tick == Nanos{0} ? 1 : std::clamp<size_t>(marks.size() / 3, 1, 16);
  std::vector<Nanos> steps;
  for (size_t at = apart; at < marks.size(); ++at) {
    const Ping &before = *marks[at - apart], &after = *marks[at];
    if (const int64_t numbers = after.number.value() - before.number.value(); numbers > 0)
      steps.push_back((sending_of(after) - sending_of(before)) / numbers);
  }
  return steps.empty() ? Nanos{0} : std::max(median_of(std::move(steps)), Nanos{0});
}

PingClock clock_of(std::span<const PingRun> runs, PingTimes times) {
  using namespace std::chrono_literals;
  Nanos tick = 1min;
  bool is_shared = false;
  const Ping* before = nullptr;
  for (const PingRun& run : runs) {
    for (const Ping& row : run.rows) {
      if (!row.is_answered()) continue;
      if (before != nullptr) {
        is_shared = is_shared || row.time == before->time;
        while ((row.time - before->time) % tick != 0ns) tick = tick == 1min ? 1s : tick / 10;
      }
      before = &row;
    }
  }
  return {times != PingTimes::kSending, is_shared && tick >= 1ms ? tick : 0ns};
}

std::vector<NumberedRun> number_runs(InputFile& file, std::vector<PingRun> runs, const PingClock& clock) {
  RunNumbering numbering{file, runs, clock};
  for (PingRun& run : runs) numbering.add(std::move(run));
  return numbering.finish();
}

}  // namespace skein
