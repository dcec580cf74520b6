#include "model/bucket/rate_schedule.hh"

#include <algorithm>
#include <atomic>
#include <deque>
#include <unordered_map>
#include <utility>

namespace skein {
namespace {

// A bucket's latest stages that are over, each with a time in it from which the list has no gap.
struct PastStages {
  double mark = 0;
  Limiter present;
  std::deque<std::pair<TickTime, RateSchedule::Stage>> stages;
};

// What this thread has kept for the bucket that has `entry`. It leaves a mark there, which goes if another
// bucket or sky takes the entry. No answer depends on what was kept.
PastStages& kept_stages(Capacity& entry, const Limiter& present) {
  static std::atomic<uint64_t> marks{0};
  thread_local std::unordered_map<const Capacity*, PastStages> all;
  PastStages& kept = all[&entry];
  if (entry.from != Limiter::kIdle || entry.bytes != kept.mark || kept.present != present) {
    kept = {static_cast<double>(++marks), present, {}};
    entry = {Limiter::kIdle, Limiter::kIdle, kept.mark};
  }
  return kept;
}

}  // namespace

// Before the run it earned as it does at the start. While it had no burst, it earned at the present rate.
std::optional<RateSchedule::Stage> RateSchedule::earlier_stage_at(TickTime time) {
  if (!is_past(time) || at(now_).burst == Ticks{0}) return std::nullopt;
  Stage stage = past_stage_at(std::max(time, TickTime{}));
  if (stage.until > now_) return std::nullopt;
  if (stage.burst == Ticks{0}) stage = {{.ticks_per_byte = at(now_).ticks_per_byte, .until = stage.until}};
  if (time < TickTime{}) stage = {{.ticks_per_byte = stage.ticks_per_byte, .until = TickTime{}}};
  return stage;
}

RateSchedule::Stage RateSchedule::stage_at(TickTime time) {
  if (!is_past(time)) return coming_stage_at(time);
  const std::optional<Stage> earlier = earlier_stage_at(time);
  return earlier ? *earlier : coming_stage_at(now_);
}

TickTime RateSchedule::start_for(TickTime busy_until, TickTime arrival) {
  if (busy_until >= arrival) return busy_until;
  const Stage stage = coming_stage_at(is_past(arrival) ? now_ : arrival);
  if (stage.is_paused || stage.burst == Ticks{0}) return arrival;
  const TickTime at_one_rate = std::max(busy_until, arrival - stage.burst);
  if (!earlier_stage_at(at_one_rate)) return at_one_rate;
  return earned_since(std::max(busy_until, arrival - kLongestQueueWait), arrival,
                      stage.bytes_in(stage.burst));
}

// The time since which the bucket has earned so many bytes, or else `earliest`. A stage tells only its end,
// so they are listed forwards, over ever longer spans, and summed backwards.
TickTime RateSchedule::earned_since(TickTime earliest, TickTime until, double bytes) {
  auto& stages = kept_stages(last_capacity(), at(now_)).stages;
  const auto list_from = [&](TickTime from) {
    for (; from < until; from = stages.back().second.until) {
      const std::optional<Stage> stage = earlier_stage_at(from);
      if (!stage) break;
      stages.emplace_back(from, *stage);
    }
    return from;
  };
  while (!stages.empty() && stages.front().second.until <= earliest) stages.pop_front();
  while (!stages.empty() && (stages.back().first >= until || stages.back().second.until > now_))
    stages.pop_back();
  Ticks span = std::chrono::milliseconds{1};
  const auto first = [&] { return std::max(earliest, until - span); };
  for (TickTime latest = list_from(stages.empty() ? first() : stages.back().second.until);;) {
    double wanted = bytes;
    TickTime end = until;
    // Whether all has been earned in this stage, from `end` back to `from` at most.
    const auto take = [&](TickTime from, const Stage& stage) {
      from = std::max(from, earliest);
      const double earned = stage.is_paused ? 0 : stage.bytes_in(end - from);
      const bool is_enough = earned >= wanted;
      end = is_enough ? end - stage.time_for(wanted) : from;
      wanted -= earned;
      return is_enough || from == earliest;
    };
    if (latest < until && take(latest, stage_at(latest))) return end;
    if (std::any_of(stages.rbegin(), stages.rend(), [&](auto& one) { return take(one.first, one.second); }))
      return end;
    span = 2 * (until - end);
    stages.clear();
    latest = list_from(first());
  }
}

bool RateSchedule::overflows(TickTime busy_until, TickTime arrival, double more_bytes) {
  const Stage limiter = stage_at(arrival);
  // At a low rate the limiter's time no longer tells the queue's size, which counts if the rate then rises.
  const QueueLimit size = limiter.queue > kLongestQueueWait / 2 ? queue_at(arrival) : QueueLimit{};
  if (size.unit == QueueLimit::Unit::kPackets) return false;
  if (busy_until > limiter.until) {
    more_bytes += bytes_between(limiter.until, busy_until, last_capacity());
    busy_until = limiter.until;
  }
  if (limiter.is_paused) busy_until = std::min(busy_until, arrival);
  if (size.unit == QueueLimit::Unit::kBytes)
    return limiter.bytes_in(busy_until - arrival) + more_bytes > static_cast<double>(size.amount);
  if (more_bytes == 0) return limiter.is_full(busy_until, arrival);
  // After a steep fall in rate, the time for these bytes need not fit in Ticks.
  if (more_bytes > limiter.bytes_in(2 * kLongestQueueWait)) return true;
  return limiter.is_full(busy_until + limiter.time_for(more_bytes), arrival);
}

std::optional<TickTime> RateSchedule::charge(TickTime& busy_until, TickTime arrival, double bytes,
                                             double others_bytes) {
  TickTime from = began_ = start_for(busy_until, arrival);
  Stage stage = stage_at(from);
  if (others_bytes > 0) from = std::max(busy_until, from - stage.time_for(others_bytes));
  double left = bytes;
  unsent_ = 0;
  const TickTime must_leave_by = sends_what_it_begins_ ? Limiter::kForever : deadline_;
  while (stage.is_paused || from + stage.time_for(left) > stage.until) {
    if (stage.is_paused && stage.until > deadline_) {
      if (!sends_what_it_begins_ || from <= std::max(began_, arrival)) return std::nullopt;
      unsent_ = left;
      return busy_until = from;
    }
    if (!stage.is_paused) left -= stage.bytes_in(stage.until - from);
    from = stage.until;
    if (from > must_leave_by) return std::nullopt;
    stage = stage_at(from);
  }
  if (from + stage.time_for(left) > must_leave_by) return std::nullopt;
  busy_until = from + stage.time_for(left);
  return std::max(arrival, busy_until);
}

std::optional<TickTime> RateSchedule::charge_again(TickTime& busy_until, TickTime joined, double bytes,
                                                   bool has_begun) {
  if (!(has_begun && sends_what_it_begins_) && times_out(busy_until, joined)) return std::nullopt;
  return charge(busy_until, joined, bytes);
}

void RateSchedule::skip_stages(TickTime& from, double& bytes, TickTime time) {
  for (Stage stage = stage_at(from); stage.until <= time; stage = stage_at(from)) {
    if (!stage.is_paused) bytes -= stage.bytes_in(stage.until - from);
    from = stage.until;
  }
}

double RateSchedule::capacity(TickTime from, TickTime to) {
  Capacity sum{from, from, 0};
  return to > from ? bytes_between(from, to, sum) : 0;
}

TickTime RateSchedule::sent_by(TickTime from, double bytes, TickTime latest) {
  while (from < latest && bytes > 0) {
    const Stage stage = stage_at(from);
    const TickTime end = std::min(stage.until, latest);
    const double room = stage.is_paused ? 0 : stage.bytes_in(end - from);
    if (bytes <= room) return from + stage.time_for(bytes);
    bytes -= room;
    from = end;
  }
  return std::min(from, latest);
}

double RateSchedule::bytes_between(TickTime from, TickTime to, Capacity& sum) {
  if (sum.from != from || sum.to > to) sum = {from, from, 0};
  for (;;) {
    const Stage stage = stage_at(sum.to);
    const double bytes =
        sum.bytes + (stage.is_paused ? 0 : stage.bytes_in(std::min(to, stage.until) - sum.to));
    if (to <= stage.until) return bytes;
    sum = {from, stage.until, bytes};
  }
}

}  // namespace skein
