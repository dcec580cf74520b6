#include "model/link/access_link.hh"

#include <cmath>

#include "base/random.hh"
#include "model/topology/link_rates.hh"

namespace skein {

// With an overlap, a queue may outlast handovers that have no outage, and be cut at a later one.
bool LinkQueue::hand_over(const Network& network, uint32_t terminal, RunTime start, RunTime outage_end,
                          bool was_cut) {
  if (!was_cut) return false;
  const OutageSettings& outages = network.terminal_settings(terminal).outages;
  if (outages.drops() && outages.overlap > Nanos{0} && outage_end <= start &&
      !network.scenario().handover.drop_in_flight)
    return true;
  busy_until = std::min<TickTime>(busy_until, start);
  return false;
}

// Jitter must be continuous in time, and uniform at every instant. Linear interpolation between two draws
// would not be uniform. So a point moves round a circle, by the shorter arc from one random angle to the
// next, and the jitter is its distance along the circle from angle 0.
Nanos jitter_at(uint64_t key, Nanos most, RunTime time) {
  if (most <= Nanos{0}) return Nanos{0};
  const Nanos leg = 2 * most, since_start = time.time_since_epoch();
  const auto turns = [&](int64_t stop) { return Random{key_of(key, stop)}.uniform(); };
  const auto from_top = [](double angle) { return angle - std::floor(angle + 0.5); };
  const double from = turns(since_start / leg), to = turns(since_start / leg + 1);
  const double progress = static_cast<double>((since_start % leg).count()) / static_cast<double>(leg.count());
  const double share = 2 * std::fabs(from_top(from + progress * from_top(to - from)));
  return std::chrono::duration_cast<Nanos>(most * share);
}

RunTime point_of_no_return(const Slot& slot, uint32_t gateway, RunTime turn, RunTime leaves) {
  const double share = static_cast<double>((mix(gateway) + slot.number * kGoldenStep) >> 11) * 0x1p-53;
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
  // Later outages are not followed, and they might never let a packet through.
  if (settings_.outages.holds()) set_deadline(now + kLongestQueueWait);
}

// A packet that has waited in a Backlog is charged from its arrival, but meets the link as it is at its turn.
RateSchedule::Stage AccessLink::fine_stage_at(TickTime time) {
  const RunTime whole = std::max(std::chrono::floor<Nanos>(time), now_);
  const std::optional<Stage> traced = traced_stage_at(whole);
  Stage stage = traced ? *traced : Stage{at(time)};
  if (!settings_.outages.holds()) return stage;
  const Slot& slot = *sky_at(whole).slot;
  if (whole < slot.end) stage.until = std::min<TickTime>(stage.until, slot.end);
  if (const RunTime outage_end = slot.outage_end(terminal_); whole < outage_end) {
    // No rate matters until then, so the epochs between are not read.
    stage.until = whole < slot.end ? std::min(slot.end, outage_end) : outage_end;
    stage.is_paused = true;
  }
  return stage;
}

// Under a trace, a queue that is given as a time has its size at the mean rate.
QueueLimit AccessLink::queue_at(TickTime time) {
  const RunTime whole = std::max(std::chrono::floor<Nanos>(time), now_);
  const BucketChanges::Settings settings = terminal_settings_at(whole);
  const BucketSpec& bucket = settings.bucket;
  if (bucket.queue.unit != QueueLimit::Unit::kNanoseconds ||
      traced_rates(network_, terminal_, direction_, settings) == nullptr)
    return bucket.queue;
  return {QueueLimit::Unit::kBytes,
          std::llround(to_seconds(Nanos{bucket.queue.amount}) * bucket.rate_bps / 8)};
}

std::optional<RateSchedule::Stage> AccessLink::traced_stage_at(RunTime time) {
  const StepSeries* const rates = traced_rates_at(time);
  if (rates == nullptr) return std::nullopt;
  const StepSeries::Step step = rates->at(time);
  const BucketChanges::Settings settings = terminal_settings_at(time);
  const uint64_t end_epoch = std::min(settings.end_epoch, network_.epoch_at(time + kLongestQueueWait) + 1);
  const double rate_bps = step.value > 0 ? step.value : settings.bucket.rate_bps;
  return Stage{Limiter::of({rate_bps, queue_at(time), settings.bucket.burst_bytes}, 1,
                           std::min(step.end, network_.epoch_start(end_epoch))),
               step.value == 0 && !LinkTrace::is_dead(step)};
}

const StepSeries* AccessLink::traced_rates_at(RunTime time) {
  if (trace_ == nullptr || trace_->rate_bps.empty()) return nullptr;
  return traced_rates(network_, terminal_, direction_, terminal_settings_at(time));
}

bool AccessLink::is_held(uint64_t packet_key, RunTime occasion) const {
  return Random{key_of(seed_, Purpose::kOutage, direction_, packet_key, to_ns(occasion))}.uniform() <
         settings_.outages.held_share;
}

double AccessLink::loss_at(RunTime time) {
  if (const StepSeries* const rates = traced_rates_at(time);
      rates != nullptr && LinkTrace::is_dead(rates->at(time)))
    return 1;
  if (route_.loss) return *route_.loss;
  return trace_ != nullptr && !trace_->loss.empty() ? trace_->loss.at(time).value
                                                    : settings_.noise(direction_).loss;
}

// Bursts are spans of time, so the link keeps no state for them, and any host draws the same.
double AccessLink::draw_loss(RunTime leaves, uint64_t packet_key) const {
  const Nanos burst = settings_.noise(direction_).loss_burst;
  if (burst == Nanos{0} || route_.loss)
    return Random{key_of(seed_, Purpose::kLoss, direction_, packet_key)}.uniform();
  return Random{key_of(seed_, Purpose::kLossBurst, terminal_, direction_, leaves.time_since_epoch() / burst)}
      .uniform();
}

Booking AccessLink::cross(LinkQueue& queue, RunTime leaves, uint64_t packet_key) {
  was_cut_ = is_cut(route_.slot_end, leaves);
  if (was_cut_ || (settings_.outages.holds() && meets_outage(route_.slot_end, leaves) &&
                   !is_held(packet_key, route_.slot_end)))
    return {Fate::kNoLink, {}, why_lost(route_.slot_end, leaves)};
  if (const double loss = loss_at(leaves); loss > 0 && draw_loss(leaves, packet_key) < loss)
    return {Fate::kNoLink, {}, Detail::kLoss};
  jitter_ = jitter_at(key_of(seed_, Purpose::kJitter, terminal_, direction_),
                      settings_.noise(direction_).jitter, leaves);
  return {Fate::kDelivered, queue.book_arrival(leaves + route_.delay + jitter_)};
}

}  // namespace skein
