#include "model/routing/solved_table.hh"

namespace skein {

SolvedTable::Inputs::Inputs(const Slot& slot, std::vector<NodeId> column_ends)
    : stride(slot.routes.stride),
      destinations(std::move(column_ends)),
      first_way(slot.first_link),
      rules(slot.rules.digest()),
      lost_links(slot.lost_links),
      own_columns(slot.own_columns) {
  for (const GroundRoutes& routes : slot.ground_routes)
    ground_columns.emplace_back(routes.column, routes.fibres);
  ways.reserve(slot.links.size());
  for (size_t link = 0; link < slot.links.size(); ++link)
    ways.push_back({index_of(slot.links[link].to), slot.length_km[link]});
}

std::vector<uint32_t> SolvedTable::Inputs::differing_routers(const Inputs& other) const {
  std::vector<uint32_t> routers;
  for (uint32_t router = 0; router + 1 < first_way.size(); ++router) {
    if (!std::ranges::equal(ways_of(router), other.ways_of(router))) routers.push_back(router);
  }
  return routers;
}

}  // namespace skein
