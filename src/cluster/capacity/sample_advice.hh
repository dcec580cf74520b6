#pragma once

#include <optional>

#include "model/traffic/least_sample.hh"

namespace skein {

// The sample for a scenario whose synthetic load has room for only `headroom` times itself.
struct SampleAdvice {
  SampleAdvice(const Network& network, const Demand& demand, double headroom);

  std::optional<double> sample;  // Empty if none that is allowed would fit.
  std::string obstacle;          // Then why not, unless nothing can be sampled.
};

// The size of the packet that the mean sampled byte is in. 0 if nothing can be sampled.
double usual_sampled_bytes(const Scenario& scenario);
// What a sample adds to the mean wait at a bucket with that load, if a packet takes `packet_s` of it.
double wait_for_lumps_s(double load, double packet_s, double sample);

}  // namespace skein
