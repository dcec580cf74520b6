#include "model/routing/route_overrides.hh"

#include <map>

#include "model/routing/ground_routes.hh"

namespace skein {
namespace {

uint32_t links_at(std::span<const uint32_t> first_link, size_t router) {
  return first_link[router + 1] - first_link[router];
}

uint8_t& entry_at(Slot& slot, size_t router, uint32_t column) {
  return slot.routes.ports[router * slot.routes.stride + column];
}

void clear_ties(Forks& forks, uint32_t router, uint32_t column) {
  for (size_t row = 0; row < forks.router(router).tie_rows; ++row) forks.ties(router, row)[column] = 0;
}

void copy_ground_routes(const Network& network, Slot& slot, const GroundRoutes& routes, uint32_t column,
                        Forks* forks) {
  for (uint32_t router = 0; router < routes.ports.size(); ++router) {
    if (!slot.routes.has_row.empty() && slot.routes.has_row[router] == 0) continue;
    entry_at(slot, router, column) = RouteTable::entry_for(routes.ports[router]);
    if (forks == nullptr || forks->router(router).tie_rows == 0) continue;
    clear_ties(*forks, router, column);
    for (const uint8_t port : equal_ports(network, slot, routes, router))
      forks->ties(router, port / 8)[column] |= static_cast<uint8_t>(1 << port % 8);
  }
}

void remove_lost_ports(Slot& slot, ColumnRange columns) {
  NodeId last = kNoNode;
  for (const LostLink& lost : slot.lost_links) {
    if (std::exchange(last, lost.from) == lost.from) continue;
    const auto links = static_cast<uint8_t>(links_at(slot.first_link, index_of(lost.from)));
    uint8_t* const row = &entry_at(slot, index_of(lost.from), 0);
    const auto is_lost = [&](uint8_t entry) {
      return RouteTable::port_in(entry) >= links && RouteTable::port_in(entry) != RouteTable::kHere;
    };
    std::replace_if(row + columns.first, row + columns.end, is_lost,
                    RouteTable::entry_for(RouteTable::kNoRoute));
  }
}

// The router whose rows an endpoint's packets follow where it has none of its own. None for a server at a
// PoP.
NodeId router_in_place_of(const Network& network, const Slot& slot, NodeId to) {
  if (network.is_router(to) || network.pop_of(to) != nullptr) return kNoNode;
  return last_router(network, slot, to);
}

class NextHopWriter {
 public:
  NextHopWriter(const Network& network, Slot& slot, ColumnRange columns, Forks* forks)
      : network_(network), slot_(slot), columns_(columns), forks_(forks) {
    for (const OwnColumn& own : slot.own_columns) heirs_.emplace(own.like, own);
  }

  void write_all() {
    const std::span<const NextHop> all = slot_.rules.next_hops();
    for (std::span<const NextHop> rest = all; !rest.empty();) {
      const std::span<const NextHop> rows = take_first_key(rest);
      const uint32_t column = slot_.column_of[index_of(rows[0].destination)];
      if (column == RouteTable::kUnreachable) continue;
      write(rows, column);
      for (auto [heir, end] = heirs_.equal_range(column); heir != end; ++heir) {
        if (rows_with_key(all, NextHop{rows[0].node, heir->second.endpoint}.key()).empty())
          write(rows, heir->second.column);
      }
    }
    if (forks_ != nullptr) forks_->set_forks(found_, std::move(branches_), slot_.routes.ports.data());
  }

 private:
  void write(std::span<const NextHop> rows, uint32_t column) {
    if (!columns_.contains(column)) return;
    const uint32_t router = index_of(rows[0].node);
    const uint32_t likeliest = port_of(network_, slot_, *std::ranges::max_element(rows, {}, &NextHop::share));
    entry_at(slot_, router, column) = RouteTable::entry_for(static_cast<uint8_t>(likeliest));
    if (forks_ == nullptr) return;
    clear_ties(*forks_, router, column);
    // At a gateway, is_relayed() must know that a row has spoken.
    if (rows.size() == 1 && likeliest != Forks::kDead && network_.pop_of(rows[0].destination) == nullptr)
      return;

    branches_.push_back({likeliest});
    found_.push_back({router, column, static_cast<uint32_t>(branches_.size())});
    double total = 0, so_far = 0;
    for (const NextHop& row : rows) total += row.share;
    for (const NextHop& row : rows) {
      so_far += row.share;
      branches_.push_back(
          {port_of(network_, slot_, row), static_cast<uint32_t>(so_far / total * UINT32_MAX)});
    }
  }

  const Network& network_;
  Slot& slot_;
  const ColumnRange columns_;
  Forks* const forks_;
  std::multimap<uint32_t, OwnColumn> heirs_;  // By the column that they are like.
  std::vector<Forks::Fork> found_;
  std::vector<Forks::Branch> branches_;
};

}  // namespace

uint32_t port_of(const Network& network, const Slot& slot, const NextHop& row) {
  if (row.next == NextHop::kNowhere) return RouteTable::kNoRoute;
  if (network.is_router(row.next)) {
    const uint32_t link = slot.find_link(row.node, row.next);
    return link == kNoSuchLink ? Forks::kDead : link - slot.first_link[index_of(row.node)];
  }
  const bool is_joined = network.pop_of(row.next) != nullptr
                             ? has_fibre(network, slot, row.next, row.node)
                             : router_in_place_of(network, slot, row.next) == row.node;
  return is_joined ? RouteTable::kHere : Forks::kDead;
}

bool needs_forks(const Network& network, const Slot& slot) {
  return network.scenario().routing.equal_cost || !slot.lost_links.empty() || !slot.rules.next_hops().empty();
}

Forks::Settings fork_settings(const Scenario& scenario) {
  return {key_of(scenario.seed, Purpose::kSplit), scenario.routing.splits_by_packet,
          scenario.routing.equal_cost, scenario.control.balances};
}

void prepare_forks(const Network& network, const Slot& slot, size_t columns, Forks& forks) {
  const Scenario& scenario = network.scenario();
  const std::span<const uint32_t> first_way = slot.weighted_links().first_link;
  std::vector<Forks::Router> routers(network.routers());
  for (size_t router = 0; router < routers.size(); ++router) {
    const uint32_t links = links_at(slot.first_link, router), ways = links_at(first_way, router);
    routers[router].links = static_cast<uint8_t>(links);
    routers[router].has_dead_ports = ways != links;
    if (scenario.routing.equal_cost || ways != links)
      routers[router].tie_rows = static_cast<uint8_t>((ways + 7) / 8);
  }
  forks.reset(fork_settings(scenario), std::move(routers), slot.routes.stride, columns);
}

void finish_columns(const Network& network, Slot& slot, ColumnRange columns, Forks* forks) {
  for (const GroundRoutes& routes : slot.ground_routes) {
    if (routes.column == RouteTable::kUnreachable) continue;
    if (columns.contains(routes.column)) copy_ground_routes(network, slot, routes, routes.column, forks);
    for (const OwnColumn& own : slot.own_columns) {
      if (own.like == routes.column && columns.contains(own.column))
        copy_ground_routes(network, slot, routes, own.column, forks);
    }
  }
  remove_lost_ports(slot, columns);
  NextHopWriter{network, slot, columns, forks}.write_all();
}

std::span<const NextHop> rows_for(const Network& network, const Slot& slot, NodeId router, NodeId to) {
  const std::span<const NextHop> all = slot.rules.next_hops();
  const std::span<const NextHop> own = rows_with_key(all, NextHop{router, to}.key());
  return own.empty() ? rows_with_key(all, NextHop{router, router_in_place_of(network, slot, to)}.key()) : own;
}

}  // namespace skein
