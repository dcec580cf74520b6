#pragma once

#include <array>
#include <vector>

#include "dataplane/exchange/engine_setup.hh"
#include "dataplane/exchange/exchange.hh"

namespace skein {

// Gives each worker its share of a batch from another host. For one thread at a time.
class CrossingDealer {
 public:
  CrossingDealer(const EngineSetup& setup, Exchange& exchange);

  // `slot` is that of the earliest packet.
  void deal(PackedCrossings packets, const Slot& slot);

 private:
  using Run = PackedCrossings::Run;

  // Each worker has two shares, whose numbers are its own doubled, plus CrossingShare::is_own.
  struct ShareTable {
    RunTime slot_start = kNever;
    std::vector<uint8_t> share_of;  // Each entry point.
  };

  uint8_t share_at(const Slot& slot, uint32_t entry_point) const;
  const ShareTable& table_for(const Slot& slot);

  const EngineSetup& setup_;
  const CellPlan& cells_;
  // Of the last two slots asked for, since frames for both come in turns as one ends.
  std::array<ShareTable, 2> tables_;
  SpareParcels<CrossingShare> spares_;
  std::vector<Outbox<CrossingShare>> to_worker_;
};

}  // namespace skein
