#include "model/topology/terminal_loads.hh"

#include <numeric>

#include "model/topology/matrix_flows.hh"
#include "model/topology/traffic_draws.hh"

namespace skein {
namespace {

void sample_crowds(const Network& network, TerminalLoads& loads) {
  constexpr double kSamples = 32, kUsersBps = 1e6;
  loads.of_gateway.resize(network.gateways());
  if (network.gateways() == 0) return;
  const auto each_terminal = [&](const auto& visit) {
    for (uint32_t terminal = 0; terminal < network.terminals(); ++terminal) {
      const TerminalLoads::Load& load = loads.of_terminal[terminal];
      if (!load.needs_gateway()) continue;
      visit(terminal, index_of(network.nearest_gateway(terminal)) - network.satellites(),
            load.up_bps + load.down_bps + (load.has_users ? kUsersBps : 0));
    }
  };
  std::vector<double> whole(network.gateways()), so_far(network.gateways());
  each_terminal([&](uint32_t, uint32_t gateway, double weight) { whole[gateway] += weight; });
  each_terminal([&](uint32_t terminal, uint32_t gateway, double weight) {
    TerminalLoads::Crowd& crowd = loads.of_gateway[gateway];
    crowd.bps += loads.of_terminal[terminal].bps;
    ++crowd.terminals;
    so_far[gateway] += weight;
    while ((static_cast<double>(crowd.samples.size()) + 0.5) * whole[gateway] < kSamples * so_far[gateway])
      crowd.samples.push_back(terminal);
  });
}

}  // namespace

std::shared_ptr<const TerminalLoads> LoadForecaster::during(const Network& network, RunTime from,
                                                            RunTime until) const {
  const std::vector<Traffic>& traffic = network.scenario().traffic;
  std::vector<uint32_t> entries;
  for (uint32_t entry = 0; entry < traffic.size(); ++entry) {
    if (traffic[entry].start < until && traffic[entry].stop > from) entries.push_back(entry);
  }
  const std::lock_guard lock{mutex_};
  for (const auto& [its_entries, loads] : latest_) {
    if (its_entries == entries) return loads;
  }
  while (of_entry_.size() < traffic.size())
    of_entry_.push_back(draw_entry(network, static_cast<uint32_t>(of_entry_.size())));
  constexpr size_t kMostKept = 2;
  if (latest_.size() == kMostKept) latest_.pop_front();
  return latest_.emplace_back(entries, std::make_shared<TerminalLoads>(add_up(network, entries))).second;
}

std::vector<LoadForecaster::Share> LoadForecaster::draw_entry(const Network& network, uint32_t entry) {
  const Traffic& traffic = network.scenario().traffic[entry];
  std::vector<Share> drawn;
  if (traffic.users) {
    for (const std::vector<uint32_t>& groups : {traffic.from, traffic.to}) {
      for (const uint32_t terminal : terminals_of(network, groups)) drawn.push_back({terminal});
    }
    return drawn;
  }
  if (traffic.matrix) {
    draw_matrix_flows(network, entry, [&](const MatrixFlow& flow) {
      for (const auto& [own, other] : {std::pair{flow.from, flow.to}, std::pair{flow.to, flow.from}}) {
        if (network.is_router(own)) continue;
        const bool is_nearest = network.nearest_gateway(network.terminal_of(own)) == other;
        drawn.push_back({network.terminal_of(own), static_cast<float>(flow.rate_bps),
                         is_nearest && own == flow.from, is_nearest && own == flow.to});
      }
    });
    return drawn;
  }
  TrafficDraws draws{network, entry};
  const double bps_per_share = traffic.rate_bps / draws.all_shares;
  for (size_t at = 0; at < draws.owners.size(); ++at) {
    const auto bps = static_cast<float>(draws.shares[at] * bps_per_share);
    if (!draws.from_satellites)
      drawn.push_back({draws.owners[at], bps, traffic.to.empty(), draws.from_gateways});
    if (const NodeId peer = draws.other_end(draws.owners[at]); peer != kNoNode && !network.is_router(peer))
      drawn.push_back({network.terminal_of(peer), bps});
  }
  return drawn;
}

TerminalLoads LoadForecaster::add_up(const Network& network, const std::vector<uint32_t>& entries) const {
  TerminalLoads loads;
  loads.of_terminal.resize(network.terminals());
  for (const uint32_t entry : entries) {
    const Traffic& traffic = network.scenario().traffic[entry];
    for (const auto& [terminal, bps, goes_to_gateway, comes_from_gateway] : of_entry_[entry]) {
      TerminalLoads::Load& load = loads.of_terminal[terminal];
      load.bps += bps;
      if (goes_to_gateway) load.up_bps += bps;
      if (comes_from_gateway) load.down_bps += bps;
      load.has_users |= traffic.users.has_value();
    }
  }
  sample_crowds(network, loads);
  return loads;
}

}  // namespace skein
