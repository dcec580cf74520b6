#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "record/run_records.hh"
#include "results/verdict/agreement.hh"

namespace skein {

struct Evidence;

inline constexpr std::string_view kSampledPackets = "sampled";

// How far a sample's lumps have moved one set of packets' figures, by the engine's estimate.
struct LumpEffect {
  std::string name;  // Such as "london > paris", "traffic.2" or "sampled".
  uint64_t packets = 0;
  Nanos wait{0};    // On their mean.
  double loss = 0;  // On the share that is lost.

  // Over 1 if either is more than a result may have.
  double of_limit() const;
};

std::string remedy_for(const LumpEffect& effect, double sample);

// How far chance alone may have moved the share lost and the mean delay of so few packets: three standard
// errors of the difference from the whole load's, which has other packets.
LumpEffect effect_of_chance(const Totals& totals, uint64_t mean_delay_ns, double sample);

// Worst first.
std::vector<LumpEffect> lump_effects(const RunHeader& header, const Evidence& evidence,
                                     uint64_t synthetic_packets);

}  // namespace skein
