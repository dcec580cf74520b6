#pragma once

#include <array>

#include "base/huge_array.hh"
#include "model/bucket/lump_noise.hh"

namespace skein {

// Under a sample, the LumpNoise of each bucket on one host. Only the bucket's worker uses it.
struct NoiseStore {
  struct OfLink {
    LumpNoise noise;
    uint64_t slots = 0;  // One more than the number of the slot that it is of.
  };

  HugeArray<LumpNoise> satellites;
  std::array<HugeArray<OfLink>, 2> links;  // As BucketStore's.
};

}  // namespace skein
