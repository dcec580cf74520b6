#pragma once

#include <optional>

#include "model/bucket/limiter.hh"
#include "model/bucket/lump.hh"

namespace skein {

// What a bucket can send from `from` to `to`, both of them times at which its settings change.
struct Capacity {
  TickTime from{}, to{};
  double bytes = 0;
};

// A bucket's settings from now on, and the rule by which a packet passes it when they change under its queue.
// Rates are known ahead, so `busy_until` is still the whole state: it is when the rates to come will have
// sent all that the bucket holds.
class RateSchedule {
 public:
  // For as long as a link's rate stays the same. While it is paused it sends nothing, and the rate only
  // gives its queue a size.
  struct Stage : Limiter {
    bool is_paused = false;
  };

  // Before `now` the bucket may have earned its tokens at other rates.
  explicit RateSchedule(const Limiter& present, TickTime now = Limiter::kIdle)
      : present_(present), now_(now) {}
  virtual ~RateSchedule() = default;

  // For any time before the present settings end, those.
  Limiter at(TickTime time) { return time < present_.until ? present_ : look_up(time); }

  static bool waits_too_long(TickTime busy_until, TickTime arrival) {
    return busy_until - arrival > kLongestQueueWait;
  }
  // The same, unless its link's end takes it sooner. Its turn then only tells its room, and may be far off.
  bool times_out(TickTime busy_until, TickTime arrival) {
    constexpr Nanos kFarthestTurn = std::chrono::hours{4};  // Ticks have room for that after the longest run.
    return waits_too_long(busy_until, arrival) &&
           (busy_until - arrival > kFarthestTurn || !is_cut_by(from_ticks(arrival) + kLongestQueueWait));
  }
  virtual bool is_cut_by(RunTime /*time*/) { return false; }
  // Whether a packet that arrives then finds no room, or would wait too long.
  bool is_full(TickTime busy_until, TickTime arrival, double more_bytes = 0) {
    return times_out(busy_until, arrival) || overflows(busy_until, arrival, more_bytes);
  }
  // Whether the bytes in the bucket, and `more_bytes`, are more than its queue holds at `arrival`. A queue
  // that is counted in packets holds any number of bytes.
  bool overflows(TickTime busy_until, TickTime arrival, double more_bytes = 0);
  // Charges for a packet, and returns when it leaves. One that a pause would hold past the deadline is given
  // up as that pause begins: see unsent(). It costs nothing if the link has not started on it by then.
  // See Lump for `others_bytes`.
  std::optional<TickTime> charge(TickTime& busy_until, TickTime arrival, double bytes,
                                 double others_bytes = 0);
  // When the link starts on a packet. With tokens that is before it came: as long as it took to earn them.
  TickTime start_for(TickTime busy_until, TickTime arrival);
  // Whether that can differ from what Limiter::charge() takes it to be, for any packet of the present stage.
  bool has_older_tokens() { return earlier_stage_at(now_ - at(now_).burst).has_value(); }
  // When the link starts on the packet last charged for.
  TickTime began() const { return began_; }
  // What the link gave up of that packet, in bytes.
  double unsent() const { return unsent_; }
  TickTime deadline() const { return deadline_; }
  // For a packet that is met again: the deadline that it had the first time, if the link has one.
  void keep_deadline(TickTime first) {
    if (deadline_ != Limiter::kForever) deadline_ = first;
  }
  // See Rule::kBegunIsSent.
  bool sends_what_it_begins() const { return sends_what_it_begins_; }
  // Both: when a packet leaves, or nothing if it is dropped.
  std::optional<TickTime> pass(TickTime& busy_until, TickTime arrival, Lump lump, double more_bytes = 0) {
    if (is_full(busy_until, arrival, more_bytes)) return std::nullopt;
    return charge(busy_until, arrival, lump.bytes, lump.others_bytes);
  }
  // For a packet that joined before now, and has so many bytes left. Nothing if it would now wait too long.
  std::optional<TickTime> charge_again(TickTime& busy_until, TickTime joined, double bytes, bool has_begun);
  // Does the part of charge() that the settings which end by `time` have in a packet. It must outlast them.
  void skip_stages(TickTime& from, double& bytes, TickTime time);

  // What the link can send between two times.
  double capacity(TickTime from, TickTime to);
  // When a link that starts at `from` has sent so many bytes, or `latest` if that is sooner.
  TickTime sent_by(TickTime from, double bytes, TickTime latest);

 protected:
  virtual Limiter look_up(TickTime time) = 0;
  // As the scenario gives it. A limiter has it as a time, which stops at kLongestQueueWait.
  virtual QueueLimit queue_at(TickTime time) = 0;
  // For a link whose rate also changes within its limiters' spans: see set_finely_timed().
  virtual Stage fine_stage_at(TickTime time) { return {at(time)}; }
  void set_finely_timed() { is_finely_timed_ = true; }
  // The settings that held at a time before `now`, from the run's start on.
  virtual Stage past_stage_at(TickTime time) { return {at(time)}; }
  // For a link whose pauses might never end. They hold no packet past this time.
  void set_deadline(TickTime time) { deadline_ = time; }
  void set_sends_what_it_begins(bool does) { sends_what_it_begins_ = does; }
  // Where the last sum over this bucket's rates is kept, so that a long queue is not walked for each packet.
  // No answer depends on whether it was kept.
  virtual Capacity& last_capacity() = 0;

 private:
  bool is_past(TickTime time) const { return time + Nanos{1} < now_; }
  Stage coming_stage_at(TickTime time) { return is_finely_timed_ ? fine_stage_at(time) : Stage{at(time)}; }
  // Empty unless it is over by now, and the bucket has a burst.
  std::optional<Stage> earlier_stage_at(TickTime time);
  Stage stage_at(TickTime time);
  TickTime earned_since(TickTime earliest, TickTime until, double bytes);
  double bytes_between(TickTime from, TickTime to, Capacity& sum);

  Limiter present_;
  TickTime now_;
  TickTime began_{}, deadline_ = Limiter::kForever;
  double unsent_ = 0;
  bool is_finely_timed_ = false, sends_what_it_begins_ = true;
};

}  // namespace skein
