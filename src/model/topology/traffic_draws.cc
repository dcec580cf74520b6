#include "model/topology/traffic_draws.hh"

#include <numeric>

#include "model/topology/logarithm.hh"

namespace skein {

std::vector<uint32_t> terminals_of(const Network& network, std::vector<uint32_t> groups) {
  std::sort(groups.begin(), groups.end());
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  size_t total = 0;
  for (const uint32_t group : groups) total += network.scenario().terminal_groups[group].count;
  std::vector<uint32_t> terminals;
  reserve_huge(terminals, total);
  for (const uint32_t group : groups) {
    const uint32_t count = network.scenario().terminal_groups[group].count;
    terminals.resize(terminals.size() + count);
    std::iota(terminals.end() - count, terminals.end(), network.first_terminal_of_group(group));
  }
  return terminals;
}

namespace {

// For each of an entry's terminals or satellites: rank^-zipf, times a terminal's weight.
std::vector<double> shares_of(const Network& network, uint32_t entry, const std::vector<uint32_t>& owners) {
  const Scenario& scenario = network.scenario();
  Random random{key_of(scenario.seed, Purpose::kRank, entry)};
  std::vector<double> shares;
  reserve_huge(shares, owners.size());
  shares.resize(owners.size());
  constexpr size_t kForEachThread = 500'000;
  ThreadPool{1, setup_threads(shares.size() / kForEachThread)}.run_ranges(
      shares.size(), [&](size_t first, size_t end) {
        const double zipf = scenario.traffic[entry].zipf;
        for (auto rank = static_cast<uint32_t>(first); rank < end; ++rank)
          shares[rank] = portable_decay(zipf * portable_log(rank + 1.0));
      });
  // In a loop of its own, so that its cache misses overlap.
  for (uint32_t rank = 0; rank < shares.size(); ++rank)
    std::swap(shares[rank], shares[random.below(rank + 1)]);
  if (!scenario.traffic[entry].satellites.empty()) return shares;
  for (size_t at = 0; at < shares.size(); ++at) shares[at] *= network.terminal_weight(owners[at]);
  return shares;
}

}  // namespace

TrafficDraws::TrafficDraws(const Network& network, uint32_t entry, const Traffic& traffic)
    : from_satellites(!traffic.satellites.empty()),
      from_gateways(traffic.from.empty() && !from_satellites),
      owners(from_satellites ? traffic.satellites
                             : terminals_of(network, from_gateways ? traffic.to : traffic.from)),
      shares(shares_of(network, entry, owners)),
      all_shares(std::accumulate(shares.begin(), shares.end(), 0.0)),
      network_(network),
      peers_(terminals_of(network, from_gateways ? traffic.from : traffic.to)),
      random_(key_of(network.scenario().seed, Purpose::kPeer, entry)) {}

NodeId TrafficDraws::other_end(uint32_t owner) {
  const auto any_peer = [&] { return peers_[random_.below(static_cast<uint32_t>(peers_.size()))]; };
  if (from_satellites) return peers_.empty() ? network_.gateway_node(0) : network_.terminal_node(any_peer());
  if (peers_.empty()) return network_.nearest_gateway(owner);
  if (peers_.size() == 1 && peers_.front() == owner) return kNoNode;
  uint32_t peer = owner;
  while (peer == owner) peer = any_peer();
  return network_.terminal_node(peer);
}

}  // namespace skein
