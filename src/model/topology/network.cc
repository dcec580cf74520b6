#include "model/topology/network.hh"

#include <fmt/format.h>

#include <numeric>

#include "base/huge_array.hh"
#include "base/random.hh"
#include "base/text.hh"
#include "model/scenario/draw_keys.hh"
#include "model/scenario/endpoint_track.hh"
#include "model/scenario/suggest.hh"
#include "model/topology/terminal_placement.hh"

namespace skein {
namespace {

std::vector<uint32_t> numbers(uint32_t first, size_t count) {
  std::vector<uint32_t> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

size_t terminals_in(const Scenario& scenario) {
  size_t total = scenario.endpoints.size();
  for (const TerminalGroup& group : scenario.terminal_groups) total += group.count;
  return total;
}

}  // namespace

Network::Network(Scenario scenario)
    : scenario_(std::move(scenario)),
      constellation_(scenario_.shells, scenario_.earth, scenario_.time.start,
                     scenario_.time.orbit_time(RunTime{})),
      satellites_(constellation_.size()),
      routers_(satellites_ + static_cast<uint32_t>(scenario_.gateways.size())),
      terminal_ups_(terminals_in(scenario_)) {
  ThreadPool pool{1, setup_threads(terminals_in(scenario_) / ThreadPool::kRange)};
  place_nodes(pool);
  plant_terminal_trees(pool);
  nearest_gateways_ = HugeArray<uint32_t>{terminals()};
  find_nearest_gateways(endpoint_tree_, pool);
  for (const auto& entry : terminal_trees_) find_nearest_gateways(entry.second, pool);
  // In descending order, so that a name which an endpoint shares with a router finds the endpoint.
  for (uint32_t node = routers_ + endpoints(); node-- > 0;)
    nodes_by_name_.emplace(name(NodeId{node}), NodeId{node});
  link_plan_ = LinkPlan{*this};
  route_plan_ = RoutePlan{*this};
  for (uint32_t endpoint = 0; endpoint < endpoints(); ++endpoint)  // Its own name finds its first link.
    nodes_by_name_.emplace(scenario_.endpoints[endpoint].own_name(), terminal_node(endpoint));
  tune_dishes();
  calendar_ = Calendar{*this};
}

void Network::place_nodes(ThreadPool& pool) {
  std::vector<Vec3> gateway_ups;
  for (const Gateway& gateway : scenario_.gateways) {
    at_every_gateway_.fibres.push_back({static_cast<uint32_t>(gateway_sites_.size())});
    gateway_sites_.push_back(site_at(scenario_.earth, gateway.place));
    gateway_ups.push_back(gateway_sites_.back().up);
  }
  gateway_tree_ = SiteTree{scenario_.earth, gateway_ups, numbers(0, gateways()), pool};

  uint32_t placed = 0;
  for (const Endpoint& endpoint : scenario_.endpoints) {
    terminal_ups_[placed++] = site_at(scenario_.earth, endpoint.place).up;
    horizons_.emplace_back(endpoint.settings.reach);
    endpoint_keys_.push_back(key_of_endpoint(scenario_, endpoint));
    if (endpoint.link.is_ground)
      shortest_ground_link_ = std::min(shortest_ground_link_, endpoint.ground_delay);
  }
  endpoint_tree_ = SiteTree{scenario_.earth, {terminal_ups_.data(), placed}, numbers(0, endpoints()), pool};

  const std::vector<TerminalGroup>& groups = scenario_.terminal_groups;
  for (const TerminalGroup& group : groups) {
    group_starts_.push_back(std::exchange(placed, placed + group.count));
    horizons_.emplace_back(group.settings.reach);
    // It is mixed again, since an endpoint may have the same name.
    group_keys_.push_back(mix(key_of_name(group.name)) - group_starts_.back());
    group_of_block_.resize((placed + kTerminalsInBlock - 1) / kTerminalsInBlock,
                           static_cast<uint32_t>(group_starts_.size() - 1));
  }
  weights_.resize(groups.size());
  pool.run(groups.size(), [&](size_t group, unsigned) {
    weights_[group] = place_group(scenario_, groups[group],
                                  {terminal_ups_.data() + group_starts_[group], groups[group].count});
  });
  if (!group_starts_.empty()) group_of_block_.push_back(static_cast<uint32_t>(group_starts_.size() - 1));
}

void Network::plant_terminal_trees(ThreadPool& pool) {
  std::map<std::pair<double, double>, std::vector<uint32_t>> groups_alike;
  for (uint32_t group = 0; group < group_starts_.size(); ++group) {
    const Horizon& horizon = horizons_[endpoints() + group];
    groups_alike[{horizon.min_sine(), horizon.max_range_m()}].push_back(group);
  }
  for (const auto& [reach, groups] : groups_alike) {
    size_t total = 0;
    for (const uint32_t group : groups) total += scenario_.terminal_groups[group].count;
    if (total == 0) continue;
    std::vector<uint32_t> members;
    reserve_huge(members, total);
    for (const uint32_t group : groups) {
      const uint32_t count = scenario_.terminal_groups[group].count;
      members.resize(members.size() + count);
      std::iota(members.end() - count, members.end(), group_starts_[group]);
    }
    const Horizon& horizon = terminal_horizon(members.front());
    terminal_trees_.emplace_back(
        horizon, SiteTree{scenario_.earth, {terminal_ups_.data(), terminals()}, std::move(members), pool});
  }
}

void Network::find_nearest_gateways(const SiteTree& terminals, ThreadPool& pool) {
  const auto distance_squared = [&](uint32_t gateway, const Site& site) {
    return Look{site, gateway_sites_[gateway].position}.range_squared;
  };
  const auto nearest = [&](std::span<const uint32_t> among, const Site& site) {
    return std::ranges::min(among, {}, [&](uint32_t gateway) { return distance_squared(gateway, site); });
  };
  const auto narrow = [&](const Patch& patch, std::span<const uint32_t> from, uint32_t* to) {
    const double limit =
        std::sqrt(distance_squared(nearest(from, patch.centre), patch.centre)) + 2 * patch.radius_m + 1;
    const auto near = [&](uint32_t gateway) {
      return distance_squared(gateway, patch.centre) <= limit * limit;
    };
    return static_cast<size_t>(std::ranges::copy_if(from, to, near).out - to);
  };
  const auto visit = [&](const Patch& patch, std::span<const uint32_t> near) {
    for (const uint32_t terminal : terminals.members(patch)) {
      nearest_gateways_[terminal] = nearest(near, terminal_site(terminal));
    }
  };
  if (gateways() == 0) return;
  const std::vector<uint32_t> all = numbers(0, gateways());
  pool.run(terminals.regions().size(),
           [&](size_t task, unsigned) { terminals.search(terminals.regions()[task], all, narrow, visit); });
}

Site Network::terminal_site(uint32_t terminal, uint64_t epoch) const {
  if (!moves(terminal)) return terminal_site(terminal);
  const TimeSettings& time = scenario_.time;
  return site_on_track(scenario_.earth, scenario_.endpoints[terminal].track,
                       time.orbit_time(epoch_start(epoch)) - time.orbit_time(RunTime{}));
}

bool Network::has_outages() const {
  const auto has = [](const auto& entry) { return entry.settings.outages.has_outages(); };
  return std::ranges::any_of(scenario_.endpoints, has) || std::ranges::any_of(scenario_.terminal_groups, has);
}

void Network::positions(uint64_t epoch, std::vector<Vec3>& out) const {
  out.resize(satellites_);
  constellation_.positions(scenario_.time.orbit_time(epoch_start(epoch)), out);
}

std::string Network::name(NodeId node) const {
  if (is_satellite(node)) return constellation_.name(index_of(node));
  if (is_router(node)) return scenario_.gateways[index_of(node) - satellites_].name;
  const uint32_t terminal = terminal_of(node);
  if (terminal < endpoints()) return scenario_.endpoints[terminal].name;
  const uint32_t group = group_of(terminal);
  return fmt::format("{}/{}", scenario_.terminal_groups[group].name, terminal - group_starts_[group]);
}

std::optional<NodeId> Network::find(std::string_view name) const {
  const auto found = nodes_by_name_.find(name);
  if (found == nodes_by_name_.end()) return std::nullopt;
  return found->second;
}

std::string Network::explain_unknown(std::string_view name) const {
  std::vector<std::pair<NodeId, std::string_view>> known;
  for (const auto& [known_name, node] : nodes_by_name_) known.emplace_back(node, known_name);
  // Endpoints first, and satellites last.
  std::ranges::sort(known, {}, [&](const auto& entry) {
    return std::tuple{is_satellite(entry.first), is_router(entry.first), entry.first};
  });
  std::vector<std::string_view> choices;
  choices.reserve(known.size());
  for (const auto& entry : known) choices.push_back(entry.second);
  return fmt::format("no endpoint, gateway or satellite is named {}; {}", excerpt(name),
                     suggest(name, choices));
}

}  // namespace skein
