#pragma once

#include "base/fate.hh"
#include "model/topology/epoch.hh"

// What the end of a link does to the packets that it has queued. The rule is the same for every kind of
// queue, and whatever has ended the link: the sky, a table, an event, a controller or the loss of a host.
//
// Some queues time a packet as it joins, and ask here about the slots to come. Others hold their packets, and
// ask as each slot starts. A change waits for the packets whose times are fixed. One that cannot wait cuts
// them, if SuddenEnds says so. Otherwise they keep their times, and the link that follows waits for them.
namespace skein {

enum class QueueFate : uint8_t { kSent, kRoutedAgain, kLost };

// Whether a queue is lost with its link even though nothing has gone down, and no outage has begun.
inline bool any_end_loses_queue(const Network& network) { return network.scenario().handover.drop_in_flight; }

// For a link between routers that is gone in epoch `last`, and packets that were queued before `first`.
inline QueueFate fate_of_queue(const Network& network, const Calendar& calendar, NodeId from, NodeId to,
                               uint64_t first, uint64_t last) {
  if (any_end_loses_queue(network) || calendar.is_severed(from, to, first, last)) return QueueFate::kLost;
  return network.is_satellite(std::max(from, to)) ? QueueFate::kSent : QueueFate::kRoutedAgain;
}

// Whether such a terminal loses its queue at every handover.
inline bool handovers_lose_queue(const Network& network, const OutageSettings& outages) {
  return any_end_loses_queue(network) || (outages.drops() && outages.overlap == Nanos{0});
}

// Whether a handover can alter when a packet leaves the terminal's queue, or if it does.
inline bool handovers_alter_queue(const Network& network, uint32_t terminal) {
  return any_end_loses_queue(network) || network.terminal_settings(terminal).outages.has_outages() ||
         network.terminal_horizon(terminal).rate_varies();
}

// Whether a packet for that node is lost, wherever it is, when the node changes satellite.
inline bool is_bound_to_satellite(const Network& network, NodeId to) {
  return any_end_loses_queue(network) && !network.is_router(to);
}

// That satellite, or kNoNode if the packet is bound to none.
inline NodeId bound_satellite(const Network& network, const Slot& slot, NodeId to) {
  return is_bound_to_satellite(network, to) ? slot.satellite_of[network.terminal_of(to)] : kNoNode;
}

inline bool orders_cut_queues(const Network& network) {
  return !network.scenario().control.command.empty() && any_end_loses_queue(network);
}

// In a format whose queues are never timed again, every packet keeps its time.
inline bool cuts_queues_at_once(const Event& event) { return event.is_for_lost_host && event.times_again; }

// The first time after `now` at which a controller may take a link between satellites with its queue, or
// kNever.
inline RunTime next_cut_by_order(const Network& network, RunTime now) {
  const Scenario& scenario = network.scenario();
  const ControlSettings& control = scenario.control;
  if (!orders_cut_queues(network)) return kNever;
  const RunTime first{control.lag};
  const RunTime next = now < first ? first : now + control.period - (now - first) % control.period;
  return next < RunTime{scenario.duration} ? next : kNever;
}

// The queues between routers that are lost as a slot starts, though their packets may have been timed before
// that was known: by the loss of a host, or by a controller's order.
class SuddenEnds {
 public:
  SuddenEnds(const Network& network, const Slot& slot);

  RunTime time() const { return time_; }  // Only this outlasts the slot.
  bool loses_host() const { return loses_host_; }
  bool may_cut_any() const { return loss_cuts_ || orders_cut_queues(network_); }
  bool cuts(NodeId from, NodeId to) const;
  // For a packet that is cut, and was to leave then.
  Detail why_lost(NodeId from, NodeId to, RunTime leaves) const;

 private:
  const Network& network_;
  const Slot& slot_;
  RunTime time_;
  uint64_t epoch_;
  bool loses_host_ = false, loss_cuts_ = false;
};

}  // namespace skein
