#include "model/routing/sweep_graph.hh"

namespace skein {

uint32_t relay_km_of(const GatewaySettings& gateway) {
  // More than any path without a relay, so a higher cost would choose the same routes.
  constexpr double kDearestRelayKm = 4e6;
  const double km = std::min(to_seconds(gateway.delay) * kLightSpeed / 1000, kDearestRelayKm);
  return gateway.relay ? static_cast<uint32_t>(std::lround(km)) : SweepGraph::kFar;
}

uint32_t relay_cost(uint32_t relay_km, RouteMeasure measure) {
  if (relay_km == SweepGraph::kFar) return relay_km;
  return measure.counts_hops ? 0 : relay_km * measure.scale;
}

uint32_t km_of(const Fibre& fibre) {
  return static_cast<uint32_t>(std::lround(to_seconds(fibre.delay) * kLightSpeed / 1000));
}

SweepGraph::SweepGraph(const Network& network)
    : satellites(network.satellites()),
      routers(network.routers()),
      relay_length_km(relay_km_of(network.scenario().gateway)) {
  for (const Shell& shell : network.constellation().shells()) {
    const auto first_plane = static_cast<uint32_t>(planes.size());
    for (const uint32_t size : shell.plane_sizes) {
      const auto first = static_cast<uint32_t>(plane_of.size());
      plane_of.insert(plane_of.end(), size, static_cast<uint32_t>(planes.size()));
      if (size > 0) planes.push_back({first, first + size});
    }
    if (shell.count > 0) true_shells.push_back({first_plane, static_cast<uint32_t>(planes.size())});
  }
}

void SweepGraph::lay_out(const WeightedLinks& links) {
  relay_km = relay_cost(relay_length_km, links.measure);
  longest_step_km = 0;
  for (const uint32_t km : links.cost)
    longest_step_km = std::max<uint64_t>(longest_step_km, km == kFar ? 0 : km);
  longest_step_km += relay_km == kFar ? 0 : relay_km;
  first_way.assign(1, 0);
  ways.clear();
  for (uint32_t router = 0; router < routers; ++router) {
    for (uint32_t link = links.first_link[router]; link < links.first_link[router + 1]; ++link) {
      ways.push_back({index_of(links.links[link].to), links.cost[link]});
    }
    while (ways.size() < first_way.back() + kFewestWays) ways.push_back({router, kFar});
    first_way.push_back(static_cast<uint32_t>(ways.size()));
  }

  join_shells();
  rings.assign(satellites, {});
  for (Plane& plane : planes) {
    for (std::vector<Pull>& pulls : plane.pulls) pulls.clear();
    plane.readers.clear();
    plane.uplinks.clear();
  }
  for (uint32_t link = links.first_link[satellites]; link < links.links.size(); ++link) {
    const uint32_t satellite = index_of(links.links[link].to);
    if (links.cost[link] != kFar)
      planes[plane_of[satellite]].uplinks.push_back(
          {satellite, {index_of(links.links[link].from), links.cost[link]}});
  }
  for (const ShellPlanes& shell : shells) {
    for (uint32_t satellite = planes[shell.first].first; satellite < planes[shell.end - 1].end; ++satellite) {
      for (uint32_t way = first_way[satellite]; way < first_way[satellite + 1]; ++way) {
        if (ways[way].km != kFar) add_pull(shell, satellite, ways[way]);
      }
    }
  }
}

void SweepGraph::join_shells() {
  shells.clear();
  uint32_t reached = 0;  // One past the last satellite that the shells so far have a link to.
  for (const ShellPlanes& shell : true_shells) {
    const uint32_t first = planes[shell.first].first, end = planes[shell.end - 1].end;
    if (reached <= first) shells.push_back(shell);
    shells.back().end = shell.end;
    for (uint32_t way = first_way[first]; way < first_way[end]; ++way) {
      if (ways[way].to < satellites) reached = std::max(reached, ways[way].to + 1);
    }
  }
}

void SweepGraph::add_pull(const ShellPlanes& shell, uint32_t satellite, Way way) {
  const uint32_t number = plane_of[satellite];
  Plane& plane = planes[number];
  if (way.to >= satellites) return plane.pulls[kGround].push_back({satellite, way});

  const bool is_before = way.to == (satellite == plane.first ? plane.end : satellite) - 1;
  const bool is_after = way.to == (satellite + 1 == plane.end ? plane.first : satellite + 1);
  if (is_before) rings[satellite].to_before_km = way.km;
  if (is_after) rings[satellite].to_after_km = way.km;
  if (is_before || is_after) return;

  const uint32_t source = plane_of[way.to];
  const bool wraps = 2 * (std::max(source, number) - std::min(source, number)) > shell.end - shell.first;
  const Reader reader{number, (source < number) != wraps ? kWest : kEast};
  plane.pulls[reader.side].push_back({satellite, way});
  std::vector<Reader>& readers = planes[source].readers;
  if (std::ranges::find(readers, reader) == readers.end()) readers.push_back(reader);
}

}  // namespace skein
