#include "model/routing/route_tracer.hh"

#include "model/topology/epoch.hh"

namespace skein {

RouteTracer::RouteTracer(const Network& network, RouteShare share, const Columns& columns,
                         ShortestPaths& algorithm, const ThreadPool& pool)
    : network_(network),
      share_(std::move(share)),
      first_seeded_(columns.first_seeded()),
      algorithm_(algorithm),
      pool_(pool) {}

std::vector<uint8_t> RouteTracer::aim(const Slot& slot) {
  slot_ = &slot;
  wanted_.assign(slot.routes.stride, {});
  find_endpoints();
  const size_t routes = share_.flows.size() + endpoints_routers_.size() * endpoints_routers_.size();
  if (share_.is_whole || routes * share_.entries_for_route > network_.routers() * slot.routes.stride)
    return {};

  for (const auto& [from, to] : share_.flows) {
    if (const NodeId first = router_of(network_, slot, from); first != kNoNode)
      wanted_[slot.column_of[index_of(to)]].starts.push_back(index_of(first));
  }
  is_passed_.resize(pool_.size(), std::vector<uint8_t>(network_.routers()));
  std::vector<uint8_t> has_row(network_.routers(), 1);
  for (uint32_t satellite = 0; satellite < network_.satellites(); ++satellite)
    has_row[satellite] = slot.host_of[satellite] == share_.host ? 1 : 0;
  return has_row;
}

void RouteTracer::find_endpoints() {
  endpoints_routers_.clear();
  for (uint32_t endpoint = 0; endpoint < network_.endpoints(); ++endpoint) {
    const NodeId node = network_.terminal_node(endpoint);
    wanted_[slot_->column_of[index_of(node)]].is_from_endpoints = true;
    if (network_.is_server(node) || network_.is_ground_link(node)) {
      for (const NodeId gateway : network_.gateways_of(node)) endpoints_routers_.push_back(index_of(gateway));
    } else if (const NodeId satellite = slot_->satellite_of[endpoint]; satellite != kNoNode) {
      endpoints_routers_.push_back(index_of(satellite));
    }
  }
  std::ranges::sort(endpoints_routers_);
  endpoints_routers_.erase(std::unique(endpoints_routers_.begin(), endpoints_routers_.end()),
                           endpoints_routers_.end());
}

// Routes to one destination join, so each is followed only as far as the first router that another has
// passed.
template <typename PortAt>
void RouteTracer::trace(uint32_t column, unsigned thread, PortAt port_at) {
  const Wanted& wanted = wanted_[column];
  std::vector<uint8_t>& is_passed = is_passed_[thread];
  std::vector<uint32_t> steps;
  const auto follow = [&](uint32_t router) {
    while (std::exchange(is_passed[router], 1) == 0) {
      const uint8_t port = port_at(router);
      steps.push_back(TracedRoutes::step(router, port));
      if (port < RouteTable::kHere) router = index_of(slot_->links[slot_->first_link[router] + port].to);
    }
  };
  std::ranges::for_each(wanted.starts, follow);
  if (wanted.is_from_endpoints) std::ranges::for_each(endpoints_routers_, follow);
  for (const uint32_t step : steps) is_passed[step >> 8] = 0;
  std::ranges::sort(steps);
  traced_.columns[column] = {std::move(steps), wanted.is_from_endpoints};
}

void RouteTracer::trace_solved(uint32_t column, NodeId destination, const SweepSpace& space, size_t lane,
                               unsigned thread) {
  if (destination == kNoNode) return;
  trace(column, thread, [&](uint32_t router) {
    return NodeId{router} == destination ? RouteTable::kHere : algorithm_.port_by(space, router, lane);
  });
}

ShortestPaths::BlockReader RouteTracer::reader(std::span<const NodeId> destinations) {
  traced_.columns.assign(wanted_.size(), {});
  return [this, destinations](size_t first, const SweepSpace& space, unsigned thread) {
    for (size_t lane = 0; lane < kBlockColumns; ++lane)
      trace_solved(static_cast<uint32_t>(first + lane), destinations[first + lane], space, lane, thread);
  };
}

std::shared_ptr<const TracedRoutes> RouteTracer::take() {
  for (const GroundRoutes& routes : slot_->ground_routes) {
    if (routes.column != RouteTable::kUnreachable)
      trace(routes.column, 0, [&](uint32_t router) { return routes.ports[router]; });
  }
  traced_.endpoints_routers = endpoints_routers_;
  return std::make_shared<const TracedRoutes>(std::exchange(traced_, {}));
}

std::vector<uint32_t> RouteTracer::lacking_in(const TracedRoutes& known) const {
  const bool has_endpoints = std::ranges::includes(known.endpoints_routers, endpoints_routers_);
  std::vector<uint32_t> lacking;
  for (uint32_t column = RouteTable::kUnreachable + 1; column < wanted_.size(); ++column) {
    const Wanted& wanted = wanted_[column];
    if ((wanted.is_from_endpoints && !(has_endpoints && known.columns[column].is_from_endpoints)) ||
        std::ranges::any_of(wanted.starts,
                            [&](uint32_t start) { return known.find(start, column) == nullptr; }))
      lacking.push_back(column);
  }
  return lacking;
}

// The columns are solved in a narrow table that has no rows. It begins with the gateways', which seed the
// rest.
std::shared_ptr<const TracedRoutes> RouteTracer::complete(std::shared_ptr<const TracedRoutes> known,
                                                          std::span<const NodeId> destinations) {
  const std::vector<uint32_t> lacking = lacking_in(*known);
  if (lacking.empty()) return known;
  traced_ = *known;
  for (size_t column = 0; column < wanted_.size(); ++column)
    traced_.columns[column].is_from_endpoints &= wanted_[column].is_from_endpoints;

  std::vector<NodeId> narrow{destinations.data(), destinations.data() + first_seeded_};
  std::vector<uint32_t> column_at(first_seeded_, RouteTable::kUnreachable);
  for (const uint32_t column : lacking) {
    if (column < first_seeded_) {
      column_at[column] = column;
    } else {
      column_at.push_back(column);
      narrow.push_back(destinations[column]);
    }
  }
  narrow.resize((narrow.size() + kBlockColumns - 1) / kBlockColumns * kBlockColumns, kNoNode);
  column_at.resize(narrow.size(), RouteTable::kUnreachable);
  algorithm_.start(*slot_, narrow, [&](size_t first, const SweepSpace& space, unsigned thread) {
    for (size_t lane = 0; lane < kBlockColumns; ++lane) {
      if (column_at[first + lane] != RouteTable::kUnreachable)
        trace_solved(column_at[first + lane], narrow[first + lane], space, lane, thread);
    }
  });
  std::vector<uint8_t> unwritten(narrow.size());
  algorithm_.fill({0, narrow, unwritten.data(), 0, std::vector<uint8_t>(network_.routers())});
  return take();
}

}  // namespace skein
