#pragma once

#include "base/random.hh"
#include "model/scenario/route_file.hh"
#include "support/worlds.hh"

namespace skein {

// A table of weights for `share` of a slot's links, at that time. Their kind is drawn too.
inline std::string random_weights(const Network& network, const Slot& slot, RunTime time, double share,
                                  Random& random) {
  const uint32_t kind = random.below(4);
  std::string csv;
  for (const Link& link : slot.links) {
    if (random.uniform() >= share) continue;
    const double weight = kind == 0   ? 1 + random.below(3)
                          : kind == 1 ? 1 + random.below(5000)
                          : kind == 2 ? (1 + random.below(100'000)) / 100.0
                                      : 1 + random.below(1 << random.below(20));
    const uint32_t odd = random.below(20);
    csv += fmt::format("{},{},{},{}\n", to_ns(time), network.name(link.from), network.name(link.to),
                       odd == 0   ? "inf"
                       : odd == 1 ? ""
                                  : fmt::to_string(weight));
  }
  return csv;
}

// Detours, splits, loops and dead ends, for `share` of a slot's routes.
inline std::string random_next_hops(const Network& network, const Slot& slot, RunTime time, double share,
                                    Random& random) {
  std::string csv;
  std::set<std::pair<uint32_t, uint32_t>> given;
  const uint32_t nodes = network.routers() + network.endpoints(), ground = nodes - network.satellites();
  for (auto left = static_cast<size_t>(share * network.routers() * nodes); left > 0; --left) {
    const uint32_t node = random.below(4) == 0 && network.gateways() > 0
                              ? network.satellites() + random.below(network.gateways())
                              : random.below(network.routers());
    const uint32_t to =
        random.below(3) == 0 ? network.satellites() + random.below(ground) : random.below(nodes);
    const uint32_t links = slot.first_link[node + 1] - slot.first_link[node], kind = random.below(16);
    if (network.is_server(NodeId{to}) && network.pop_of(NodeId{to}) == nullptr &&
        network.gateway_of_server(NodeId{to}) == NodeId{node})
      continue;
    if (node == to || links == 0 || !given.emplace(node, to).second) continue;
    const auto add = [&](const std::string& next) {
      csv += fmt::format("{},{},{},{},{}\n", to_ns(time), network.name(NodeId{node}),
                         network.name(NodeId{to}), next, 1 + random.below(9));
    };
    if (kind < 2) add(kind == 0 && to >= network.routers() ? network.name(NodeId{to}) : "");
    if (kind == 2) add("drop");
    for (uint32_t branches = kind < 2 ? 0 : 1 + kind % 3; branches > 0; --branches)
      add(network.name(slot.links[slot.first_link[node] + random.below(links)].to));
  }
  return csv;
}

inline void set_weights(Scenario& scenario, const std::string& rows) {
  const std::string csv = "time_ns,from,to,weight\n" + rows;
  InputFile file{"weights.csv", csv};
  if (!rows.empty()) scenario.routing.weights = std::make_shared<RouteFile>(read_weights_file(file));
}

inline void set_next_hops(Scenario& scenario, const std::string& rows) {
  const std::string csv = "time_ns,node,destination,next,share\n" + rows;
  InputFile file{"hops.csv", csv};
  if (!rows.empty()) scenario.routing.next_hops = std::make_shared<RouteFile>(read_next_hops_file(file));
}

// With rows at the start and at two other times before `end`, and routers that fail.
inline Scenario with_random_routing(Scenario scenario, Random& random, RunTime end, double share_of_routes) {
  const Network network{scenario};
  const std::shared_ptr<const Slot> slot = first_epochs(network, 1, {.routes = false})[0].slot;
  const auto some_time = [&] { return run_time(random.below(static_cast<uint32_t>(to_ns(end)))); };
  std::string weights, next_hops;
  const double share_of_links = std::array{0.0, 0.1, 1.0}[random.below(3)];
  for (const RunTime time : std::set{RunTime{}, some_time(), some_time()}) {
    weights += random_weights(network, *slot, time, share_of_links, random);
    next_hops += random_next_hops(network, *slot, time, share_of_routes, random);
  }
  set_weights(scenario, weights);
  set_next_hops(scenario, next_hops);
  RoutingSettings& routing = scenario.routing;
  routing.metric = static_cast<RoutingSettings::Metric>(random.below(2));
  routing.equal_cost = random.below(2) == 0;
  routing.splits_by_packet = random.below(2) == 0;
  routing.convergence = scenario.time.epoch * random.below(3);
  for (int failure = 0; failure < 6; ++failure) {
    const RunTime at = network.epoch_start(network.epoch_at(some_time()));
    const uint32_t router = failure == 0 ? network.routers() - 1 : random.below(network.routers());
    scenario.events.insert(scenario.events.begin(),
                           {.at = at,
                            .until = at + scenario.time.epoch * (1 + random.below(6)),
                            .names = {network.name(NodeId{router})},
                            .down = true});
  }
  return scenario;
}

}  // namespace skein
