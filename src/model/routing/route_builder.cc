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

RouteBuilder::RouteBuilder(const Network& network, const Columns& columns, ThreadPool& pool)
    : columns_(columns), routers_(network.routers()), algorithm_(network, columns, pool) {}

void RouteBuilder::fill_table(Slot& slot) {
  solve(slot, [](ColumnRange) {});
}

// To save memory the stride is made narrower than a row, so rows overlap. The entries of any `stride`
// consecutive columns still have distinct addresses, so such a range is written and read in the usual way.
void RouteBuilder::fill_in_parts(Slot& slot, size_t most_bytes, const VisitColumns& visit) {
  const size_t whole = slot.routes.stride;
  slot.routes.stride = std::min(whole, (most_bytes / routers_ / kBlockColumns | 1) * kBlockColumns);
  solve(slot, visit);
  slot.routes.stride = whole;
  take_back_table(slot);
}

void RouteBuilder::solve(Slot& slot, const VisitColumns& visit) {
  if (slot.routes.ports.size() == 0) {
    // Room for the most there can be, since pages that are never touched cost nothing.
    if (spare_tables_.empty()) spare_tables_.emplace_back(routers_ * columns_.widest_stride());
    slot.routes.ports = std::move(spare_tables_.back());
    spare_tables_.pop_back();
  }
  columns_.find_destinations(slot, destinations_);
  algorithm_.start(slot, destinations_);
  const size_t stride = slot.routes.stride;
  for (size_t first = 0; first < destinations_.size(); first += stride) {
    const size_t end = std::min(first + stride, destinations_.size());
    algorithm_.fill(
        {first, std::span{destinations_}.subspan(first, end - first), &slot.routes.ports[first], stride});
    copy_ground_routes(slot, {first, end});
    visit({first, end});
  }
}

}  // namespace skein
