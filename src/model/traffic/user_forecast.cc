#include "model/traffic/user_forecast.hh"

#include <algorithm>
#include <bit>

#include "model/routing/ground_routes.hh"
#include "model/topology/cells.hh"
#include "model/traffic/demand.hh"
#include "model/traffic/user_ends.hh"

namespace skein {

double narrowest_bps(const Network& network, const UserConnection& one) {
  const Scenario& scenario = network.scenario();
  const bool has_server = network.is_router(one.from) || network.is_router(one.to);
  double bps =
      std::min(scenario.satellite.rate_bps, (has_server ? scenario.gateway.bucket : scenario.isl).rate_bps);
  if (scenario.traffic[one.entry].users->along) bps = std::min(bps, scenario.isl.rate_bps);
  for (const auto& [end, direction] : {std::pair{one.from, Direction::kUp}, {one.to, Direction::kDown}}) {
    if (is_synthetic_terminal(network, end))
      bps = std::min(bps, network.terminal_settings(network.terminal_of(end)).top_rate_bps(direction));
  }
  return bps;
}

namespace {

double wanted_bps(const UserSettings& users, double path_bps) {
  constexpr double kUsualSkyS = 0.02, kWireOverPayload = double{kDataPacketBytes} / kPayloadBytes;
  switch (users.model) {
    case UserSettings::Model::kOpenLoop:
      return users.busy / users.flows * path_bps;
    case UserSettings::Model::kBulk:
      return path_bps;
    case UserSettings::Model::kVideo:
      return std::min(path_bps, users.rates_bps.back() * kWireOverPayload);
    case UserSettings::Model::kWeb:
      break;
  }
  const double bits = 8 * std::max(users.object_bytes * kWireOverPayload, double{kDataPacketBytes});
  const auto first_windows = static_cast<uint64_t>(users.object_bytes / (10 * kPayloadBytes));
  const auto rounds = static_cast<double>(1 + std::bit_width(first_windows + 1));
  return bits / (to_seconds(users.think) + rounds * (kUsualSkyS + 2 * to_seconds(users.ground_delay)) +
                 bits / path_bps);
}

bool overlap(const Traffic& a, const Traffic& b) { return a.start < b.stop && b.start < a.stop; }

// What some connections have in common.
struct Neck {
  uint32_t number = 0;
  double bps = 0;
};

// Slows the users at each neck alike, until those that run together fit it.
template <typename NeckOf>
void fit_necks(const Scenario& scenario, std::span<const UserConnection> all, std::vector<double>& bps,
               NeckOf&& neck_of) {
  std::vector<std::pair<uint32_t, uint32_t>> users;  // Each with its neck first.
  for (uint32_t at = 0; at < all.size(); ++at) {
    const std::optional<Neck> neck = neck_of(all[at]);
    if (neck && scenario.traffic[all[at].entry].users->backs_off()) users.emplace_back(neck->number, at);
  }
  if (!std::ranges::is_sorted(users)) std::ranges::sort(users);
  struct Load {
    const Traffic* entry = nullptr;
    double bps = 0;
    size_t end = 0;  // In `users`.
  };
  std::vector<Load> loads;
  for (size_t next = 0; next < users.size(); loads.clear()) {
    const Neck neck = neck_of(all[users[next].second]).value();
    for (size_t at = next; at < users.size() && users[at].first == neck.number; ++at) {
      const Traffic* const entry = &scenario.traffic[all[users[at].second].entry];
      if (loads.empty() || loads.back().entry != entry) loads.push_back({entry});
      loads.back().bps += bps[users[at].second];
      loads.back().end = at + 1;
    }
    for (const Load& load : loads) {
      double together = 0;
      for (const Load& other : loads) together += overlap(*load.entry, *other.entry) ? other.bps : 0;
      for (; next < load.end; ++next) bps[users[next].second] *= std::min(1.0, neck.bps / together);
    }
  }
}

}  // namespace

std::vector<Flow> forecast_flows(const Network& network, const Connections& connections) {
  const Scenario& scenario = network.scenario();
  const std::span<const UserConnection> all = connections.all();
  std::vector<double> bps;
  bps.reserve(all.size());
  for (const UserConnection& one : all)
    bps.push_back(wanted_bps(*scenario.traffic[one.entry].users, narrowest_bps(network, one)));

  const auto fit_both_ends = [&](auto&& neck_at) {
    fit_necks(scenario, all, bps,
              [&](const UserConnection& one) { return neck_at(one, one.from, Direction::kUp); });
    fit_necks(scenario, all, bps,
              [&](const UserConnection& one) { return neck_at(one, one.to, Direction::kDown); });
  };
  fit_both_ends([&](const UserConnection&, NodeId end, Direction direction) -> std::optional<Neck> {
    if (!is_synthetic_terminal(network, end)) return std::nullopt;
    return Neck{index_of(end), network.terminal_settings(network.terminal_of(end)).top_rate_bps(direction)};
  });
  fit_both_ends([&](const UserConnection&, NodeId end, Direction direction) -> std::optional<Neck> {
    const std::optional<uint32_t> cell = cell_of(network, end);
    if (!cell || !is_synthetic_terminal(network, end)) return std::nullopt;
    return Neck{*cell, scenario.cells[*cell].rate(direction).mean_bps()};
  });
  fit_necks(scenario, all, bps, [&](const UserConnection& one) -> std::optional<Neck> {
    if (!scenario.traffic[one.entry].users->along) return std::nullopt;
    return Neck{one.entry, narrowest_bps(network, one)};
  });
  fit_both_ends([&](const UserConnection& one, NodeId end, Direction) -> std::optional<Neck> {
    if (!network.is_router(end)) return std::nullopt;
    const double gateway_bps = scenario.gateway.bucket.rate_bps * scenario.gateway.antennas;
    if (one.pop == UserConnection::kNoPop) return Neck{index_of(end), gateway_bps};
    return Neck{network.routers() + one.pop,
                gateway_bps * static_cast<double>(scenario.pops[one.pop].fibres.size())};
  });

  std::vector<Flow> flows;
  flows.reserve(2 * all.size());
  const auto add = [&](Connections::Part part, double packets_per_s) {
    static_assert(kMaxPops < Flow::kNoPop);
    if (!(packets_per_s > 0)) return;
    Flow& flow = flows.emplace_back(connections.flow(part));
    flow.packets_per_s = static_cast<float>(packets_per_s);
    if (all[part.connection].pop != UserConnection::kNoPop)
      flow.pop = static_cast<uint8_t>(all[part.connection].pop);
  };
  for (uint32_t at = 0; at < all.size(); ++at) {
    const Traffic& traffic = scenario.traffic[all[at].entry];
    const double packets_per_s = bps[at] / (8 * mean_packet_bytes(traffic));
    add({at, 0, false}, packets_per_s);
    if (traffic.users->backs_off()) add({at, 0, true}, packets_per_s / 2);
  }
  return flows;
}

Flow with_best_gateway(const Network& network, const Slot& slot, Flow flow) {
  flow.to = destination_in(network, slot, flow);
  if (flow.pop == Flow::kNoPop || network.pop_of(flow.to) != nullptr) return flow;
  const Scenario& scenario = network.scenario();
  const bool is_from_pop = network.is_router(flow.from);
  const UserSettings& users = *scenario.traffic[flow.entry].users;
  const NodeId satellite = satellite_of_end(network, slot, users, is_from_pop ? flow.to : flow.from);
  const uint32_t way = best_fibre(network, slot, users, flow.pop, satellite, is_from_pop);
  (is_from_pop ? flow.from : flow.to) = network.gateway_node(scenario.pops[flow.pop].fibres[way].gateway);
  return flow;
}

}  // namespace skein
