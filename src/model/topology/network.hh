#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hh"
#include "model/orbit/constellation.hh"
#include "model/scenario/scenario.hh"
#include "model/topology/calendar.hh"
#include "model/topology/route_plan.hh"
#include "model/topology/sky.hh"

namespace skein {

// What never changes in a run: who the nodes are and where the ground ones stand. Nodes are numbered
//
//   | satellites | gateways | endpoints | synthetic terminals, group by group |
//   |<----- routers ------->|<--------------- terminals ------------------->|
//
// Tables about terminals are indexed from the first endpoint, so an EndpointId is also a terminal's index.
// Servers have an index there too, but never a satellite. Within a group, neighbours in number are
// neighbours on the ground.
class Network {
 public:
  // Throws InputError, for instance for an event that names no node.
  explicit Network(Scenario scenario);
  Network(const Network&) = delete;

  const Scenario& scenario() const { return scenario_; }
  const Constellation& constellation() const { return constellation_; }
  const RoutePlan& route_plan() const { return route_plan_; }
  const Calendar& calendar() const { return calendar_; }
  const LinkPlan& link_plan() const { return link_plan_; }
  std::shared_ptr<const TerminalLoads> loads_during(RunTime from, RunTime until) const {
    return loads_.during(*this, from, until);
  }

  // Gives a terminal's regular slots and stretches, by its own handover.phase if it has one. Not for events.
  const Calendar& grid_of(uint32_t terminal) const {
    if (own_grids_.empty() || terminal >= endpoints()) return calendar_;
    const std::optional<Nanos>& phase = scenario_.endpoints[terminal].settings.phase;
    return phase ? own_grids_.at(*phase) : calendar_;
  }
  const std::map<Nanos, Calendar>& own_grids() const { return own_grids_; }
  // Whether the terminal has a dish, and one for that satellite's shell.
  bool is_tuned_to(uint32_t terminal, NodeId satellite) const;

  RunTime epoch_start(uint64_t epoch) const {
    return RunTime{scenario_.time.epoch * static_cast<int64_t>(epoch)};
  }
  uint64_t epoch_at(RunTime time) const {
    return static_cast<uint64_t>(std::max<int64_t>(0, time.time_since_epoch() / scenario_.time.epoch));
  }
  Vec3 position(uint64_t epoch, NodeId satellite) const {
    return constellation_.position(index_of(satellite), scenario_.time.orbit_time(epoch_start(epoch)));
  }
  // Every satellite's position at the start of an epoch.
  void positions(uint64_t epoch, std::vector<Vec3>& out) const;

  uint32_t satellites() const { return satellites_; }
  uint32_t gateways() const { return routers_ - satellites_; }
  uint32_t routers() const { return routers_; }
  uint32_t endpoints() const { return static_cast<uint32_t>(scenario_.endpoints.size()); }
  uint32_t terminals() const { return static_cast<uint32_t>(terminal_ups_.size()); }

  bool is_satellite(NodeId node) const { return index_of(node) < satellites_; }
  bool is_router(NodeId node) const { return index_of(node) < routers_; }
  NodeId gateway_node(uint32_t gateway) const { return NodeId{satellites_ + gateway}; }
  NodeId terminal_node(uint32_t terminal) const { return NodeId{routers_ + terminal}; }
  NodeId endpoint_node(EndpointId endpoint) const { return terminal_node(index_of(endpoint)); }
  uint32_t terminal_of(NodeId node) const { return index_of(node) - routers_; }
  bool is_server(NodeId node) const {
    return terminal_of(node) < endpoints() && scenario_.endpoints[terminal_of(node)].is_server();
  }
  // The satellite that has this node on board, or kNoNode.
  NodeId carrier_of(NodeId node) const {
    if (terminal_of(node) >= endpoints()) return kNoNode;
    const std::optional<uint32_t>& satellite = scenario_.endpoints[terminal_of(node)].satellite;
    return satellite ? NodeId{*satellite} : kNoNode;
  }
  bool is_ground_link(NodeId node) const {
    return terminal_of(node) < endpoints() && scenario_.endpoints[terminal_of(node)].link.is_ground;
  }
  // Whether it is an endpoint that reaches the sky only through gateways.
  bool is_wired(NodeId node) const {
    return is_ground_link(node) || (is_server(node) && carrier_of(node) == kNoNode);
  }
  // Whether packets between two nodes take one hop over the ground, and pass no router.
  bool meet_on_ground(NodeId a, NodeId b) const {
    return is_wired(a) && is_wired(b) &&
           (a == b || scenario_.fibre.between_servers || is_ground_link(a) || is_ground_link(b) ||
            (pop_of(a) != nullptr && pop_of(a) == pop_of(b)));
  }
  // Nanos::max() if there is none.
  Nanos shortest_ground_link() const { return shortest_ground_link_; }
  // For one at a PoP, the nearest. One on board has its satellite for a gateway.
  NodeId gateway_of_server(NodeId server) const {
    if (const NodeId carrier = carrier_of(server); carrier != kNoNode) return carrier;
    return gateway_node(*scenario_.endpoints[terminal_of(server)].gateway);
  }
  // Null unless the node is a server at a PoP, or a ground link. Routes to that leave the sky as soon as they
  // can, as if it had a PoP at every gateway.
  const Pop* pop_of(NodeId node) const {
    if (is_ground_link(node)) return &at_every_gateway_;
    if (scenario_.pops.empty() || !is_server(node)) return nullptr;
    const std::optional<uint32_t>& pop = scenario_.endpoints[terminal_of(node)].pop;
    return pop ? &scenario_.pops[*pop] : nullptr;
  }
  // All that a server or a ground link is joined to.
  std::vector<NodeId> gateways_of(NodeId server) const {
    const Pop* const pop = pop_of(server);
    if (pop == nullptr) return {gateway_of_server(server)};
    std::vector<NodeId> joined;
    joined.reserve(pop->fibres.size());
    for (const Fibre& fibre : pop->fibres) joined.push_back(gateway_node(fibre.gateway));
    return joined;
  }

  // A synthetic terminal is GROUP/NUMBER.
  std::string name(NodeId node) const;
  // Finds a satellite, gateway or endpoint.
  std::optional<NodeId> find(std::string_view name) const;
  // What to tell a user whose name was not found.
  std::string explain_unknown(std::string_view name) const;

  const Site& gateway_site(uint32_t gateway) const { return gateway_sites_[gateway]; }
  const Horizon& gateway_horizon() const { return gateway_horizon_; }
  Vec3 router_position(NodeId router, std::span<const Vec3> satellites) const {
    return is_satellite(router) ? satellites[index_of(router)]
                                : gateway_sites_[index_of(router) - satellites_].position;
  }
  Site terminal_site(uint32_t terminal) const {
    return site_facing(scenario_.earth, terminal_ups_[terminal]);
  }
  const Vec3& terminal_up(uint32_t terminal) const { return terminal_ups_[terminal]; }
  // The same for a terminal that may move, at the start of an epoch.
  Site terminal_site(uint32_t terminal, uint64_t epoch) const;
  bool moves(uint32_t terminal) const {
    return terminal < endpoints() && !scenario_.endpoints[terminal].track.empty();
  }
  // Null for a synthetic terminal.
  const LinkTrace* trace(uint32_t terminal, Direction direction) const {
    return terminal < endpoints() ? &scenario_.endpoints[terminal].trace(direction) : nullptr;
  }
  // Whether any terminal has outages.
  bool has_outages() const;
  const TerminalSettings& terminal_settings(uint32_t terminal) const {
    if (terminal < endpoints()) return scenario_.endpoints[terminal].settings;
    return scenario_.terminal_groups[group_of(terminal)].settings;
  }
  const Horizon& terminal_horizon(uint32_t terminal) const {
    return horizons_[terminal < endpoints() ? terminal : endpoints() + group_of(terminal)];
  }
  // What stands for a terminal in its random draws. Unlike its index, it stays when others come or go.
  uint64_t draw_key(uint32_t terminal) const {
    return terminal < endpoints() ? endpoint_keys_[terminal] : draw_key(terminal, group_of(terminal));
  }
  uint64_t draw_key(uint32_t terminal, uint32_t its_group) const { return group_keys_[its_group] + terminal; }
  uint64_t draw_key(NodeId node) const {
    return is_router(node) || node == kNoNode ? index_of(node) : draw_key(terminal_of(node));
  }
  // Requires a synthetic terminal.
  uint32_t group_of(uint32_t terminal) const {
    const uint32_t* const first = &group_of_block_[terminal / kTerminalsInBlock];
    if (first[0] == first[1]) [[likely]]
      return first[0];
    const uint32_t* const later = group_starts_.data() + 1;
    return static_cast<uint32_t>(std::upper_bound(later + first[0], later + first[1], terminal) - later);
  }
  // The group's terminals are the next TerminalGroup::count from this one.
  uint32_t first_terminal_of_group(uint32_t group) const { return group_starts_[group]; }
  // Its weight from its group's file, or 1.
  double terminal_weight(uint32_t terminal) const {
    if (terminal < endpoints()) return 1;
    const uint32_t group = group_of(terminal);
    return weights_[group].empty() ? 1 : weights_[group][terminal - group_starts_[group]];
  }
  // kNoNode if there are no gateways.
  NodeId nearest_gateway(uint32_t terminal) const {
    return gateways() == 0 ? kNoNode : gateway_node(nearest_gateways_[terminal]);
  }

  const SiteTree& gateway_tree() const { return gateway_tree_; }
  const SiteTree& endpoint_tree() const { return endpoint_tree_; }
  // Synthetic terminals, in one tree for each horizon that they have.
  const std::vector<std::pair<Horizon, SiteTree>>& terminal_trees() const { return terminal_trees_; }

 private:
  void place_nodes(ThreadPool& pool);
  void tune_dishes();
  void plant_terminal_trees(ThreadPool& pool);
  void find_nearest_gateways(const SiteTree& terminals, ThreadPool& pool);

  Scenario scenario_;
  Horizon gateway_horizon_{scenario_.gateway.reach};
  Constellation constellation_;
  uint32_t satellites_ = 0, routers_ = 0;
  std::vector<Site> gateway_sites_;
  Pop at_every_gateway_;
  Nanos shortest_ground_link_ = Nanos::max();
  HugeArray<Vec3>
      terminal_ups_;  // Every host has all, so their positions are worked out when they are needed.
  std::vector<uint32_t> group_starts_;
  std::vector<uint64_t> endpoint_keys_;
  std::vector<uint64_t> group_keys_;  // Each less the index of its first terminal.
  // The group of each block's first terminal, and of one more block's. Few blocks need a search.
  static constexpr uint32_t kTerminalsInBlock = 64;
  std::vector<uint32_t> group_of_block_;
  std::vector<std::vector<double>> weights_;  // For each group: see place_group().
  HugeArray<uint32_t> nearest_gateways_;
  std::vector<Horizon> horizons_;  // For each endpoint, then for each group.
  SiteTree gateway_tree_, endpoint_tree_;
  std::vector<std::pair<Horizon, SiteTree>> terminal_trees_;
  std::map<std::string, NodeId, std::less<>> nodes_by_name_;
  LinkPlan link_plan_;
  LoadForecaster loads_;
  RoutePlan route_plan_;
  std::vector<std::vector<const Shell*>> shells_of_;  // For each endpoint. Empty for all.
  std::map<Nanos, Calendar> own_grids_;               // By phase.
  Calendar calendar_;
};

}  // namespace skein
