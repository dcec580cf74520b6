#include "results/merge/describe.hh"

#include "model/scenario/read_lead.hh"
#include "model/scenario/sample.hh"
#include "results/merge/demands_table.hh"
#include "results/merge/users_table.hh"

namespace skein {

RunHeader describe_network(const Network& network) {
  const Scenario& scenario = network.scenario();
  RunHeader header{.name = scenario.name,
                   .version = SKEIN_VERSION,
                   .seed = scenario.seed,
                   .duration = scenario.duration,
                   .epoch = scenario.time.epoch,
                   .record_hops = scenario.record_hops,
                   .record_buckets = scenario.record_buckets,
                   .record_pcap = scenario.record_pcap,
                   .satellites = network.satellites(),
                   .gateways = network.gateways(),
                   .endpoints = network.endpoints(),
                   .terminals = network.terminals()};
  header.user_entries = describe_users(scenario);
  header.demand_ends = describe_demands(scenario);
  header.record_loads = scenario.control.records_loads;
  header.has_controller = scenario.control.has_controller();
  header.background = scenario.background;
  const auto backs_off = [](const Traffic& traffic) { return traffic.users && traffic.users->backs_off(); };
  if (std::ranges::any_of(scenario.traffic, &Traffic::can_be_sampled) &&
      std::ranges::none_of(scenario.traffic, backs_off))
    header.least_sample = LumpRules{scenario}.least().rounded();
  header.allows_lead = !scenario.traffic.empty() && !why_no_lead(scenario);
  header.warnings = scenario.warnings;
  std::ranges::move(spoiled_handovers(network), std::back_inserter(header.warnings));
  std::ranges::move(doubtful_links(network), std::back_inserter(header.warnings));
  for (uint32_t node = 0; node < network.routers() + network.endpoints(); ++node)
    header.node_names.push_back(network.name(NodeId{node}));
  for (const App& app : scenario.apps) header.apps.push_back({app.name, EndpointId{app.endpoint}});
  for (const Fleet& fleet : scenario.fleets) header.fleets.push_back(fleet.name);
  for (const Gateway& gateway : scenario.gateways)
    header.ground_places.push_back({gateway.place.lat_deg, gateway.place.lon_deg});
  for (const Endpoint& endpoint : scenario.endpoints) {
    header.ground_places.push_back({endpoint.place.lat_deg, endpoint.place.lon_deg});
    if (endpoint.link.is_ground || endpoint.is_server()) --header.terminals;
  }
  return header;
}

}  // namespace skein
