#pragma once

#include "dataplane/engine/deliveries.hh"
#include "dataplane/engine/dispatcher.hh"
#include "model/traffic/birth_supply.hh"

namespace skein {

// Sends on the synthetic packets that terminals' long queues let go, from one worker's share of the shelves:
// see model/traffic/long_queues.hh.
class LongWaits {
 public:
  struct Parts {
    const EngineSetup& setup;
    BirthSupply& births;
    AccessLinks& downlinks;
    AccessLinks* kept_uplinks;  // Of users that back off, if there are any.
    EpochCursor& cursor;
    Fates& fates;
    Dispatcher& dispatcher;
    Deliveries& deliveries;
  };

  explicit LongWaits(const Parts& parts)
      : my_(parts), workers_(parts.setup.threads.slabs()), shelf_(parts.dispatcher.worker()) {}

  // Looks at the next shelf, once for each window. The caller then runs the dispatcher.
  void run(const Epoch& epoch, RunTime now);
  // Births that wait there are in no worker's count of the packets in flight.
  bool has_births() const { return has_any(my_.births.long_queues()); }
  // Whether it may still let a packet go.
  bool holds_any() const;

 private:
  bool has_any(const LongQueues& queues) const;
  void let_go(LongQueues& queues, Direction direction, uint32_t shelf, const Epoch& epoch);
  void send_on(const LongQueue::Entry& entry, Direction direction);

  Parts my_;
  const unsigned workers_;
  uint32_t shelf_;
};

}  // namespace skein
