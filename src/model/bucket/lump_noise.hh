#pragma once

#include "model/bucket/ticks.hh"

namespace skein {

// Follows one tail-drop bucket under a sample, and estimates what its lumps change for each packet.
// journal/the-error-of-lumps.md compares that with the true errors.
//
// From when the queue was last empty or last full, its backlog is a random walk, to which lumps add a
// variance V. So the backlog is off by about the root of V, but by no more than the walk has gone.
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
    // From 0 to 1. A lump's drop is wrong if the whole load would not yet have filled the queue. Which whole
    // packets a queue drops turns on the finest timing, so any that comes near its top among lumps is in
    // doubt.
    double wrong_fate = 0;
  };

  // It must be shown every packet, in order, but for lumps that find the bucket idle.
  Error meet(const Arrival& packet);

 private:
  TickTime busy_until_{};
  // The rest are of the present busy period, in ticks.
  double variance_ = 0;
  bool has_been_full_ = false;
  double undue_drops_ = 0;  // Work that the whole load would still have had room for.
  double last_lump_ = 0;    // Its work.
  // Of the last few dozen lumps' time, which decides who finds room in a full queue: the variance that lumps
  // have added, all its variance, and its work.
  double lumps_squares_ = 0, all_squares_ = 0, all_work_ = 0;
};

}  // namespace skein
