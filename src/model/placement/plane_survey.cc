#include "model/placement/plane_survey.hh"

#include <algorithm>
#include <cmath>
#include <unordered_map>

#include "base/random.hh"
#include "model/placement/load_forecast.hh"
#include "model/timeline/build_ahead.hh"
#include "model/timeline/slot_builder.hh"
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

class LoadSurveyor {
 public:
  LoadSurveyor(const Network& network, const Demand& demand, unsigned threads)
      : network_(network),
        samples_(sample_flows(demand, kSamples)),
        builder_(network, {.threads = threads, .routes = false}) {}

  // Handovers that depend on the slot before are not those of the run, but they load the planes alike.
  std::vector<double> work_at(uint64_t epoch) {
    network_.positions(epoch, at_start_);
    network_.positions(network_.calendar().stretch_end(epoch), at_end_);
    const std::shared_ptr<const Slot> slot = builder_.build(epoch, at_start_, at_end_);
    check_timeline_fits(network_, {}, size_of(network_, *slot));
    std::vector<double> work(network_.satellites());
    builder_.route_in_parts([&](ColumnRange columns) { walk(*slot, columns, work); });
    ++slots_;
    return work;
  }

  std::vector<PlaneSurvey::Traffic> mean_traffic() const {
    std::vector<PlaneSurvey::Traffic> traffic;
    traffic.reserve(traffic_.size());
    for (const auto& [ends, packets_per_s] : traffic_)
      traffic.push_back(
          {static_cast<uint32_t>(ends >> 32), static_cast<uint32_t>(ends), packets_per_s / slots_});
    std::ranges::sort(traffic, {}, [](const PlaneSurvey::Traffic& pair) {
      return std::pair{pair.a, pair.b};
    });
    return traffic;
  }

 private:
  static constexpr uint32_t kSamples = 24'000;
  // Any worker may draw a packet's birth, but only one on its first satellite's host.
  static constexpr double kBirthCost = 1;

  void walk(const Slot& slot, ColumnRange columns, std::vector<double>& work) {
    std::vector<uint32_t> last_satellite(samples_.size());
    const auto visit = [&](const FlowStep& step) {
      const double packets_per_s = samples_[step.sample].packets_per_s;
      const StepWork done = work_of_step(network_, slot, step);
      if (done.satellite == kNoNode) return;
      const uint32_t here = index_of(done.satellite);
      work[here] += packets_per_s * (done.hops + (step.hop == 0 ? kBirthCost : 0));
      const uint32_t before = std::exchange(last_satellite[step.sample], here);
      if (step.hop > 0 && before != here)
        traffic_[uint64_t{std::min(before, here)} << 32 | std::max(before, here)] += packets_per_s;
    };
    walk_flows(network_, slot, samples_, visit, columns);
  }

  const Network& network_;
  std::vector<SampledFlow> samples_;
  SlotBuilder builder_;
  std::vector<Vec3> at_start_, at_end_;
  std::unordered_map<uint64_t, double> traffic_;
  unsigned slots_ = 0;
};

}  // namespace

std::vector<uint64_t> slots_to_survey(const Network& network, const Demand& demand) {
  // Processor time: for a packet's whole way, and the share of the run's that the survey may take.
  constexpr double kPacketS = 200e-9, kShare = 0.01, kMostS = 2, kMostSlots = 32;
  if (demand.empty()) return {};
  const RunTime end{network.scenario().duration};
  RunTime from = end, until{};
  for (const Traffic& traffic : network.scenario().traffic) {
    from = std::min(from, traffic.start);
    until = std::max(until, std::min(traffic.stop, end));
  }
  const Nanos length = std::max(until - from, Nanos{0});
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
  LoadSurveyor surveyor{network, demand, threads};
  for (const uint64_t epoch : epochs) survey.work.push_back(surveyor.work_at(epoch));
  survey.traffic = surveyor.mean_traffic();
  return survey;
}

}  // namespace skein
