#pragma once

#include <array>
#include <mutex>
#include <span>
#include <vector>

#include "base/fate.hh"
#include "dataplane/packet/buffer_pool.hh"
#include "dataplane/packet/packet.hh"
#include "model/traffic/demand.hh"
#include "model/traffic/demand_tally.hh"

namespace skein {

// A host's tallies for demands.csv. Its workers share them, so that memory does not grow with their number.
// While there are few, each worker has a copy.
class DemandStore {
 public:
  DemandStore(const Network& network, const Demand& demand, unsigned workers);

  // One for each row. Call it once, when every DemandMeter has finished.
  std::vector<DemandTally> take();

 private:
  friend class DemandMeter;
  static constexpr size_t kLocks = 16;

  struct OfFlow {
    uint32_t row = 0, great_circle_m = 0;
    uint32_t sizing = 0;  // A copy, so that a packet costs one cache miss.
  };
  struct alignas(64) Lock {
    std::mutex mutex;
  };

  const Demand& demand_;
  const uint32_t rows_, copies_;
  std::vector<OfFlow> of_flow_;       // For every open-loop flow's number.
  std::vector<DemandTally> tallies_;  // Each is under the lock that has its position's remainder.
  std::array<Lock, kLocks> locks_;
};

// Takes the ends of one worker's synthetic packets to the store, in batches. It never waits for another
// worker: what a lock holds up stays for the next batch.
class DemandMeter {
 public:
  DemandMeter(DemandStore& store, unsigned worker)
      : store_(store), first_tally_(worker % store.copies_ * store.rows_) {}

  // They arrive in the window that starts then.
  void deliver(std::span<const Packet> packets, RunTime window_start, BufferPool& buffers);
  void drop(const Identity& packet, Fate fate);
  void finish();

 private:
  struct Ended {
    Identity packet;
    RunTime arrival{};
    Fate fate = Fate::kDelivered;
  };
  struct Counted {
    Nanos delay{0};
    uint32_t tally = 0, bytes = 0, great_circle_m = 0;
    Fate fate = Fate::kDelivered;
  };

  void hand_in();
  void count(std::span<const Counted> batch);

  DemandStore& store_;
  const uint32_t first_tally_;
  std::vector<Ended> ended_;
  std::array<std::vector<Counted>, DemandStore::kLocks> by_lock_;
};

}  // namespace skein
