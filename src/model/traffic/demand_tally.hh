#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hh"

namespace skein {

// What has become of some of a demand's packets. Tallies add up to the same in any order.
struct DemandTally {
  uint64_t delivered = 0, queue_full = 0, no_link = 0;
  uint64_t dropped_bytes = 0, delivered_bytes = 0;
  // The rest are over the delivered packets. A sum of whole nanoseconds could wrap within hours.
  uint64_t delay_us = 0, delay_rest_ns = 0, distance_m = 0;
  Nanos least_delay = Nanos::max(), most_delay{0};
  // A histogram of delays, without its empty bins. Each has its number above its count, so they are in order.
  std::vector<uint64_t> bins;

  uint64_t offered() const { return delivered + queue_full + no_link; }
  void deliver(Nanos delay, uint32_t bytes, uint32_t great_circle_m);
  DemandTally& operator+=(const DemandTally& other);

  // These require a delivered packet. The second is within 0.4%.
  Nanos mean_delay() const;
  Nanos delay_p99() const;
};

}  // namespace skein
