#pragma once

#include "model/timeline/slot_builder.hh"
#include "model/topology/link_rates.hh"

namespace skein {

// Builds a scenario's epochs in order, on the calling thread. Timeline runs one ahead of a run; commands that
// only look at a scenario use one directly.
class EpochBuilder {
 public:
  explicit EpochBuilder(const Network& network, BuildOptions options = {});

  // Overwrites `epoch` with the next one, reusing its buffers. The first call throws InputError if the
  // route tables cannot fit in memory.
  void build_next(Epoch& epoch);
  // Makes `number` the next epoch, if it is later. On the way, terminals only choose their satellites.
  void skip_to(uint64_t number);
  // Passes the slot that starts with the next epoch in the same way, and returns it.
  std::shared_ptr<const Slot> pass_slot();
  // Makes `number` the next epoch, and goes on by that version's calendar. `before` is the slot of the epoch
  // before it, if there is one. A slot of another version ends there.
  void resume(SkyVersion version, uint64_t number, std::shared_ptr<const Slot> before);
  // Makes the rows hold from the next epoch, as Timeline::steer_from() does in a run.
  void steer(RouteRows rows);
  SlotBuilder& slots() { return slot_builder_; }

 private:
  KnownNetwork known() const { return {network_, *slot_builder_.version().calendar}; }
  void start_slot(bool will_be_read = true);
  void find_route();
  void locate_satellites(Epoch& epoch) const;
  void measure_links(Epoch& epoch) const;
  void apply_rate_events(Epoch& epoch) const;
  void set_laser_link(Epoch& epoch, NodeId a, NodeId b) const;
  void measure_endpoints(Epoch& epoch) const;

  const Network& network_;
  const NodeId only_from_, only_to_;
  SlotBuilder slot_builder_;
  uint64_t number_ = 0;
  std::shared_ptr<const Slot> slot_;
  std::vector<Vec3> at_slot_start_, at_slot_end_;  // At the ends of the slot's stretch.
  // With BuildOptions::only_from, those on the slot's route. No satellites if it has no route.
  std::vector<uint32_t> route_links_, route_satellites_;
};

}  // namespace skein
