#pragma once

#include <cstdint>
#include <map>
#include <tuple>

#include "base/ids.hh"
#include "base/time.hh"

namespace skein {

// Under a sample: an estimate of what lumps have changed for some packets, since one worker's last record.
struct LumpError {
  // A pair's real packets, or those of a traffic entry that runs whole. With neither, the sampled ones.
  struct Subject {
    static constexpr uint32_t kNoEntry = UINT32_MAX;

    NodeId from = kNoNode, to = kNoNode;
    uint32_t entry = kNoEntry;

    bool operator<(const Subject& other) const {
      return std::tie(from, to, entry) < std::tie(other.from, other.to, other.entry);
    }
  };

  Subject subject;
  uint64_t packets = 0;  // Only for an entry: those that came to their first router.
  Nanos wait{0};
  uint64_t drops = 0;       // Only older parts have any. They count as wrong, unless they are of lumps.
  int64_t wrong_fates = 0;  // The sum of LumpNoise::Error's, in millionths of a packet.
};

// Sums of those.
struct LumpErrors {
  std::map<LumpError::Subject, LumpError> by_subject;

  void add(const LumpError& more) {
    LumpError& sum = by_subject[more.subject];
    sum = {more.subject, sum.packets + more.packets, sum.wait + more.wait, sum.drops + more.drops,
           sum.wrong_fates + more.wrong_fates};
  }
};

}  // namespace skein
