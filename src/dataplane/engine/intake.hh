#pragma once

#include <span>
#include <vector>

#include "dataplane/engine/cell_keeper.hh"
#include "dataplane/engine/dispatcher.hh"
#include "dataplane/engine/flow_cache.hh"
#include "model/traffic/birth_supply.hh"

namespace skein {

// Brings packets into one worker's part of the release area: newborn ones, and those from other workers,
// other hosts and the edge.
class Intake {
 public:
  Intake(const EngineSetup& setup, BirthSupply& births, Exchange& exchange, RealExits& real_exits,
         unsigned worker, RouterWheels& arrivals, Fates& fates, Dispatcher& dispatcher, Post& post,
         CellKeeper* cells);

  // Whether a tranche of births starts with the wheel's present window.
  bool is_birth_due() const {
    return arrivals_.now() == births_.next_tranche(worker_) && arrivals_.now() < births_.stop_time();
  }
  // Takes that tranche, or else a part of the next one. Births then reuse the buffers that deliveries have
  // just freed, while those are in the cache, and no window takes much longer than the others.
  void take_births(EpochCursor& cursor);
  // The caller then runs the dispatcher.
  void receive(const Slot& present);

 private:
  // A packet from another host, while its flow is fetched.
  struct Unpacked {
    enum class For : uint8_t { kWheel, kCell, kDispatcher };

    Identity identity;
    RunTime time{};
    Course course;
    FlowCache::Facts facts;
    For whom{};
  };

  // Takes births up to the first that needs any care, and returns how many.
  size_t take_ordinary(std::span<const Birth> births, RunTime block_start);
  void take_any(const Birth& birth, RunTime block_start, const Slot& slot);
  void unpack(const CrossingShare& share);
  void look_up_flows(const Slot& present);
  void file_unpacked();

  const EngineSetup& setup_;
  BirthSupply& births_;
  RealExits& real_exits_;
  unsigned worker_;
  Exchange::WorkerQueues& queues_;
  RouterWheels& arrivals_;
  Fates& fates_;
  Dispatcher& dispatcher_;
  Post& post_;
  uint64_t set_aside_ =
      0;               // Of a tranche that is not yet whole. If a stop leaves it so, they are never sent.
  CellKeeper* cells_;  // Null if there are no cells.
  // A heap of those that are not due yet. Packed, they take a third of the room, and none in the cache.
  std::vector<CrossingShare> packed_;
  Batch<Unpacked> unpacked_{1024};
  Batch<Unpacked*> unknown_{1024};
  FlowCache flows_{setup_};
};

}  // namespace skein
