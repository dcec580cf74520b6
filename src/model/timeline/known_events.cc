#include "model/timeline/known_events.hh"

#include <array>
#include <tuple>

#include "model/bucket/limiter.hh"
#include "model/topology/network.hh"

namespace skein {
namespace {

// Removes the events with no end, each of whose settings a later one had replaced before `epoch`.
void forget_replaced(const Network& network, uint64_t epoch, std::vector<PlannedEvent>& events) {
  const bool endpoints_move = std::ranges::any_of(network.scenario().endpoints,
                                                  [](const Endpoint& each) { return !each.track.empty(); });
  using InForce = std::array<const PlannedEvent*, Event::kBucketSettings>;
  std::map<std::tuple<NodeId, NodeId, std::string, double, double, double>, InForce> subjects;
  std::vector<bool> is_kept(events.size(), true);
  for (const PlannedEvent& planned : events) {
    const Event& event = *planned.event;
    const Area area = event.area.value_or(Area{});
    // Two events on one region may catch different moving endpoints.
    if (planned.end_epoch != UINT64_MAX || planned.first_epoch >= epoch || planned.changes_links() ||
        (endpoints_move && area.radius_m > 0 && area.group.empty()))
      continue;
    is_kept[static_cast<size_t>(&planned - events.data())] = false;
    InForce& newest =
        subjects[{planned.node, planned.other, area.group, area.lat_deg, area.lon_deg, area.radius_m}];
    const auto sets = event.bucket_settings();
    for (size_t setting = 0; setting < sets.size(); ++setting) {
      if (sets[setting] &&
          (newest[setting] == nullptr || newest[setting]->first_epoch <= planned.first_epoch))
        newest[setting] = &planned;
    }
  }
  const auto keep = [&](const PlannedEvent* planned) {
    if (planned != nullptr) is_kept[static_cast<size_t>(planned - events.data())] = true;
  };
  for (const auto& [subject, newest] : subjects) std::ranges::for_each(newest, keep);
  std::vector<PlannedEvent> kept;
  for (size_t at = 0; at < events.size(); ++at) {
    if (is_kept[at]) kept.push_back(events[at]);
  }
  events = std::move(kept);
}

bool has_link_bursts(const Scenario& scenario) {
  const auto has_burst = [](const auto& one) {
    return one.settings.up.burst_bytes != 0 || one.settings.down.burst_bytes != 0;
  };
  return scenario.isl.burst_bytes != 0 || scenario.gateway.bucket.burst_bytes != 0 ||
         std::ranges::any_of(scenario.endpoints, has_burst) ||
         std::ranges::any_of(scenario.terminal_groups, has_burst);
}

}  // namespace

KnownEvents::KnownEvents(const Network& network, const SkyOrders& first_orders)
    : network_(network), version_(whole_sky(network)), may_have_tokens_(has_link_bursts(network.scenario())) {
  std::multimap<uint32_t, PlannedEvent> by_generation;
  for (const Event& event : network.scenario().events) {
    const PlannedEvent planned = plan_event(network, event);
    (event.is_change() ? pending_[planned.known_epoch] : layers_.front()).push_back(planned);
    if (event.is_change() && event.generation > 0) by_generation.emplace(event.generation, planned);
  }
  for (const auto& [generation, planned] : by_generation) foresee_older_changes(planned, generation);
  note_what_looks_back(layers_.front());
  if (!pending_.empty()) version_.calendar = std::make_shared<Calendar>(network, layers_.front());
  if (!first_orders.empty())
    version_.calendar = std::make_shared<Calendar>(version_.calendar->with_orders(0, first_orders));
}

void KnownEvents::add(Event event) {
  const PlannedEvent planned = plan_event(network_, added_.emplace_back(std::move(event)));
  pending_[planned.known_epoch].push_back(planned);
  foresee_older_changes(planned, UINT32_MAX);
}

// The changes that a run begins with wait for the queues that it was to have. One that it makes may lengthen
// those. So they become known with it, and keep their times.
void KnownEvents::foresee_older_changes(const PlannedEvent& change, uint32_t generation) {
  const auto waits = [](const PlannedEvent& one) { return one.first_epoch > one.known_epoch; };
  if (!waits(change) || std::exchange(foreseen_by_, generation) == generation) return;
  std::vector<PlannedEvent> foreseen;
  for (auto later = pending_.upper_bound(change.known_epoch); later != pending_.end(); ++later) {
    std::erase_if(later->second, [&](const PlannedEvent& one) {
      if (!waits(one) || one.event->generation >= generation) return false;
      foreseen.emplace_back(one).known_epoch = change.known_epoch;
      return true;
    });
  }
  std::vector<PlannedEvent>& known = pending_[change.known_epoch];
  known.insert(known.begin(), foreseen.begin(), foreseen.end());
}

void KnownEvents::add_orders(uint64_t known, uint64_t epoch, SkyOrders orders) {
  add_empty_change(known);
  pending_orders_[known].emplace_back(epoch, std::move(orders));
}

std::optional<uint64_t> KnownEvents::next_change() const {
  if (pending_.empty()) return std::nullopt;
  return pending_.begin()->first;
}

std::vector<PlannedEvent> KnownEvents::take_next() {
  if (auto orders = pending_orders_.extract(pending_.begin()->first))
    taken_orders_ = std::move(orders.mapped());
  return std::move(pending_.extract(pending_.begin()).mapped());
}

// A layer is made again only once those after it have a good share of its size. So there are few, and an
// event is laid a few dozen times in all, however many others there are.
void KnownEvents::apply(uint64_t epoch, const std::vector<PlannedEvent>& events) {
  constexpr size_t kFewestShared = 128, kRatio = 8;
  std::vector<PlannedEvent> top;
  for (; !layers_.empty(); layers_.pop_back()) {
    if (layers_.back().size() >= std::max(kFewestShared, kRatio * (top.size() + events.size()))) break;
    top.insert(top.begin(), layers_.back().begin(), layers_.back().end());
  }
  forget_spent(epoch, top);
  top.insert(top.end(), events.begin(), events.end());
  note_what_looks_back(events);
  events_laid_ += top.size();
  version_ = {version_.number + 1,
              std::make_shared<Calendar>(network_, *version_.calendar, layers_.size(), top), epoch,
              !events.empty() || (epoch == version_.first_epoch && version_.has_events)};
  for (const auto& [first, orders] : std::exchange(taken_orders_, {})) {
    version_.calendar =
        std::make_shared<Calendar>(version_.calendar->with_orders(first, orders, first - epoch));
    version_.has_events = true;
  }
  layers_.push_back(std::move(top));
}

void KnownEvents::note_what_looks_back(const std::vector<PlannedEvent>& events) {
  for (const PlannedEvent& planned : events) {
    if (const Nanos ramp = planned.event->ramp; ramp > Nanos{0})
      ramps_.emplace(planned.first_epoch + network_.epoch_at(RunTime{ramp}), planned.first_epoch);
  }
  may_have_tokens_ = may_have_tokens_ || std::ranges::any_of(events, [&](const PlannedEvent& planned) {
                       const bool is_on_satellite =
                           planned.other == kNoNode && network_.is_satellite(planned.node);
                       return planned.event->burst_bytes || (is_on_satellite && planned.changes_buckets());
                     });
}

// Events that are over or replaced are left out. So are handovers that have begun and have no end: the slots
// carry those on. What went down is kept for as long as a packet that it cut off may still wait, at its
// satellite and then for its link. A rate is kept for as long as tokens that were earned at it count.
// Whatever a ramp starts from is kept for as long as that ramp matters.
void KnownEvents::forget_spent(uint64_t epoch, std::vector<PlannedEvent>& events) const {
  const uint64_t longest_wait = network_.epoch_at(RunTime{3 * kLongestQueueWait});
  const uint64_t tokens_last = may_have_tokens_ ? network_.epoch_at(RunTime{kLongestQueueWait}) + 1 : 0;
  uint64_t needed_from = epoch - std::min(epoch, tokens_last);
  for (auto ramp = ramps_.begin(); ramp != ramps_.end() && ramp->first + 1 >= needed_from; ++ramp)
    needed_from = std::min(needed_from, ramp->second);
  std::erase_if(events, [&](const PlannedEvent& planned) {
    const bool is_carried = planned.handover_to != kNoNode && planned.end_epoch == UINT64_MAX;
    const uint64_t kept_for = planned.event->down         ? longest_wait
                              : planned.changes_buckets() ? epoch - needed_from
                                                          : 0;
    const bool is_over = planned.end_epoch < epoch && epoch - planned.end_epoch > kept_for;
    return is_over || (is_carried && planned.first_epoch < epoch);
  });
  forget_replaced(network_, needed_from, events);
}

}  // namespace skein
