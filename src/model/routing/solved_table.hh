#pragma once

#include <span>
#include <vector>

#include "model/routing/sweep_graph.hh"

namespace skein {

// A route table's ports, and all that they follow from. Slots that agree in that share one.
struct SolvedTable {
  using Way = SweepGraph::Way;

  struct Inputs {
    Inputs() = default;
    // `column_ends` is from Columns::find_destinations().
    Inputs(const Slot& slot, std::vector<NodeId> column_ends);

    // In order of port.
    std::span<const Way> ways_of(uint32_t router) const {
      return std::span{ways}.subspan(first_way[router], first_way[router + 1] - first_way[router]);
    }
    // The routers whose ways are not as in `other`.
    std::vector<uint32_t> differing_routers(const Inputs& other) const;
    bool operator==(const Inputs&) const = default;

    size_t stride = 0;
    std::vector<NodeId> destinations;
    std::vector<std::pair<uint32_t, std::vector<Fibre>>> ground_columns;
    std::vector<uint32_t> first_way;
    std::vector<Way> ways;
    // With those, these fix the rest of what [routing] adds.
    uint64_t rules = 0;
    std::vector<LostLink> lost_links;
    std::vector<OwnColumn> own_columns;
  };

  // The way that a router takes, or null if it has none or is the destination.
  const Way* way_from(uint32_t router, uint32_t column) const {
    const uint8_t port = RouteTable::port_in(ports[router * inputs.stride + column]);
    return port >= RouteTable::kHere ? nullptr : &inputs.ways[inputs.first_way[router] + port];
  }

  Inputs inputs;
  HugeArray<uint8_t> ports;
  // As in RouteTable.
  std::vector<uint8_t> has_row;
  std::shared_ptr<const TracedRoutes> traced;
  Forks forks;
  bool is_by_length = true;  // It has nothing but shortest paths by `inputs.ways`.
};

}  // namespace skein
