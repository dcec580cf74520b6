#pragma once

#include <vector>

#include "model/link/access_link.hh"

namespace skein {

// The packets in a terminal's tail-drop queue that their link's end will take. They delay no packet whose
// link outlasts that, so such a one passes them. But they keep their room until they are lost. So do those
// that will wait too long, which every packet passes.
struct CutPackets {
  struct Room {
    double bytes = 0;
    int64_t packets = 0;
  };
  // Those that are lost at one time, which is an epoch's start.
  struct Batch {
    RunTime lost_at{};
    bool is_passed = false;  // The link is no longer busy with them.
    Room room;
  };

  bool empty() const { return from == kNoCut && batches.empty(); }

  // For a packet that is about to join the queue, and meets the link so.
  void make_way(AccessLink& link, LinkQueue& queue, RunTime now);
  // The link is no longer busy with them.
  void free_link(LinkQueue& queue);
  // For a packet that `link` has just cut, and that it was to send from `turn` until `sent`.
  void add(AccessLink& link, TickTime turn, TickTime sent, double bytes);
  // The same, if no packet can pass it before it is lost. It then needs no batch.
  void add(const AccessLink& link, TickTime turn) {
    if (from == kNoCut) from = std::max(link.cut_time(), from_ticks(turn));
  }
  // For a packet that waits in vain until then. It has its room until that epoch starts.
  void add_waiting(const Network& network, RunTime end_of_wait, double bytes);
  // For one that `link` has just given up at `time`. What it did not send has its room until then.
  void add_unsent(const AccessLink& link, RunTime time);
  void forget_until(RunTime time);

  // The room of those that have been passed, or with `or_from`, also of those from `from` on.
  Room room_at(RunTime now, bool or_from = false) const;

  RunTime from = kNoCut;  // From then on the link is busy only with such packets.
  std::vector<Batch> batches;
};

}  // namespace skein
