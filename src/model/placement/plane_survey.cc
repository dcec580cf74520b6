#include "model/placement/plane_survey.hh"

#include <algorithm>
#include <cmath>
#include <map>
#include <unordered_map>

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

// A plane has satellites all round its orbit, so a few instants find how near it comes to its neighbour.
std::vector<PlaneSurvey::Neighbours> find_neighbours(const Network& network,
                                                     std::span<const uint32_t> plane_of) {
  constexpr uint64_t kInstants = 13;
  const uint64_t last = network.epoch_at(RunTime{network.scenario().duration});
  RouterLinks router_links{network};
  std::map<std::pair<uint32_t, uint32_t>, double> shortest_m;
  std::vector<Vec3> positions;
  for (uint64_t instant = 0; instant < kInstants; ++instant) {
    network.positions(last * instant / (kInstants - 1), positions);
    for (const LinkPair& pair : network.constellation().link_pairs()) {
      const Vec3 a = positions[pair.a], b = positions[pair.b];
      if (plane_of[pair.a] == plane_of[pair.b] || !is_flying(a) || !is_flying(b) ||
          !router_links.can_link(pair, positions))
        continue;
      const double length_m = std::sqrt(dot(a - b, a - b));
      double& least =
          shortest_m.try_emplace(std::minmax(plane_of[pair.a], plane_of[pair.b]), length_m).first->second;
      least = std::min(least, length_m);
    }
  }
  std::vector<PlaneSurvey::Neighbours> neighbours;
  neighbours.reserve(shortest_m.size());
  for (const auto& [planes, length_m] : shortest_m)
    neighbours.push_back({planes.first, planes.second, link_delay(length_m)});
  return neighbours;
}

class LoadSurveyor {
 public:
  LoadSurveyor(const Network& network, const Demand& demand, const PlaneSurvey& survey, unsigned threads)
      : network_(network),
        survey_(survey),
        samples_(sample_flows(demand, kSamples)),
        builder_(network, {.threads = threads, .routes = false}) {}

  // Handovers that depend on the slot before are not those of the run, but they load the planes alike.
  PlaneSurvey::SlotLoad load_at(uint64_t epoch) {
    network_.positions(epoch, at_start_);
    network_.positions(network_.calendar().stretch_end(epoch), at_end_);
    const std::shared_ptr<const Slot> slot = builder_.build(epoch, at_start_, at_end_);
    check_timeline_fits(network_, {}, size_of(network_, *slot));
    PlaneSurvey::SlotLoad load{std::vector<double>(survey_.sizes.size())};
    traffic_.clear();
    builder_.route_in_parts([&](ColumnRange columns) { walk(*slot, columns, load.work); });
    for (const auto& [planes, packets_per_s] : traffic_)
      load.traffic.push_back(
          {static_cast<uint32_t>(planes >> 32), static_cast<uint32_t>(planes), packets_per_s});
    std::ranges::sort(load.traffic, {}, [](const PlaneSurvey::Traffic& pair) {
      return std::pair{pair.a, pair.b};
    });
    return load;
  }

 private:
  static constexpr uint32_t kSamples = 24'000;
  // Any worker may draw a packet's birth, but only one on its first satellite's host.
  static constexpr double kBirthCost = 1;

  void walk(const Slot& slot, ColumnRange columns, std::vector<double>& work) {
    std::vector<uint32_t> last_plane(samples_.size());
    const auto visit = [&](const FlowStep& step) {
      const double packets_per_s = samples_[step.sample].packets_per_s;
      const StepWork done = work_of_step(network_, slot, step);
      if (done.satellite == kNoNode) return;
      const uint32_t plane = survey_.plane_of[index_of(done.satellite)];
      work[plane] += packets_per_s * (done.hops + (step.hop == 0 ? kBirthCost : 0));
      const uint32_t before = std::exchange(last_plane[step.sample], plane);
      if (step.hop > 0 && before != plane)
        traffic_[uint64_t{std::min(before, plane)} << 32 | std::max(before, plane)] += packets_per_s;
    };
    walk_flows(network_, slot, samples_, visit, columns);
  }

  const Network& network_;
  const PlaneSurvey& survey_;
  std::vector<SampledFlow> samples_;
  SlotBuilder builder_;
  std::vector<Vec3> at_start_, at_end_;
  std::unordered_map<uint64_t, double> traffic_;
};

}  // namespace

std::vector<uint64_t> slots_to_survey(const Network& network, const Demand& demand) {
  // Processor time: for a packet's whole way, and the share of the run's that the survey may take.
  constexpr double kPacketS = 200e-9, kShare = 0.01, kMostS = 2, kMostSlots = 32;
  if (demand.flows().empty()) return {};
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
  PlaneSurvey survey{.sizes = plane_sizes(network, hosts)};
  for (uint32_t plane = 0; plane < survey.sizes.size(); ++plane)
    survey.plane_of.insert(survey.plane_of.end(), survey.sizes[plane], plane);
  survey.neighbours = find_neighbours(network, survey.plane_of);
  if (epochs.empty()) return survey;
  LoadSurveyor surveyor{network, demand, survey, threads};
  for (const uint64_t epoch : epochs) survey.slots.push_back(surveyor.load_at(epoch));
  return survey;
}

}  // namespace skein
