#include "model/topology/calendar.hh"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/errors.hh"
#include "model/scenario/limits.hh"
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

}  // namespace

// The network owns that calendar.
SkyVersion whole_sky(const Network& network) { return {0, {std::shared_ptr<void>{}, &network.calendar()}}; }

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
      retimings_(before.retimings_),
      epochs_of_reach_(network.epoch_at(RunTime{kChangeReach})) {
  for (const PlannedEvent& planned : events) {
    if (planned.event->times_again) add_retiming(planned.known_epoch);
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

// Earlier orders that were put off may hold later than these. Those are for other terminals.
Calendar Calendar::with_orders(uint64_t epoch, const SkyOrders& orders, uint64_t epochs_early) const {
  const uint64_t known = epoch - epochs_early;
  Calendar copy = *this;
  std::map<uint64_t, StandingOrders>& all = copy.orders_;
  for (auto one = all.try_emplace(epoch, orders_at(epoch)).first; one != all.end(); ++one)
    one->second = one->second.after(orders, epoch, link_plan_->setup_epochs());
  all.erase(all.begin(), std::prev(all.upper_bound(known)));
  copy.add_retiming(known);
  return copy;
}

const StandingOrders& Calendar::orders_at(uint64_t epoch) const {
  return std::prev(orders_.upper_bound(std::max(epoch, orders_.begin()->first)))->second;
}

std::optional<Calendar> Calendar::without_coming_events(const Network& network, uint64_t epoch,
                                                        uint64_t last) const {
  const auto first_to_come = [=](const Layer& layer) {
    return std::ranges::upper_bound(layer.events, epoch, {}, &PlannedEvent::first_epoch);
  };
  const auto has_one = [&](const auto& layer) {
    const auto next = first_to_come(*layer);
    return next != layer->events.end() && next->first_epoch <= last;
  };
  if (std::ranges::none_of(layers_, has_one)) return std::nullopt;
  std::vector<PlannedEvent> begun;
  for (const auto& layer : layers_) begun.insert(begun.end(), layer->events.begin(), first_to_come(*layer));
  // A calendar makes its own copies of a region's events for the endpoints in it.
  std::erase_if(begun, [](const PlannedEvent& planned) { return planned.region != kNoNode; });
  return Calendar{network, std::move(begun)};
}

void Calendar::add_retiming(uint64_t epoch) {
  if (!retimings_.empty() && retimings_.back() >= epoch) return;
  std::erase_if(retimings_, [&](uint64_t old) { return old + epochs_of_reach_ < epoch; });
  retimings_.push_back(epoch);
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
  for (const auto& [from, orders] : orders_) include(orders.cuts);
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
