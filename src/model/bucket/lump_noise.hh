#pragma once

#include "model/bucket/ticks.hh"

namespace skein {

// Follows one tail-drop bucket under a sample, and estimates what its lumps change for each packet.
// journal/the-error-of-lumps.md compares that with the true errors.
//
// From when the queue was last empty or last full, its backlog is a random walk, to which lumps add a
// variance V. If it has got D away, about V / D of that is due to lumps: all of it while the link is nearly
// full, and little once an overload has carried it far.
class LumpNoise {
 public:
  struct Arrival {
    TickTime time{};
    TickTime busy_before{}, busy_after{};  // The bucket's. They are the same if it drops the packet.
    Ticks queue{0};
    Ticks work{0}, others{0};  // The times for Lump::bytes and Lump::others_bytes.

    bool is_dropped() const { return busy_after == busy_before; }
  };
  struct Error {
    double wait_ticks = 0;
    double undue_drop = 0;  // From 0 to 1: the whole load would not yet have filled the queue.
    // How much likelier the whole load would be to drop it, for its spacing. Only sums of it mean much.
    double by_spacing = 0;
  };

  // It must be shown every packet, in order, but for lumps that find the bucket idle.
  Error meet(const Arrival& packet);

 private:
  double loss_by_spacing(const Arrival& packet);

  TickTime busy_until_{};
  // The rest are of the present busy period, in ticks.
  double variance_ = 0, of_last_lump_ = 0;
  bool has_been_full_ = false;
  double undue_drops_ = 0;  // Work that the whole load would still have had room for.
  double all_work_ = 0, lumps_work_ = 0;
  double packet_squares_ = 0, lump_squares_ = 0;  // Of the work of those packets, and of their lumps.
  // The load of whole packets, over the times for which a full queue remembers packets, and lumps.
  double brief_load_ = 0, lasting_load_ = 0;
  TickTime last_whole_{};
};

}  // namespace skein
