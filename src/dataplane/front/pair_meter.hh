#pragma once

#include <optional>
#include <unordered_map>

#include "model/placement/pair_paths.hh"

namespace skein {

// Finds the pairs that talk, and the most that each has sent in 10 ms. It goes by the packets alone, so a
// replay finds the same.
class PairMeter {
 public:
  // A pair's packets come in order. If this one takes it past its last figure, returns a new one, which is a
  // quarter over its rate.
  std::optional<PairRate> count(TalkingPair pair, uint32_t bytes, RunTime time) {
    constexpr Nanos kSpan = std::chrono::milliseconds{10};
    Sent& sent = sent_[uint64_t{index_of(pair.from)} << 32 | index_of(pair.to)];
    if (time >= sent.until) sent = {time + kSpan, 0, sent.most_bytes};
    if ((sent.bytes += bytes) <= sent.most_bytes) return std::nullopt;
    sent.most_bytes = sent.bytes + sent.bytes / 4;
    return PairRate{pair, static_cast<float>(8 * static_cast<double>(sent.most_bytes) / to_seconds(kSpan))};
  }

 private:
  struct Sent {
    RunTime until{};
    uint64_t bytes = 0, most_bytes = 0;
  };

  std::unordered_map<uint64_t, Sent> sent_;
};

}  // namespace skein
