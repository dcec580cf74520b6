#pragma once

#include "base/batch.hh"
#include "dataplane/engine/census.hh"
#include "dataplane/engine/fates.hh"
#include "dataplane/engine/lateness_meter.hh"
#include "dataplane/engine/pools.hh"
#include "dataplane/engine/timing_wheel.hh"

namespace skein {

// One worker's synthetic packets that are on their last link. Each ends in the window in which it arrives.
class Deliveries {
 public:
  Deliveries(Pools& pools, Fates& fates, Nanos slack);

  // From now on, what is added goes into that list. Its owner gives back what is to end here.
  void divert_to(Batch<TimedPacket>& list) { diverted_ = &list; }

  [[gnu::always_inline]] void add(Packet packet, RunTime arrival) {
    diverted_ == nullptr ? add_for_good(std::move(packet), arrival) : divert(std::move(packet), arrival);
  }
  void add_for_good(Packet packet, RunTime arrival) { wheel_.add(std::move(packet), arrival); }
  // Requires an arrival from the present window on, and by soon_until().
  [[gnu::always_inline]] void add_soon(Packet packet, RunTime arrival) {
    diverted_ == nullptr ? wheel_.add_inside(std::move(packet), arrival) : divert(std::move(packet), arrival);
  }
  RunTime soon_until() const { return wheel_.rim() - Nanos{1}; }

  // Once for each window.
  void run(LatenessMeter& lateness);

  void add_to(Census& census) {
    wheel_.show_all([&](const Packet& packet) { census.add(packet); });
  }

 private:
  [[gnu::always_inline]] void divert(Packet packet, RunTime arrival) {
    TimedPacket& one = diverted_->append();
    one.packet = std::move(packet);
    one.time = arrival;
  }

  Batch<TimedPacket>* diverted_ = nullptr;
  BufferPool& buffers_;
  Fates& fates_;
  Nanos slack_;
  TimingWheel wheel_;
};

}  // namespace skein
