#include "model/topology/bucket_changes.hh"

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/scenario/limits.hh"
#include "model/scenario/rain.hh"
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
    Step& step = steps.emplace_back(Step{.start = time});
    for (; next != events.end() && start_of((*next)->first_epoch) <= time; ++next) {
      const Event& event = *(*next)->event;
      const auto start = [&](Setting setting) {
        std::vector<const PlannedEvent*>& stack = started[setting];
        stack.insert(std::ranges::partition_point(
                         stack, [&](const PlannedEvent* older) { return older->precedes(**next); }),
                     *next);
        step.started.emplace_back(setting, *next);
      };
      if (event.rate_for(Direction::kUp)) start(kUpRate);
      if (event.rate_for(Direction::kDown)) start(kDownRate);
      if (event.rain_mm_h) start(kRain);
      if (event.loss) start(kLoss);
      if (event.delay) start(kDelay);
      if (event.queue) start(kQueue);
      if (event.burst_bytes) start(kBurst);
      if (event.management) start(kManagement);
    }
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

BucketChanges::Found BucketChanges::find(RunTime time, const Subjects& subjects) const {
  Found found;
  find(time, subjects.first, found);
  find(time, subjects.second, found);
  for (const NodeId area : subjects.areas) find(time, {area, kNoNode}, found);
  return found;
}

BucketChanges::Settings BucketChanges::in(uint64_t epoch, const BucketSpec& usual, Subject first,
                                          Subject second) const {
  return apply(start_of(epoch), {first, second}, usual, Direction::kUp);
}

BucketChanges::Settings BucketChanges::of_terminal(RunTime time, const BucketSpec& usual, Direction direction,
                                                   NodeId terminal, NodeId satellite,
                                                   std::span<const NodeId> areas) const {
  return apply(time, {{terminal, kNoNode}, {satellite, terminal}, areas}, usual, direction);
}

// It is the newest that held just before, or came earlier in the same epoch. A ramp of that epoch has changed
// nothing yet. An endpoint that arrives late finds the ramp as it is in the region.
const PlannedEvent* BucketChanges::before_ramp(const PlannedEvent& ramp, Setting setting,
                                               const Subjects& subjects) const {
  const PlannedEvent* newest = nullptr;
  const auto consider = [&](const PlannedEvent* other) {
    if (other != nullptr && other->precedes(ramp) &&
        (other->event->ramp == Nanos{0} || other->began_epoch() < ramp.began_epoch()))
      newest = newer_of(newest, other);
  };
  const auto search = [&](Subject subject, uint64_t epoch) {
    for (const auto& layer : layers_) {
      const auto entry = layer->steps.find(subject);
      if (entry == layer->steps.end()) continue;
      const std::vector<Step>& steps = entry->second;
      const auto step = std::ranges::lower_bound(steps, start_of(epoch), {}, &Step::start);
      if (step != steps.begin()) consider(std::prev(step)->winners[setting]);
      if (step == steps.end() || step->start != start_of(epoch)) continue;
      for (const auto& [its_setting, other] : step->started) {
        if (its_setting == setting) consider(other);
      }
    }
  };
  search(subjects.first, ramp.first_epoch);
  search(subjects.second, ramp.first_epoch);
  for (const NodeId area : subjects.areas) search({area, kNoNode}, ramp.first_epoch);
  if (ramp.epochs_late > 0) search({ramp.region, kNoNode}, ramp.began_epoch());
  return newest;
}

double BucketChanges::progress_of(const PlannedEvent& planned, RunTime time) const {
  const Nanos ramp = planned.event->ramp;
  if (ramp == Nanos{0}) return 1;
  const Nanos passed = (time - start_of(planned.began_epoch())) / epoch_ * epoch_ + epoch_ / 2;
  return std::min(1.0, to_seconds(passed) / to_seconds(ramp));
}

BucketChanges::Settings BucketChanges::apply(RunTime time, const Subjects& subjects, const BucketSpec& usual,
                                             Direction direction) const {
  const Found found = find(time, subjects);
  const Winners& newest = found.newest;
  Settings settings{.bucket = usual, .until = found.until};
  if (found.until != kNever) settings.end_epoch = first_epoch_from(found.until, epoch_);
  if (newest == Winners{}) return settings;
  // A ramp starts from what held just before it, which may have been part of the way along another.
  const auto value_of = [&](Setting setting, auto without_events, const auto& read) {
    constexpr double kLeastWeight = 1e-6;
    auto sum = without_events * 0.0;
    double weight = 1;
    RunTime then = time;
    for (const PlannedEvent* planned = newest[setting]; planned != nullptr;
         planned = before_ramp(*planned, setting, subjects)) {
      const double progress = progress_of(*planned, then);
      if (progress == 1 || weight < kLeastWeight) return sum + read(*planned->event) * weight;
      sum = sum + read(*planned->event) * (weight * progress);
      weight *= 1 - progress;
      then = start_of(planned->began_epoch()) - Nanos{1};
      settings.end_epoch = first_epoch_from(time + Nanos{1}, epoch_);
      settings.until = std::min(settings.until, start_of(settings.end_epoch));
    }
    return sum + without_events * weight;
  };
  if (newest[kLoss]) settings.loss = value_of(kLoss, 0.0, [](const Event& event) { return *event.loss; });
  if (newest[kDelay]) {
    settings.added_delay = Nanos{std::llround(
        value_of(kDelay, 0.0, [](const Event& event) { return static_cast<double>(event.delay->count()); }))};
  }
  settings.rate = value_of(direction == Direction::kUp ? kUpRate : kDownRate, RateChange{},
                           [&](const Event& event) { return *event.rate_for(direction); });
  if (newest[kRain]) {
    const double rain_mm_h = value_of(kRain, 0.0, [](const Event& event) { return *event.rain_mm_h; });
    settings.rate = settings.rate * share_in_rain(direction, rain_mm_h);
  }
  BucketSpec& bucket = settings.bucket;
  bucket.rate_bps = settings.rate.of(bucket.rate_bps);
  if (settings.rate.share == 0) settings.new_rate_bps = bucket.rate_bps;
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
