#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/ids.hh"
#include "model/scenario/scenario.hh"
#include "model/topology/areas.hh"
#include "model/topology/bucket_changes.hh"
#include "model/topology/standing_orders.hh"

namespace skein {

class Network;

// An event with its names looked up and its times rounded to epochs.
struct PlannedEvent {
  const Event* event = nullptr;
  uint64_t first_epoch = 0, end_epoch = 0;
  NodeId node = kNoNode;
  NodeId other = kNoNode;  // For a link: its end with the higher number.
  NodeId handover_to = kNoNode;
  uint64_t known_epoch = 0;  // For a change, which always starts a slot there.
  // An endpoint's outage may have a tail: it goes on into `end_epoch`, until this time.
  RunTime tail_end{};
  size_t rank = 0;           // Orders a calendar's events that start together.
  uint64_t epochs_late = 0;  // For an endpoint that moves into the event's region after its start.
  NodeId region = kNoNode;   // That region.

  uint64_t began_epoch() const { return first_epoch - epochs_late; }
  bool precedes(const PlannedEvent& later) const {
    return std::pair{began_epoch(), rank} < std::pair{later.began_epoch(), later.rank};
  }
  bool covers(uint64_t epoch) const { return first_epoch <= epoch && epoch < end_epoch; }
  bool changes_buckets() const { return event->changes_buckets(); }
  bool changes_links() const { return event->down || handover_to != kNoNode; }
};

// When slots start and events hold, counted in epochs.
//
// Links are chosen for a stretch: a regular slot, or a part of one that is too long to judge by its two ends.
// A slot is a stretch, or what events cut one into.
//
// Events are kept in layers, in the order in which they became known. The calendar that a change makes shares
// the older layers of the one before, so the events in those cost it nothing.
class Calendar {
 public:
  Calendar() = default;
  // Throws InputError for an event that cannot happen.
  explicit Calendar(const Network& network);
  // With these events in place of the scenario's. They are not checked.
  Calendar(const Network& network, std::vector<PlannedEvent> events);
  // The same on top of the first `kept` layers of `before`.
  Calendar(const Network& network, const Calendar& before, size_t kept, std::vector<PlannedEvent> events);
  // A copy in which a controller's orders hold too, from `epoch`. They become known so many epochs before
  // that, and it is right only from then on.
  Calendar with_orders(uint64_t epoch, const SkyOrders& orders, uint64_t epochs_early = 0) const;
  // Without the events that start after `epoch`. Empty if none of those starts by `last`.
  std::optional<Calendar> without_coming_events(const Network& network, uint64_t epoch, uint64_t last) const;

  // With no events, and this in place of handover.phase. Only for its regular slots and stretches.
  static Calendar with_phase(const Network& network, Nanos phase);

  // In a whole stretch.
  uint64_t epochs_per_slot() const { return epochs_per_stretch_; }
  uint64_t regular_slot(uint64_t epoch) const {
    return (epoch + epochs_before_run_) / epochs_per_regular_slot_;
  }
  bool starts_regular_slot(uint64_t epoch) const { return epoch == 0 || into_regular_slot(epoch) == 0; }
  uint64_t regular_slot_end(uint64_t epoch) const {
    const uint64_t end = epoch + epochs_per_regular_slot_ - into_regular_slot(epoch);
    return epoch < latest_end_ ? std::min(end, latest_end_) : end;
  }
  uint64_t stretch_start(uint64_t epoch) const {
    return epoch - std::min(epoch, into_regular_slot(epoch) % epochs_per_stretch_);
  }
  uint64_t stretch_end(uint64_t epoch) const;
  // Whether that of a dish with its own phase starts here. So does a slot, then.
  bool starts_own_stretch(uint64_t epoch) const;
  // The first epoch of the next slot, regular or extra.
  uint64_t slot_end(uint64_t epoch) const;
  // The first from `epoch` on in which a file's routing rows start to hold, or routes converge.
  uint64_t next_rerouting(uint64_t epoch) const;
  // Whether a table, an order or the end of a link's setting up starts a slot there.
  bool cuts_at(uint64_t epoch) const { return epoch > 0 && next_cut(epoch - 1) == epoch; }

  // In the order in which they start, then in the file's. Of two that set the same thing, the later wins.
  // Requires a calendar of one layer, as a network's own is.
  const std::vector<PlannedEvent>& events() const;
  // Those that start or end with this epoch, in the same order.
  std::vector<const PlannedEvent*> events_at(uint64_t epoch) const;

  const BucketChanges& changes() const { return changes_; }
  const StandingOrders& orders_at(uint64_t epoch) const;
  // The first later epoch that has others.
  uint64_t orders_end(uint64_t epoch) const {
    const auto next = orders_.upper_bound(epoch);
    return next == orders_.end() ? UINT64_MAX : next->first;
  }

  const Areas& areas() const { return *areas_; }
  // The epochs in which changes became known that have not waited for synthetic terminals' long queues, which
  // are timed again then. They are in order, and go back kChangeReach from the latest.
  std::span<const uint64_t> retimings() const { return retimings_; }

  // Whether an event takes the node down in any of the epochs from `first` to `last`.
  bool is_down(NodeId node, uint64_t first, uint64_t last) const {
    const auto takes = [&](NodeId subject) { return is_down(subject, kNoNode, first, last); };
    return takes(node) || std::ranges::any_of(areas_->around(node), takes);
  }
  // The same for events that name the link itself.
  bool is_down(NodeId a, NodeId b, uint64_t first, uint64_t last) const;
  // The same for the link or either of its ends.
  bool is_severed(NodeId a, NodeId b, uint64_t first, uint64_t last) const {
    return is_down(a, first, last) || is_down(b, first, last) || is_down(a, b, first, last);
  }
  // Whether two satellites' link is not yet set up again, after it or one of them was down.
  bool is_setting_up(NodeId a, NodeId b, uint64_t epoch) const;

  // Those are whole epochs. In the epoch of a `down`'s tail an endpoint has its satellite and its routes, but
  // its link is new and carries nothing until this time. Zero in any other epoch.
  RunTime tail_end(NodeId endpoint, uint64_t epoch) const;
  bool has_tails() const { return has_tails_; }
  // Whether packets that were queued before `first` have lost their link by `last`, to a tail or otherwise.
  bool is_cut_off(NodeId a, NodeId b, uint64_t first, uint64_t last) const;

 private:
  struct Layer {
    Layer(const Network& network, std::vector<PlannedEvent> unsorted, size_t first_rank);
    void add_down(const PlannedEvent& planned);
    void add_setup(const Network& network, const PlannedEvent& down);

    std::vector<PlannedEvent> events;
    size_t end_rank;
    std::vector<std::pair<uint64_t, size_t>> ends;  // Epochs, and the positions of events that end there.
    std::vector<uint64_t> extra_slots;
    std::vector<uint64_t> failures;  // The first epochs of those that take something down.
    // For each node or link that goes down: the end of each spell, and its first epoch. No two overlap.
    std::map<std::pair<NodeId, NodeId>, std::map<uint64_t, uint64_t>> downs;
    std::map<std::pair<NodeId, uint64_t>, RunTime> tails;
    // With isl.setup, for each satellite or link between two that comes back: when links are ready again.
    std::map<std::pair<NodeId, NodeId>, std::set<uint64_t>> setups;
    std::vector<uint64_t> setup_ends;  // All of those, in order.
  };

  void add_retiming(uint64_t epoch);
  uint64_t next_cut(uint64_t epoch) const;
  uint64_t into_regular_slot(uint64_t epoch) const {
    return (epoch + epochs_before_run_) % epochs_per_regular_slot_;
  }

  uint64_t epochs_per_regular_slot_ = 1, epochs_per_stretch_ = 1;
  uint64_t epochs_before_run_ = 0;          // Of the first regular slot, which handover.phase cuts short.
  uint64_t latest_end_ = 0;                 // Of any slot.
  std::vector<const Calendar*> own_grids_;  // The network's.
  std::vector<std::shared_ptr<const Layer>> layers_;
  std::shared_ptr<const Areas> areas_ = std::make_shared<Areas>();
  BucketChanges changes_;
  std::span<const uint64_t> routing_rows_;  // RoutePlan::epochs().
  uint64_t epochs_to_converge_ = 0;
  const LinkPlan* link_plan_ = nullptr;
  std::map<uint64_t, StandingOrders> orders_{{0, {}}};  // From each epoch on.
  bool has_tails_ = false;
  std::vector<uint64_t> retimings_;
  uint64_t epochs_of_reach_ = 0;
};

// The calendar as a run knows it between two changes.
struct SkyVersion {
  uint32_t number = 0;
  std::shared_ptr<const Calendar> calendar;
  uint64_t first_epoch = 0;
  bool has_events = true;  // False if nothing but a move became known in that epoch.
};

// With all the scenario's events and changes.
SkyVersion whole_sky(const Network& network);

// Tells whether two nodes ever can have a link.
std::function<bool(NodeId, NodeId)> link_test(const Network& network);

// Throws InputError for a name that no node has.
PlannedEvent plan_event(const Network& network, const Event& event);
// A calendar of only what goes down, by the events of the scenario and of `changes` that are known at `time`.
// With `only_in`, it is right for that epoch alone.
Calendar known_outages(const Network& network, std::span<const Event> changes, RunTime time,
                       std::optional<uint64_t> only_in = {});
// Throws InputError unless the event can happen in a run that has had the changes `earlier`.
void check_change(const Network& network, std::span<const Event> earlier, const Event& event);

// A warning for each of the scenario's handovers that will not happen, because its satellite, endpoint or
// link is down by then. It cannot be refused: a run's own log may have been the cause, and must replay.
std::vector<std::string> spoiled_handovers(const Network& network);

// Whether `satellite` is in reach of a handover_to event's endpoint from `epoch` until the event or the
// stretch ends.
bool stays_in_reach(const Network& network, const Calendar& calendar, const PlannedEvent& planned,
                    NodeId satellite, uint64_t epoch);

}  // namespace skein
