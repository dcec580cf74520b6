#include "model/routing/route_builder.hh"

namespace skein {
namespace {

void copy_ground_routes(Slot& slot, ColumnRange columns) {
  for (const GroundRoutes& routes : slot.ground_routes) {
    if (routes.column == RouteTable::kUnreachable || !columns.contains(routes.column)) continue;
    for (size_t router = 0; router < routes.ports.size(); ++router)
      slot.routes.ports[router * slot.routes.stride + routes.column] = routes.ports[router];
  }
}

}  // namespace

// Seeds and tables have room for the most there can be, since pages that are never touched cost nothing.
RouteBuilder::RouteBuilder(const Network& network, const Columns& columns, ThreadPool& pool)
    : columns_(columns), pool_(pool), graph_(network), seeds_(columns.widest_stride() * network.gateways()) {
  for (unsigned thread = 0; thread < pool.size(); ++thread) spaces_.emplace_back(graph_);
}

void RouteBuilder::fill_table(Slot& slot) {
  solve(slot, [](ColumnRange) {});
}

// To save memory the stride is made narrower than a row, so rows overlap. The entries of any `stride`
// consecutive columns still have distinct addresses, so such a range is written and read in the usual way.
void RouteBuilder::fill_in_parts(Slot& slot, size_t most_bytes, const VisitColumns& visit) {
  const size_t whole = slot.routes.stride;
  slot.routes.stride = std::min(whole, (most_bytes / graph_.routers / kBlockColumns | 1) * kBlockColumns);
  solve(slot, visit);
  slot.routes.stride = whole;
  take_back_table(slot);
}

void RouteBuilder::solve(Slot& slot, const VisitColumns& visit) {
  if (slot.routes.ports.size() == 0) {
    if (spare_tables_.empty()) spare_tables_.emplace_back(graph_.routers * columns_.widest_stride());
    slot.routes.ports = std::move(spare_tables_.back());
    spare_tables_.pop_back();
  }
  columns_.find_destinations(slot, destinations_);
  const size_t first_seeded = columns_.first_seeded();
  graph_.lay_out(slot);
  wide_ |= graph_.longest_step_km > UINT16_MAX / 2;
  size_t visited = 0;
  for (size_t first = 0; first < destinations_.size();) {
    const size_t end = std::min(first + slot.routes.stride, destinations_.size());
    const size_t seeded = std::clamp(first_seeded, first, end);
    const SweepJob job{destinations_, 0, wide_, first_seeded, seeds_.data(), &slot.routes};
    if (sweep_columns(first, seeded, job) && sweep_columns(seeded, end, job)) {
      copy_ground_routes(slot, {first, end});
      if (first == visited) visit({first, visited = end});
      first = end;
    } else {
      // The seeds must be as wide as the distances.
      wide_ = true;
      first = 0;
    }
  }
}

bool RouteBuilder::sweep_columns(size_t first, size_t end, SweepJob job) {
  std::atomic<bool> fits{true};
  pool_.run((end - first) / kBlockColumns, [&](size_t block, unsigned thread) {
    SweepJob part = job;
    part.first_column = first + block * kBlockColumns;
    if (fits && !sweep_block(graph_, part, spaces_[thread])) fits = false;
  });
  return fits;
}

}  // namespace skein
