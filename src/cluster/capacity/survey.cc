#include "cluster/capacity/survey.hh"

#include <cmath>
#include <ctime>
#include <utility>

#include "base/errors.hh"
#include "base/thread_pool.hh"
#include "cluster/capacity/fades.hh"
#include "cluster/capacity/phases.hh"
#include "cluster/capacity/steady_spans.hh"
#include "model/routing/path.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {
namespace {

constexpr size_t kHotSpots = 5, kMissingRoutes = 3;
// Epochs are built in order, so slots of many epochs are dear. These bound the time spent getting to the
// next slot, and the time spent on routes, to about a second each.
constexpr double kMostRouterEpochs = 1e7, kMostRoutes = 5e8;

// A run's preview must be over before its hosts have started.
unsigned threads_for(const Network& network) {
  constexpr double kShareS = 0.05;
  return setup_threads(static_cast<size_t>(slot_cpu_seconds(network) / kShareS));
}

void note(std::vector<HotSpot>& hottest, const HotSpot& spot) {
  if (spot.offered_bps <= 0 || (hottest.size() == kHotSpots && spot.load() <= hottest.back().load())) return;
  const auto same = std::ranges::find_if(
      hottest, [&](const HotSpot& other) { return other.from == spot.from && other.to == spot.to; });
  if (same == hottest.end()) {
    hottest.push_back(spot);
  } else if (spot.load() > same->load()) {
    *same = spot;
  }
  std::ranges::stable_sort(hottest, std::greater{}, &HotSpot::load);
  hottest.resize(std::min(hottest.size(), kHotSpots));
}

void note_hot_spots(const Epoch& epoch, const EpochLoad& load, Survey& found) {
  for (uint32_t number = 0; number < load.satellite_bps.size(); ++number) {
    const double rate_bps = rate_bps_of(epoch.satellite_limiter(NodeId{number}));
    note(found.satellites, {NodeId{number}, kNoNode, load.satellite_bps[number], rate_bps});
  }
  for (uint32_t number = 0; number < load.link_bps.size(); ++number) {
    const Link& link = epoch.slot->links[number];
    note(found.links, {link.from, link.to, load.link_bps[number], rate_bps_of(epoch.link_limiter(number))});
  }
}

void add_coverage(const Network& network, const Slot& slot, double weight, Coverage& coverage) {
  const Scenario& scenario = network.scenario();
  const auto has_antenna = [&](NodeId gateway) {
    return slot.first_link[index_of(gateway)] < slot.first_link[index_of(gateway) + 1];
  };
  const auto has_satellite = [&](NodeId node) {
    if (network.is_ground_link(node)) return true;  // It needs none.
    if (network.is_server(node)) return std::ranges::any_of(network.gateways_of(node), has_antenna);
    return network.is_router(node) ? has_antenna(node) : router_of(network, slot, node) != kNoNode;
  };
  coverage.groups.resize(scenario.terminal_groups.size());
  coverage.gateways.resize(network.gateways());
  coverage.endpoints.resize(network.endpoints());
  for (uint32_t group = 0; group < coverage.groups.size(); ++group) {
    const auto first = slot.satellite_of.begin() + network.first_terminal_of_group(group);
    const uint32_t count = scenario.terminal_groups[group].count;
    coverage.groups[group] +=
        weight * (1 - static_cast<double>(std::count(first, first + count, kNoNode)) / count);
  }
  for (uint32_t gateway = 0; gateway < network.gateways(); ++gateway)
    coverage.gateways[gateway] += has_satellite(network.gateway_node(gateway)) ? weight : 0;
  for (uint32_t endpoint = 0; endpoint < network.endpoints(); ++endpoint)
    coverage.endpoints[endpoint] += has_satellite(network.terminal_node(endpoint)) ? weight : 0;
}

void add_outages(const Network& network, const Slot& slot, RunTime end, Coverage& coverage) {
  const std::vector<TerminalGroup>& groups = network.scenario().terminal_groups;
  const auto outage_s = [&](uint32_t terminal) {
    return to_seconds(std::clamp(slot.outage_end(terminal), slot.start, end) - slot.start);
  };
  coverage.group_outages.resize(groups.size());
  coverage.endpoint_outages.resize(network.endpoints());
  for (uint32_t group = 0; group < groups.size(); ++group) {
    for (uint32_t member = 0; member < groups[group].count; ++member)
      coverage.group_outages[group] +=
          outage_s(network.first_terminal_of_group(group) + member) / groups[group].count;
  }
  for (uint32_t endpoint = 0; endpoint < network.endpoints(); ++endpoint)
    coverage.endpoint_outages[endpoint] += outage_s(endpoint);
}

void note_missing_routes(const Network& network, const Epoch& epoch, ColumnRange columns,
                         std::vector<MissingRoute>& missing) {
  const auto has_link = [&](NodeId node) { return router_of(network, *epoch.slot, node) != kNoNode; };
  for (uint32_t endpoint = 1; endpoint < network.endpoints() && missing.size() < kMissingRoutes; ++endpoint) {
    const NodeId from = network.terminal_node(0), to = network.terminal_node(endpoint);
    if (!columns.contains(epoch.slot->column_of[index_of(to)])) continue;
    if (!has_link(from) || !has_link(to) || std::ranges::count(missing, to, &MissingRoute::to) > 0) continue;
    Path path = trace_path(network, epoch, from, to);
    if (path.nodes.empty()) missing.push_back({from, to, epoch.start, std::move(path.why_not)});
  }
}

// Models the traffic's phases. The peak is followed through every slot. The others share as many samples
// again, and are followed for as long as a budget lasts.
class PhaseModels {
 public:
  PhaseModels(const Network& network, const Demand& demand, SurveyEffort effort, Survey& found)
      : found_(found) {
    // A phase costs a step for each flow in a slot, and about this many for each router.
    constexpr size_t kStepsForRouter = 100, kStepsForSample = 1000;
    constexpr size_t kFewestSamples = 500;
    const std::vector<RunTime> starts = phase_starts(network.scenario(), demand);
    const size_t flows = demand.flows().size() + 2 * demand.connections().all().size();
    const size_t steps = flows + kStepsForRouter * network.routers();
    budget_ = std::max<size_t>(kStepsForSample * effort.samples / steps, 1);
    const size_t others = std::min(starts.size() - 1, budget_);
    found.phases_left_out = starts.size() - 1 - others;
    for (const RunTime start : std::span{starts}.first(1 + others)) {
      const size_t samples =
          parts_.empty() ? effort.samples : std::max(effort.samples / others, kFewestSamples);
      RunTime end = kNever;
      for (const Traffic& traffic : network.scenario().traffic) {
        if (is_running(traffic, start)) end = std::min(end, traffic.stop);
      }
      parts_.push_back({FlowModel{network, demand, start, static_cast<uint32_t>(samples)}, end});
      found.phases.push_back({start});
    }
    // A further span of a slot walks no routes. Together they take a few seconds.
    constexpr size_t kStepsForRoute = 100;
    const size_t routes = network.scenario().routing.splits_by_packet
                              ? effort.samples
                              : std::min<size_t>(flows, effort.samples);
    spans_left_ = kStepsForSample * effort.samples / (steps + kStepsForRoute * routes) / parts_.size();
    if (effort.slots > 1 && !demand.empty()) changes_ = times_of_change(network);
  }

  const FlowModel& of_peak() const { return parts_.front().model; }

  void trace(const Slot& slot, ColumnRange columns) {
    for (Part& part : parts_) part.model.trace(slot, columns, part.routes);
  }

  // Once every column has been traced. `epoch_at` gives the slot's epochs, in order. Returns `end`, or how
  // far the budget has lasted.
  RunTime add_slot(RunTime start, RunTime end, const Placement& placement,
                   const std::function<const Epoch&(RunTime)>& epoch_at) {
    RunTime from = start;
    while (from < end && (from == start || spans_left_ > 0)) {
      const auto change = changes_.upper_bound(from);
      const RunTime until = change == changes_.end() ? end : std::min(*change, end);
      spans_left_ -= from == start ? 0 : 1;
      // A ramp may be under way.
      const bool takes_middle = !changes_.empty() && from >= *changes_.begin();
      add_span(epoch_at(takes_middle ? from + (until - from) / 2 : from), from, until, placement);
      from = until;
    }
    for (Part& part : parts_) part.routes = {};
    budget_ -= parts_.size() - 1;
    while (parts_.size() > 1 + budget_) parts_.pop_back();
    return from;
  }

 private:
  struct Sums {
    FlowTotals flows{};
    double seconds = 0;

    void add(const FlowTotals& more, Nanos span) {
      flows.add(more, to_seconds(span));
      seconds += to_seconds(span);
    }
  };
  struct Part {
    FlowModel model;
    RunTime end{};
    FlowModel::Routes routes{};
    Sums while_running{}, always{};  // The second stands in for a phase that the survey does not reach.
  };

  void add_span(const Epoch& epoch, RunTime from, RunTime until, const Placement& placement) {
    const bool is_first = from == epoch.slot->start;
    for (size_t at = 0; at < parts_.size(); ++at) {
      Part& part = parts_[at];
      Phase& phase = found_.phases[at];
      const Nanos running = std::min(until, part.end) - std::max(from, phase.start);
      if (!is_first && running <= Nanos{0}) continue;
      EpochLoad load = part.model.load(epoch, part.routes, placement);
      part.always.add(load.totals, until - from);
      if (running > Nanos{0}) part.while_running.add(load.totals, running);
      const Sums& sums = part.while_running.seconds > 0 ? part.while_running : part.always;
      phase.flows = {};
      phase.flows.add(sums.flows, 1 / sums.seconds);
      note_hot_spots(epoch, load, found_);
      note_pair_loads(epoch, load, found_.pairs);
      if (at == 0 && is_first) found_.workloads.push_back(std::move(load.workloads));
    }
  }

  Survey& found_;
  std::vector<Part> parts_;
  size_t budget_ = 0;  // How many more times a phase other than the peak may be modelled in a slot.
  std::set<RunTime> changes_;
  size_t spans_left_ = 0;  // Besides each slot's first.
};

// Turns sums over seconds into means. A run's first slot starts with no outage, so it is left out of theirs.
void divide_by_time(Survey& found, RunTime first_slot_end) {
  const double seconds = to_seconds(found.end.time_since_epoch());
  for (std::vector<double>* shares :
       {&found.coverage.groups, &found.coverage.gateways, &found.coverage.endpoints}) {
    for (double& share : *shares) share /= seconds;
  }
  for (std::vector<double>* shares : {&found.coverage.group_outages, &found.coverage.endpoint_outages}) {
    for (double& share : *shares)
      share = found.slots > 1 ? share / to_seconds(found.end - first_slot_end) : 0;
  }
}

}  // namespace

double process_cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Survey survey(const Network& network, const Demand& demand, const Placement& placement, SurveyEffort effort) {
  Survey found;
  if (!demand.empty()) found.pairs = pairs_to_survey(network);
  PhaseModels models{network, demand, effort, found};
  const RunTime run_end{network.scenario().duration};
  const Nanos epoch_length = network.scenario().time.epoch;
  EpochBuilder builder{network, {.threads = threads_for(network), .routes = false}};
  Epoch epoch;
  // The least of each, because the first ones also pay for their memory.
  double slot_cpu_s = INFINITY, epoch_cpu_s = INFINITY;
  const auto timed = [](auto&& work) {
    const double before = process_cpu_s();
    work();
    return process_cpu_s() - before;
  };
  const auto build = [&] { builder.build_next(epoch); };
  const auto epoch_at = [&](RunTime time) -> const Epoch& {
    if (time < epoch.end) return epoch;
    builder.skip_to(network.epoch_at(time));
    epoch_cpu_s = std::min(epoch_cpu_s, timed(build));
    return epoch;
  };

  RunTime first_slot_end = kNever;
  for (bool more = true; more;) {
    while (epoch.end < found.end) epoch_cpu_s = std::min(epoch_cpu_s, timed(build));
    double cpu_s = timed(build);
    const SlotSize size = size_of(network, *epoch.slot);
    check_timeline_fits(network, {}, size);
    if (const auto crowded = found.slots == 0 ? find_crowded_out_gateway(network, *epoch.slot) : std::nullopt)
      throw InputError(*crowded);
    double reading_s = 0;
    cpu_s += timed([&] {
      builder.slots().route_in_parts([&](ColumnRange columns) {
        reading_s += timed([&] {
          models.trace(*epoch.slot, columns);
          note_missing_routes(network, epoch, columns, found.missing_routes);
          trace_pairs(network, epoch, columns, found.pairs);
        });
      });
    });
    slot_cpu_s = std::min(slot_cpu_s, cpu_s - reading_s);

    const RunTime start = epoch.start, end = std::min(epoch.slot->end, run_end);
    found.end = models.add_slot(start, end, placement, epoch_at);
    add_coverage(network, *epoch.slot, to_seconds(found.end - start), found.coverage);
    add_outages(network, *epoch.slot, found.end, found.coverage);
    first_slot_end = std::min(first_slot_end, found.end);
    if (size.stride >= found.largest_slot.stride) found.largest_slot = size;

    const double routers = network.routers();
    const int64_t epochs = found.end.time_since_epoch() / epoch_length;
    more = ++found.slots < effort.slots && found.end == end && end < run_end &&
           routers * static_cast<double>(epochs) < kMostRouterEpochs &&
           routers * static_cast<double>(found.largest_slot.stride * found.slots) < kMostRoutes;
  }
  if (epoch.end < epoch.slot->end) epoch_cpu_s = std::min(epoch_cpu_s, timed(build));

  divide_by_time(found, first_slot_end);
  const auto epochs_per_slot = static_cast<double>(network.calendar().epochs_per_slot());
  const double others_cpu_s = std::isinf(epoch_cpu_s) ? 0 : (epochs_per_slot - 1) * epoch_cpu_s;
  found.link_state_cores = (slot_cpu_s + others_cpu_s) / (epochs_per_slot * to_seconds(epoch_length)) +
                           slot_cpu_s * extra_slots_per_s(network);
  if (!demand.empty()) {
    const double affordable =
        kMostRoutes / network.routers() / static_cast<double>(found.largest_slot.stride + 1);
    const auto most = static_cast<size_t>(std::clamp<double>(affordable, 1, effort.slots));
    found.fades = survey_fades(network, models.of_peak(), placement, most, threads_for(network));
  }
  return found;
}

}  // namespace skein
