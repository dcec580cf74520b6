#include "cluster/capacity/fades.hh"

#include "model/scenario/rain.hh"
#include "model/timeline/epoch_builder.hh"

namespace skein {
namespace {

// About what share of its rate the event leaves a link. It only ranks events.
double share_left_by(const Scenario& scenario, const Event& event) {
  double least = INFINITY;
  for (const Direction direction : {Direction::kUp, Direction::kDown}) {
    const double usual_bps = event.area && !scenario.terminal_groups.empty()
                                 ? scenario.terminal_groups.front().settings.bucket(direction).rate_bps
                                 : scenario.isl.rate_bps;
    if (const std::optional<RateChange> change = event.rate_for(direction))
      least = std::min(least, change->of(usual_bps) / usual_bps);
  }
  return std::min(least, 1.0) * share_in_rain(Direction::kDown, event.rain_mm_h.value_or(0));
}

// Those on groups and regions come first, and then the deepest.
std::vector<const PlannedEvent*> ranked_fades(const Network& network) {
  std::vector<const PlannedEvent*> fades;
  for (const PlannedEvent& planned : network.calendar().events()) {
    const Event& event = *planned.event;
    const bool meets_traffic =
        event.area || network.is_router(planned.other == kNoNode ? planned.node : planned.other);
    const bool holds_packets = event.alters_rate(Direction::kUp) || event.alters_rate(Direction::kDown) ||
                               event.queue || event.delay;
    if (meets_traffic && holds_packets && planned.first_epoch < planned.end_epoch &&
        network.epoch_start(planned.first_epoch) < RunTime{network.scenario().duration})
      fades.push_back(&planned);
  }
  std::ranges::stable_sort(fades, {}, [&](const PlannedEvent* planned) {
    return std::pair{!planned->event->area, share_left_by(network.scenario(), *planned->event)};
  });
  return fades;
}

// It lasts until its own end, the run's, or until a later event has eased it.
uint64_t end_of_fade(const Network& network, const PlannedEvent& fade) {
  const Scenario& scenario = network.scenario();
  uint64_t end = std::min(fade.end_epoch, network.epoch_at(RunTime{scenario.duration} - Nanos{1}) + 1);
  for (const PlannedEvent& later : network.calendar().events()) {
    const auto replaces = [&](Direction way) {
      return later.event->alters_rate(way) || !fade.event->alters_rate(way);
    };
    if (later.node == fade.node && later.other == fade.other && later.first_epoch > fade.first_epoch &&
        later.end_epoch >= end && replaces(Direction::kUp) && replaces(Direction::kDown) &&
        share_left_by(scenario, *later.event) > share_left_by(scenario, *fade.event))
      end = std::min<uint64_t>(end, later.first_epoch + later.event->ramp / scenario.time.epoch);
  }
  return end;
}

}  // namespace

std::vector<Fade> survey_fades(const Network& network, const FlowModel& model, const Placement& placement,
                               size_t most, unsigned threads) {
  std::map<uint64_t, Fade> by_deepest_epoch;
  for (const PlannedEvent* planned : ranked_fades(network)) {
    const uint64_t deepest = planned->first_epoch + planned->event->ramp / network.scenario().time.epoch;
    if (by_deepest_epoch.size() == most || by_deepest_epoch.contains(deepest)) continue;
    const uint64_t end = end_of_fade(network, *planned);
    by_deepest_epoch.try_emplace(std::min(deepest, end - 1),
                                 Fade{network.epoch_start(planned->first_epoch), network.epoch_start(end)});
  }
  std::vector<Fade> fades;
  for (auto& [number, fade] : by_deepest_epoch) {
    EpochBuilder builder{network, {.threads = threads, .routes = false}};
    builder.resume(whole_sky(network), network.calendar().stretch_start(number), nullptr);
    builder.skip_to(number);
    Epoch epoch;
    builder.build_next(epoch);
    FlowModel::Routes routes;
    builder.slots().route_in_parts([&](ColumnRange columns) { model.trace(*epoch.slot, columns, routes); });
    fade.flows = model.load(epoch, routes, placement).totals;
    fades.push_back(fade);
  }
  return fades;
}

}  // namespace skein
