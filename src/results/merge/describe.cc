#include "results/merge/describe.hh"

#include "model/routing/path.hh"

namespace skein {
namespace {

constexpr int64_t kMaxPathSamples = 600;

bool is_endpoint_pair(const Network& network, NodeId from, NodeId to) {
  return from != to && std::max(network.terminal_of(from), network.terminal_of(to)) < network.endpoints();
}

Vec3 position_of(const Network& network, const Epoch& epoch, NodeId node) {
  if (network.is_satellite(node)) return epoch.positions[index_of(node)];
  if (network.is_router(node)) return network.gateway_site(index_of(node) - network.satellites()).position;
  return network.terminal_site(network.terminal_of(node), index_of(epoch.id)).position;
}

}  // namespace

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
  header.warnings = scenario.warnings;
  std::ranges::move(spoiled_handovers(network), std::back_inserter(header.warnings));
  for (uint32_t node = 0; node < network.routers() + network.endpoints(); ++node)
    header.node_names.push_back(network.name(NodeId{node}));
  for (const Gateway& gateway : scenario.gateways)
    header.ground_places.push_back({gateway.place.lat_deg, gateway.place.lon_deg});
  for (const Endpoint& endpoint : scenario.endpoints) {
    header.ground_places.push_back({endpoint.place.lat_deg, endpoint.place.lon_deg});
    if (endpoint.gateway) --header.terminals;
  }
  return header;
}

std::vector<NodeId> open_route(const Network& network, const Epoch& epoch, const LostHosts& lost, NodeId from,
                               NodeId to) {
  if (!is_endpoint_pair(network, from, to)) return {};
  Path path = trace_path(network, epoch, from, to);
  const auto is_lost = [&](NodeId node) {
    if (network.is_satellite(node)) return (lost.hosts & only(epoch.slot->host_of[index_of(node)])) != 0;
    return !network.is_router(node) &&
           (lost.hosts & only(lost.host_of_endpoint[network.terminal_of(node)])) != 0;
  };
  if (path.is_silent || path.opens >= epoch.end) return {};
  if (lost.hosts != 0 && std::ranges::any_of(path.nodes, is_lost)) return {};
  return std::move(path.nodes);
}

namespace {

PathSample on_the_map(const Network& network, const Epoch& epoch, std::vector<NodeId> route) {
  PathSample sample{epoch.start, std::move(route)};
  for (const NodeId node : sample.nodes) {
    const LatLon place = place_below(network.scenario().earth, position_of(network, epoch, node));
    sample.places.push_back({place.lat_deg, place.lon_deg});
  }
  return sample;
}

// The route is its epoch's, but its satellites have flown on.
void move_on(const Network& network, PathSample& sample, RunTime time) {
  sample.time = time;
  for (size_t hop = 0; hop < sample.nodes.size(); ++hop) {
    if (!network.is_satellite(sample.nodes[hop])) continue;
    const Vec3 position = network.constellation().position(index_of(sample.nodes[hop]),
                                                           network.scenario().time.orbit_time(time));
    if (!is_flying(position)) continue;
    const LatLon place = place_below(network.scenario().earth, position);
    sample.places[hop] = {place.lat_deg, place.lon_deg};
  }
}

void append_paths(const Network& network, const Epoch& epoch, const LostHosts& lost, RunTime sent_before,
                  RunTime time, PartWriter& writer) {
  std::vector<Record> samples;
  for (const auto& [from, to] : writer.take_active_pairs(sent_before)) {
    PathSample sample = on_the_map(network, epoch, open_route(network, epoch, lost, from, to));
    if (sample.nodes.empty()) continue;
    if (time != epoch.start) move_on(network, sample, time);
    samples.emplace_back(std::move(sample));
  }
  writer.append_all(samples);
}

}  // namespace

void record_paths(const Network& network, const Epoch& epoch, const LostHosts& lost, PartWriter& writer) {
  using std::chrono::seconds;
  const int64_t spacing = 1 + (network.scenario().duration - Nanos{1}) / seconds{kMaxPathSamples};
  const Nanos start = epoch.start.time_since_epoch();
  if (start == Nanos{0} || start % seconds{spacing} >= network.scenario().time.epoch) return;
  append_paths(network, epoch, lost, std::chrono::floor<seconds>(epoch.start), epoch.start, writer);
}

void record_last_paths(const Network& network, const Epoch& epoch, const LostHosts& lost, RunTime end,
                       PartWriter& writer) {
  append_paths(network, epoch, lost, end, end, writer);
}

}  // namespace skein
