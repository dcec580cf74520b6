#pragma once

#include <vector>

#include "dataplane/exchange/engine_setup.hh"
#include "model/placement/load_forecast.hh"

namespace skein {

// Cuts this host's satellites into one slab a worker, afresh for each slot.
class WorkerSlabs {
 public:
  explicit WorkerSlabs(const EngineSetup& setup) : setup_(setup), forecast_(setup.network, setup.demand) {}

  // Slot::worker_of, from the load expected in the slot.
  std::vector<uint8_t> cut(const Slot& slot) const;
  // The routes that this host needs, for that and for its packets. Nothing if it needs all.
  std::optional<RouteShare> route_share() const;

 private:
  const EngineSetup& setup_;
  LoadForecast forecast_;
};

}  // namespace skein
