#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/suggest.hh"
#include "model/topology/calendar.hh"
#include "model/topology/event_epochs.hh"
#include "model/topology/network.hh"

// Looks up the names in a scenario's events and a run's changes, and refuses those that cannot happen.
namespace skein {
namespace {

[[noreturn]] void refuse(const Event& event, std::string_view why) {
  throw InputError(fmt::format("{}: {}", event.where, why));
}

NodeId look_up(const Network& network, const Event& event, const std::string& name) {
  if (const auto node = network.find(name)) return *node;
  refuse(event, network.explain_unknown(name));
}

using SatellitePairs = std::set<std::pair<NodeId, NodeId>>;

SatellitePairs grid_of(const Network& network, std::optional<NodeId> only_low = {}) {
  SatellitePairs grid;
  for (const LinkPair& pair : network.constellation().link_pairs()) {
    const NodeId low{std::min(pair.a, pair.b)};
    if (low == only_low.value_or(low)) grid.emplace(low, NodeId{std::max(pair.a, pair.b)});
  }
  return grid;
}

bool can_link(const Network& network, const SatellitePairs& grid, NodeId low, NodeId high) {
  if (network.is_ground_link(high)) return false;
  if (network.is_server(high)) return std::ranges::count(network.gateways_of(high), low) > 0;
  if (!network.is_satellite(high)) return network.is_satellite(low);
  if (!network.scenario().control.command.empty()) return low != high;  // It may link any two.
  const OrbitTime end = network.scenario().time.orbit_time(RunTime{network.scenario().duration});
  return grid.contains({low, high}) || network.link_plan().find({low, high}) != nullptr ||
         network.constellation().may_pair_by(index_of(low), index_of(high), end);
}

void check_group(const Network& network, const Event& event, const std::string& name) {
  std::vector<std::string_view> names;
  for (const TerminalGroup& group : network.scenario().terminal_groups) names.push_back(group.name);
  if (name.empty() || std::ranges::count(names, name) > 0) return;
  refuse(event, fmt::format("no group of terminals is named {}; {}", excerpt(name), suggest(name, names)));
}

// An area may cost a pass over the terminals, and each event on one costs a pass over the endpoints.
void check_area_limits(const Scenario& scenario) {
  constexpr size_t kMostAreas = 250, kMostCopies = 2'000'000;
  std::vector<Area> areas;
  size_t copies = 0;
  for (const Event& event : scenario.events) {
    if (!event.area || event.is_change()) continue;
    if (std::ranges::find(areas, *event.area) == areas.end()) areas.push_back(*event.area);
    copies += scenario.endpoints.size();
    if (areas.size() > kMostAreas)
      refuse(event, fmt::format("events may name {} different groups and regions; use fewer", kMostAreas));
    if (copies > kMostCopies)
      refuse(event,
             fmt::format("events on groups and regions, times endpoints, pass {}; use fewer", kMostCopies));
  }
}

bool only_impairs(Event event) {
  event.loss.reset();
  event.delay.reset();
  return !event.changes_buckets();
}

void check_target(const Network& network, const SatellitePairs& grid, const PlannedEvent& planned) {
  const Event& event = *planned.event;
  if (event.cell) return;
  if (event.area) return check_group(network, event, event.area->group);
  const bool is_link = planned.other != kNoNode;
  if (is_link && !can_link(network, grid, planned.node, planned.other)) {
    refuse(event,
           fmt::format("{} and {} never have a link; name two neighbouring satellites, a satellite and a "
                       "gateway or endpoint, or a server and its gateway",
                       event.names[0], event.names[1]));
  }
  const NodeId last = is_link ? planned.other : planned.node;
  if (const NodeId carrier = network.carrier_of(last); carrier != kNoNode && !event.down) {
    refuse(event, fmt::format("{} has no queue of its own; name its satellite, {}", network.name(last),
                              network.name(carrier)));
  }
  if (is_link && !event.down && network.pop_of(last) != nullptr) {
    refuse(event,
           fmt::format("one of a PoP's fibres can only go down; for loss and delay write node = \"{}\"",
                       network.name(last)));
  }
  if (network.is_server(last) && !event.down && !only_impairs(event)) {
    refuse(event,
           fmt::format("{} is a server, which has no satellite and no queue of its own; name its gateway",
                       network.name(last)));
  }
  if (planned.handover_to != kNoNode && network.is_ground_link(last))
    refuse(event,
           fmt::format("{} is a ground link, which has no satellite; name a dish", network.name(last)));
  if (planned.handover_to != kNoNode && !network.is_satellite(planned.handover_to)) {
    refuse(event, fmt::format("{} is not a satellite; give handover_to a name like {}", event.handover_to,
                              network.name(NodeId{0})));
  }
}

// A forced handover to a satellite out of reach would silently not happen.
void check_handover(const Network& network, const Calendar& calendar, const PlannedEvent& planned) {
  constexpr size_t kMostSuggestions = 8;
  const auto usable = [&](NodeId satellite) {
    const uint64_t epoch = planned.first_epoch;
    return stays_in_reach(network, calendar, planned, satellite, epoch) &&
           !calendar.is_down(satellite, epoch, epoch) &&
           !calendar.is_down(satellite, planned.node, epoch, epoch);
  };
  if (usable(planned.handover_to)) return;
  std::vector<std::string> names;
  for (uint32_t satellite = 0; satellite < network.satellites() && names.size() < kMostSuggestions;
       ++satellite) {
    if (usable(NodeId{satellite})) names.push_back(network.name(NodeId{satellite}));
  }
  refuse(*planned.event, fmt::format("{} cannot use {} from then to the end of the slot; {}",
                                     network.name(planned.node), planned.event->handover_to,
                                     names.empty() ? "it has no satellite then, so choose another time"
                                                   : fmt::format("it can use {}", fmt::join(names, ", "))));
}

std::vector<PlannedEvent> plan_scenario(const Network& network) {
  std::vector<PlannedEvent> events;
  if (network.scenario().events.empty()) return events;
  check_area_limits(network.scenario());
  const SatellitePairs grid = grid_of(network);
  for (const Event& event : network.scenario().events)
    check_target(network, grid, events.emplace_back(plan_event(network, event)));
  return events;
}

}  // namespace

std::function<bool(NodeId, NodeId)> link_test(const Network& network) {
  return [&network, grid = grid_of(network)](NodeId a, NodeId b) {
    return can_link(network, grid, std::min(a, b), std::max(a, b));
  };
}

PlannedEvent plan_event(const Network& network, const Event& event) {
  const Nanos epoch = network.scenario().time.epoch;
  PlannedEvent planned{&event, first_epoch_from(event.at, epoch), UINT64_MAX};
  if (event.cell) planned.node = BucketChanges::node_for_cell(*event.cell);
  if (!event.names.empty()) planned.node = look_up(network, event, event.names[0]);
  if (event.until != kNever) planned.end_epoch = end_epoch_of(event.at, event.until, epoch);
  if (event.ends_exactly && event.until != kNever && event.until < network.epoch_start(planned.end_epoch)) {
    --planned.end_epoch;
    planned.tail_end = event.until;
  }
  if (event.names.size() > 1) planned.other = look_up(network, event, event.names[1]);
  if (planned.other < planned.node) std::swap(planned.node, planned.other);
  if (!event.handover_to.empty()) planned.handover_to = look_up(network, event, event.handover_to);
  planned.known_epoch = first_epoch_from(event.known, epoch);
  return planned;
}

Calendar known_outages(const Network& network, std::span<const Event> changes, RunTime time,
                       std::optional<uint64_t> only_in) {
  const Nanos length = network.scenario().time.epoch;
  const auto may_hold = [&](const Event& event) {
    return !only_in || (first_epoch_from(event.at, length) <= *only_in &&
                        (event.until == kNever || end_epoch_of(event.at, event.until, length) > *only_in));
  };
  std::vector<PlannedEvent> outages;
  for (const std::span<const Event> events : {std::span<const Event>{network.scenario().events}, changes}) {
    for (const Event& event : events) {
      if (event.down && event.known <= time && may_hold(event)) outages.push_back(plan_event(network, event));
    }
  }
  return {network, std::move(outages)};
}

void check_change(const Network& network, std::span<const Event> earlier, const Event& event) {
  const PlannedEvent planned = plan_event(network, event);
  check_target(network,
               network.is_satellite(planned.other) ? grid_of(network, planned.node) : SatellitePairs{},
               planned);
  if (planned.handover_to == kNoNode) return;
  const Calendar calendar = known_outages(network, earlier, event.known, planned.first_epoch);
  if (calendar.is_down(planned.node, planned.first_epoch, planned.first_epoch))
    refuse(event, fmt::format("{} is down then", network.name(planned.node)));
  check_handover(network, calendar, planned);
}

std::vector<std::string> spoiled_handovers(const Network& network) {
  constexpr size_t kMostNamed = 10;
  const Calendar& calendar = network.calendar();
  std::vector<std::string> warnings;
  size_t count = 0;
  for (const PlannedEvent& planned : calendar.events()) {
    const uint64_t epoch = planned.first_epoch;
    if (planned.handover_to == kNoNode ||
        !calendar.is_severed(planned.node, planned.handover_to, epoch, epoch) || ++count > kMostNamed)
      continue;
    warnings.push_back(
        fmt::format("{}: {} is not handed over to {} at {:g} s: one of them, or their link, is down",
                    planned.event->where, network.name(planned.node), planned.event->handover_to,
                    to_seconds(network.epoch_start(epoch).time_since_epoch())));
  }
  if (count > kMostNamed)
    warnings.push_back(fmt::format("{} later handovers fail so too", count - kMostNamed));
  return warnings;
}

bool stays_in_reach(const Network& network, const Calendar& calendar, const PlannedEvent& planned,
                    NodeId satellite, uint64_t epoch) {
  const uint32_t terminal = network.terminal_of(planned.node);
  const auto is_in_reach = [&](uint64_t when) {
    const Vec3 position = network.position(when, satellite);
    return is_flying(position) &&
           network.terminal_horizon(terminal).admits({network.terminal_site(terminal, when), position});
  };
  const Calendar& grid = network.terminal_settings(terminal).phase ? network.grid_of(terminal) : calendar;
  return network.is_tuned_to(terminal, satellite) && is_in_reach(epoch) &&
         is_in_reach(std::min(planned.end_epoch, grid.stretch_end(epoch)));
}

// A change may spoil a handover that was sound when it was asked for, which is no mistake of the scenario's.
Calendar::Calendar(const Network& network) : Calendar(network, plan_scenario(network)) {
  const Calendar foreseen = known_outages(network, {}, RunTime{});
  for (const PlannedEvent& planned : events()) {
    if (planned.handover_to != kNoNode) check_handover(network, foreseen, planned);
  }
}

}  // namespace skein
