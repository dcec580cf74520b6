#include "cluster/capacity/pair_loads.hh"

#include "cluster/capacity/sample_advice.hh"
#include "model/routing/path.hh"

namespace skein {

std::vector<PairLoad> pairs_to_survey(const Network& network) {
  constexpr size_t kMostPairs = 256;
  std::vector<PairLoad> pairs;
  const auto add = [&](uint32_t one, uint32_t other) {
    const NodeId from = network.terminal_node(one), to = network.terminal_node(other);
    if (pairs.size() >= kMostPairs ||
        std::ranges::any_of(pairs, [&](const PairLoad& pair) { return pair.from == from && pair.to == to; }))
      return;
    pairs.push_back({from, to});
    pairs.push_back({to, from});
  };
  for (const Traffic& traffic : network.scenario().traffic) {
    if (traffic.users && traffic.users->along)
      add(traffic.users->along->front(), traffic.users->along->back());
  }
  const size_t endpoints = network.endpoints();
  if (endpoints * (endpoints - 1) > kMostPairs) {
    for (const auto& [one, other] : pairs_under_sample(network.scenario())) add(one, other);
  }
  for (uint32_t one = 0; one < network.endpoints() && pairs.size() < kMostPairs; ++one) {
    for (uint32_t other = one + 1; other < network.endpoints(); ++other) add(one, other);
  }
  return pairs;
}

void trace_pairs(const Network& network, const Epoch& epoch, ColumnRange columns, std::span<PairLoad> pairs) {
  for (PairLoad& pair : pairs) {
    if (!columns.contains(epoch.slot->column_of[index_of(pair.to)])) continue;
    pair.routers = trace_path(network, epoch, pair.from, pair.to).nodes;
    std::erase_if(pair.routers, [&](NodeId node) { return !network.is_router(node); });
    if (std::ranges::none_of(pair.routers, [&](NodeId node) { return network.is_satellite(node); }))
      pair.routers.clear();
    if (!pair.routers.empty()) pair.fullest.emplace_back();
  }
}

void note_pair_loads(const Epoch& epoch, const EpochLoad& load, std::span<PairLoad> pairs) {
  for (PairLoad& pair : pairs) {
    pair.passages += pair.routers.empty() ? 0 : 1;
    const auto pass = [&](const HotSpot& spot) {
      if (spot.load() > 0) pair.loaded.push_back(spot);
      if (spot.load() > pair.fullest.back().load()) pair.fullest.back() = spot;
    };
    for (size_t at = 0; at < pair.routers.size(); ++at) {
      const NodeId router = pair.routers[at];
      if (index_of(router) < load.satellite_bps.size())
        pass({router, kNoNode, load.satellite_bps[index_of(router)],
              rate_bps_of(epoch.satellite_limiter(router))});
      if (at == 0) continue;
      const uint32_t link = epoch.slot->find_link(pair.routers[at - 1], router);
      pass({pair.routers[at - 1], router, load.link_bps[link], rate_bps_of(epoch.link_limiter(link))});
    }
  }
}

}  // namespace skein
