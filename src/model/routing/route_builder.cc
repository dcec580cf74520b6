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

RouteBuilder::RouteBuilder(const Network& network, const Columns& columns, ThreadPool& pool,
                           double most_mended)
    : columns_(columns),
      routers_(network.routers()),
      most_mended_(most_mended),
      algorithm_(network, columns, pool),
      mender_(columns, algorithm_, pool) {}

void RouteBuilder::fill_table(Slot& slot) {
  take_back_table(slot);
  SolvedTable::Inputs inputs{slot, destinations_in(slot)};
  for (Kept& kept : kept_) {
    if (kept.stretch == slot.stretch_number && kept.table->inputs == inputs) return lend(kept, slot);
  }
  const SolvedTable* const nearest = nearest_to(slot, inputs);
  Kept& kept = spare_for(slot, nearest);
  SolvedTable& table = *kept.table;
  table.inputs = std::move(inputs);
  lend(kept, slot);
  const size_t columns = table.inputs.destinations.size();
  const auto most =
      std::min(static_cast<size_t>(most_mended_ * static_cast<double>(columns)), columns_.widest_stride());
  const std::optional<size_t> mended = nearest ? mender_.mend(*nearest, slot, table, most) : std::nullopt;
  if (mended) {
    copy_ground_routes(slot, {});
  } else {
    solve(slot, table.inputs.destinations, [](ColumnRange) {});
  }
  slot.routes.columns_solved = mended.value_or(columns);
  kept.stretch = slot.stretch_number;
}

// To save memory the stride is made narrower than a row, so rows overlap. The entries of any `stride`
// consecutive columns still have distinct addresses, so such a range is written and read in the usual way.
void RouteBuilder::fill_in_parts(Slot& slot, size_t most_bytes, const VisitColumns& visit) {
  const size_t whole = slot.routes.stride;
  slot.routes.stride = std::min(whole, (most_bytes / routers_ / kBlockColumns | 1) * kBlockColumns);
  lend(spare_for(slot, nullptr), slot);
  solve(slot, destinations_in(slot), visit);
  slot.routes.stride = whole;
  take_back_table(slot);
}

std::vector<NodeId> RouteBuilder::destinations_in(const Slot& slot) const {
  std::vector<NodeId> destinations;
  columns_.find_destinations(slot, destinations);
  return destinations;
}

// Between stretches every link's length changes.
const SolvedTable* RouteBuilder::nearest_to(const Slot& slot, const SolvedTable::Inputs& inputs) const {
  const SolvedTable* nearest = nullptr;
  size_t fewest = SIZE_MAX;
  for (const Kept& kept : kept_) {
    if (kept.stretch != slot.stretch_number) continue;
    const size_t differing = inputs.differing_routers(kept.table->inputs).size();
    if (differing < fewest) nearest = kept.table.get();
    fewest = std::min(fewest, differing);
  }
  return nearest;
}

// The table of a displaced slot that starts later will serve the slot that takes its place.
RouteBuilder::Kept& RouteBuilder::spare_for(const Slot& slot, const SolvedTable* but) {
  std::ranges::sort(kept_, {}, &Kept::start);
  const auto spare = std::ranges::find_if(kept_, [&](const Kept& kept) {
    return kept.table.use_count() == 1 && kept.table.get() != but && kept.start <= slot.start;
  });
  if (spare != kept_.end()) {
    spare->stretch.reset();
    return *spare;
  }
  Kept& added = kept_.emplace_back(Kept{.table = std::make_shared<SolvedTable>()});
  // Room for the most there can be, since pages that are never touched cost nothing.
  added.table->ports = HugeArray<uint8_t>{routers_ * columns_.widest_stride()};
  return added;
}

void RouteBuilder::lend(Kept& kept, Slot& slot) {
  kept.start = slot.start;
  slot.routes.ports = {kept.table->ports.data(), kept.table->ports.size()};
  slot.routes.owner = kept.table;
}

void RouteBuilder::solve(Slot& slot, std::span<const NodeId> destinations, const VisitColumns& visit) {
  algorithm_.start(slot, destinations);
  const size_t stride = slot.routes.stride;
  for (size_t first = 0; first < destinations.size(); first += stride) {
    const size_t end = std::min(first + stride, destinations.size());
    algorithm_.fill({first, destinations.subspan(first, end - first), &slot.routes.ports[first], stride});
    copy_ground_routes(slot, {first, end});
    visit({first, end});
  }
}

}  // namespace skein
