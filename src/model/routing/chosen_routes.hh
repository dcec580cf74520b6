#pragma once

#include "model/routing/route_builder.hh"

namespace skein {

// Solves a slot's routes to some destinations, for a reader who cannot have the slot's own table. They are
// that table's, port for port.
class ChosenRoutes {
 public:
  enum class Rows : uint8_t { kOnlyWeights, kAll };

  explicit ChosenRoutes(const Network& network) : network_(network) {}

  // Each destination is a router or an endpoint. The result has the slot's links and those routes, until the
  // next call.
  const Slot& solve(const Slot& slot, std::span<const NodeId> destinations, Rows rows);

 private:
  void choose_columns(const Slot& slot, std::span<const NodeId> destinations);

  const Network& network_;
  ThreadPool pool_{1};
  Columns columns_{network_, kNoNode};
  RouteBuilder builder_{network_, columns_, pool_};
  Slot copy_;
};

}  // namespace skein
