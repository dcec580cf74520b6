#pragma once

#include "base/fence.hh"
#include "base/run_clock.hh"
#include "dataplane/packet/real_packet.hh"
#include "dataplane/scheduler/thread_plan.hh"
#include "model/placement/placement.hh"
#include "record/recorder.hh"

namespace skein {

// What one host is to run. It does not change during the run.
struct EngineSetup {
  // Whether it is a front whose copies have a HopBudget.
  bool limits_copies() const { return is_front && network.scenario().background.hot != 0; }
  bool is_offline() const { return clock == nullptr; }
  bool may_outlive_a_host() const { return placement.hosts > 1 && !network.scenario().stop_on_host_loss; }
  // With a lead, whether this host has the front.
  bool has_front() const { return placement.hosts == 1 || placement.front == host; }

  // Whether this engine runs that satellite in the slot, and if so, the worker of each.
  bool runs(const Slot& slot, NodeId satellite) const {
    return is_front || slot.host_of[index_of(satellite)] == host;
  }
  const std::vector<uint8_t>& workers_in(const Slot& slot) const {
    return is_front ? front_cut : slot.worker_of;
  }

  // The host of its destination.
  HostId home_of(const RealPacket& packet) const {
    return placement.host_of_endpoint[network.terminal_of(packet.entry.to)];
  }

  const Network& network;
  const Demand& demand;
  const Placement& placement;
  HostId host{};
  ThreadPlan threads;
  const RunClock* clock = nullptr;  // Null for --offline. Not read before start().
  Recorder& recorder;
  Fence& fence;  // Once it is closed the workers stop for good, and the totals are those from before.
  std::optional<uint64_t> held_from{};  // As in TimelineOptions.
  // For the second engine of a run with a lead, which runs every router, whatever the slots say.
  bool is_front = false;
  std::vector<uint8_t> front_cut{};  // If so: see front_cut.hh.
};

}  // namespace skein
