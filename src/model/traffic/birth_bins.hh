#pragma once

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "model/traffic/birth.hh"

namespace skein {

// One task's births, sorted by worker and by tranche: the 2 ms of births that a worker takes in at once. They
// are filed by a counting sort: start(), count() for each, lay_out(), and then place() for each.
class BirthBins {
 public:
  static constexpr Nanos kTranche = std::chrono::milliseconds{2};
  static constexpr uint32_t kMostBins = 1 << 12;

  // Small enough for a loop to keep in registers.
  class Filer {
   public:
    Filer(Birth* births, uint32_t* starts) : births_(births), starts_(starts) {}

    // Counts go two places up, so that filling leaves each bin's start in its own place.
    void count(size_t bin) const { ++starts_[bin + 2]; }
    Birth& place(size_t bin) const { return births_[starts_[bin + 1]++]; }
    // Starts fetching the room that is about to be filled, a birth's worth at a time.
    [[gnu::always_inline]] void prefetch(size_t at) const { __builtin_prefetch(&births_[at], 1); }

   private:
    Birth* births_;
    uint32_t* starts_;
  };

  // It uses `room`, which must outlive it, until more births come than fit there.
  BirthBins(size_t workers, Nanos block_length, std::span<Birth> room)
      : tranches_(tranches_in(block_length)), births_(room), starts_(workers * tranches_ + 2) {}

  // A birth's bin is the sum of these two.
  uint32_t first_bin(unsigned worker) const { return worker * tranches_; }
  static uint32_t tranche_of(Nanos since_block) {
    return static_cast<uint32_t>(since_block.count()) / uint32_t{kTranche.count()};
  }
  static uint32_t tranches_in(Nanos block_length) { return tranche_of(block_length - Nanos{1}) + 1; }

  Filer start(size_t births) {
    if (births_.size() < births) [[unlikely]] {
      larger_room_.resize(births + births / 4);
      births_ = larger_room_;
    }
    std::ranges::fill(starts_, 0);
    return {births_.data(), starts_.data()};
  }
  void lay_out() { std::partial_sum(starts_.begin(), starts_.end(), starts_.begin()); }

  // The births of `count` bins.
  std::span<const Birth> in_bins(uint32_t first, uint32_t count) const {
    return {births_.data() + starts_[first], births_.data() + starts_[first + count]};
  }

 private:
  uint32_t tranches_;
  std::span<Birth> births_;
  std::vector<uint32_t> starts_;
  std::vector<Birth> larger_room_;
};

}  // namespace skein
