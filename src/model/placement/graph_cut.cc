#include "model/placement/graph_cut.hh"

#include <metis.h>

#include <array>
#include <map>
#include <numeric>

#include "base/errors.hh"
#include "model/orbit/linked_groups.hh"

namespace skein {
namespace {

// For each satellite, the number of its vertex.
std::vector<idx_t> join_close_satellites(const PlaneSurvey& survey, Nanos least) {
  LinkedGroups groups{survey.plane_of.size()};
  for (const PlaneSurvey::Neighbours& link : survey.neighbours) {
    if (link.delay < least) groups.merge(link.a, link.b);
  }
  std::map<uint32_t, idx_t> numbers;
  std::vector<idx_t> vertex_of;
  for (uint32_t satellite = 0; satellite < survey.plane_of.size(); ++satellite)
    vertex_of.push_back(numbers.try_emplace(groups.leader(satellite), numbers.size()).first->second);
  return vertex_of;
}

}  // namespace

std::vector<HostId> cut_by_traffic(const PlaneSurvey& survey, std::span<const double> speeds, Nanos least) {
  constexpr double kAllWork = 1e7;
  const std::vector<idx_t> vertex_of = join_close_satellites(survey, least);
  idx_t count = std::ranges::max(vertex_of) + 1;
  std::vector<double> work(count);
  for (const std::vector<double>& slot : survey.work) {
    for (size_t at = 0; at < slot.size(); ++at)
      work[vertex_of[at]] += slot[at] / static_cast<double>(survey.work.size());
  }
  const double unit = std::max(std::reduce(work.begin(), work.end()), 1.0) / kAllWork;

  std::vector<std::map<idx_t, double>> edges(count);
  const auto join = [&](uint32_t a, uint32_t b, double weight) {
    if (vertex_of[a] != vertex_of[b])
      edges[vertex_of[b]][vertex_of[a]] = edges[vertex_of[a]][vertex_of[b]] += weight;
  };
  for (const PlaneSurvey::Traffic& pair : survey.traffic) join(pair.a, pair.b, pair.packets_per_s / unit);
  for (const PlaneSurvey::Neighbours& pair : survey.neighbours) join(pair.a, pair.b, 0);

  std::vector<idx_t> weights, first_edge{0}, ends, edge_weights, parts(count);
  for (idx_t vertex = 0; vertex < count; ++vertex) {
    weights.push_back(1 + static_cast<idx_t>(work[vertex] / unit));
    for (const auto& [other, weight] : edges[vertex]) {
      ends.push_back(other);
      edge_weights.push_back(1 + static_cast<idx_t>(weight));
    }
    first_edge.push_back(static_cast<idx_t>(ends.size()));
  }
  std::vector<real_t> shares;
  for (const double speed : speeds)
    shares.push_back(static_cast<real_t>(speed / std::reduce(speeds.begin(), speeds.end())));

  std::array<idx_t, METIS_NOPTIONS> options{};
  METIS_SetDefaultOptions(options.data());
  options[METIS_OPTION_NCUTS] = 4;
  idx_t constraints = 1, hosts = static_cast<idx_t>(speeds.size()), crossing = 0;
  ensure(METIS_PartGraphKway(&count, &constraints, first_edge.data(), ends.data(), weights.data(), nullptr,
                             edge_weights.data(), &hosts, shares.data(), nullptr, options.data(), &crossing,
                             parts.data()) == METIS_OK,
         "METIS cuts any graph");
  std::vector<HostId> host_of;
  for (const idx_t vertex : vertex_of) host_of.push_back(static_cast<HostId>(parts[vertex]));
  return host_of;
}

}  // namespace skein
