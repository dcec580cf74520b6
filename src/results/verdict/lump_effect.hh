#pragma once

#include <string>
#include <vector>

#include "record/run_records.hh"
#include "results/verdict/agreement.hh"

namespace skein {

struct Evidence;

// How far a sample's lumps have moved one set of packets' figures, by the engine's estimate.
struct LumpEffect {
  std::string name;  // Such as "london > paris", "traffic.2" or "sampled".
  uint64_t packets = 0;
  Nanos wait{0};    // On their mean.
  double loss = 0;  // On the share that is lost.

  // Over 1 if either is more than a result may have.
  double of_limit() const;
};

// Worst first.
std::vector<LumpEffect> lump_effects(const RunHeader& header, const Evidence& evidence,
                                     uint64_t synthetic_packets);

}  // namespace skein
