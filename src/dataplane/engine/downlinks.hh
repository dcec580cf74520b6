#pragma once

#include <span>
#include <vector>

#include "base/batch.hh"
#include "dataplane/engine/deliveries.hh"
#include "dataplane/engine/dispatcher.hh"
#include "dataplane/engine/fates.hh"
#include "dataplane/peers/handoff.hh"
#include "model/traffic/access_links.hh"

namespace skein {

// Takes synthetic packets down their terminals' links, once they have passed their last satellite's bucket.
// One queue serves a terminal's old link and then its new one: see dataplane/peers/handoff.hh.
class Downlinks {
 public:
  Downlinks(const EngineSetup& setup, AccessLinks& links, Transit& transit, HandoffDealer& dealer,
            BufferPool& buffers, EpochCursor& cursor, Deliveries& deliveries, Fates& fates,
            Dispatcher& dispatcher);

  // At a slot's start, hands off the queues of terminals with a new link on another host. Every worker of
  // this host must have finished the old slot, and none may run the window of the handoff until this one has
  // run its first.
  void adopt(const Epoch& epoch);

  [[gnu::always_inline]] void prefetch(const Packet& packet) const {
    links_.prefetch(network_.terminal_of(packet.to()));
  }
  // Once for each window, with its packets in order, as Exit::kDown holds them.
  void book_all(std::span<TimedPacket> packets, const Epoch& epoch, RunTime window_start);
  // In the front, in place of that. No real packet shares these links, so a copy ends here, unless it follows
  // its terminal to another satellite.
  void end_copies(std::span<TimedPacket> packets, const Slot& slot);

  void add_to(Census& census) const {
    for (size_t at = 0; at < held_.size(); ++at) census.add(held_[at].packet);
  }

 private:
  struct HeldWindow {
    RunTime start{};
    size_t count = 0;
  };

  static bool has_new_link(const Epoch& epoch, uint32_t terminal) {
    return epoch.slot->linked_since[terminal] == index_of(epoch.id) &&
           epoch.slot->satellite_of[terminal] != kNoNode;
  }
  void follow_moves(const Epoch& epoch);
  void hand_off_watched(const Epoch& epoch);
  void hand_off_unforeseen(const Epoch& epoch);
  bool hand_off(const Epoch& epoch, uint32_t terminal);
  void take_handoffs(const Epoch& epoch);
  std::span<TimedPacket> hold_for_new_links(std::span<TimedPacket> packets, const Epoch& epoch,
                                            RunTime window_start);
  void book_held(const Epoch& epoch);
  void book(std::span<TimedPacket> packets, const Epoch& epoch, RunTime window_start);
  void book_singly(std::span<TimedPacket> packets, const Epoch& epoch, RunTime window_start);
  std::span<TimedPacket> follow_terminals(std::span<TimedPacket> packets, const Slot& slot);
  bool has_left(const Slot& slot, const Packet& packet, RunTime enters);
  void follow_terminal(Packet packet, RunTime enters);
  void watch(const Epoch& epoch, uint32_t terminal);

  const EngineSetup& setup_;
  const Network& network_;
  AccessLinks& links_;
  Transit& transit_;
  HandoffDealer& dealer_;
  BufferPool& buffers_;
  EpochCursor& cursor_;
  Deliveries& deliveries_;
  Fates& fates_;
  Dispatcher& dispatcher_;
  const Nanos handoff_time_;
  const Nanos
      least_delay_;  // Of any synthetic downlink. No packet can overtake one that lands sooner into a slot.
  Batch<uint32_t> stale_{4096};  // Terminals with their first packet of the epoch.
  Batch<int64_t> states_{4096};  // The address of each packet's link.
  // With several hosts, each terminal whose link is busy past the end of a slot. It stays here until that
  // link ends.
  std::vector<uint32_t> watched_;
  Batch<TimedPacket> held_{4096};  // For new links, until their handoffs are due.
  std::vector<HeldWindow> held_windows_;
  std::vector<Transit::Queues> outgoing_;  // For each host.
  bool awaits_handoffs_ = false;           // Those of this slot.
};

}  // namespace skein
