#pragma once

#include <cstdint>

#include "base/time.hh"
#include "model/scenario/sample.hh"

namespace skein {

// What a packet takes of a bucket between routers. A sampled one also stands for others that came just before
// it. They are sent in whatever time the bucket has just been idle, so at an idle one it takes only its own
// time, and holds nothing up. What that time leaves of them goes ahead of it.
struct Lump {
  static constexpr int kFractionBits = 10;

  // A packet that stands for itself.
  Lump(uint32_t own_bytes) : bytes(own_bytes) {}  // NOLINT: implicit.
  // `time` rounds `packets` up or down, so that sums of them are right on average, whoever makes them.
  Lump(uint32_t own_bytes, double weight, RunTime time)
      : bytes(lump_bytes(own_bytes, weight)),
        others_bytes(bytes - own_bytes),
        packets((in_fractions(weight) + to_ns(time) % (1 << kFractionBits)) >> kFractionBits) {}

  static int64_t in_fractions(double weight) { return static_cast<int64_t>(weight * (1 << kFractionBits)); }

  uint32_t bytes, others_bytes = 0;  // The second is part of the first.
  uint32_t packets = 1;
};

}  // namespace skein
