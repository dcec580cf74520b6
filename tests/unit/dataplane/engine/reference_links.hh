#pragma once

#include <functional>

#include "base/fate.hh"
#include "model/timeline/slot_builder.hh"
#include "model/timeline/timeline.hh"
#include "model/topology/link_rates.hh"

// The reference model's buckets, and what it knows of links.
namespace skein::reference {

// A bucket's limiter at any time.
struct Stage : RateSchedule::Stage {
  QueueLimit size;  // Only for an endpoint's queue, which can be too long for its limiter to tell.
  // With a burst: the stage at a time before this one was asked for, if that had ended by then.
  std::function<std::optional<RateSchedule::Stage>(TickTime)> earlier;

  RateSchedule::Stage or_earlier(TickTime time) const {
    const std::optional<RateSchedule::Stage> found = earlier ? earlier(time) : std::nullopt;
    return found.value_or(*this);
  }

  // When a bucket that has been idle since `busy_until` began to earn the tokens that it has at `time`.
  TickTime start_for(TickTime busy_until, TickTime time) const {
    if (is_paused || !earlier || busy_until >= time) return std::max(busy_until, time);
    if (!earlier(std::max(busy_until, time - burst))) return std::max(busy_until, time - burst);
    std::vector<TickTime> starts{std::max(busy_until, time - kLongestQueueWait)};
    while (or_earlier(starts.back()).until < time) starts.push_back(or_earlier(starts.back()).until);
    for (double wanted = bytes_in(burst); !starts.empty(); starts.pop_back()) {
      const RateSchedule::Stage stage = or_earlier(starts.back());
      const double earned = stage.is_paused ? 0 : stage.bytes_in(time - starts.back());
      if (earned >= wanted) return time - stage.time_for(wanted);
      wanted -= earned;
      time = starts.back();
    }
    return time;
  }
};
using Rates = std::function<Stage(TickTime)>;

// Under tail drop, a packet that its link's end will take. It has its room until then.
struct CutPacket {
  RunTime lost_at{};
  double bytes = 0;  // That the link would have sent after Bucket::cut_at.
  bool waits = false, is_passed = false;
};

struct Bucket {
  TickTime busy_until = Limiter::kIdle;
  RunTime last_arrival = RunTime::min();
  uint32_t linked_since = 0;      // Only for a terminal's.
  std::optional<RunTime> cut_at;  // From then on it holds only packets that are lost.
  std::vector<CutPacket> cut;

  bool is_full(const Rates& rates, TickTime time, double more_bytes = 0) const {
    return busy_until - time > kLongestQueueWait || overflows(rates, time, more_bytes);
  }

  // For the packet that it has just been charged for.
  void note_cut(const Rates& rates, RunTime lost_at, TickTime turn, double size) {
    cut_at = cut_at.value_or(std::max(lost_at, from_ticks(turn)));
    const bool waits = turn >= *cut_at;
    cut.push_back({lost_at, waits ? size : bytes(rates, *cut_at), waits});
  }

  // The bytes and the count of those that it still holds, but is no longer busy with.
  std::pair<double, int64_t> passed_packets(RunTime time) {
    std::erase_if(cut, [&](const CutPacket& one) { return one.lost_at <= time; });
    std::pair<double, int64_t> sum;
    for (CutPacket& one : cut) {
      one.is_passed |= !cut_at;
      sum.first += one.is_passed ? one.bytes : 0;
      sum.second += one.is_passed && one.waits ? 1 : 0;
    }
    return sum;
  }

  // The bytes that are still in it and `more_bytes`, as time at the present rate, must fit its queue.
  bool overflows(const Rates& rates, TickTime time, double more_bytes = 0) const {
    const Stage now = rates(time);
    if (now.size.unit == QueueLimit::Unit::kPackets) return false;
    double later_bytes = 0;
    for (TickTime from = now.until; from < busy_until; from = rates(from).until) {
      if (!rates(from).is_paused)
        later_bytes += rates(from).bytes_in(std::min(rates(from).until, busy_until) - from);
    }
    const TickTime sending_until = std::min(busy_until, now.is_paused ? time : now.until);
    if (now.size.unit == QueueLimit::Unit::kBytes && now.queue > kLongestQueueWait / 2)
      return now.bytes_in(sending_until - time) + (more_bytes + later_bytes) >
             static_cast<double>(now.size.amount);
    return sending_until - time + now.time_for(more_bytes + later_bytes) > now.queue;
  }

  // Of a sampled packet's `bytes`, those of the `others` may have gone while it was idle.
  TickTime charge(const Rates& rates, TickTime time, double bytes, double others = 0) {
    for (TickTime from = rates(time).start_for(busy_until, time);;) {
      const RateSchedule::Stage stage = rates(std::max(from, time)).or_earlier(from);
      if (others > 0) from -= std::min(from - busy_until, stage.time_for(std::exchange(others, 0)));
      if (!stage.is_paused) {
        busy_until = from + stage.time_for(bytes);
        if (busy_until <= stage.until) return std::max(time, busy_until);
        bytes -= stage.bytes_in(stage.until - from);
      }
      from = stage.until;
    }
  }

  std::optional<TickTime> pass(const Rates& rates, TickTime time, double bytes, double more_bytes = 0,
                               double others = 0) {
    if (is_full(rates, time, more_bytes)) return std::nullopt;
    return charge(rates, time, bytes, others);
  }

  // What is left in it at `time`.
  double bytes(const Rates& rates, TickTime time) const {
    double sum = 0;
    for (; time < busy_until; time = rates(time).until) {
      if (!rates(time).is_paused) sum += rates(time).bytes_in(std::min(rates(time).until, busy_until) - time);
    }
    return sum;
  }

  RunTime in_order(RunTime arrival) { return last_arrival = std::max(arrival, last_arrival + Nanos{1}); }
};

// Keeps every epoch.
class Links {
 public:
  explicit Links(const Network& network)
      : network_(network), timeline_(network, {.ahead = Nanos{0}}), cursor_(timeline_) {}

  const Network& network() const { return network_; }
  const Epoch& at(RunTime time) { return cursor_.at(time); }

  uint32_t linked_since(uint32_t terminal, RunTime time) {
    return cursor_.at(time).slot->linked_since[terminal];
  }

  // Reads each epoch as it was published, where the engine works out those that lie ahead.
  Rates rates_of(NodeId from, NodeId to) {
    return [this, from, to, rates = present_rates_of(from, to)](TickTime time) {
      Stage stage = rates(time);
      if (stage.burst != Ticks{0})
        stage.earlier = [=, this](TickTime then) { return earlier_stage(from, to, then, from_ticks(time)); };
      return stage;
    };
  }

  // By events, draws and traces, under the sky of `now`.
  std::optional<RateSchedule::Stage> earlier_stage(NodeId from, NodeId to, TickTime then, RunTime now) {
    if (then + Nanos{1} >= now) return std::nullopt;
    const auto [low, high] = std::minmax(from, to);
    const auto limiter_in = [&, low = low, high = high](uint64_t epoch) {
      if (to == kNoNode) return satellite_limiter(network_, epoch, from);
      if (network_.is_satellite(high)) return isl_limiter(network_, epoch, low, high);
      if (network_.is_router(high)) return antenna_limiter(network_, epoch, &at(now), high, low);
      return terminal_limiter(network_, epoch, &at(now), network_.terminal_of(high),
                              high == from ? Direction::kUp : Direction::kDown);
    };
    const RunTime time = std::max(std::chrono::floor<Nanos>(then), RunTime{});
    Stage stage{{limiter_in(network_.epoch_at(time))}};
    if (to != kNoNode && !network_.is_router(high)) {
      const uint32_t terminal = network_.terminal_of(high);
      const Direction direction = high == from ? Direction::kUp : Direction::kDown;
      const NodeId satellite = at(now).slot->satellite_of[terminal];
      follow_trace(stage, terminal_changes(network_, network_.epoch_at(time), terminal, satellite, direction),
                   terminal, direction, time);
    }
    if (stage.until > now) return std::nullopt;
    if (stage.burst == Ticks{0}) stage.ticks_per_byte = limiter_in(network_.epoch_at(now)).ticks_per_byte;
    stage.is_paused &= stage.burst != Ticks{0} && then >= TickTime{};
    if (then < TickTime{}) stage.until = TickTime{};
    return stage;
  }

  Rates present_rates_of(NodeId from, NodeId to) {
    return [this, from, to](TickTime time) {
      const NodeId high = std::max(from, to);
      if (to == kNoNode || network_.is_router(high)) return Stage{{limiter_of(from, to, time)}};
      const uint32_t terminal = network_.terminal_of(high);
      const Direction direction = high == from ? Direction::kUp : Direction::kDown;
      const RunTime whole = std::chrono::floor<Nanos>(time);
      const Epoch& epoch = at(whole);
      Stage stage{{terminal_link_in(epoch, terminal, direction)}};
      follow_trace(stage, changes(terminal, direction, whole), terminal, direction, whole);
      hold_in_outage(stage, terminal, whole);
      return stage;
    };
  }

  BucketChanges::Settings changes(uint32_t terminal, Direction direction, RunTime time) {
    return terminal_changes(network_, network_.epoch_at(time), terminal,
                            at(time).slot->satellite_of[terminal], direction);
  }

  // By the scenario's own times, which for an endpoint's outage need not be whole epochs.
  bool is_down_at(NodeId node, RunTime time) const {
    return std::ranges::any_of(network_.calendar().events(), [&](const PlannedEvent& one) {
      return one.node == node && one.event->down && one.event->ends_exactly && holds_at(one, time);
    });
  }

  std::optional<double> loss_by_event(uint32_t terminal, RunTime time) {
    const NodeId node = network_.terminal_node(terminal);
    std::optional<double> loss;
    for (const PlannedEvent& one : network_.calendar().events()) {
      if (!one.event->loss || !holds_at(one, time)) continue;
      const bool is_on_link = one.other == node && one.node == at(time).slot->satellite_of[terminal];
      if (one.node == node || is_on_link ||
          std::ranges::count(network_.calendar().areas().around(node), one.node) > 0)
        loss = one.event->loss;
    }
    return loss;
  }

  // Whether a trace has a gap so long that it loses every packet.
  bool is_dead(uint32_t terminal, Direction direction, RunTime time) {
    const std::optional<TracedRates> rates =
        traced_rates(network_, terminal, direction, changes(terminal, direction, time));
    return rates && LinkTrace::is_dead(rates->at(time));
  }

  void follow_trace(Stage& stage, const BucketChanges::Settings& settings, uint32_t terminal,
                    Direction direction, RunTime time) {
    stage.size = settings.bucket.queue;
    const std::optional<TracedRates> rates = traced_rates(network_, terminal, direction, settings);
    if (rates && !rates->is_measured(time)) {
      stage.until = std::min<TickTime>(stage.until, rates->measured_from());
    } else if (rates) {
      const StepSeries::Step step = rates->at(time);
      BucketSpec spec = settings.bucket;
      spec.rate_bps = rates->usual_bps();
      if (spec.queue.unit == QueueLimit::Unit::kNanoseconds)
        spec.queue = {QueueLimit::Unit::kBytes,
                      std::max<int64_t>(std::llround(spec.queue.amount / 1e9 * spec.rate_bps / 8),
                                        spec.queue.least_bytes)};
      if (step.value > 0) spec.rate_bps = step.value;
      const uint64_t end_epoch =
          std::min(settings.end_epoch, network_.epoch_at(time + kLongestQueueWait) + 1);
      stage = {{Limiter::of(spec, 1, network_.epoch_start(end_epoch))}, spec.queue};
      stage.is_paused = step.value == 0 && !LinkTrace::is_dead(step);
      if (step.end != kNever) stage.until = std::min<TickTime>(stage.until, step.end);
    }
  }

  void hold_in_outage(Stage& stage, uint32_t terminal, RunTime time) {
    if (!network_.terminal_settings(terminal).outages.holds()) return;
    const Slot& slot = *at(time).slot;
    const bool is_out = time < slot.outage_end(terminal);
    stage.is_paused |= is_out;
    stage.until =
        std::min<TickTime>(stage.until, is_out ? std::min(slot.end, slot.outage_end(terminal)) : slot.end);
  }

  // A packet that took its link in this slot is timed without the changes that cut the slot short.
  bool is_replaced(const Slot& slot, uint32_t terminal, RunTime time) {
    return network_.epoch_start(linked_since(terminal, time)) >= slot.end;
  }

  // Whether an outage parts the terminal's link in this slot from its link at `time`.
  bool meets_outage(const Slot& slot, uint32_t terminal, RunTime time) {
    const OutageSettings& outages = network_.terminal_settings(terminal).outages;
    return outages.has_outages() && is_replaced(slot, terminal, time) &&
           (outages.overlap == Nanos{0} || at(time).slot->outage_end(terminal) > slot.end);
  }

  Limiter limiter_of(NodeId from, NodeId to, TickTime time) {
    const Epoch& epoch = cursor_.at(std::chrono::floor<Nanos>(time));
    if (to == kNoNode) return epoch.satellite_limiter(from);
    const auto [low, high] = std::minmax(from, to);
    if (const uint32_t link = epoch.slot->find_link(from, to); link != kNoSuchLink)
      return epoch.link_limiter(link);
    return network_.is_satellite(high) ? isl_limiter(network_, index_of(epoch.id), low, high)
                                       : antenna_limiter(network_, index_of(epoch.id), &epoch, high, low);
  }

  Limiter terminal_link_in(const Epoch& epoch, uint32_t terminal, Direction direction) const {
    if (terminal >= network_.endpoints() && network_.calendar().areas().empty() &&
        !network_.terminal_settings(terminal).varies_by_slot() &&
        epoch.slot->satellite_of[terminal] != kNoNode)
      return terminal_link(network_, epoch, terminal, direction).limiter;
    return terminal_limiter(network_, index_of(epoch.id), &epoch, terminal, direction);
  }

  bool is_cut(const Slot& slot, NodeId from, NodeId to, RunTime leaves) {
    return cut_time(slot, from, to, leaves).has_value();
  }

  std::optional<RunTime> cut_time(const Slot& slot, NodeId from, NodeId to, RunTime leaves) {
    const HandoverSettings& handover = network_.scenario().handover;
    const NodeId outer = std::max(from, to);
    for (RunTime time = slot.end; time <= leaves; time = cursor_.at(time).end) {
      const Epoch& epoch = cursor_.at(time);
      if (is_severed(from, to, index_of(epoch.id)) || is_down_at(outer, time)) return time;
      if (network_.is_router(outer)) {
        if (handover.drop_in_flight && epoch.slot->find_link(from, to) == kNoSuchLink) return time;
      } else if (const uint32_t terminal = network_.terminal_of(outer);
                 handover.drop_in_flight ? is_replaced(slot, terminal, time)
                                         : network_.terminal_settings(terminal).outages.drops() &&
                                               meets_outage(slot, terminal, time)) {
        return time;
      }
    }
    return std::nullopt;
  }

  Detail why_lost(const Slot& slot, NodeId from, NodeId to, RunTime leaves) {
    const NodeId outer = std::max(from, to);
    for (uint64_t epoch = network_.epoch_at(slot.end); epoch <= network_.epoch_at(leaves); ++epoch) {
      if (is_severed(from, to, epoch) || is_down_at(outer, network_.epoch_start(epoch)))
        return Detail::kNoRoute;
    }
    if (is_down_at(outer, leaves)) return Detail::kNoRoute;
    if (network_.is_router(outer)) return Detail::kHandover;
    return why_moved(network_.terminal_of(outer), slot.end - Nanos{1}, leaves);
  }

  // kNoRoute if the terminal has no satellite at `time`, or has gone without since it had one after `since`.
  Detail why_moved(uint32_t terminal, RunTime since, RunTime time) {
    const auto is_linked = [&](RunTime when) { return at(when).slot->satellite_of[terminal] != kNoNode; };
    for (RunTime start = at(since).end; start <= time; start = at(start).end) {
      if (!is_linked(start) && is_linked(start - Nanos{1})) return Detail::kNoRoute;
    }
    return is_linked(time) ? Detail::kHandover : Detail::kNoRoute;
  }

 private:
  // Of a ground link's two ends, the router only tells the direction.
  bool is_severed(NodeId from, NodeId to, uint64_t epoch) const {
    const NodeId outer = std::max(from, to);
    return network_.is_ground_link(outer) ? network_.calendar().is_down(outer, epoch, epoch)
                                          : network_.calendar().is_severed(from, to, epoch, epoch);
  }

  bool holds_at(const PlannedEvent& one, RunTime time) const {
    return one.event->ends_exactly ? one.event->at <= time && time < one.event->until
                                   : one.covers(network_.epoch_at(time));
  }

  const Network& network_;
  Timeline timeline_;
  EpochCursor cursor_;
};

}  // namespace skein::reference
