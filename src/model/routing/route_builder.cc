#include "model/routing/route_builder.hh"

#include "model/routing/route_overrides.hh"

namespace skein {
namespace {

// The memory may have had a table with other rows, or another stride. To read the rest costs none.
void clear_unreachable(RouteTable& routes) {
  static_assert(RouteTable::entry_for(RouteTable::kNoRoute) == 0);
  for (size_t router = 0; router < routes.has_row.size(); ++router) {
    uint8_t& entry = routes.ports[router * routes.stride + RouteTable::kUnreachable];
    if (entry != 0) entry = 0;
  }
}

bool has_rows(const SolvedTable& table, const std::vector<uint8_t>& wanted) {
  return table.has_row.empty() || std::ranges::equal(table.has_row, wanted, std::greater_equal{});
}

}  // namespace

RouteBuilder::RouteBuilder(const Network& network, const Columns& columns, ThreadPool& pool,
                           double most_mended)
    : network_(network),
      columns_(columns),
      pool_(pool),
      routers_(network.routers()),
      most_mended_(most_mended),
      algorithm_(network, columns, pool),
      mender_(columns, algorithm_, pool) {}

void RouteBuilder::fill_table(Slot& slot) {
  take_back_table(slot);
  SolvedTable::Inputs inputs{slot, destinations_in(slot)};
  const bool has_forks = needs_forks(network_, slot), is_by_length = !has_forks && !slot.route_graph;
  std::vector<uint8_t> rows = tracer_ && !has_forks ? tracer_->aim(slot) : std::vector<uint8_t>{};
  for (Kept& kept : kept_) {
    SolvedTable& table = *kept.table;
    if (kept.stretch != slot.stretch_number || table.inputs != inputs || !has_rows(table, rows)) continue;
    if (table.traced)
      slot.routes.traced = table.traced = tracer_->complete(table.traced, inputs.destinations);
    slot.routes.forks = has_forks ? &table.forks : nullptr;
    return lend(kept, slot);
  }
  const SolvedTable* const nearest = rows.empty() && is_by_length ? nearest_to(slot, inputs) : nullptr;
  Kept& kept = spare_for(slot, nearest);
  SolvedTable& table = *kept.table;
  table.inputs = std::move(inputs);
  table.has_row = std::move(rows);
  table.is_by_length = is_by_length;
  Forks* const forks = has_forks ? &table.forks : nullptr;
  if (has_forks) prepare_forks(network_, slot, slot.routes.stride, table.forks);
  slot.routes.forks = forks;
  lend(kept, slot);
  const size_t columns = table.inputs.destinations.size();
  const auto most =
      std::min(static_cast<size_t>(most_mended_ * static_cast<double>(columns)), columns_.widest_stride());
  const std::optional<size_t> mended = nearest ? mender_.mend(*nearest, slot, table, most) : std::nullopt;
  if (mended) {
    finish_columns(network_, slot, {0, columns}, nullptr);
  } else {
    solve(slot, table.inputs.destinations, forks, [](ColumnRange) {});
  }
  clear_unreachable(slot.routes);
  slot.routes.traced = table.traced = table.has_row.empty() ? nullptr : tracer_->take();
  slot.routes.columns_solved = mended.value_or(columns);
  kept.stretch = slot.stretch_number;
}

// To save memory the stride is made narrower than a row, so rows overlap. The entries of any `stride`
// consecutive columns still have distinct addresses, so such a range is written and read in the usual way.
void RouteBuilder::fill_in_parts(Slot& slot, size_t most_bytes, const VisitColumns& visit) {
  const size_t whole = slot.routes.stride;
  slot.routes.stride = std::min(whole, (most_bytes / routers_ / kBlockColumns | 1) * kBlockColumns);
  Kept& kept = spare_for(slot, nullptr);
  lend(kept, slot);
  Forks* const forks = needs_forks(network_, slot) ? &kept.table->forks : nullptr;
  if (forks != nullptr) prepare_forks(network_, slot, whole, *forks);
  slot.routes.forks = forks;
  solve(slot, destinations_in(slot), forks, visit);
  slot.routes.stride = whole;
  take_back_table(slot);
}

std::vector<NodeId> RouteBuilder::destinations_in(const Slot& slot) const {
  std::vector<NodeId> destinations;
  columns_.find_destinations(slot, destinations);
  return destinations;
}

// Between stretches every link's length changes. The mender follows routes anywhere, so it needs all rows.
const SolvedTable* RouteBuilder::nearest_to(const Slot& slot, const SolvedTable::Inputs& inputs) const {
  const SolvedTable* nearest = nullptr;
  size_t fewest = SIZE_MAX;
  for (const Kept& kept : kept_) {
    if (kept.stretch != slot.stretch_number || !kept.table->has_row.empty() || !kept.table->is_by_length)
      continue;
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
    spare->table->has_row.clear();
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
  slot.routes.has_row = kept.table->has_row;
  slot.routes.owner = kept.table;
}

void RouteBuilder::solve(Slot& slot, std::span<const NodeId> destinations, Forks* forks,
                         const VisitColumns& visit) {
  const std::span<const uint8_t> rows = slot.routes.has_row;
  algorithm_.start(slot, destinations, rows.empty() ? nullptr : tracer_->reader(destinations));
  const size_t stride = slot.routes.stride;
  for (size_t first = 0; first < destinations.size(); first += stride) {
    const size_t end = std::min(first + stride, destinations.size());
    algorithm_.fill(
        {first, destinations.subspan(first, end - first), &slot.routes.ports[first], stride, rows, forks});
    finish_columns(network_, slot, {first, end}, forks);
    visit({first, end});
  }
}

}  // namespace skein
