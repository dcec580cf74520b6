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
    bool was_off = false;  // Then only an order gives the link.
    uint64_t ready_epoch = 0;
    uint64_t last_ended = 0;  // The epoch in which an order last ended the link that another had made.

    bool is_ready(uint64_t epoch) const { return is_on && ready_epoch <= epoch; }
  };
  using Links = std::map<SatellitePair, Link>;
  using Terminals = std::vector<SkyOrders::Terminal>;  // In order, and each with a satellite.

  // With those that hold from `epoch` on top.
  StandingOrders after(const SkyOrders& orders, uint64_t epoch, uint64_t setup_epochs) const;

  // Null if no order has named it.
  const Link* find(SatellitePair ends) const;

  // Each is null until an order names one.
  std::shared_ptr<const Links> links;
  std::shared_ptr<const Terminals> terminals;
  std::vector<uint64_t> cuts;  // The epoch of the latest orders, and any later ones in which links are ready.
};

}  // namespace skein
