#pragma once

#include "base/fate.hh"
#include "model/bucket/rate_schedule.hh"
#include "model/timeline/timeline.hh"

namespace skein {

// One bucket's future rates, and the end of its link, for a packet that enters it at `now`. Events are
// followed to any time. Satellites' motion is followed for kLongestQueueWait, or on a terminal's link for
// twice that, and then frozen, which affects only a packet that takes very long to send. An epoch that is not
// built yet is waited for: no answer depends on how far the timeline has got.
class LinkOutlook : public RateSchedule {
 public:
  // `to` is kNoNode for a satellite's own bucket. `present` is its limiter at `now`, or at an earlier time.
  LinkOutlook(EpochCursor& cursor, NodeId from, NodeId to, RunTime now, const Limiter& present)
      : RateSchedule(present, now),
        cursor_(cursor),
        network_(cursor.network()),
        calendar_(&cursor.calendar()),
        from_(from),
        to_(to),
        now_(now) {}
  LinkOutlook(EpochCursor& cursor, NodeId from, NodeId to, RunTime now)
      : LinkOutlook(cursor, from, to, now, {.until = Limiter::kIdle}) {}

  // For a packet that is timed again: the sky is frozen where it was the first time, if that is still to
  // come.
  void set_joined(RunTime joined) {
    sky_until_ = std::max(now_, joined + (sky_until_ - now_));
    keep_deadline(joined + kLongestQueueWait);
  }

  // When a packet leaves, or nothing if it is dropped. That is for good, so changes must wait for it.
  std::optional<TickTime> pass(TickTime& busy_until, TickTime arrival, Lump lump, double more_bytes = 0) {
    const std::optional<TickTime> leaves = RateSchedule::pass(busy_until, arrival, lump, more_bytes);
    if (leaves) cursor_.note_departure(*leaves);
    return leaves;
  }

  // Whether a packet that took this link in a slot that ends at `slot_end` is lost if it leaves at `leaves`,
  // because the link has ended by then and does not drain: by `in_flight = drop`, an outage or a `down`.
  bool is_cut(RunTime slot_end, RunTime leaves);
  // When such a packet is lost.
  RunTime time_of_cut(RunTime slot_end, RunTime leaves) {
    return first_time(slot_end, leaves, [&](RunTime time) { return is_cut(slot_end, time); });
  }
  // For a satellite's own bucket: when the satellite goes down with such a packet in it, if it does.
  std::optional<RunTime> time_of_down(RunTime slot_end, RunTime leaves) const;
  // Why a packet that is cut is lost: kNoRoute for a `down`, or an endpoint that has been without a
  // satellite, or else kHandover.
  Detail why_lost(RunTime slot_end, RunTime leaves);
  // For a terminal's link: whether another has taken its place between those times.
  bool is_replaced(RunTime slot_end, RunTime time);
  // The same, and with an outage between the two.
  bool meets_outage(RunTime slot_end, RunTime time);

 protected:
  // Whether the link is an endpoint's that is down for the first part of this epoch.
  bool is_in_tail(RunTime time) const {
    return calendar_->has_tails() &&
           time < calendar_->tail_end(std::max(from_, to_), network_.epoch_at(time));
  }
  // The first time from `slot_end` and now on at which `holds` is true. It must be true from some slot's
  // start on, and by `latest`.
  template <typename Predicate>
  RunTime first_time(RunTime slot_end, RunTime latest, const Predicate& holds) const {
    RunTime time = std::max(slot_end, now_);
    while (time < latest && !holds(time))
      time = network_.epoch_start(calendar_->slot_end(network_.epoch_at(time)));
    return std::min(time, latest);
  }

  QueueLimit queue_at(TickTime time) override;
  // Past skies are not kept, so satellites stand where they do now.
  Stage past_stage_at(TickTime time) override { return {limiter_at(time, now_)}; }
  BucketChanges::Settings terminal_settings_at(RunTime time);
  const Epoch& sky_at(RunTime time) { return cursor_.links_at(std::min(time, sky_until_)); }

  EpochCursor& cursor_;
  const Network& network_;
  const Calendar* calendar_;
  NodeId from_, to_;
  RunTime now_, sky_until_ = now_ + kLongestQueueWait;

 private:
  bool is_cut_off(RunTime slot_end, RunTime leaves) const;
  Limiter look_up(TickTime time) override { return limiter_at(time, std::chrono::floor<Nanos>(time)); }
  Limiter limiter_at(TickTime time, RunTime sky_time);
  Capacity& last_capacity() override { return cursor_.last_capacity(from_, to_); }
};

}  // namespace skein
