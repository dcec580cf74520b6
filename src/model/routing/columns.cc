#include "model/routing/columns.hh"

#include <bit>

#include "model/routing/ground_routes.hh"
#include "model/routing/link_weights.hh"
#include "model/topology/epoch.hh"

namespace skein {
namespace {

size_t whole_blocks(size_t columns) { return (columns + kBlockColumns - 1) / kBlockColumns * kBlockColumns; }

// An odd number of cache lines, so that a column's entries spread over all the cache's sets. It is rounded
// up by a few per cent, so that from slot to slot a host's rows mostly stay on the same pages.
size_t stride_for(size_t columns) {
  const size_t step = std::max(kBlockColumns, std::bit_floor(columns) / 32);
  return (columns + step - 1) / step * step | kBlockColumns;
}

// Returns the column after the last.
size_t add_columns(std::span<const uint32_t> routers, size_t column, Slot& slot) {
  for (const uint32_t router : routers) slot.column_of[router] = static_cast<uint32_t>(column++);
  return column;
}

}  // namespace

Columns::Columns(const Network& network, NodeId only_to)
    : network_(network),
      only_to_(only_to),
      first_seeded_(whole_blocks(1 + (only_to == kNoNode ? network.gateways() : 1))) {
  for (uint32_t router = network.satellites(); router < network.routers(); ++router)
    gateways_.push_back(router);
  sort_by_cell(gateways_, [&](uint32_t router) { return network.router_position(NodeId{router}, {}); });
}

size_t Columns::widest_stride() const {
  const auto is_at_pop = [](const Endpoint& endpoint) { return endpoint.pop.has_value(); };
  return stride_for(first_seeded_ + std::min(network_.satellites(), network_.terminals()) +
                    pops_of_users(network_.scenario()).size() + network_.endpoints() +
                    static_cast<size_t>(std::ranges::count_if(network_.scenario().endpoints, is_at_pop)));
}

void Columns::assign(const Sky& sky, Slot& slot, ThreadPool& pool) {
  const uint32_t routers = network_.routers();
  reserve_huge(slot.column_of, routers + network_.terminals());
  slot.column_of.resize(routers + network_.terminals());
  std::fill_n(slot.column_of.begin(), routers, RouteTable::kUnreachable);
  size_t column = 2;
  if (only_to_ != kNoNode) {
    const NodeId router = last_router(network_, slot, only_to_);
    if (network_.pop_of(only_to_) != nullptr) {
      slot.ground_routes[slot.ground_routes_of[network_.terminal_of(only_to_)]].column = 1;
    } else if (router != kNoNode) {
      add_columns(std::array{index_of(router)}, 1, slot);
    }
  } else {
    add_columns(gateways_, 1, slot);
    find_serving(sky, slot, pool);
    column = add_columns(serving_, first_seeded_, slot);
    for (GroundRoutes& routes : slot.ground_routes) {
      if (!routes.fibres.empty()) routes.column = static_cast<uint32_t>(column++);
    }
  }

  for (const uint32_t gateway : gateways_) {
    if (is_known_down(network_, slot, NodeId{gateway})) slot.column_of[gateway] = RouteTable::kUnreachable;
  }
  const auto column_of = [columns = slot.column_of.data()](NodeId router) {
    return router == kNoNode ? RouteTable::kUnreachable : columns[index_of(router)];
  };
  pool.run_ranges(network_.terminals(), [&](size_t first, size_t end) {
    std::ranges::transform(std::span{slot.satellite_of}.subspan(first, end - first),
                           &slot.column_of[routers + first], column_of);
  });
  std::ranges::transform(slot.routed_to, slot.column_of.begin() + routers, column_of);
  for (uint32_t endpoint = 0; endpoint < network_.endpoints(); ++endpoint) {
    const NodeId node = network_.terminal_node(endpoint);
    if (network_.pop_of(node) != nullptr) {
      slot.column_of[index_of(node)] = slot.ground_routes[slot.ground_routes_of[endpoint]].column;
    } else if (network_.is_server(node) &&
               is_routed_through(network_, slot, node, network_.gateway_of_server(node))) {
      slot.column_of[index_of(node)] = column_of(network_.gateway_of_server(node));
    }
  }
  slot.routes.stride = stride_for(std::max(first_seeded_, add_own_columns(column, slot)));
}

size_t Columns::add_own_columns(size_t column, Slot& slot) const {
  slot.own_columns.clear();
  std::vector<bool> is_named(network_.endpoints());
  for (const NextHop& row : slot.rules.next_hops()) {
    if (!network_.is_router(row.destination)) is_named[network_.terminal_of(row.destination)] = true;
  }
  for (uint32_t endpoint = 0; endpoint < network_.endpoints(); ++endpoint) {
    const NodeId node = network_.terminal_node(endpoint);
    uint32_t& own = slot.column_of[index_of(node)];
    if (!is_named[endpoint] || own == RouteTable::kUnreachable) continue;
    if (only_to_ != kNoNode && only_to_ != node) {
      own = RouteTable::kUnreachable;
      continue;
    }
    slot.own_columns.push_back({node, static_cast<uint32_t>(column), own});
    own = static_cast<uint32_t>(column++);
  }
  return column;
}

void Columns::find_serving(const Sky& sky, const Slot& slot, ThreadPool& pool) {
  std::vector serves(pool.size(), std::vector<uint8_t>(network_.satellites()));  // As each thread has found.
  const auto mark = [&](std::span<const NodeId> satellites, uint8_t* marks) {
    for (const NodeId satellite : satellites) {
      if (satellite != kNoNode) marks[index_of(satellite)] = 1;
    }
  };
  const std::span<const NodeId> all = slot.satellite_of;
  pool.run((all.size() + ThreadPool::kRange - 1) / ThreadPool::kRange, [&](size_t range, unsigned thread) {
    const size_t first = range * ThreadPool::kRange;
    mark(all.subspan(first, std::min(ThreadPool::kRange, all.size() - first)), serves[thread].data());
  });
  mark(slot.routed_to, serves[0].data());
  for (const Endpoint& endpoint : network_.scenario().endpoints) {
    if (endpoint.satellite && slot.has_failed[*endpoint.satellite] == 0) serves[0][*endpoint.satellite] = 1;
  }
  serving_.clear();
  for (uint32_t satellite = 0; satellite < network_.satellites(); ++satellite) {
    if (std::ranges::any_of(serves, [&](const auto& marks) { return marks[satellite] != 0; }))
      serving_.push_back(satellite);
  }
  sort_by_cell(serving_, [&](uint32_t satellite) { return sky.at_start[satellite]; });
}

void Columns::find_destinations(const Slot& slot, std::vector<NodeId>& destinations) const {
  const auto columns = std::span{slot.column_of}.first(network_.routers());
  destinations.assign(first_seeded_, kNoNode);
  for (uint32_t router = 0; router < columns.size(); ++router) {
    if (columns[router] == RouteTable::kUnreachable) continue;
    if (columns[router] >= destinations.size())
      destinations.resize(whole_blocks(columns[router] + 1), kNoNode);
    destinations[columns[router]] = NodeId{router};
  }
  for (const GroundRoutes& routes : slot.ground_routes)
    destinations.resize(std::max(destinations.size(), whole_blocks(routes.column + 1)), kNoNode);
  for (const OwnColumn& own : slot.own_columns) {
    destinations.resize(std::max(destinations.size(), whole_blocks(own.column + 1)), kNoNode);
    destinations[own.column] = destinations[own.like];
  }
}

}  // namespace skein
