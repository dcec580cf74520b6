#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/host_set.hh"
#include "base/huge_array.hh"
#include "base/ids.hh"
#include "base/time.hh"
#include "model/topology/calendar.hh"
#include "model/topology/route_graph.hh"
#include "model/topology/route_rules.hh"
#include "model/topology/route_table.hh"

namespace skein {

class WholeFlows;

// If not, a packet for an endpoint that is down is dropped wherever it is.
inline bool routes_to_down_endpoints(const Scenario& scenario) {
  return scenario.waivers.follows(Rule::kRoutesToDownEndpoints);
}

// Each router's shortest way to the far end of any of some fibres.
struct GroundRoutes {
  static constexpr uint64_t kNoWay = UINT64_MAX / 8;  // A few may be added up.

  std::vector<Fibre> fibres;
  std::vector<uint8_t> ports;        // As in a column of the route table.
  std::vector<uint64_t> km;          // A gateway's includes the cost of relaying, unless it takes its fibre.
  std::vector<NodeId> last_gateway;  // kNoNode if there is no way.
  uint32_t column = RouteTable::kUnreachable;
  std::shared_ptr<const GroundRoutes> back;  // With every link reversed, unless that changes nothing.

  // UINT32_MAX stands for that and more.
  std::vector<uint32_t> narrow_km() const {
    std::vector<uint32_t> narrow(km.size());
    std::ranges::transform(km, narrow.begin(), [](uint64_t one) {
      return static_cast<uint32_t>(std::min<uint64_t>(one, UINT32_MAX));
    });
    return narrow;
  }
};

// The column of an endpoint that next hops name as their destination. Elsewhere it is `like` another.
struct OwnColumn {
  NodeId endpoint{};
  uint32_t column = 0, like = 0;

  bool operator==(const OwnColumn&) const = default;
};

// The satellites that change host as a slot starts.
struct Moves {
  HostSet gainers = 0;              // None in most slots, and the rest is then empty.
  std::vector<HostId> host_before;  // For each satellite.
  std::vector<uint32_t> terminals;  // Those that keep their link to one of them.
};

// A slot is the span between two handovers, a whole number of epochs. This holds its links and routes.
// Immutable once published.
struct Slot {
  uint32_t number = 0;
  uint32_t number_without_moves = 0;  // A slot that starts only for a move has that of the one before.
  uint32_t stretch_number = 0;        // No event or change alters it: see Calendar.
  // False for one that starts only because a change becomes known, or because routes change.
  bool is_planned = true;
  // `end` is as it was planned, and packets are timed by that. A change may cut the slot short: see
  // EpochCursor::sure_until().
  RunTime start{}, end{};
  RunTime start_without_moves{};  // As number_without_moves.
  mutable std::atomic<RunTime> cut_at{kNever};
  SkyVersion version;
  // The latest `end` of any earlier slot. It is after `start` only in the wake of a change.
  RunTime earlier_plans_end{};

  // Router r sends on links [first_link[r], first_link[r + 1]). A satellite's links to satellites come first.
  std::vector<uint32_t> first_link;
  std::vector<Link> links;
  std::vector<Link> ended_links;  // Those of the slot before that it lacks.

  // What [routing] has in force.
  RouteRules rules;
  std::vector<LostLink> lost_links;  // In order of `from`.
  std::optional<RouteGraph> route_graph;
  std::vector<OwnColumn> own_columns;

  RouteTable routes;
  // For every node, the column that leads to it. A terminal has its satellite's, and a server its gateway's.
  std::vector<uint32_t> column_of;
  // Servers at PoPs have columns of their own. Those whose working fibres are the same share one.
  std::vector<GroundRoutes> ground_routes;
  std::vector<uint32_t> ground_routes_of;  // For each endpoint that is such a server, a position in those.
  // For each of Scenario::gateway_sets and each satellite, the one with the shortest way, or else the first.
  std::vector<std::vector<NodeId>> nearest_gateways;

  // For each terminal: its satellite or kNoNode, and the number of the epoch in which that link began. An
  // outage begins a new link, even to the same satellite.
  std::vector<NodeId> satellite_of;
  std::vector<uint32_t> linked_since;
  // The synthetic terminals whose links begin with it. Listed only on several hosts, in the wake of a change.
  std::vector<uint32_t> new_links;
  // For each endpoint, the satellite to which its packets are routed: its own, or while it is down the one
  // that it would have. So they are lost at its link, and none that is still on its way when it returns.
  std::vector<NodeId> routed_to;
  // For each endpoint, when it last lost its satellite and found no other. Zero if it never has.
  std::vector<RunTime> stranded_at;

  // For each satellite, the host and the worker that run it: see TimelineOptions. Until the slot is settled,
  // Timeline::place_from() may change them, and the members that follow from them.
  std::vector<HostId> host_of;
  std::vector<uint8_t> worker_of;
  Moves moves;
  std::shared_ptr<const WholeFlows> whole_flows;  // It comes with the routes. Null unless a sample has any.

  // Terminals that changed satellite at `start`, and those of them whose satellite is on another host.
  uint64_t handovers = 0, cross_host_handovers = 0;
  uint64_t unplaced = 0;          // Terminals for which no satellite in reach has room.
  size_t terminals_reviewed = 0;  // The work that it took: synthetic terminals that had to look at the sky.

  // As far as is known yet.
  RunTime actual_end() const { return std::min(end, cut_at.load(std::memory_order_acquire)); }

  HostId host_before(NodeId satellite) const {
    return (moves.gainers == 0 ? host_of : moves.host_before)[index_of(satellite)];
  }

  // When a terminal's outage ends. No later than `start` if it has none in this slot. Cheap enough to call
  // for each terminal in each epoch.
  RunTime outage_end(uint32_t terminal) const {
    return outage_ends.empty() ? RunTime{} : outage_ends[terminal];
  }

  WeightedLinks links_by_length() const { return {first_link, links, length_km, length_km}; }
  // What routes are chosen by.
  WeightedLinks weighted_links() const { return route_graph ? route_graph->view() : links_by_length(); }
  // The link from one router to another, or kNoSuchLink.
  uint32_t find_link(NodeId from, NodeId to) const { return links_by_length().find(from, to); }

  std::vector<RunTime> outage_ends;  // Empty if the scenario has no outages.
  std::vector<uint32_t> length_km;   // For each link, at `start`.
  uint64_t digest = 0;

  // What the next slot is built from, besides terminals' links.
  std::vector<uint8_t> has_failed, is_up;  // For each satellite.
  // For each range of terminals. Slots that have the same number there have the same links and outages.
  std::vector<uint64_t> editions;
  // For the policy `capacity`: the satellites whose rates events had set as the stretch began.
  std::vector<std::pair<NodeId, double>> unusual_rates;
  std::vector<PlannedEvent> forced;  // The handover_to events that still hold their endpoints.
};

}  // namespace skein
