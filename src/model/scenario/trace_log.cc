#include "model/scenario/trace_log.hh"

#include <fmt/format.h>

#include <set>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/file_start.hh"
#include "model/scenario/migration_holes.hh"
#include "model/scenario/migration_pings.hh"

namespace skein {
namespace {

constexpr size_t kMostRowsOfSchedule = 10;

// Outages would be made up or missed by a wrong step, so one that the column does not show must be stated.
Nanos step_of(const InputFile& file, std::span<const Sample> column, const LogKeys& keys) {
  const Nanos median = median_step(column);
  if (column.front().number) return median;
  if (keys.step) return *keys.step;
  if (keys.holes == LogKeys::Holes::kOutage && column.size() > 1 && !keeps_step(column, median)) {
    throw InputError(fmt::format(
        "{}: its values keep no one step, so its holes cannot be told; set trace_step, or give its pings a "
        "column icmp_seq",
        file.name));
  }
  return median;
}

StepSeries delays_of(std::span<const Ping> pings, std::optional<double> Ping::*way) {
  StepSeries series;
  for (size_t at = 0; at < pings.size(); ++at) {
    const std::optional<double> delay = pings[at].*way;
    if (!delay || (at + 1 < pings.size() && pings[at + 1].time <= Nanos{0})) continue;
    if (series.empty() && pings[at].time > Nanos{0}) series.stand_in(0, pings[at].time);
    series.add(std::max(pings[at].time, Nanos{0}), *delay);
  }
  return series;
}

// Dates count from the first row, but a log that has only pings begins as the first is sent.
void count_from_first_ping(SentPings& sent, const LogRows& rows, BothWays& trace) {
  const Nanos first = sent.answered.front().time - sent.lost_first * median_step(samples_of(sent.answered));
  if (first >= Nanos{0} || !trace.dates || !rows.others.empty()) return;
  for (Ping& ping : sent.answered) ping.time -= first;
  for (Hole& pause : sent.pauses) {
    pause.start -= first;
    pause.end -= first;
  }
  trace.dates->first += first;
}

// Pings that were due before the first answer or after the last are holes too. The table goes on for
// `quiet` after that. Returns when the last was due.
Nanos add_outer_holes(const SentPings& sent, const Sample& start, Nanos quiet, Nanos step,
                      std::vector<Hole>& holes) {
  const Ping &first = sent.answered.front(), &last = sent.answered.back();
  if (first.time > start.time && (first.number ? sent.lost_first > 0 : first.time - start.time >= step))
    holes.push_back({start.time, first.time, step, start.line});
  const int64_t lost = last.number ? sent.lost_last : quiet / step;
  if (lost > 0) holes.push_back({last.time + step, last.time + (lost + 1) * step, step, last.line, true});
  return last.time + lost * step;
}

void refuse_holes(const BothWays& trace, Nanos from, Nanos to) {
  const Hole* longest = nullptr;
  size_t count = 0;
  for (const Hole& hole : *trace.holes) {
    if (hole.end <= from || hole.start >= to) continue;
    ++count;
    if (longest == nullptr || hole.end - hole.start > longest->end - longest->start) longest = &hole;
  }
  if (longest != nullptr)
    throw InputError(fmt::format("{}: {}", trace.file_name, told_holes(*longest, count)));
}

void warn_of_pauses(Reading& reading, const BothWays& trace, Nanos from, Nanos to) {
  std::vector<std::string> lines;
  Nanos total{0};
  for (const Hole& hole : *trace.holes) {
    if (!hole.loss_of_pause || hole.end <= from || hole.start >= to) continue;
    lines.push_back(fmt::to_string(hole.line));
    total += hole.end - hole.start;
  }
  if (lines.empty()) return;
  reading.warn(fmt::format(
      "{}: no ping was sent for {:g} s (after lines {}), so the link has the log's median delay there",
      trace.file_name, to_seconds(total), first_few(lines)));
}

}  // namespace

LogKeys read_log_keys(const Reading& reading, Section& section) {
  LogKeys keys;
  if (section.has("trace_holes"))
    keys.holes = section.choice("trace_holes", {"hold", "outage"}) == 0 ? LogKeys::Holes::kHold
                                                                        : LogKeys::Holes::kOutage;
  if (section.has("trace_times"))
    keys.times = section.choice("trace_times", {"sending", "arrival"}) == 0 ? PingTimes::kSending
                                                                            : PingTimes::kArrival;
  if (section.has("trace_step")) keys.step = section.time("trace_step", {Dimension::kTime, "1 us", "24 h"});
  if (!reading.scenario.waivers.follows(Rule::kLogsAsStated) &&
      (keys.step || keys.times == PingTimes::kArrival))
    section.refuse(keys.step ? "trace_step" : "trace_times",
                   fmt::format("this needs format = {}", kScenarioFormat));
  return keys;
}

bool LogRows::is_log(const BothWays& trace) const {
  const std::vector<Ping>& rows = pings.front().rows;
  return count > kMostRowsOfSchedule || trace.dates || (!rows.empty() && rows.front().number);
}

void read_as_log(InputFile& file, LogRows rows, const LogKeys& keys, BothWays& trace) {
  trace.is_log = rows.is_log(trace);
  const bool is_plain = !trace.is_log && keys.times == PingTimes::kUnstated;
  std::vector<Ping>& pings = rows.pings.back().rows;
  Nanos quiet = pings.empty() ? Nanos{0} : rows.last.time - pings.back().time;
  const PingTimes times = is_plain ? PingTimes::kSending : keys.times;
  SentPings sent = file.follows(Rule::kProbes) ? as_sent(file, std::move(rows.pings), times)
                                               : earlier_as_sent(file, std::move(pings), times);
  const bool has_pings = !sent.answered.empty();
  if (!has_pings && keys.times != PingTimes::kUnstated)
    throw InputError(
        fmt::format("{} has no delays, so nothing in it arrives; remove trace_times", file.name));
  if (has_pings && sent.answered.front().number && keys.step)
    throw InputError(fmt::format("{}: its sequence numbers tell its holes; remove trace_step", file.name));
  std::vector<Hole> holes;
  std::set<Nanos> ends;
  Nanos latest = has_pings ? Nanos{0} : rows.last.time;  // A ping's row may be stamped after its time.
  const auto note_end = [&](Nanos last, Nanos step) {
    latest = std::max(latest, last);
    if (step == Nanos{0}) return;
    ends.insert(last + step);
    if (!trace.end || last + overdue_after(step) < trace.end->overdue)
      trace.end = {last + step, last + overdue_after(step)};
  };
  if (has_pings) {
    count_from_first_ping(sent, rows, trace);
    trace.up.delay_ns = delays_of(sent.answered, &Ping::up_ns);
    trace.down.delay_ns = delays_of(sent.answered, &Ping::down_ns);
    const std::vector<Sample> column = samples_of(sent.answered);
    const Nanos step = step_of(file, column, keys);
    if (step > Nanos{0}) holes = holes_in(column, step);
    // With no other column, the last row is a ping's, whether it came a little early or late.
    if (rows.others.empty()) quiet += step / 2;
    note_end(step > Nanos{0} ? add_outer_holes(sent, rows.first, quiet, step, holes) : column.back().time,
             step);
  }
  for (const std::vector<Sample>& column : rows.others) {
    // Only the pings tell whether the link was down, if there are any.
    const Nanos step = has_pings ? median_step(column) : step_of(file, column, keys);
    note_end(column.back().time, step);
    if (step == Nanos{0} || (has_pings && keys.holes == LogKeys::Holes::kOutage)) continue;
    std::ranges::copy(holes_in(column, step), std::back_inserter(holes));
  }
  // A round lasts until the first value that is due after the log's last.
  const auto next_due = ends.upper_bound(latest);
  if (trace.end) trace.period = next_due == ends.end() ? latest + Nanos{1} : *next_due;
  join_holes(holes);
  if (has_pings && rows.has_round_trips && keys.holes == LogKeys::Holes::kOutage &&
      file.follows(Rule::kProbes)) {
    for (Hole& hole : holes) {
      const auto after = std::ranges::lower_bound(sent.answered, hole.start, {}, &Ping::time);
      if (!hole.is_last && after != sent.answered.begin()) hole.round_trip = std::prev(after)->flight;
    }
  }
  std::ranges::copy(sent.pauses, std::back_inserter(holes));
  std::ranges::stable_sort(holes, {}, &Hole::start);
  trace.holes = std::make_shared<const std::vector<Hole>>(std::move(holes));
}

// Only the user knows whether the link or the logger was down. A range of offsets is judged whole, so that no
// seed of a sweep is refused alone.
void cover_run(Reading& reading, Section& section, const DrawnTime& offset, BothWays& trace) {
  Nanos from = section.is_list("trace_offset") ? Nanos{0} : offset.time;
  const Nanos to = offset.most + reading.scenario.duration;
  const FileEnd end = read_file_end(section, "trace_end");
  if (end == FileEnd::kRepeat) {
    for (LinkTrace* const way : {&trace.up, &trace.down}) {
      for (StepSeries* const series : {&way->rate_bps, &way->delay_ns, &way->loss})
        if (series->varies() && trace.end) series->repeat_after(trace.period);
    }
    if (to > trace.period) from = Nanos{0};
    if (trace.is_log && trace.end && trace.end->overdue < std::min(to, trace.period) &&
        !section.has("trace_holes")) {
      throw InputError(fmt::format(
          R"({}: a column ends at {:g} s, and others at {:g} s; set trace_holes = "hold" to keep its last value until then)",
          trace.file_name, to_seconds(trace.end->time), to_seconds(trace.period)));
    }
  }
  if (trace.holes && !section.has("trace_holes")) {
    if (!reading.scenario.waivers.follows(Rule::kLogsAsStated)) {
      check_earlier_holes(reading, trace, from, to);
    } else if (trace.is_log) {
      refuse_holes(trace, from, to);
    }
  }
  if (trace.holes) warn_of_pauses(reading, trace, from, to);
  if (end == FileEnd::kUnstated && trace.end && to > trace.end->overdue)
    reject_early_end(reading, trace.file_name, "trace_end", trace.end->time, to);
}

}  // namespace skein
