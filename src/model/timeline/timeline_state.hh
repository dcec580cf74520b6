#pragma once

#include <condition_variable>
#include <exception>
#include <thread>

#include "model/timeline/build_ahead.hh"
#include "model/timeline/change_spacing.hh"
#include "model/timeline/epoch_gate.hh"
#include "model/timeline/epoch_waits.hh"
#include "model/timeline/known_events.hh"
#include "model/timeline/side_epochs.hh"
#include "model/timeline/timeline.hh"

namespace skein {

// What the first slot of the newest stretch took, when it was first built. Other slots take most of theirs
// from that one. But a change may have to wait for such a slot, or may touch as much.
class WholeSlotTime {
 public:
  // Returns whether it is such a slot.
  bool note(uint64_t stretch_end, Nanos taken) {
    if (stretch_end <= newest_end_) return false;
    newest_end_ = stretch_end;
    time_ = taken;
    return true;
  }
  void scale(double factor) { time_ = std::chrono::duration_cast<Nanos>(time_.load() * factor); }
  // Any thread may call it.
  Nanos load() const { return time_; }

 private:
  uint64_t newest_end_ = 0;
  std::atomic<Nanos> time_{};
};

// What a timeline's builder thread shares with its cursors. Epochs [oldest, built) are in the ring, and those
// in [oldest_routed, routed) have their routes. A change lowers `built` and `routed` to its epoch. The epochs
// that it displaces move to `side_epochs`, so a cursor that has just read one from the ring can still use it.
struct Timeline::State {
  using Needs = EpochCursor::Needs;

  State(const Network& of, const TimelineOptions& options);

  std::atomic<const Epoch*>& place_of(uint64_t epoch) { return ring[epoch & (ring.size() - 1)]; }
  const std::atomic<uint64_t>& ready_for(Needs needs) const {
    return needs == Needs::kRoutes ? routed : built;
  }
  uint64_t epochs_for_a_change() const { return 1 + network.epoch_at(RunTime{routes_time.load() * 3 / 2}); }
  // Throws what has stopped the builder.
  template <typename Condition>
  void wait_until(const Condition& condition) {
    const EpochWaits::Wait wait;
    std::unique_lock lock{mutex};
    needed.notify_one();
    while (!condition()) {
      if (failure) std::rethrow_exception(failure);
      published.wait(lock);
    }
  }

  // The builder's thread.
  void run(TimelineOptions options);
  void keep_ahead(EpochBuilder& builder, const TimelineOptions& options);
  void route_next(EpochBuilder& builder);
  void widen(EpochBuilder& builder, unsigned most);
  void count_tables(EpochBuilder& builder);
  void set_early();
  void build_next(EpochBuilder& builder);
  void apply_change(EpochBuilder& builder, std::unique_lock<std::mutex>& lock);

  // These need `mutex`.
  void retire(EpochBuilder& builder);
  uint64_t lead(Needs needs, uint64_t from) const;
  uint64_t target(Needs needs, uint64_t slack) const;
  bool is_ahead(uint64_t slack) const;
  bool is_change_due() const;
  uint64_t move_gate();

  const Network& network;
  const BuildAhead ahead;
  const bool keeps_time;
  std::vector<std::atomic<const Epoch*>> ring;
  std::atomic<uint64_t> built{0}, routed{0};
  std::atomic<uint32_t> version{0};
  WholeSlotTime links_time, routes_time;
  EpochGate gate;
  SideEpochs side_epochs{network};

  alignas(64) std::mutex mutex;
  std::condition_variable needed, published;
  std::vector<const EpochCursor*> cursors;
  uint64_t oldest = 0, oldest_routed = 0;
  KnownEvents events{network};
  const SkyVersion first_version = events.version();
  uint64_t held_from = EpochGate::kOpen;     // See Timeline::hold().
  uint64_t awaited_from = EpochGate::kOpen;  // See Timeline::await().
  ChangeSpacing live_changes;
  uint64_t last_change = 1;
  bool is_changing = false;  // At `last_change`.
  // Those of Timeline::place_from() that the slots do not show yet, by their epochs.
  std::map<uint64_t, std::vector<HostId>> placements;
  std::multimap<uint64_t, FetchRouteRows> steerings;  // The same for Timeline::steer_from().
  bool is_ready = false, stopping = false;
  std::exception_ptr failure;

  // The builder's own.
  std::deque<std::unique_ptr<Epoch>> epochs;  // From `oldest` on.
  std::vector<std::unique_ptr<Epoch>> spares;
  RunTime routed_until{};
  // What the newest slot that was steered took, from its rows to its routes, and when that work began.
  std::optional<Nanos> steering_time;
  std::optional<std::chrono::steady_clock::time_point> steering_began;
  bool has_enough_tables = false;
  uint64_t early = 0;  // Epochs that it adds to `ahead`.
  std::jthread thread;
};

}  // namespace skein
