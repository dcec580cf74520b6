#pragma once

#include <memory>
#include <vector>

#include "model/routing/shortest_paths.hh"

namespace skein {

// A host forwards only at its own satellites and at gateways, so its table needs no other rows. But it
// records the paths between endpoints, and follows a sample of flows to forecast its load. This keeps those
// routes, by walking them while the distances of their columns are at hand.
class RouteTracer {
 public:
  RouteTracer(const Network& network, RouteShare share, const Columns& columns, ShortestPaths& algorithm,
              const ThreadPool& pool);

  // Turns to a slot, which must have its hosts. Returns RouteTable::has_row: all, if that is quicker.
  std::vector<uint8_t> aim(const Slot& slot);
  // Traces all the slot's routes while its table is solved. Then take() has them.
  ShortestPaths::BlockReader reader(std::span<const NodeId> destinations);
  std::shared_ptr<const TracedRoutes> take();
  // For a slot that shares a table, whose terminals may have other satellites. Solves only the columns in
  // which `known` lacks a route.
  std::shared_ptr<const TracedRoutes> complete(std::shared_ptr<const TracedRoutes> known,
                                               std::span<const NodeId> destinations);

 private:
  struct Wanted {
    std::vector<uint32_t> starts;
    bool is_from_endpoints = false;
  };

  void find_endpoints();
  std::vector<uint32_t> lacking_in(const TracedRoutes& known) const;
  void trace_solved(uint32_t column, NodeId destination, const SweepSpace& space, size_t lane,
                    unsigned thread);
  template <typename PortAt>
  void trace(uint32_t column, unsigned thread, PortAt port_at);

  const Network& network_;
  const RouteShare share_;
  const size_t first_seeded_;
  ShortestPaths& algorithm_;
  const ThreadPool& pool_;
  const Slot* slot_ = nullptr;
  std::vector<Wanted> wanted_;  // For each column.
  std::vector<uint32_t> endpoints_routers_;
  TracedRoutes traced_;
  std::vector<std::vector<uint8_t>> is_passed_;  // For each thread, then each router. Zeros between columns.
};

}  // namespace skein
