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

  // It uses `room`, which must outlive it, until more births come than fit there.
  BirthBins(size_t workers, Nanos block_length, std::span<Birth> room)
      : tranches_(static_cast<size_t>((block_length + kTranche - Nanos{1}) / kTranche)),
        births_(room),
        starts_(workers * tranches_ + 2) {}

  void start(size_t births) {
    if (births_.size() < births) [[unlikely]] {
      larger_room_.resize(births + births / 4);
      births_ = larger_room_;
    }
    std::ranges::fill(starts_, 0);
    counted_ = 0;
  }
  // Counts go two places up, so that filling leaves each bin's start in its own place.
  void count(unsigned worker, Nanos since_block) {
    __builtin_prefetch(&births_[counted_++], 1);
    ++starts_[bin_of(worker, since_block) + 2];
  }
  void lay_out() { std::partial_sum(starts_.begin(), starts_.end(), starts_.begin()); }
  Birth& place(unsigned worker, Nanos since_block) {
    return births_[starts_[bin_of(worker, since_block) + 1]++];
  }

  // A worker's, tranche by tranche.
  std::span<const Birth> of_worker(unsigned worker) const {
    return {births_.data() + starts_[worker * tranches_], births_.data() + starts_[(worker + 1) * tranches_]};
  }
  size_t tranches() const { return tranches_; }

 private:
  size_t bin_of(unsigned worker, Nanos since_block) const {
    return worker * tranches_ + static_cast<uint32_t>(since_block.count()) / uint32_t{kTranche.count()};
  }

  size_t tranches_;
  std::span<Birth> births_;
  std::vector<uint32_t> starts_;
  size_t counted_ = 0;
  std::vector<Birth> larger_room_;
};

}  // namespace skein
