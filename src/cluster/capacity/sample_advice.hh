#pragma once

#include <optional>

#include "model/scenario/talking_pairs.hh"
#include "model/traffic/least_sample.hh"

namespace skein {

// The pairs for which flows run whole, in the scenario's own sample or else in any other.
TalkingPairs pairs_under_sample(const Scenario& scenario);

// What a scenario's forwarding takes under a sample, as a share of what its whole load takes.
class SampleWork {
 public:
  // It builds so many slots, if it has pairs, and goes by the one in which most runs whole.
  SampleWork(const Network& network, const Demand& demand, uint32_t slots);

  bool can_be_lessened() const { return share_ > 0; }
  double at(double sample) const { return sample == 1 ? 1 : share_ * (sample + whole_) + 1 - share_; }
  // Of that, over what it would take if no flow ran whole for a pair.
  double over_lumps_alone(double sample) const { return at(sample) / (share_ * sample + 1 - share_); }
  // The sample that takes so much. It may be below 0.
  double sample_for(double work) const { return (work - (1 - share_)) / share_ - whole_; }
  // What choosing the flows that run whole adds to the builders of link state, as measured here.
  double choosing_cores() const { return choosing_cores_; }

 private:
  double share_;      // That can be sampled.
  double whole_ = 0;  // What the flows that run whole for pairs take, as a share of that.
  double choosing_cores_ = 0;
};

// The sample for a scenario whose synthetic load has room for only `headroom` times itself.
struct SampleAdvice {
  SampleAdvice(const Network& network, const Demand& demand, const SampleWork& work, double headroom);

  std::optional<double> sample;  // Empty if none that is allowed would fit.
  std::string obstacle;          // Then why not, unless nothing can be sampled.
};

// The size of the packet that the mean sampled byte is in. 0 if nothing can be sampled.
double usual_sampled_bytes(const Scenario& scenario);
// What a sample adds to the mean wait at a bucket with that load, if a packet takes `packet_s` of it.
double wait_for_lumps_s(double load, double packet_s, double sample);

}  // namespace skein
