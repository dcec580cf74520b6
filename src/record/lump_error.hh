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
  uint64_t packets = 0;  // That came to their first router. The sampled ones are not counted.
  Nanos wait{0};
  int64_t millionths_lost = 0;  // Of a packet: how many more the whole load would lose.
};

// Sums of those.
struct LumpErrors {
  std::map<LumpError::Subject, LumpError> by_subject;

  void add(const LumpError& more) {
    LumpError& sum = by_subject[more.subject];
    sum = {more.subject, sum.packets + more.packets, sum.wait + more.wait,
           sum.millionths_lost + more.millionths_lost};
  }
};

}  // namespace skein
