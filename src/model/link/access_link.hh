#pragma once

#include <optional>

#include "base/fate.hh"
#include "model/link/link_outlook.hh"
#include "model/scenario/traced_rates.hh"

// The link between a terminal and its satellite. These rules are the same for an endpoint
// (dataplane/access/access.hh) and for a synthetic terminal (model/traffic/access_links.hh), which differ
// only in how they keep their queues.
namespace skein {

// A link's queue, and the last arrival that it has booked.
struct LinkQueue {
  TickTime busy_until = Limiter::kIdle;
  RunTime last_arrival = RunTime::min();

  // A link never reorders: an arrival is at least 1 ns after the one before, unless it `may_tie`.
  RunTime book_arrival(RunTime arrival, bool may_tie = false) {
    return last_arrival = std::max(arrival, last_arrival + Nanos{may_tie ? 0 : 1});
  }
};

// A packet that its link sends in less than this may arrive together with the one before. Otherwise no link
// could pass over one a nanosecond, as in formats before 12.
inline Ticks ties_under(const Scenario& scenario) { return Nanos{scenario.format >= 12 ? 1 : 0}; }

// For CutPackets::from, if the link is not busy with any.
inline constexpr RunTime kNoCut{};

// What becomes of a packet on a link: kDelivered means that it reaches the far end.
struct Booking {
  Fate fate = Fate::kDelivered;
  RunTime arrival{};
  Detail detail = Detail::kNone;
};

// How a packet's wait ends, if its turn will not come in time.
struct VainWait {
  RunTime until{};
  Booking booking;
};

// What a packet takes from the epoch in which it reaches the link's near end, however long it then waits.
struct AccessRoute {
  NodeId satellite = kNoNode;
  Nanos delay{0};  // With access_delay, and what events and the slot's draw add.
  RunTime outage_end{}, slot_end{};
  std::optional<double> loss;       // If an event sets it.
  RunTime lost_with_host = kNever;  // For a synthetic terminal's queue: see LoggedLosses.

  static AccessRoute in(const Slot& slot, uint32_t terminal, Nanos delay, std::optional<double> loss) {
    return {slot.satellite_of[terminal], delay, slot.outage_end(terminal), slot.end, loss};
  }
};

// What access_jitter adds for a packet that leaves at `time`: evenly spread up to `most`, and unrelated to
// what it is 4 x `most` later. It changes at no more than half of time's pace, so packets keep their order.
Nanos jitter_at(uint64_t key, Nanos most, RunTime time);

// A packet that is sent from `turn` to `leaves` still crosses an antenna's old link if that lasts until
// this time. The point steps by the golden ratio from stretch to stretch, so what handovers gain and lose
// soon cancels.
RunTime point_of_no_return(const Slot& slot, uint32_t gateway, RunTime turn, RunTime leaves);

// One direction of a terminal's link, as one packet meets it.
class AccessLink : public LinkOutlook {
 public:
  AccessLink(EpochCursor& cursor, uint32_t terminal, Direction direction, const AccessRoute& route,
             RunTime now, const Limiter& present);
  // Only for its rates.
  AccessLink(EpochCursor& cursor, uint32_t terminal, Direction direction, RunTime now)
      : AccessLink(cursor, terminal, direction, {.satellite = NodeId{0}}, now, {.until = Limiter::kIdle}) {}

  // A packet's chances are drawn from its `packet_key`.
  // Whether a packet that would join the queue at `time` finds no link.
  bool is_out(RunTime time, uint64_t packet_key) {
    return (time < route_.outage_end && !is_held(packet_key, route_.outage_end)) || is_in_tail(time) ||
           is_cut_by(time);
  }
  bool is_cut_by(RunTime time) final {
    return time >= route_.lost_with_host || is_cut(route_.slot_end, time);
  }
  // For a packet that has room in a tail-drop queue, but that the link would not send in time from `turn`:
  // until when it waits there, since a change may yet save it. Nothing if it is refused as it joins.
  std::optional<VainWait> end_of_wait(RunTime joined, TickTime turn);
  // The end of the trace's stretch at a rate of 0 that holds the link at `time`, or else `time`.
  TickTime held_until(RunTime time);
  // Takes a packet whose last bit is sent at `leaves` to the far end. One whose size is not given ties with
  // none.
  Booking cross(LinkQueue& queue, RunTime leaves, uint64_t packet_key, double bytes = 0);
  // What cross() added as jitter.
  Nanos jitter() const { return jitter_; }
  // When the packet was lost, if cross() lost it.
  RunTime lost_at() const { return lost_at_; }
  // Whether its link ends before it has left, and if so when.
  bool was_cut() const { return was_cut_; }
  // Whether it was a `down` that cut it.
  bool was_severed() const {
    return was_cut_ && (cut_time_ == route_.lost_with_host ||
                        calendar_->is_severed(from_, to_, network_.epoch_at(route_.slot_end),
                                              network_.epoch_at(cut_time_)));
  }
  RunTime cut_time() const { return cut_time_; }

 private:
  Stage fine_stage_at(TickTime time) override;
  Stage past_stage_at(TickTime time) override;
  Stage untraced(Stage stage, RunTime time) const;
  QueueLimit queue_at(TickTime time) override;
  std::optional<Stage> traced_stage_at(RunTime time);
  // For a packet that is cut by `latest`.
  RunTime first_cut(RunTime latest) {
    return time_of_cut(route_.slot_end, std::min(latest, route_.lost_with_host));
  }
  bool is_held(uint64_t packet_key, RunTime occasion) const;
  bool has_traced_loss(RunTime time) const { return trace_ != nullptr && trace_->loss.is_measured(time); }
  double loss_at(RunTime time);
  double draw_loss(RunTime leaves, uint64_t packet_key) const;
  std::optional<TracedRates> traced_rates_at(RunTime time);

  const TerminalSettings& settings_;
  const LinkTrace* trace_;
  uint64_t seed_;
  uint32_t terminal_;
  Direction direction_;
  AccessRoute route_;
  Nanos jitter_{0};
  RunTime lost_at_{}, cut_time_{};
  bool was_cut_ = false;
};

}  // namespace skein
