#pragma once

#include <optional>

#include "model/topology/epoch.hh"
#include "model/topology/link_load.hh"
#include "model/topology/route_rows.hh"
#include "model/topology/standing_orders.hh"

namespace skein {

// What a controller is shown as a period ends.
struct NetworkView {
  Epoch epoch;                  // That starts then. Its slot may have lost its route table.
  Nanos span{0};                // Of the period. The view at time 0 has none.
  std::vector<LinkLoad> loads;  // Added up, and without the idle ones.
  RunTime holds_from{};         // The answer does.
  std::vector<RunTime> late;    // Earlier views whose answers were late, each told once.
  StandingOrders ordered;       // The links of all earlier answers that hold, or will.
  // Only for routing.balance: LinkLoads::flows, and the epoch that starts at `holds_from`, as it is known
  // now.
  std::vector<FlowLoad> flows;
  Epoch ahead;

  LinkLoad load_of(NodeId from, NodeId to) const {
    const auto found = std::ranges::lower_bound(loads, std::pair{from, to}, {}, &LinkLoad::ends);
    return found != loads.end() && found->ends() == std::pair{from, to} ? *found : LinkLoad{from, to};
  }
};

struct ControllerAnswer {
  // Packed, that fits a message between hosts twice.
  static constexpr size_t kMostRows = 400'000;

  RouteRows routes;
  SkyOrders orders;

  size_t rows() const {
    return routes.weights.size() + routes.next_hops.size() + orders.links.size() + orders.terminals.size();
  }
};

// It has a thread to itself, and may take its time.
class Controller {
 public:
  virtual ~Controller() = default;

  // Nothing once it has ended. What it throws fails it, and must read well after its name.
  virtual std::optional<ControllerAnswer> answer(const NetworkView& view) = 0;
};

}  // namespace skein
