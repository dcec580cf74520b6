#include "cluster/capacity/steady_spans.hh"

namespace skein {

std::set<RunTime> times_of_change(const Network& network) {
  constexpr uint64_t kStepsOfRamp = 16;
  const uint64_t last = network.epoch_at(RunTime{network.scenario().duration});
  std::set<RunTime> times;
  const auto add = [&](uint64_t epoch) {
    if (epoch <= last) times.insert(network.epoch_start(epoch));
  };
  for (const PlannedEvent& planned : network.calendar().events()) {
    const Event& event = *planned.event;
    const bool meets_traffic = event.area || event.cell ||
                               network.is_router(planned.other == kNoNode ? planned.node : planned.other);
    if (!meets_traffic || !planned.changes_buckets()) continue;
    const uint64_t ramp = network.epoch_at(RunTime{event.ramp});
    for (uint64_t step = 0; step <= kStepsOfRamp; ++step)
      add(planned.first_epoch + ramp * step / kStepsOfRamp);
    add(planned.end_epoch);
  }
  for (const SatellitePair& ends : network.link_plan().unusual_pairs()) {
    for (const LinkPlan::Spell& spell : network.link_plan().find(ends)->spells) {
      add(spell.first_epoch);
      add(spell.end_epoch);
    }
  }
  return times;
}

}  // namespace skein
