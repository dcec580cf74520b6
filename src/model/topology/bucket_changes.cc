#include "model/topology/bucket_changes.hh"

#include <algorithm>
#include <utility>

#include "model/scenario/limits.hh"
#include "model/topology/calendar.hh"
#include "model/topology/event_epochs.hh"

namespace skein {
namespace {

// Null stands for no event.
const PlannedEvent* newer_of(const PlannedEvent* a, const PlannedEvent* b) {
  return a == nullptr || (b != nullptr && a->precedes(*b)) ? b : a;
}

}  // namespace

BucketChanges::BucketChanges(const BucketChanges& before, size_t kept, std::span<const PlannedEvent> events,
                             Nanos epoch)
    : epoch_(epoch), layers_(before.layers_) {
  std::map<Subject, std::vector<const PlannedEvent*>> events_of;
  for (const PlannedEvent& planned : events) {
    if (planned.changes_buckets()) events_of[{planned.node, planned.other}].push_back(&planned);
  }
  const auto added = std::make_shared<Layer>();
  added->gives_an_area_a_burst = std::ranges::any_of(events, [](const PlannedEvent& planned) {
    return planned.event->area && planned.event->burst_bytes.value_or(0) != 0;
  });
  added->sets_a_discipline = std::ranges::any_of(
      events, [](const PlannedEvent& planned) { return planned.event->management.has_value(); });
  for (const auto& [subject, its_events] : events_of) {
    added->steps[subject] = flatten(its_events);
    added->subjects.push_back(subject);
    added->link_ends.insert(subject.second);
  }
  layers_.resize(kept);
  layers_.push_back(added);
  for (const auto& layer : layers_)
    std::ranges::set_union(std::exchange(subjects_, {}), layer->subjects, std::back_inserter(subjects_));
}

std::vector<BucketChanges::Step> BucketChanges::flatten(std::span<const PlannedEvent* const> events) const {
  const auto end_of = [&](const PlannedEvent* planned) {
    return std::max(start_of(planned->end_epoch), planned->tail_end);
  };
  std::set<RunTime> boundaries;
  for (const PlannedEvent* planned : events)
    boundaries.insert({start_of(planned->first_epoch), end_of(planned)});

  std::vector<Step> steps;
  std::array<std::vector<const PlannedEvent*>, kSettings> started;  // For each setting, newest last.
  auto next = events.begin();
  for (const RunTime time : boundaries) {
    for (; next != events.end() && start_of((*next)->first_epoch) <= time; ++next) {
      const Event& event = *(*next)->event;
      if (event.rate_bps) started[kRate].push_back(*next);
      if (event.up_rate_bps) started[kUpRate].push_back(*next);
      if (event.down_rate_bps) started[kDownRate].push_back(*next);
      if (event.loss) started[kLoss].push_back(*next);
      if (event.delay) started[kDelay].push_back(*next);
      if (event.queue) started[kQueue].push_back(*next);
      if (event.burst_bytes) started[kBurst].push_back(*next);
      if (event.management) started[kManagement].push_back(*next);
    }
    Step& step = steps.emplace_back(Step{time});
    for (size_t setting = 0; setting < kSettings; ++setting) {
      std::vector<const PlannedEvent*>& stack = started[setting];
      while (!stack.empty() && end_of(stack.back()) <= time) stack.pop_back();
      if (!stack.empty()) step.winners[setting] = stack.back();
    }
  }
  return steps;
}

void BucketChanges::find(RunTime time, Subject subject, Found& found) const {
  for (const auto& layer : layers_) {
    const auto entry = layer->steps.find(subject);
    if (entry == layer->steps.end()) continue;
    const std::vector<Step>& steps = entry->second;
    const auto next = std::ranges::upper_bound(steps, time, {}, &Step::start);
    if (next != steps.end()) found.until = std::min(found.until, next->start);
    if (next == steps.begin()) continue;
    for (size_t setting = 0; setting < kSettings; ++setting)
      found.newest[setting] = newer_of(found.newest[setting], std::prev(next)->winners[setting]);
  }
}

BucketChanges::Settings BucketChanges::in(uint64_t epoch, const BucketSpec& usual, Subject first,
                                          Subject second) const {
  Found found;
  for (const Subject& subject : {first, second}) find(start_of(epoch), subject, found);
  return apply(found, usual, Direction::kUp);
}

BucketChanges::Settings BucketChanges::of_terminal(RunTime time, const BucketSpec& usual, Direction direction,
                                                   NodeId terminal, NodeId satellite,
                                                   std::span<const NodeId> areas) const {
  Found found;
  find(time, {terminal, kNoNode}, found);
  find(time, {satellite, terminal}, found);
  for (const NodeId area : areas) find(time, {area, kNoNode}, found);
  return apply(found, usual, direction);
}

BucketChanges::Settings BucketChanges::apply(const Found& found, const BucketSpec& usual,
                                             Direction direction) const {
  const Winners& newest = found.newest;
  Settings settings{.bucket = usual, .until = found.until};
  if (found.until != kNever) settings.end_epoch = first_epoch_from(found.until, epoch_);
  if (newest == Winners{}) return settings;
  if (newest[kLoss]) settings.loss = newest[kLoss]->event->loss;
  if (newest[kDelay]) settings.added_delay = *newest[kDelay]->event->delay;
  const Setting own_rate = direction == Direction::kUp ? kUpRate : kDownRate;
  if (const PlannedEvent* const last = newer_of(newest[kRate], newest[own_rate]))
    settings.new_rate_bps = last->event->rate_for(direction);
  BucketSpec& bucket = settings.bucket;
  bucket.rate_bps = settings.new_rate_bps.value_or(bucket.rate_bps);
  if (newest[kQueue]) bucket.queue = *newest[kQueue]->event->queue;
  if (newest[kBurst]) bucket.burst_bytes = *newest[kBurst]->event->burst_bytes;
  if (newest[kManagement]) bucket.management = *newest[kManagement]->event->management;

  // Each event is within the limits, but one's queue at another's rate need not be.
  const auto most_bytes = static_cast<int64_t>(bucket.rate_bps * kMaxQueueSeconds / 8);
  if (bucket.queue.unit == QueueLimit::Unit::kBytes)
    bucket.queue.amount = std::min(bucket.queue.amount, most_bytes);
  bucket.burst_bytes = std::min(bucket.burst_bytes, most_bytes);
  return settings;
}

}  // namespace skein
