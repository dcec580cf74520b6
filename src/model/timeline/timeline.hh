#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/cores.hh"
#include "model/bucket/rate_schedule.hh"
#include "model/timeline/choose_whole_flows.hh"
#include "model/topology/epoch.hh"

namespace skein {

struct TimelineOptions {
  unsigned threads = 1;  // That build epochs.
  Cores cores;
  // Until the timeline is ready it may have this many, on all the cores of the thread that made it.
  unsigned start_threads = 0;
  // How many of `cores` no forwarding thread has. Once the run has had a change, it may use that many.
  unsigned spare_cores = 0;
  // Whether cursors follow a clock. If not, less is built past the end of the run.
  bool keeps_time = false;
  // Epochs are built this far past the foremost cursor, and further for one that waits. The timeline adds
  // what the scenario needs: for links but not routes, its longest wait or the notices' lead.
  Nanos ahead = std::chrono::seconds{2};
  // The furthest of those is put off for this long, so that hosts which share cores do not all build at once.
  Nanos stagger{};
  bool shares_cores = false;  // Threads that keep time may want the builder's core.
  // For each satellite, its host at the start. It may be empty for one host.
  std::vector<HostId> host_of_satellite;
  std::map<uint64_t, std::vector<HostId>> moves;  // By epoch, as from Timeline::place_from().
  // Called on a builder thread, to give Slot::worker_of once Slot::host_of is set. May be empty.
  std::function<std::vector<uint8_t>(const Slot&)> assign_workers;
  // Likewise, to give Slot::whole_flows.
  ChooseWholeFlows choose_whole_flows;
  // For one of several hosts. Large route tables then lack the rows of other hosts' satellites.
  std::optional<RouteShare> route_share;
  // It starts as after Timeline::hold(), before any of the scenario's own changes can have been applied.
  std::optional<uint64_t> held_from;
  SkyOrders first_orders;  // They hold from epoch 0, and their links are set up already.
  RouteRows first_rows;    // They hold from the start, on top of the scenario's.
};

// Builds a scenario's epochs in order on its own threads, without end, and frees those that every cursor has
// passed. Make all cursors before moving any.
class Timeline {
 public:
  // Throws InputError if the route tables cannot fit in memory.
  Timeline(const Network& network, TimelineOptions options);
  ~Timeline();

  // Returns once the first `ahead` of the run is built, and any slot that must be begun as early.
  void wait_until_ready();

  // A change is made in two steps, between which hosts agree on it. hold() keeps cursors out of the epochs
  // from `epoch` on, or from the first that no cursor has had if that is later, and returns which that is.
  // In real time, a crowd of changes may put it off a little: see ChangeSpacing.
  uint64_t hold(uint64_t epoch);
  // During a hold, gives satellites these hosts from any held epoch on. That is a change with no events, so
  // it starts a slot, and alters no packet's fate. It replaces an earlier placement for the same epoch.
  void place_from(uint64_t epoch, std::vector<HostId> host_of);
  // The same for routing rows, which hold from that epoch. Those of one epoch are applied in the order of the
  // calls. Epoch 0 can be steered only through TimelineOptions::first_rows.
  void steer_from(uint64_t epoch, FetchRouteRows rows);
  // Likewise for a controller's orders. They become known so many epochs before they hold, in a held one.
  void order_from(uint64_t epoch, SkyOrders orders, uint64_t epochs_early = 0);
  // Ends the hold. Epochs are built again from the one in which the events become known, which must not be
  // before that of the hold. Each must have passed check_change().
  void release(std::vector<Event> events);
  // Keeps cursors out of the epochs from this one on, through any holds, and applies no change there. So a
  // later hold can begin with it. It replaces the last call's, and must be held or awaited already.
  void await(std::optional<uint64_t> epoch);
  // About how long the first epoch of a change may take.
  Nanos rebuild_time() const;
  // The latest that any cursor has been given by note_departure().
  RunTime last_departure() const;

 private:
  friend class EpochCursor;
  struct State;
  std::unique_ptr<State> state_;
};

// Nothing is routed or drawn further ahead of the workers than this, rounded up to an epoch's end. So a
// change can hold from any later epoch.
inline constexpr Nanos kSettleAhead = std::chrono::milliseconds{50};

// How much of an epoch its reader needs. With kTerminals, only its slot's times and terminals' links.
enum class Depth : uint8_t { kTerminals, kLinks };

// One thread's view of the timeline. For an epoch that is built, no call takes a lock, makes a system call,
// allocates or frees. References hold until the cursor has moved past their epoch.
class EpochCursor {
 public:
  // With kLinks, the thread must read neither Slot::routes nor Slot::worker_of. It then sees further ahead,
  // and keeps no route table in memory however far it stays behind.
  enum class Needs : uint8_t { kRoutes, kLinks };

  explicit EpochCursor(Timeline& timeline, Needs needs = Needs::kRoutes);
  EpochCursor(const EpochCursor&) = delete;
  ~EpochCursor();

  // The epoch in force at `time`, which must not be before this cursor's epoch. Waits until it is built.
  // This settles it: no change can touch it, or any before it, from then on.
  const Epoch& at(RunTime time) { return is_recent(time) ? *recent_ : wait_for(time); }
  // The same without waiting: null if it is not built yet. It is then built if it is near enough to the
  // foremost cursor that reads routes: see kLongestLag.
  const Epoch* try_at(RunTime time) { return is_recent(time) ? recent_ : look_up(time); }
  // Gives up the epochs that end at or before `time`.
  void move_to(RunTime time) {
    if (time >= held_until_) release_until(time);
  }

  // The end of the epochs that some cursor has settled.
  RunTime settled_until() const;
  // How long a settled slot is certain to last.
  RunTime sure_until(const Slot& slot) const;
  // As try_at(), but it settles nothing, so the answer may be outdated once newest_version() has risen.
  const Epoch* peek(RunTime time);
  uint32_t newest_version() const;

  // From now on calendar() and links_at() show the future as it was known in this epoch, whatever changes
  // come later. Call it again before using them once the cursor has moved past that epoch.
  void stand_at(const Epoch& epoch) {
    calendar_ = epoch.slot->version.calendar.get();
    version_ = epoch.slot->version.number;
  }
  const Calendar& calendar() const { return *calendar_; }
  // As at(), for a reader of neither Slot::routes nor Slot::worker_of, which are built less far ahead. It
  // settles nothing. A time that this cursor has moved past gives its own epoch.
  const Epoch& links_at(RunTime time) { return look_ahead(time, Depth::kLinks); }
  // The first moment from `time` on at which the terminal is in no outage, or `latest` if that is sooner. It
  // sees the same future as links_at(), and remembers a long run of outages.
  RunTime outages_end(uint32_t terminal, RunTime time, RunTime latest);

  const Network& network() const { return network_; }
  // This thread's cache entry for a bucket's RateSchedule. It is empty if another bucket has evicted it.
  Capacity& last_capacity(NodeId from, NodeId to);

  // For a packet whose time a queue has fixed, and that may wait through a change of rate or an outage.
  void note_departure(TickTime leaves) {
    if (leaves > last_departure_.load(std::memory_order_relaxed))
      last_departure_.store(leaves, std::memory_order_relaxed);
  }

  // How many times this cursor has had to wait for an epoch.
  uint64_t waits() const { return waits_; }

 private:
  friend class Timeline;
  friend struct Timeline::State;

  bool is_recent(RunTime time) const { return recent_ && recent_->start <= time && time < recent_->end; }
  const Epoch* look_up(RunTime time);
  const Epoch& wait_for(RunTime time);
  void release_until(RunTime time);
  const Epoch& look_ahead(RunTime time, Depth depth);

  struct KeptCapacity {
    NodeId from = kNoNode, to = kNoNode;
    uint32_t version = 0;
    Capacity capacity;
  };

  Timeline::State& state_;
  const Network& network_;
  const Needs needs_;
  const Calendar* calendar_;
  uint32_t version_ = 0;
  const Epoch* recent_ = nullptr;
  RunTime held_until_{};  // The end of epoch `held_`.
  uint64_t waits_ = 0;
  std::vector<KeptCapacity> capacities_{1024};
  // Spans that are all outage: their starts, by terminal, version and end.
  std::map<std::tuple<uint32_t, uint32_t, RunTime>, RunTime> pauses_;
  size_t pauses_after_sweep_ = 0;
  // The builder polls these: the oldest epoch in use, and one past the newest that was asked for in vain, by
  // try_at(), by at() and by links_at().
  std::atomic<uint64_t> held_{0}, wanted_{0}, awaited_{0}, links_awaited_{0};
  std::atomic<TickTime> last_departure_{};
};

}  // namespace skein
