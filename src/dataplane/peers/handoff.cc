#include "dataplane/peers/handoff.hh"

#include "dataplane/scheduler/window.hh"
#include "model/link/least_delay.hh"

namespace skein {

Nanos handoff_time(const Network& network) {
  return least_ground_delay(network, network.scenario().time.epoch - kWindow) / kWindow * kWindow;
}

Transit::Queues HandoffDealer::take(const Epoch& epoch, unsigned worker) {
  const Slot& slot = *epoch.slot;
  const auto deal = [&](Transit::Queues queues) {
    for (QueueState& state : queues) {
      const NodeId satellite = slot.satellite_of[state.number];
      if (satellite != kNoNode && slot.linked_since[state.number] == state.epoch &&
          slot.host_of[index_of(satellite)] == host_)
        dealt_[slot.worker_of[index_of(satellite)]].push_back(std::move(state));
    }
  };
  const std::lock_guard lock{mutex_};
  // If a worker left its share of the last slot's, slabs have since been cut again.
  if (std::exchange(dealt_in_, slot.number) != slot.number) {
    for (Transit::Queues& left : dealt_) deal(std::exchange(left, {}));
  }
  deal(transit_.take(Cargo::kDownlinks, index_of(epoch.id)));
  return std::exchange(dealt_[worker], {});
}

}  // namespace skein
