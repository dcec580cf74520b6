#include "model/placement/plane_survey.hh"

#include <algorithm>
#include <cmath>

#include "base/random.hh"
#include "model/placement/load_surveyor.hh"
#include "model/timeline/build_ahead.hh"
#include "model/topology/epoch.hh"

namespace skein {
namespace {

std::vector<uint32_t> plane_sizes(const Network& network, unsigned hosts) {
  std::vector<uint32_t> planes;
  for (const Shell& shell : network.constellation().shells())
    planes.insert(planes.end(), shell.plane_sizes.begin(), shell.plane_sizes.end());
  std::erase(planes, 0);
  if (planes.size() >= size_t{2} * hosts) return planes;
  const uint32_t longest = std::max(network.satellites() / (16 * hosts), 1U);
  std::vector<uint32_t> arcs;
  for (uint32_t left : planes) {
    for (; left > 0; left -= arcs.back()) arcs.push_back(std::min(left, longest));
  }
  return arcs;
}

// A link between planes is shortest twice an orbit. Instants are drawn, one from each part of the run, so
// that they keep time with no orbit.
std::vector<PlaneSurvey::Neighbours> find_neighbours(const Network& network,
                                                     std::span<const uint32_t> plane_of) {
  constexpr uint64_t kInstants = 64;
  const uint64_t last = network.epoch_at(RunTime{network.scenario().duration});
  std::vector<LinkPair> pairs = network.constellation().link_pairs();
  std::vector<const LinkPlan::Listed*> rows(pairs.size());
  for (const LinkPlan::Listed& listed : network.link_plan().pairs()) {
    if (listed.is_in_grid) continue;
    const uint32_t a = index_of(listed.ends.first), b = index_of(listed.ends.second);
    pairs.push_back({a, b, plane_of[a] != plane_of[b]});
    rows.push_back(&listed);
  }
  const LaserLinks lasers{network};
  std::vector<double> least_square(pairs.size(), INFINITY);
  std::vector<Vec3> positions;
  Random random{0};
  for (uint64_t instant = 0; instant < kInstants; ++instant) {
    const double share = (static_cast<double>(instant) + random.uniform()) / kInstants;
    const auto epoch = static_cast<uint64_t>(share * static_cast<double>(last));
    network.positions(epoch, positions);
    for (size_t at = 0; at < pairs.size(); ++at) {
      const Vec3 a = positions[pairs[at].a], b = positions[pairs[at].b];
      if (dot(a - b, a - b) < least_square[at] && is_flying(a) && is_flying(b) &&
          lasers.can_link(pairs[at], positions) && (rows[at] == nullptr || rows[at]->is_ready(epoch)))
        least_square[at] = dot(a - b, a - b);
    }
  }
  std::vector<PlaneSurvey::Neighbours> neighbours;
  for (size_t at = 0; at < pairs.size(); ++at) {
    if (std::isinf(least_square[at])) continue;
    neighbours.push_back(
        {pairs[at].a, pairs[at].b, link_delay(std::sqrt(least_square[at])), pairs[at].cross_plane});
  }
  std::ranges::stable_sort(neighbours, {}, &PlaneSurvey::Neighbours::delay);
  return neighbours;
}

}  // namespace

std::vector<uint64_t> slots_to_survey(const Network& network, const Demand& demand, RunTime start,
                                      Nanos most) {
  // Processor time: for a packet's whole way, and the share of the run's that the survey may take.
  constexpr double kPacketS = 200e-9, kShare = 0.01, kMostS = 2, kMostSlots = 32;
  if (demand.empty()) return {};
  const RunTime end{network.scenario().duration};
  RunTime from = end, until{};
  for (const Traffic& traffic : network.scenario().traffic) {
    if (traffic.stop > start) from = std::min(from, std::max(traffic.start, start));
    until = std::max(until, std::min(traffic.stop, end));
  }
  if (start > RunTime{} && from >= std::min(until, start + most)) return {};
  const Nanos length = std::clamp(until - from, Nanos{0}, most);
  const double budget_s = std::min(kShare * kPacketS * demand.packets_per_s() * to_seconds(length), kMostS);
  const auto count = static_cast<int64_t>(std::clamp(budget_s / slot_cpu_seconds(network), 1.0, kMostSlots));
  std::vector<uint64_t> epochs;
  for (int64_t part = 0; part < count; ++part) {
    const RunTime middle = from + length / (2 * count) * (2 * part + 1);
    epochs.push_back(network.calendar().stretch_start(network.epoch_at(middle)));
  }
  epochs.erase(std::unique(epochs.begin(), epochs.end()), epochs.end());
  return epochs;
}

PlaneSurvey survey_planes(const Network& network, const Demand& demand, unsigned hosts,
                          std::span<const uint64_t> epochs, unsigned threads) {
  PlaneSurvey survey;
  uint32_t plane = 0;
  for (const uint32_t size : plane_sizes(network, hosts))
    survey.plane_of.insert(survey.plane_of.end(), size, plane++);
  survey.neighbours = find_neighbours(network, survey.plane_of);
  if (epochs.empty()) return survey;
  LoadSurveyor{network, demand, threads}.survey(epochs, survey);
  return survey;
}

}  // namespace skein
