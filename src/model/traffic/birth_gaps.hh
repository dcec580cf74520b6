#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <vector>

#include "model/scenario/scenario.hh"

namespace skein {

// The epochs in which no synthetic packet is born. Flows go on through them, so later births are those of a
// run with no gap. Any thread may call it.
class BirthGaps {
 public:
  explicit BirthGaps(const std::vector<BirthGap>& planned) {
    for (const BirthGap gap : planned) add(gap);
  }

  // Requires that none of its epochs is settled.
  void add(BirthGap gap) {
    const std::lock_guard lock{mutex_};
    gaps_.push_back(gap);
    end_ = std::max(end_.load(), gap.until);
  }
  // For a settled epoch.
  bool cover(RunTime epoch_start) const {
    if (epoch_start >= end_.load()) return false;
    const std::lock_guard lock{mutex_};
    return std::ranges::any_of(gaps_, [&](BirthGap gap) { return gap.covers(epoch_start); });
  }

  void count_skipped(uint64_t births) { skipped_.fetch_add(births, std::memory_order_relaxed); }
  uint64_t skipped() const { return skipped_.load(std::memory_order_relaxed); }

 private:
  mutable std::mutex mutex_;
  std::vector<BirthGap> gaps_;
  std::atomic<RunTime> end_{};  // Of them all.
  std::atomic<uint64_t> skipped_{0};
};

}  // namespace skein
