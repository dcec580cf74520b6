#include "cluster/capacity/sample_advice.hh"

#include <fmt/format.h>

#include <cmath>

#include "base/thread_pool.hh"
#include "cluster/capacity/amounts.hh"
#include "cluster/capacity/survey.hh"
#include "model/placement/whole_chooser.hh"
#include "model/timeline/build_ahead.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {

TalkingPairs pairs_under_sample(const Scenario& scenario) {
  const bool is_settled = scenario.background.sample < 1 || !scenario.talking_pairs.empty() ||
                          !scenario.waivers.follows(Rule::kLikelyPairs);
  return is_settled ? scenario.talking_pairs : likely_pairs(scenario);
}

SampleWork::SampleWork(const Network& network, const Demand& demand, uint32_t slots)
    : share_(share_for_sample(network, demand)) {
  // A hop of a flow that runs whole, with its share of choosing and following them, in plain hops. Most are
  // at full buckets, one after another: journal/whole-flows.md.
  constexpr double kWholeHop = 4;
  constexpr double kMostRoutes = 5e8;
  const Scenario& scenario = network.scenario();
  TalkingPairs pairs = pairs_under_sample(scenario);
  if (share_ == 0 || pairs.empty()) return;
  const double given = scenario.background.sample;
  const WholeChooser chooser{network, demand, std::move(pairs),
                             given < 1 ? given : least_sample(network, demand).rounded()};
  ThreadPool pool{1, setup_threads(network.terminals() / ThreadPool::kRange)};
  EpochBuilder builder{network, {.threads = pool.size()}};
  double least_cpu_s = INFINITY;
  Epoch epoch;
  for (double routes = 0; slots-- > 0 && routes < kMostRoutes;) {
    builder.build_next(epoch);
    const double before_s = process_cpu_s();
    const WholeFlows whole = chooser.choose(*epoch.slot, pool);
    least_cpu_s = std::min(least_cpu_s, process_cpu_s() - before_s);
    choosing_cores_ = least_cpu_s * slots_per_s(network);
    if (whole.hops_per_s > 0) whole_ = std::max(whole_, kWholeHop * whole.hops_per_s / whole.all_hops_per_s);
    if (epoch.slot->end >= RunTime{scenario.duration}) break;
    routes += static_cast<double>(epoch.slot->routes.ports.size());
    builder.skip_to(network.epoch_at(epoch.slot->end));
  }
}

SampleAdvice::SampleAdvice(const Network& network, const Demand& demand, const SampleWork& work,
                           double headroom) {
  if (!work.can_be_lessened()) return;
  const Scenario& scenario = network.scenario();
  const double room = headroom * work.at(scenario.background.sample);
  const LeastSample least = least_sample(network, demand);
  if (scenario.background.has_lead()) {
    obstacle = "a lead allows no sample";
  } else if (least.rounded() >= 1) {
    obstacle = fmt::format("with any sample, {}", least.why);
  } else if (work.sample_for(room) < least.rounded()) {
    obstacle = fmt::format("even the least sample, {:g}, is {:.2g} times too much", least.rounded(),
                           work.at(least.rounded()) / room);
    if (work.over_lumps_alone(least.rounded()) > 2)
      obstacle += ", since flows that meet its pairs at busy links run whole";
    if (const size_t count = scenario.endpoints.size();
        count > 2 && pairs_under_sample(scenario).size() == count * (count - 1) / 2)
      obstacle += "; it takes any two endpoints for a pair, so list those that talk in `background.pairs`";
  } else {
    // Nothing foresees the work of real packets, or of the applications.
    const double margin = scenario.apps.empty() ? 0.8 : 0.4;
    sample = std::max(least.rounded(), down_to_two_figures(std::max(work.sample_for(margin * room), 0.0)));
  }
}

double usual_sampled_bytes(const Scenario& scenario) {
  double sum = 0, all_bps = 0;
  for (const Traffic& traffic : scenario.traffic) {
    if (!traffic.can_be_sampled) continue;
    all_bps += traffic.rate_bps;
    for (const SizeShare& size : traffic.sizes)
      sum += traffic.rate_bps * size.share * size.bytes * size.bytes / mean_packet_bytes(traffic);
  }
  return all_bps > 0 ? sum / all_bps : 0;
}

// Lumps make an M/D/1 queue, of whose backlog the last stretch has been sent in idle time: see Lump. A bucket
// that is offered more than its rate is full either way, and none stays close to that rate for long.
double wait_for_lumps_s(double load, double packet_s, double sample) {
  constexpr double kFullest = 0.98;
  if (load <= 0 || load > 1) return 0;
  load = std::min(load, kFullest);
  const double lump_s = packet_s / sample, others_s = lump_s - packet_s, lumps_per_s = load / lump_s;
  const double spared_s = others_s - (1 - load) * std::expm1(lumps_per_s * others_s) / lumps_per_s;
  return std::max(load / (2 * (1 - load)) * others_s - spared_s, 0.0);
}

}  // namespace skein
