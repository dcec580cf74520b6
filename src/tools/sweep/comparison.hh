#pragma once

#include "tools/sweep/arms.hh"
#include "tools/sweep/estimate.hh"

namespace skein {

// What one arm's runs that count gave for a measure.
struct ArmSample {
  std::vector<uint64_t> seeds;  // Ascending.
  std::vector<double> values;   // One for each seed.
  // Each value less the first arm's of the same seed, where that has one. None in the first arm.
  std::vector<double> differences;
};

struct ComparedMeasure {
  const Measure* measure = nullptr;
  std::map<size_t, ArmSample> arms;  // By their place. An arm with no value is absent.
};

// The measures of one pair of endpoints, of one file, or of the whole run.
using ComparedSubject = std::vector<ComparedMeasure>;

// Pairs come first, with the highest throughput before the rest, then their sum, applications' files, then
// the whole run.
std::vector<ComparedSubject> compare_arms(std::span<const Arm> arms);

}  // namespace skein
