#include "results/verdict/owners.hh"

#include <algorithm>
#include <tuple>

#include "results/verdict/names.hh"

namespace skein {
namespace {

SatelliteRun run_of(const RunHeader& header, uint32_t first, uint32_t count) {
  return {std::string{node_name(header, NodeId{first})},
          std::string{node_name(header, NodeId{first + count - 1})}, count};
}

// Returns, for each satellite, its last host and those that were lost with it.
std::vector<HostSet> list_moves(Summary& summary, const RunHeader& header, const HostFacts& witness) {
  std::vector<HostId> host_of = header.host_of_satellite;
  std::vector<HostSet> owners(host_of.size());
  std::vector<std::pair<Move, const Takeover*>> steps;
  steps.reserve(witness.moves.size() + witness.takeovers.size());
  for (const Move& move : witness.moves) steps.emplace_back(move, nullptr);
  for (const Takeover& takeover : witness.takeovers) steps.emplace_back(takeover.move, &takeover);
  std::ranges::stable_sort(steps, {}, [](const auto& step) { return step.first.time; });
  for (const auto& [move, takeover] : steps) {
    const uint32_t first = index_of(move.first);
    if (move.count == 0 || uint64_t{first} + move.count > host_of.size()) continue;
    const MoveSummary described{move.time, std::string{host_name(header, move.from)},
                                std::string{host_name(header, move.to)}, run_of(header, first, move.count)};
    std::fill_n(host_of.begin() + first, move.count, move.to);
    if (takeover == nullptr) {
      summary.moves.push_back(described);
      continue;
    }
    summary.takeovers.push_back({described, takeover->lost, takeover->back});
    for (HostSet& owner : std::span{owners}.subspan(first, move.count)) owner |= only(move.from);
  }
  for (size_t satellite = 0; satellite < owners.size(); ++satellite)
    owners[satellite] |= only(host_of[satellite]);
  return owners;
}

void list_satellites(HostSummary& summary, HostId host, const RunHeader& header,
                     std::span<const HostSet> owners) {
  for (uint32_t first = 0, end = 0; first < owners.size(); first = ++end) {
    for (; end < owners.size() && contains(owners[end], host); ++end) {
      if (summary.down) summary.nodes_down.emplace_back(node_name(header, NodeId{end}));
    }
    if (end > first) summary.satellites.push_back(run_of(header, first, end - first));
  }
}

}  // namespace

// A host that is down may have made a move that the others called off.
void list_owners(Summary& summary, const RunHeader& header, std::span<const HostFacts> hosts) {
  const auto witness = std::ranges::max_element(hosts, {}, [&](const HostFacts& host) {
    return std::tuple{index_of(host.host) < summary.hosts.size() && !summary.hosts[index_of(host.host)].down,
                      host.takeovers.size(), host.moves.empty() ? RunTime{} : host.moves.back().time,
                      host.moves.size()};
  });
  const HostFacts none;
  const std::vector<HostSet> owners = list_moves(summary, header, witness == hosts.end() ? none : *witness);
  for (size_t host = 0; host < summary.hosts.size(); ++host)
    list_satellites(summary.hosts[host], static_cast<HostId>(host), header, owners);
}

}  // namespace skein
