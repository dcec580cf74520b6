#include "dataplane/engine/displacement.hh"

#include <algorithm>

namespace skein {

// Traffic that lasts to the run's end is shifted against whatever has changed on the way, if anything has.
Displacement::Displacement(const Scenario& scenario, const Demand& demand)
    : demand_(demand), slack_(scenario.background.slack) {
  const RunTime end{scenario.duration};
  const auto is_within = [&](RunTime time) { return time > RunTime{} && time < end; };
  const bool has_event = std::ranges::any_of(
      scenario.events, [&](const Event& event) { return is_within(event.at) || is_within(event.until); });
  for (const Traffic& entry : scenario.traffic) {
    ends_.push_back(entry.stop < end ? entry.stop : has_event || is_within(entry.start) ? end : kNever);
    first_end_ = std::min(first_end_, ends_.back());
  }
}

}  // namespace skein
