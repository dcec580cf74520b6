#pragma once

#include <memory>
#include <vector>

#include "model/routing/route_mender.hh"
#include "model/routing/route_tracer.hh"

namespace skein {

using VisitColumns = std::function<void(ColumnRange)>;

// Keeps route tables' memory, and fills them with the least work. A slot shares a table that has its links
// and destinations. Failing that it gets a mended copy of the nearest in its stretch, or else a newly solved
// one.
class RouteBuilder {
 public:
  // Beyond this share of a table's columns, it is quicker to solve them all than to mend it.
  static constexpr double kMostMended = 0.25;

  RouteBuilder(const Network& network, const Columns& columns, ThreadPool& pool,
               double most_mended = kMostMended);

  // From now on, large tables have only the rows that one host needs. Slots must then have their hosts.
  void keep_to(RouteShare share) { tracer_.emplace(network_, std::move(share), columns_, algorithm_, pool_); }

  // Requires the slot's columns and links. Writes nothing but its `routes`.
  void fill_table(Slot& slot);
  // The same in about `most_bytes`, for one who reads the table once. It holds a range of its columns at a
  // time, and `visit` is called for each range in turn. Afterwards the slot has no ports.
  void fill_in_parts(Slot& slot, size_t most_bytes, const VisitColumns& visit);
  // Takes a slot's ports away, for a later slot to use.
  static void take_back_table(Slot& slot) { slot.routes = {.stride = slot.routes.stride}; }

 private:
  // A table stays right after its slots have given it back, which they do when a change displaces them too.
  struct Kept {
    std::shared_ptr<SolvedTable> table;
    RunTime start{};                  // Of the slot that had it last.
    std::optional<uint32_t> stretch;  // The same, if the table is whole.
  };

  std::vector<NodeId> destinations_in(const Slot& slot) const;
  const SolvedTable* nearest_to(const Slot& slot, const SolvedTable::Inputs& inputs) const;
  Kept& spare_for(const Slot& slot, const SolvedTable* but);
  static void lend(Kept& kept, Slot& slot);
  void solve(Slot& slot, std::span<const NodeId> destinations, Forks* forks, const VisitColumns& visit);

  const Network& network_;
  const Columns& columns_;
  ThreadPool& pool_;
  size_t routers_;
  double most_mended_;
  ShortestPaths algorithm_;
  RouteMender mender_;
  std::optional<RouteTracer> tracer_;
  std::vector<Kept> kept_;
};

}  // namespace skein
