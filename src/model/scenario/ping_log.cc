#include "model/scenario/ping_log.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "base/errors.hh"
#include "model/scenario/ping_numbers.hh"

namespace skein {
namespace {

// How far a ping may be from its turn on a busy machine, or when the link holds up its sending.
constexpr Nanos kMostOffPace = std::chrono::seconds{1};

int64_t numbers_between(const Ping& before, const Ping& after) {
  return after.number.value() - before.number.value();
}

// `count` steps, but no more than a Nanos can be added to.
Nanos steps_of(int64_t count, Nanos step) {
  return Nanos{std::llround(std::min(static_cast<double>(count) * static_cast<double>(step.count()), 1e18))};
}

std::vector<Ping> moved_to_sending(std::vector<Ping> arrivals) {
  for (Ping& ping : arrivals) ping.time -= ping.flight;
  if (!arrivals.front().number) std::ranges::stable_sort(arrivals, {}, &Ping::time);
  return arrivals;
}

double unevenness_s(std::span<const Sample> column) {
  const Nanos usual = median_step(column);
  double sum = 0;
  for (size_t at = 1; at < column.size(); ++at)
    sum += std::abs(to_seconds(step_between(column[at - 1], column[at]) - usual));
  return sum;
}

// What lies between the last reply of one run and the first of a later one.
struct RunSeam {
  const NumberedRun *before = nullptr, *after = nullptr;
  int64_t lost_runs = 0;  // Between those two.
};
using RunSeams = std::map<size_t, RunSeam>;  // By the place of that first reply among all.

RunSeams seams_of(std::span<const NumberedRun> runs) {
  RunSeams seams;
  RunSeam seam;
  size_t replies = 0;
  for (const NumberedRun& run : runs) {
    if (run.replies.empty()) {
      ++seam.lost_runs;
      continue;
    }
    if (seam.before != nullptr) seams[replies] = {seam.before, &run, seam.lost_runs};
    seam = {&run};
    replies += run.replies.size();
  }
  return seams;
}

Nanos slowest_step(Nanos step) { return overdue_after(step) + kMostOffPace; }
Nanos outer_step_of(const NumberedRun& run, Nanos step) {
  return std::clamp(run.outer_step, step, slowest_step(step));
}

// Numbers the probes on through the runs. One that was younger than the longest round trip when its run had
// ended, at `end` or as the next began, may have been in flight.
SentPings join_runs(const InputFile& file, std::span<const NumberedRun> runs, const PingClock& clock,
                    Nanos end, bool states_losses) {
  SentPings sent;
  Nanos longest{0};
  for (const NumberedRun& run : runs) {
    for (const Ping& reply : run.replies) longest = std::max(longest, reply.flight);
  }
  int64_t earlier = 0;
  for (size_t at = 0; at < runs.size(); ++at) {
    const NumberedRun& run = runs[at];
    for (const Ping& reply : run.replies)
      sent.answered.emplace_back(reply).number = earlier + reply.number.value();
    earlier += run.probes;
    const bool is_last = at + 1 == runs.size();
    const Nanos step = clock.pace_of(run.replies);
    if (states_losses || step == Nanos{0} || (!is_last && runs[at + 1].replies.empty())) continue;
    const Ping& last = run.replies.back();
    const int64_t unanswered = run.probes - last.number.value();
    const Ping* const next = is_last ? nullptr : &runs[at + 1].replies.front();
    const Nanos watched =
        is_last ? std::max(end - clock.sending_of(last), steps_of(unanswered, step))
                : clock.sending_of(*next) - steps_of(next->number.value() - 1, step) - clock.sending_of(last);
    earlier -= unanswered - std::clamp<int64_t>((watched - longest) / step, 0, unanswered);
  }
  sent.lost_first = sent.answered.front().number.value() - 1;
  sent.lost_last = earlier - sent.answered.back().number.value();
  if (sent.answered.size() == 1 && earlier > 1)
    refuse_ping(file, sent.answered[0].line, "this is the only reply, so the lost pings have no times");
  return sent;
}

// Each ping left one step from its neighbours, as nearly as its stamp allows. Going backwards finds where in
// its tick the first of a stretch lies.
void spread_within_ticks(std::span<Ping> pings, Nanos tick, Nanos step) {
  const std::vector<Sample> stamps = samples_of(pings);
  const auto follow = [&](size_t at, size_t neighbour) {
    const Nanos due =
        pings[neighbour].time +
        (at > neighbour ? 1 : -1) * steps_of(std::abs(numbers_between(pings[at], pings[neighbour])), step);
    if (std::chrono::abs(due - stamps[at].time) <= 2 * tick)
      pings[at].time = std::clamp(due, stamps[at].time, stamps[at].time + tick);
  };
  for (size_t at = pings.size() - 1; at > 0; --at) follow(at - 1, at);
  for (size_t at = 1; at < pings.size(); ++at) follow(at, at - 1);
  const Nanos shift = pings.front().time - stamps.front().time;
  for (Ping& ping : pings) ping.time -= shift;
}

// A round trip is rounded, and a reply may be stamped late. So pings whose times are out of order go evenly
// between their neighbours.
void put_pings_in_order(const InputFile& file, std::span<Ping> pings, Nanos tick, Nanos step) {
  for (size_t after = pings.size() - 1; after > 0;) {
    const auto room_from = [&](size_t at) { return pings[after].time - pings[at].time; };
    size_t before = after - 1;
    const auto has_room = [&] {
      return room_from(before).count() >= numbers_between(pings[before], pings[after]);
    };
    for (;; --before) {
      const int64_t numbers = numbers_between(pings[before], pings[after]);
      if (room_from(before) + kMostOffPace + tick < steps_of(std::max<int64_t>(numbers - 2, 0), step) / 4) {
        refuse_ping(
            file, std::max(pings[before].line, pings[after].line),
            "the sequence numbers do not go on as the times do; keep to one ping at a time, in order, "
            "under a clock that is not set back");
      }
      if (before == 0 || has_room()) break;
    }
    if (!has_room())
      pings[0].time = pings[after].time - steps_of(numbers_between(pings[0], pings[after]), step);
    const Nanos each = step_between(pings[before], pings[after]);
    for (size_t at = before + 1; at < after; ++at)
      pings[at].time = pings[before].time + numbers_between(pings[before], pings[at]) * each;
    after = before;
  }
}

Ping typical_ping(std::span<const Ping> pings) {
  Ping typical;
  for (const auto way : {&Ping::up_ns, &Ping::down_ns}) {
    std::vector<double> delays;
    for (const Ping& ping : pings) {
      if (ping.*way) delays.push_back(*(ping.*way));
    }
    if (!delays.empty()) typical.*way = median_of(std::move(delays));
  }
  typical.flight = Nanos{std::llround(typical.up_ns.value_or(0) + typical.down_ns.value_or(0))};
  return typical;
}

// The time between two replies that the earlier and the probes lost after it stand for, and that of the
// probes which the later's run lost before it.
struct ProbedEnds {
  Nanos tail{0}, head{0};
  int64_t lost_head = 0;
};

// The usual time from a run's end to the next one's start.
Nanos usual_break(std::span<const Ping> pings, const RunSeams& seams, Nanos step) {
  std::vector<Nanos> breaks;
  for (const auto& [at, seam] : seams) {
    if (seam.lost_runs == 0)
      breaks.push_back(pings[at].time - pings[at - 1].time -
                       steps_of(numbers_between(pings[at - 1], pings[at]), step));
  }
  return breaks.empty() ? Nanos{0} : std::max(median_of(std::move(breaks)), Nanos{0});
}

// A run with no reply has no stamp. It stands for a round of the loop, in which ping waits 10 s more.
ProbedEnds ends_at(const RunSeam& seam, int64_t numbers, Nanos step, Nanos between_runs) {
  constexpr Nanos kWaitForFirstReply = std::chrono::seconds{10};
  const int64_t lost_head = seam.after->replies.front().number.value() - 1;
  return {step + steps_of(numbers - lost_head - 1, outer_step_of(*seam.before, step)) +
              steps_of(seam.lost_runs, between_runs + kWaitForFirstReply),
          steps_of(lost_head, outer_step_of(*seam.after, step)), lost_head};
}

// Time that no probe stands for is a pause, in which the link is as it is in the log as a whole.
void fill_pauses(SentPings& sent, const RunSeams& seams, Nanos step) {
  const std::vector<Ping> pings = std::exchange(sent.answered, {});
  const int64_t probes = pings.back().number.value() + sent.lost_last;
  const double loss = 1 - std::sqrt(static_cast<double>(pings.size()) / static_cast<double>(probes));
  const Nanos between_runs = usual_break(pings, seams, step);
  const Ping typical = typical_ping(pings);
  int64_t added = 0;
  const auto add = [&](Ping ping, int64_t number) {
    ping.number = number + added;
    sent.answered.push_back(ping);
  };
  const auto stand_in = [&](Nanos time, size_t line, int64_t number) {
    add({{time, line}, typical.up_ns, typical.down_ns, typical.flight}, number);
    ++added;
  };
  add(pings.front(), pings.front().number.value());
  for (size_t at = 1; at < pings.size(); ++at) {
    const Ping &before = pings[at - 1], &after = pings[at];
    const int64_t numbers = numbers_between(before, after);
    const auto seam = seams.find(at);
    const ProbedEnds ends = seam == seams.end() ? ProbedEnds{steps_of(numbers, step)}
                                                : ends_at(seam->second, numbers, step, between_runs);
    const Nanos start = before.time + ends.tail, end = after.time - ends.head;
    // A run with no reply is lost for as long as it took, so it gets a number for each step of that.
    if (seam != seams.end() && seam->second.lost_runs > 0)
      added += std::max<int64_t>((std::min(start, end) - before.time) / step - numbers + ends.lost_head, 0);
    if (seam == seams.end() ? step_between(before, after) > slowest_step(step)
                            : end - start > step + kMostOffPace) {
      const int64_t number = after.number.value() - ends.lost_head;
      stand_in(start, before.line, number);
      if (ends.lost_head > 0)
        stand_in(std::max(end - ends.head / ends.lost_head, start + Nanos{1}), before.line, number);
      const Sample next{after.time, after.line, after.number.value() + added};
      sent.pauses.push_back({.start = start,
                             .end = sent.answered.back().time + step_between(sent.answered.back(), next),
                             .usual_step = step,
                             .line = before.line,
                             .loss_of_pause = loss});
    }
    add(after, after.number.value());
  }
}

// In steps of the log.
int64_t outer_steps(int64_t lost, const NumberedRun& run, Nanos step) {
  return (steps_of(lost, outer_step_of(run, step)) + step / 2) / step;
}

// Without numbers, only their times tell pings apart.
SentPings unnumbered_as_sent(const InputFile& file, std::vector<Ping> pings, PingTimes times) {
  move_to_sending(file, pings, times);
  for (size_t at = 1; at < pings.size(); ++at)
    pings[at].time = std::max(pings[at].time, pings[at - 1].time + Nanos{1});
  return {std::move(pings)};
}

}  // namespace

SentPings as_sent(InputFile& file, std::vector<PingRun> runs, PingTimes times) {
  bool has_replies = false, has_numbers = false;
  const Ping* unnumbered = nullptr;
  Nanos end = Nanos::min();
  for (const PingRun& run : runs) {
    for (const Ping& row : run.rows) {
      has_replies = has_replies || row.is_answered();
      has_numbers = has_numbers || row.number;
      if (!row.number && unnumbered == nullptr) unnumbered = &row;
      end = std::max(end, row.time);
    }
  }
  if (!has_replies) return {};
  if (!has_numbers) return unnumbered_as_sent(file, std::move(runs.front().rows), times);
  if (unnumbered != nullptr)
    refuse_ping(file, unnumbered->line, "this has no sequence number; give every ping its own, or none");

  PingClock clock = clock_of(runs, times);
  const std::vector<NumberedRun> numbered = number_runs(file, std::move(runs), clock);
  clock.has_arrivals = times == PingTimes::kArrival;
  SentPings sent = join_runs(file, numbered, clock, end, !clock.has_arrivals);
  const Nanos step = clock.pace_of(sent.answered);
  move_to_sending(file, sent.answered, times);
  if (sent.answered.size() == 1) return sent;
  if (step == Nanos{0})
    refuse_ping(file, sent.answered[1].line, "this ping was not sent after the one before; give finer times");
  if (steps_of(sent.lost_first + sent.lost_last, step) > std::chrono::years{1})
    throw InputError(fmt::format("{}: by its numbers, its lost pings would take over a year", file.name));
  if (clock.tick > Nanos{0}) spread_within_ticks(sent.answered, clock.tick, step);
  put_pings_in_order(file, sent.answered, clock.tick, step);
  fill_pauses(sent, seams_of(numbered), step);
  sent.lost_first = outer_steps(sent.lost_first, numbered.front(), step);
  sent.lost_last = outer_steps(sent.lost_last, numbered.back(), step);
  return sent;
}

std::vector<Sample> samples_of(std::span<const Ping> pings) { return {pings.begin(), pings.end()}; }

std::vector<Ping> first_replies(std::span<const Ping> by_number) {
  std::vector<Ping> replies;
  for (const Ping& row : by_number) {
    if (!row.is_answered()) continue;
    if (replies.empty() || !row.number || replies.back().number != row.number) replies.push_back(row);
    if (!replies.back().up_ns) replies.back().up_ns = row.up_ns;
    if (!replies.back().down_ns) replies.back().down_ns = row.down_ns;
  }
  return replies;
}

void move_to_sending(const InputFile& file, std::vector<Ping>& replies, PingTimes times) {
  if (times == PingTimes::kArrival) replies = moved_to_sending(std::move(replies));
  if (times == PingTimes::kUnstated &&
      unevenness_s(samples_of(moved_to_sending(replies))) < unevenness_s(samples_of(replies))) {
    throw InputError(fmt::format(
        R"({}: its times are steadier less its delays, as times of arrival are; set trace_times = "arrival", )"
        R"(as for ping -D, or "sending")",
        file.name));
  }
}

void refuse_ping(const InputFile& file, size_t line, std::string_view problem) {
  throw InputError(fmt::format("{}:{}: {}", file.name, line, problem));
}

}  // namespace skein
