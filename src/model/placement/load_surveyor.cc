#include "model/placement/load_surveyor.hh"

#include <algorithm>
#include <utility>

#include "model/placement/load_forecast.hh"
#include "model/timeline/build_ahead.hh"

namespace skein {
namespace {

// A cut by traffic would run through whatever links a thin sample has missed.
uint32_t samples_for(const Network& network) {
  constexpr uint32_t kFewest = 24'000, kForASatellite = 4;
  return std::max(kFewest,
                  network.scenario().background.has_slack() ? kForASatellite * network.satellites() : 0);
}

}  // namespace

LoadSurveyor::LoadSurveyor(const Network& network, const Demand& demand, unsigned threads)
    : network_(network),
      samples_(sample_flows(demand, samples_for(network))),
      builder_(network, {.threads = threads, .routes = false}) {}

void LoadSurveyor::survey(std::span<const uint64_t> epochs, PlaneSurvey& survey) {
  survey.work.clear();
  survey.traffic.clear();
  for (const uint64_t epoch : epochs) survey.work.push_back(work_at(epoch));
  for (const auto& [ends, packets_per_s] : std::exchange(traffic_, {})) {
    survey.traffic.push_back({static_cast<uint32_t>(ends >> 32), static_cast<uint32_t>(ends),
                              packets_per_s / static_cast<double>(epochs.size())});
  }
  std::ranges::sort(survey.traffic, {}, [](const PlaneSurvey::Traffic& pair) {
    return std::pair{pair.a, pair.b};
  });
}

// Handovers that depend on the slot before may not be those of the run, but they load the sky alike.
std::vector<double> LoadSurveyor::work_at(uint64_t epoch) {
  const uint64_t end = network_.calendar().stretch_end(epoch);
  std::vector<Vec3> at_start, at_end;
  network_.positions(epoch, at_start);
  network_.positions(end, at_end);
  const std::shared_ptr<const Slot> slot = builder_.build(epoch, at_start, at_end);
  check_timeline_fits(network_, {}, size_of(network_, *slot));
  std::vector<double> work(network_.satellites()), on_link(slot->links.size());
  constexpr size_t kMostBytes = 64 << 20;  // It may run beside the timeline.
  builder_.route_in_parts([&](ColumnRange columns) { walk(*slot, columns, work, on_link); }, kMostBytes);
  for (size_t link = 0; link < on_link.size(); ++link) {
    if (on_link[link] > 0)
      add_traffic(index_of(slot->links[link].from), index_of(slot->links[link].to), on_link[link]);
  }
  return work;
}

// `on_link` is for the links between satellites.
void LoadSurveyor::walk(const Slot& slot, ColumnRange columns, std::vector<double>& work,
                        std::vector<double>& on_link) {
  // Any worker may draw a packet's birth, but only one on its first satellite's host.
  constexpr double kBirthCost = 1;
  std::vector<uint32_t> last_satellite(samples_.size());
  const std::vector<double> sending = sending_shares(network_, slot);
  const auto visit = [&](const FlowStep& step) {
    const SampledFlow& sample = samples_[step.sample];
    const double packets_per_s = sample.packets_per_s * sending[sample.flow.entry];
    const StepWork done = work_of_step(network_, slot, step);
    if (done.satellite == kNoNode) return;
    const uint32_t here = index_of(done.satellite), before = std::exchange(last_satellite[step.sample], here);
    work[here] += packets_per_s * (done.hops + (step.hop == 0 ? kBirthCost : 0));
    if (!network_.is_satellite(step.at)) {
      if (step.hop > 0 && before != here) add_traffic(before, here, packets_per_s);
    } else if (step.link != kNoSuchLink && network_.is_satellite(slot.links[step.link].to)) {
      on_link[step.link] += packets_per_s;
    }
  };
  walk_flows(network_, slot, samples_, visit, columns);
}

void LoadSurveyor::add_traffic(uint32_t one, uint32_t other, double packets_per_s) {
  traffic_[uint64_t{std::min(one, other)} << 32 | std::max(one, other)] += packets_per_s;
}

}  // namespace skein
