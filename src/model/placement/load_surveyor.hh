#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "model/placement/flow_walk.hh"
#include "model/placement/plane_survey.hh"
#include "model/timeline/slot_builder.hh"

namespace skein {

// Builds slots of its own, and walks a sample of the flows through them.
class LoadSurveyor {
 public:
  LoadSurveyor(const Network& network, const Demand& demand, unsigned threads);

  // Replaces the survey's work and traffic with those of the slots that start in these epochs.
  void survey(std::span<const uint64_t> epochs, PlaneSurvey& survey);

 private:
  std::vector<double> work_at(uint64_t epoch);
  void walk(const Slot& slot, ColumnRange columns, std::vector<double>& work, std::vector<double>& on_link);
  void add_traffic(uint32_t one, uint32_t other, double packets_per_s);

  const Network& network_;
  std::vector<SampledFlow> samples_;
  SlotBuilder builder_;
  std::unordered_map<uint64_t, double> traffic_;  // By its two satellites, summed over the slots.
};

}  // namespace skein
