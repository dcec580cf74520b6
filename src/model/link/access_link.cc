#include "model/link/access_link.hh"

#include <cmath>

#include "base/random.hh"
#include "model/link/noise.hh"
#include "model/topology/link_rates.hh"
#include "model/topology/sight_line.hh"

namespace skein {

Nanos jitter_at(uint64_t key, Nanos most, RunTime time) {
  if (most <= Nanos{0}) return Nanos{0};
  return Nanos{whole_of(NoiseDraws::jitter_ns(key, real_of(most.count()), real_of(to_ns(time))))};
}

RunTime point_of_no_return(const Slot& slot, uint32_t gateway, RunTime turn, RunTime leaves) {
  const double share =
      static_cast<double>((mix(gateway) + slot.stretch_number * kGoldenStep) >> 11) * 0x1p-53;
  return turn + std::chrono::duration_cast<Nanos>((leaves - turn) * share);
}

AccessLink::AccessLink(EpochCursor& cursor, uint32_t terminal, Direction direction, const AccessRoute& route,
                       RunTime now, const Limiter& present)
    : LinkOutlook(cursor,
                  direction == Direction::kUp ? cursor.network().terminal_node(terminal) : route.satellite,
                  direction == Direction::kUp ? route.satellite : cursor.network().terminal_node(terminal),
                  now, present),
      settings_(cursor.network().terminal_settings(terminal)),
      trace_(cursor.network().trace(terminal, direction)),
      seed_(cursor.network().scenario().seed),
      terminal_(terminal),
      direction_(direction),
      route_(route) {
  if (settings_.outages.holds() || (trace_ != nullptr && !trace_->rate_bps.empty())) set_finely_timed();
  // Outages might never let a packet through.
  if (settings_.outages.holds()) set_deadline(now + kLongestQueueWait);
  set_sends_what_it_begins(network_.scenario().waivers.follows(Rule::kBegunIsSent));
  if (sends_what_it_begins()) sky_until_ += kLongestQueueWait;
}

// A packet that has waited in a Backlog is charged from its arrival, but meets the link as it is at its turn.
RateSchedule::Stage AccessLink::fine_stage_at(TickTime time) {
  const RunTime whole = std::max(std::chrono::floor<Nanos>(time), now_);
  const std::optional<Stage> traced = traced_stage_at(whole);
  Stage stage = traced ? *traced : untraced({at(time)}, whole);
  if (!settings_.outages.holds()) return stage;
  const Slot& slot = *sky_at(whole).slot;
  if (whole < slot.end) stage.until = std::min<TickTime>(stage.until, slot.end);
  if (const RunTime outage_end = slot.outage_end(terminal_); whole < outage_end) {
    // No rate matters until then, so the epochs between are not read.
    const RunTime too_late = now_ + kLongestQueueWait + Nanos{1};
    const bool may_go_on = outage_end >= slot.end && whole < too_late;
    stage.until = may_go_on ? cursor_.outages_end(terminal_, whole, too_late) : outage_end;
    stage.is_paused = true;
  }
  return stage;
}

// It earns tokens during an outage, but not in a trace's gap.
RateSchedule::Stage AccessLink::past_stage_at(TickTime time) {
  const RunTime whole = std::chrono::floor<Nanos>(time);
  const std::optional<Stage> traced = traced_stage_at(whole);
  return traced ? *traced : untraced(LinkOutlook::past_stage_at(time), whole);
}

// The link's own rate ends where a trace's first begins.
RateSchedule::Stage AccessLink::untraced(Stage stage, RunTime time) const {
  if (trace_ != nullptr && time < trace_->rate_bps.measured_from())
    stage.until =
        std::min<TickTime>(stage.until, std::min(trace_->rate_bps.measured_from(), time + kLongestQueueWait));
  return stage;
}

// Under a trace, a queue that is given as a time has its size at the mean rate.
QueueLimit AccessLink::queue_at(TickTime time) {
  const RunTime whole = std::max(std::chrono::floor<Nanos>(time), now_);
  const QueueLimit queue = terminal_settings_at(whole).bucket.queue;
  if (queue.unit != QueueLimit::Unit::kNanoseconds) return queue;
  const std::optional<TracedRates> rates = traced_rates_at(whole);
  if (!rates) return queue;
  const int64_t bytes = std::llround(to_seconds(Nanos{queue.amount}) * rates->usual_bps() / 8);
  return {QueueLimit::Unit::kBytes, std::max(bytes, queue.least_bytes)};
}

std::optional<RateSchedule::Stage> AccessLink::traced_stage_at(RunTime time) {
  const std::optional<TracedRates> rates = traced_rates_at(time);
  if (!rates) return std::nullopt;
  const StepSeries::Step step = rates->at(time);
  const BucketChanges::Settings settings = terminal_settings_at(time);
  const uint64_t end_epoch = std::min(settings.end_epoch, network_.epoch_at(time + kLongestQueueWait) + 1);
  const double rate_bps = step.value > 0 ? step.value : rates->usual_bps();
  return Stage{Limiter::of({rate_bps, queue_at(time), settings.bucket.burst_bytes}, 1,
                           std::min(step.end, network_.epoch_start(end_epoch))),
               step.value == 0 && !LinkTrace::is_dead(step)};
}

std::optional<TracedRates> AccessLink::traced_rates_at(RunTime time) {
  if (trace_ == nullptr || !trace_->rate_bps.is_measured(time)) return std::nullopt;
  return traced_rates(network_, terminal_, direction_, terminal_settings_at(time));
}

bool AccessLink::is_held(uint64_t packet_key, RunTime occasion) const {
  return Random{key_of(seed_, Purpose::kOutage, direction_, packet_key, to_ns(occasion))}.uniform() <
         settings_.outages.held_share;
}

double AccessLink::loss_at(RunTime time) {
  if (const std::optional<TracedRates> rates = traced_rates_at(time);
      rates && LinkTrace::is_dead(rates->at(time)))
    return 1;
  if (route_.loss) return *route_.loss;
  return has_traced_loss(time) ? trace_->loss.at(time).value : settings_.noise(direction_).loss;
}

double AccessLink::draw_loss(RunTime leaves, uint64_t packet_key) const {
  const NoiseDraws draws{seed_, direction_, network_.draw_key(terminal_)};
  const Nanos burst = settings_.noise(direction_).loss_burst;
  if (burst == Nanos{0} || route_.loss || has_traced_loss(leaves)) return draws.for_packet(packet_key);
  return draws.for_burst(real_of(burst.count()), real_of(to_ns(leaves)));
}

std::optional<VainWait> AccessLink::end_of_wait(RunTime joined, TickTime turn) {
  if (turn <= joined || !network_.scenario().waivers.follows(Rule::kLongWaitsKeepRoom)) return std::nullopt;
  const RunTime end = std::min(from_ticks(turn), joined + kLongestQueueWait);
  if (end < now_ || !is_cut_by(end)) return VainWait{end, {Fate::kQueueFull}};
  const RunTime cut = first_cut(end);
  return VainWait{cut, {Fate::kNoLink, {}, why_lost(route_.slot_end, cut)}};
}

TickTime AccessLink::held_until(RunTime time) {
  const std::optional<Stage> stage = traced_stage_at(time);
  return stage && stage->is_paused ? stage->until : TickTime{time};
}

Booking AccessLink::cross(LinkQueue& queue, RunTime leaves, uint64_t packet_key, double bytes) {
  const RunTime slot_end = route_.slot_end;
  // Unlike the slot's own end, no change elsewhere can move this.
  const auto occasion = [&] {
    return network_.epoch_start(calendar_->stretch_end(network_.epoch_at(slot_end) - 1));
  };
  was_cut_ = is_cut_by(leaves);
  if (was_cut_) cut_time_ = first_cut(leaves);
  lost_at_ = was_cut_ ? cut_time_ : leaves;
  // An outage may take it before its link is cut.
  const bool is_let_go =
      settings_.outages.holds() && meets_outage(slot_end, lost_at_) && !is_held(packet_key, occasion());
  if (is_let_go)
    lost_at_ = first_time(slot_end, lost_at_, [&](RunTime time) { return meets_outage(slot_end, time); });
  if (was_cut_ || is_let_go) {
    return {Fate::kNoLink, {}, why_lost(slot_end, lost_at_)};
  }
  if (unsent() > 0) return {Fate::kQueueFull};
  if (settings_.obstructions && SightLine{network_, terminal_, route_.satellite}.is_blocked(leaves))
    return {Fate::kNoLink, {}, Detail::kObstructed};
  if (const double loss = loss_at(leaves); loss > 0 && draw_loss(leaves, packet_key) < loss)
    return {Fate::kNoLink, {}, Detail::kLoss};
  const bool awaits_trace = trace_ != nullptr && trace_->keeps_own_delay(leaves);
  jitter_ = jitter_at(NoiseDraws{seed_, direction_, network_.draw_key(terminal_)}.jitter_key(),
                      awaits_trace ? trace_->own_delay->jitter : settings_.noise(direction_).jitter, leaves);
  if (awaits_trace) jitter_ += own_delay_of(network_, network_.epoch_at(leaves), terminal_, *trace_);
  const RunTime arrival = leaves + route_.delay + jitter_;
  const bool may_tie =
      bytes > 0 && arrival <= queue.last_arrival &&
      at(std::max(now_, leaves - Nanos{1})).time_for(bytes) < ties_under(network_.scenario());
  return {Fate::kDelivered, queue.book_arrival(arrival, may_tie)};
}

}  // namespace skein
