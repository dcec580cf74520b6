#include "model/topology/calendar.hh"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/errors.hh"
#include "base/text.hh"
#include "model/scenario/suggest.hh"
#include "model/topology/event_epochs.hh"
#include "model/topology/network.hh"

namespace skein {
namespace {

// Outlasts any run, and still fits a bucket's ticks. It bounds a slot's end as well as its length.
constexpr Nanos kLongestSlot = std::chrono::hours{30};

uint64_t count_epochs(const TimeSettings& time, Nanos orbit_span) {
  const double most = static_cast<double>(kLongestSlot / time.epoch);
  if (time.dilation == 0) return static_cast<uint64_t>(most);
  const double epochs =
      static_cast<double>(orbit_span.count()) / time.dilation / static_cast<double>(time.epoch.count());
  return static_cast<uint64_t>(std::min(std::round(epochs), most));
}

uint64_t count_epochs_per_slot(const Scenario& scenario) {
  return std::max<uint64_t>(count_epochs(scenario.time, scenario.handover.slot), 1);
}

uint64_t count_epochs_before_run(const Scenario& scenario, Nanos phase, uint64_t epochs_per_slot) {
  return (epochs_per_slot - count_epochs(scenario.time, phase % scenario.handover.slot)) % epochs_per_slot;
}

// In more than a few minutes a satellite can set and rise again, or cross a pole, between a slot's two ends.
uint64_t count_epochs_per_stretch(const Scenario& scenario, uint64_t epochs_per_slot) {
  constexpr double kLongestWholeS = 120, kPartS = 60;
  const double epoch_s = scenario.time.dilation * to_seconds(scenario.time.epoch);
  if (epoch_s * (static_cast<double>(epochs_per_slot) - 0.5) <= kLongestWholeS) return epochs_per_slot;
  return static_cast<uint64_t>(std::max(1.0, kPartS / epoch_s));
}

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

// The network owns that calendar.
SkyVersion whole_sky(const Network& network) { return {0, {std::shared_ptr<void>{}, &network.calendar()}}; }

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

Calendar::Calendar(const Network& network, std::vector<PlannedEvent> events)
    : Calendar(network, Calendar{}, 0, std::move(events)) {}

Calendar::Calendar(const Network& network, const Calendar& before, size_t kept,
                   std::vector<PlannedEvent> events)
    : epochs_per_regular_slot_(count_epochs_per_slot(network.scenario())),
      epochs_per_stretch_(count_epochs_per_stretch(network.scenario(), epochs_per_regular_slot_)),
      epochs_before_run_(count_epochs_before_run(network.scenario(), network.scenario().handover.phase,
                                                 epochs_per_regular_slot_)),
      latest_end_(network.epoch_at(RunTime{kLongestSlot})),
      layers_(before.layers_),
      areas_(Areas::extend(before.areas_, network, events)),
      link_plan_(&network.link_plan()),
      orders_(before.orders_),
      last_change_of_area_(before.last_change_of_area_) {
  for (const PlannedEvent& planned : events) {
    if (planned.event->times_again)
      last_change_of_area_ = std::max(last_change_of_area_, planned.known_epoch);
  }
  routing_rows_ = network.route_plan().epochs();
  epochs_to_converge_ = network.epoch_at(RunTime{network.scenario().routing.convergence});
  for (const auto& [phase, grid] : network.own_grids()) own_grids_.push_back(&grid);
  layers_.resize(kept);
  layers_.push_back(
      std::make_shared<Layer>(network, std::move(events), kept == 0 ? 0 : layers_.back()->end_rank));
  changes_ = BucketChanges{before.changes_, kept, layers_.back()->events, network.scenario().time.epoch};
  has_tails_ = std::ranges::any_of(layers_, [](const auto& layer) { return !layer->tails.empty(); });
}

Calendar Calendar::with_orders(uint64_t epoch, const SkyOrders& orders) const {
  Calendar copy = *this;
  copy.orders_ = orders_.after(orders, epoch, link_plan_->setup_epochs());
  return copy;
}

Calendar Calendar::with_phase(const Network& network, Nanos phase) {
  Calendar grid{network, {}};
  grid.epochs_before_run_ = count_epochs_before_run(network.scenario(), phase, grid.epochs_per_regular_slot_);
  return grid;
}

bool Calendar::starts_own_stretch(uint64_t epoch) const {
  return std::ranges::any_of(own_grids_,
                             [=](const Calendar* grid) { return grid->stretch_start(epoch) == epoch; });
}

Calendar::Layer::Layer(const Network& network, std::vector<PlannedEvent> unsorted, size_t first_rank)
    : events(std::move(unsorted)), end_rank(first_rank) {
  for (PlannedEvent& planned : events) planned.rank = end_rank++;
  std::ranges::stable_sort(events, {}, &PlannedEvent::first_epoch);
  for (const PlannedEvent& planned : events) {
    if (planned.end_epoch != UINT64_MAX && planned.end_epoch != planned.first_epoch)
      ends.emplace_back(planned.end_epoch, &planned - events.data());
    if (planned.changes_links())
      extra_slots.insert(extra_slots.end(), {planned.first_epoch, planned.end_epoch});
    if (planned.event->is_change()) extra_slots.push_back(planned.known_epoch);
    if (planned.event->down) add_down(planned);
    if (planned.event->down) add_setup(network, planned);
  }
  std::ranges::sort(ends);
  std::ranges::sort(extra_slots);
  std::ranges::sort(setup_ends);
}

void Calendar::Layer::add_setup(const Network& network, const PlannedEvent& down) {
  const uint64_t setup = network.link_plan().setup_epochs();
  if (setup == 0 || down.end_epoch == UINT64_MAX || down.event->is_for_lost_host ||
      !network.is_satellite(down.other == kNoNode ? down.node : down.other))
    return;
  setups[{down.node, down.other}].insert(setup_ends.emplace_back(down.end_epoch + setup));
}

// Events come in the order in which they start, so only the last spell can overlap a new one.
void Calendar::Layer::add_down(const PlannedEvent& planned) {
  failures.push_back(planned.first_epoch);
  std::map<uint64_t, uint64_t>& spells = downs[{planned.node, planned.other}];
  const uint64_t first = std::max(planned.first_epoch, spells.empty() ? 0 : spells.rbegin()->first);
  if (first < planned.end_epoch) spells[planned.end_epoch] = first;
  if (planned.tail_end == RunTime{}) return;
  RunTime& tail = tails[{planned.node, planned.end_epoch}];
  tail = std::max(tail, planned.tail_end);
}

const std::vector<PlannedEvent>& Calendar::events() const {
  ensure(layers_.size() == 1, "only a calendar of one layer lists its events");
  return layers_.front()->events;
}

std::vector<const PlannedEvent*> Calendar::events_at(uint64_t epoch) const {
  std::vector<const PlannedEvent*> found;
  for (const auto& layer : layers_) {
    for (auto planned = std::ranges::lower_bound(layer->events, epoch, {}, &PlannedEvent::first_epoch);
         planned != layer->events.end() && planned->first_epoch == epoch; ++planned)
      found.push_back(&*planned);
    for (auto end = std::ranges::lower_bound(layer->ends, std::pair{epoch, size_t{0}});
         end != layer->ends.end() && end->first == epoch; ++end)
      found.push_back(&layer->events[end->second]);
  }
  std::ranges::sort(found, [](const PlannedEvent* a, const PlannedEvent* b) { return a->precedes(*b); });
  return found;
}

uint64_t Calendar::stretch_end(uint64_t epoch) const {
  return std::min(epoch + epochs_per_stretch_ - into_regular_slot(epoch) % epochs_per_stretch_,
                  regular_slot_end(epoch));
}

uint64_t Calendar::next_rerouting(uint64_t epoch) const {
  const auto first_of = [&](std::span<const uint64_t> epochs, uint64_t delay) {
    const auto found = std::ranges::lower_bound(epochs, epoch - std::min(epoch, delay));
    return found == epochs.end() ? UINT64_MAX : *found + delay;
  };
  uint64_t next = first_of(routing_rows_, 0);
  if (epochs_to_converge_ == 0) return next;
  for (const auto& layer : layers_) next = std::min(next, first_of(layer->failures, epochs_to_converge_));
  return next;
}

// A link that comes into sight does so as a stretch starts.
uint64_t Calendar::next_cut(uint64_t epoch) const {
  const uint64_t setup = link_plan_->setup_epochs();
  uint64_t next = setup == 0 ? UINT64_MAX : stretch_end(epoch - std::min(epoch, setup)) + setup;
  const auto include = [&](const std::vector<uint64_t>& cuts) {
    if (const auto cut = std::ranges::upper_bound(cuts, epoch); cut != cuts.end())
      next = std::min(next, *cut);
  };
  include(link_plan_->cuts());
  include(orders_.cuts);
  for (const auto& layer : layers_) include(layer->setup_ends);
  return next;
}

bool Calendar::is_setting_up(NodeId a, NodeId b, uint64_t epoch) const {
  return std::ranges::any_of(layers_, [&](const auto& layer) {
    const auto waits = [&](std::pair<NodeId, NodeId> subject) {
      const auto ends = layer->setups.find(subject);
      if (ends == layer->setups.end()) return false;
      const auto ready = ends->second.upper_bound(epoch);
      return ready != ends->second.end() && *ready - link_plan_->setup_epochs() <= epoch;
    };
    return waits({a, kNoNode}) || waits({b, kNoNode}) || waits(std::minmax(a, b));
  });
}

uint64_t Calendar::slot_end(uint64_t epoch) const {
  uint64_t end = std::min(stretch_end(epoch), next_cut(epoch));
  for (const Calendar* const grid : own_grids_) end = std::min(end, grid->stretch_end(epoch));
  for (const auto& layer : layers_) {
    const auto extra = std::ranges::upper_bound(layer->extra_slots, epoch);
    if (extra != layer->extra_slots.end()) end = std::min(end, *extra);
  }
  return std::min(end, next_rerouting(epoch + 1));
}

bool Calendar::is_down(NodeId a, NodeId b, uint64_t first, uint64_t last) const {
  return std::ranges::any_of(layers_, [&](const auto& layer) {
    const auto spells = layer->downs.find({std::min(a, b), std::max(a, b)});
    if (spells == layer->downs.end()) return false;
    const auto spell = spells->second.upper_bound(first);
    return spell != spells->second.end() && spell->second <= last;
  });
}

RunTime Calendar::tail_end(NodeId endpoint, uint64_t epoch) const {
  RunTime end{};
  for (const auto& layer : layers_) {
    const auto tail = layer->tails.find({endpoint, epoch});
    if (tail != layer->tails.end()) end = std::max(end, tail->second);
  }
  return end;
}

bool Calendar::is_cut_off(NodeId a, NodeId b, uint64_t first, uint64_t last) const {
  const NodeId station = std::max(a, b);
  const auto has_tail = [&](const auto& layer) {
    const auto tail = layer->tails.lower_bound({station, first});
    return tail != layer->tails.end() && tail->first <= std::pair{station, last};
  };
  return std::ranges::any_of(layers_, has_tail) || is_severed(a, b, first, last);
}

}  // namespace skein
