#include "model/placement/recutter.hh"

#include <algorithm>
#include <utility>

namespace skein {

RunTime next_cut_time(const Network& network, RunTime last, RunTime soonest, double rate) {
  const auto usual = std::chrono::duration_cast<Nanos>(kBetweenCuts * std::max(rate, 1.0));
  const RunTime least = std::max(last + usual * 2 / 3, soonest + usual / 5);
  const RunTime slot_start =
      network.epoch_start(network.calendar().stretch_end(network.epoch_at(least - Nanos{1})));
  // With slack a move changes how long packets are parked on their way, so links get a burst or a gap. Only a
  // slot's start has those anyway.
  if (slot_start < least + usual || network.scenario().background.has_slack()) return slot_start;
  return network.epoch_start(network.epoch_at(least + usual / 3 - Nanos{1}) + 1);
}

const PlaneCutter& Recutter::cutter_for(RunTime from, RunTime until) {
  std::vector<uint64_t> slots = slots_to_survey(network_, demand_, from, until - from);
  if (slots.empty() || slots == slots_) return cutter_;
  if (!surveyor_) {
    survey_ = survey_planes(network_, demand_, 1, {}, 1);
    surveyor_.emplace(network_, demand_, 1);
  }
  slots_ = std::move(slots);
  surveyor_->survey(slots_, survey_);
  return cutter_ = cutter_.with(survey_);
}

}  // namespace skein
