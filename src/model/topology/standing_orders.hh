#pragma once

#include <map>
#include <memory>

#include "model/topology/link_plan.hh"
#include "model/topology/sky_orders.hh"

namespace skein {

// All of a controller's orders that are in force. Copies share what they can.
struct StandingOrders {
  // The links that orders may add to one satellite, and to the sky for each of its satellites.
  static constexpr uint32_t kMostLinksOfSatellite = 32, kMostPairsForEach = 4;

  struct Link {
    bool is_on = false;
    bool was_off = false;  // Then neither the grid nor a table gives the link any more.
    uint64_t ready_epoch = 0;
  };
  using Links = std::map<SatellitePair, Link>;
  using Terminals = std::vector<SkyOrders::Terminal>;  // In order, and each with a satellite.

  // With those that hold from `epoch` on top.
  StandingOrders after(const SkyOrders& orders, uint64_t epoch, uint64_t setup_epochs) const;

  // Each is null until an order names one.
  std::shared_ptr<const Links> links;
  std::shared_ptr<const Terminals> terminals;
  std::vector<uint64_t> cuts;  // The epoch of the latest orders, and any later ones in which links are ready.
};

}  // namespace skein
