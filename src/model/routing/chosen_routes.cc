#include "model/routing/chosen_routes.hh"

#include <numeric>

namespace skein {

const Slot& ChosenRoutes::solve(const Slot& slot, std::span<const NodeId> destinations, Rows rows) {
  ++copy_.stretch_number;  // So no earlier table is taken for this one.
  copy_.start = slot.start;
  copy_.version = slot.version;
  copy_.first_link = slot.first_link;
  copy_.links = slot.links;
  copy_.length_km = slot.length_km;
  copy_.lost_links = slot.lost_links;
  copy_.route_graph = slot.route_graph;
  copy_.ground_routes_of = slot.ground_routes_of;
  copy_.routed_to = slot.routed_to;
  copy_.rules = slot.rules;
  if (rows == Rows::kOnlyWeights) copy_.rules.forget_next_hops();
  choose_columns(slot, destinations);
  builder_.fill_table(copy_);
  return copy_;
}

// The gateways' columns seed the others, so they all stay.
void ChosenRoutes::choose_columns(const Slot& slot, std::span<const NodeId> destinations) {
  std::vector<uint32_t> renumbered(columns_.widest_stride(), RouteTable::kUnreachable);
  auto count = static_cast<uint32_t>(columns_.first_seeded());
  std::iota(renumbered.begin(), renumbered.begin() + count, 0);
  const auto keep = [&](uint32_t column) {
    if (column != RouteTable::kUnreachable && renumbered[column] == RouteTable::kUnreachable)
      renumbered[column] = count++;
    return renumbered[column];
  };
  for (const NodeId destination : destinations) keep(slot.column_of[index_of(destination)]);
  copy_.own_columns = slot.own_columns;
  for (OwnColumn& own : copy_.own_columns) own = {own.endpoint, keep(own.column), keep(own.like)};
  copy_.ground_routes = slot.ground_routes;
  for (GroundRoutes& routes : copy_.ground_routes) routes.column = renumbered[routes.column];
  copy_.column_of.resize(network_.routers() + network_.endpoints());
  for (size_t node = 0; node < copy_.column_of.size(); ++node)
    copy_.column_of[node] = renumbered[slot.column_of[node]];
  copy_.routes.stride = (count + kBlockColumns - 1) / kBlockColumns * kBlockColumns;
}

}  // namespace skein
