#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "model/topology/slot.hh"

namespace skein {

class Network;

// The events of a run as they become known, and the version of the sky that each change makes.
class KnownEvents {
 public:
  // The changes that the scenario already lists become pending.
  explicit KnownEvents(const Network& network, const SkyOrders& first_orders = {});

  // Requires that no later change has been applied. The event must have passed check_change().
  void add(Event event);
  void add_empty_change(uint64_t epoch) { pending_.try_emplace(epoch); }
  // They become known in the first epoch and hold from the second, after any that it has already.
  void add_orders(uint64_t known, uint64_t epoch, SkyOrders orders);
  // The epoch of the first change that is not applied yet.
  std::optional<uint64_t> next_change() const;
  // Takes that change's events out, for apply().
  std::vector<PlannedEvent> take_next();
  void apply(uint64_t epoch, const std::vector<PlannedEvent>& events);

  const SkyVersion& version() const { return version_; }
  // The work that changes have cost: how many events they have put into calendars.
  uint64_t events_laid() const { return events_laid_; }

 private:
  void foresee_older_changes(const PlannedEvent& change, uint32_t generation);
  void note_what_looks_back(const std::vector<PlannedEvent>& events);
  void forget_spent(uint64_t epoch, std::vector<PlannedEvent>& events) const;

  const Network& network_;
  std::deque<Event> added_;
  std::map<uint64_t, std::vector<PlannedEvent>> pending_;
  using Orders = std::vector<std::pair<uint64_t, SkyOrders>>;  // With the epochs from which they hold.
  std::map<uint64_t, Orders> pending_orders_;
  Orders taken_orders_;
  std::vector<std::vector<PlannedEvent>> layers_{1};  // What those of the calendar were made from.
  uint32_t foreseen_by_ = 0;  // The last generation for which older changes were made known sooner.
  uint64_t events_laid_ = 0;
  SkyVersion version_;
  std::set<std::pair<uint64_t, uint64_t>, std::greater<>> ramps_;  // The last epoch of each, and its first.
  bool may_have_tokens_ = false;  // Some bucket that an event changes may have had a burst.
};

}  // namespace skein
