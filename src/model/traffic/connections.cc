#include "model/traffic/connections.hh"

#include <fmt/format.h>

#include <algorithm>

#include "base/errors.hh"
#include "base/huge_array.hh"
#include "model/topology/cells.hh"
#include "model/traffic/demand.hh"
#include "model/traffic/user_ends.hh"

namespace skein {

Connections::Connections(const Network& network, uint32_t first_flow)
    : network_(&network), first_flow_(first_flow), keepers_(network.scenario().cells.size()) {
  const Scenario& scenario = network.scenario();
  size_t count = 0, ways = 1;
  for (const Traffic& traffic : scenario.traffic) count += traffic.users ? traffic.users->flows : 0;
  reserve_huge(all_, count);
  for (const Traffic& traffic : scenario.traffic) {
    const auto entry = static_cast<uint16_t>(first_of_entry_.size());
    first_of_entry_.push_back(static_cast<uint32_t>(all_.size()));
    ground_delays_.push_back(traffic.users ? traffic.users->ground_delay : Nanos{0});
    if (traffic.users) traffic.users->along ? add_along_pair(entry) : add_between_sides(entry);
  }
  std::ranges::sort(kept_pairs_);
  for (const UserConnection& one : all_) {
    if (one.pop != UserConnection::kNoPop) ways = std::max(ways, scenario.pops[one.pop].fibres.size());
  }
  const size_t end = first_flow + 2 * ways * all_.size();
  if (end > UINT32_MAX) {
    throw InputError(fmt::format("{} users are too many for a PoP with {} gateways; give it a smaller radius",
                                 all_.size(), ways));
  }
  count_ = static_cast<uint32_t>(all_.size());
  end_of_flows_ = static_cast<uint32_t>(end);
  if (!empty()) choose_keepers();
}

// Users are dealt out evenly by weight, so equal terminals with as many users have one each.
void Connections::add_between_sides(uint16_t entry) {
  const Network& network = *network_;
  const Scenario& scenario = network.scenario();
  const Traffic& traffic = scenario.traffic[entry];
  const bool from_servers = traffic.from.empty();
  const std::vector<uint32_t> terminals = terminals_of(network, from_servers ? traffic.to : traffic.from);
  const std::vector<uint32_t> peers = terminals_of(network, from_servers ? traffic.from : traffic.to);
  std::vector<std::pair<Vec3, uint32_t>> pops;
  for (const uint32_t pop : traffic.users->pops)
    pops.emplace_back(site_at(scenario.earth, scenario.pops[pop].place).up, pop);

  Random random{key_of(scenario.seed, Purpose::kPeer, entry)};
  const auto connect = [&](uint32_t terminal) {
    UserConnection one{network.terminal_node(terminal), network.terminal_node(terminal), entry};
    if (!peers.empty()) {
      while (one.to == one.from)
        one.to = network.terminal_node(peers[random.below(static_cast<uint32_t>(peers.size()))]);
    } else if (pops.empty()) {
      one.to = network.nearest_gateway(terminal);
    } else {
      const auto nearness = [&](const auto& pop) {
        return dot(pop.first, network.terminal_site(terminal).up);
      };
      one.pop = static_cast<uint16_t>(std::ranges::max(pops, {}, nearness).second);
      one.to = network.gateway_node(scenario.pops[one.pop].fibres.front().gateway);
    }
    if (from_servers) std::swap(one.from, one.to);
    all_.push_back(one);
  };

  double total = 0, so_far = 0;
  for (const uint32_t terminal : terminals) total += network.terminal_weight(terminal);
  uint32_t dealt = 0;
  for (const uint32_t terminal : terminals) {
    so_far += network.terminal_weight(terminal);
    for (; (dealt + 0.5) * total < so_far * traffic.users->flows; ++dealt) connect(terminal);
  }
}

void Connections::add_along_pair(uint16_t entry) {
  const Scenario& scenario = network_->scenario();
  const UserSettings& users = *scenario.traffic[entry].users;
  UserConnection one{.entry = entry};
  const auto end_at = [&](uint32_t number) {
    const Endpoint& endpoint = scenario.endpoints[number];
    if (endpoint.pop) one.pop = static_cast<uint16_t>(*endpoint.pop);
    return endpoint.gateway ? network_->gateway_node(*endpoint.gateway) : network_->terminal_node(number);
  };
  one.from = end_at(users.along->front());
  one.to = end_at(users.along->back());
  all_.insert(all_.end(), users.flows, one);
  if (scenario.routing.splits_by_packet) return;
  const auto [low, high] = std::ranges::minmax(*users.along);
  kept_pairs_.emplace_back(network_->terminal_node(low), network_->terminal_node(high));
}

// A keeper's terminals are neighbours in number, so that keepers share few cache lines.
void Connections::choose_keepers() {
  const Network& network = *network_;
  keeper_of_.assign(network.terminals(), kNoKeeper);
  uint64_t kept = 0;
  for (const UserConnection& one : all_) {
    bool has_terminal = false;
    for (const NodeId end : {one.from, one.to}) {
      if (!is_synthetic_terminal(network, end)) continue;
      has_terminal = true;
      if (std::exchange(keeper_of_[network.terminal_of(end)], 0) == kNoKeeper && !cell_of(network, end))
        ++kept;
    }
    if (!has_terminal) ++kept;
  }
  const uint64_t cells = keepers_, own = std::min<uint64_t>(kept, kMaxUserKeepers);
  keepers_ += own;

  uint64_t rank = 0;
  const auto next_keeper = [&] {
    return static_cast<uint16_t>(cells + rank++ * own / std::max(kept, uint64_t{1}));
  };
  for (uint32_t terminal = 0; terminal < network.terminals(); ++terminal) {
    if (keeper_of_[terminal] == kNoKeeper) continue;
    const std::optional<uint32_t> cell = cell_of(network, network.terminal_node(terminal));
    keeper_of_[terminal] = cell ? static_cast<uint16_t>(*cell) : next_keeper();
  }
  const auto keeper_at = [&](NodeId end, NodeId other) {
    const NodeId terminal = is_synthetic_terminal(network, end) ? end : other;
    return is_synthetic_terminal(network, terminal) ? keeper_of_[network.terminal_of(terminal)] : kNoKeeper;
  };
  for (UserConnection& one : all_) {
    one.senders_keeper = keeper_at(one.from, one.to);
    one.receivers_keeper = keeper_at(one.to, one.from);
    if (one.senders_keeper == kNoKeeper) one.senders_keeper = one.receivers_keeper = next_keeper();
  }
}

Connections::Part Connections::as_landed(Part part, NodeId to, NodeId router) const {
  const Pop* const pop = network_->pop_of(to);
  for (uint32_t way = 0; pop != nullptr && way < pop->fibres.size(); ++way) {
    if (network_->gateway_node(pop->fibres[way].gateway) == router) part.way = way;
  }
  return part;
}

Flow Connections::flow(Part part) const {
  const UserConnection& one = all_[part.connection];
  Flow flow{one.from, one.to, one.entry, part.is_ack};
  if (part.way != 0 && one.pop != UserConnection::kNoPop) {
    // A damaged frame may name a way that this PoP lacks.
    const std::vector<Fibre>& fibres = network_->scenario().pops[one.pop].fibres;
    const Fibre& fibre = fibres[std::min<size_t>(part.way, fibres.size() - 1)];
    (network_->is_router(flow.from) ? flow.from : flow.to) = network_->gateway_node(fibre.gateway);
  }
  if (part.is_ack) std::swap(flow.from, flow.to);
  const Scenario& scenario = network_->scenario();
  if (!addresses_load_to_servers(scenario)) return flow;
  if (const auto& pair = scenario.traffic[one.entry].users->along)
    flow.to = network_->terminal_node(part.is_ack ? pair->front() : pair->back());
  return flow;
}

}  // namespace skein
