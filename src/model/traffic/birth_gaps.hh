#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <vector>

#include "base/errors.hh"
#include "base/host_set.hh"
#include "model/scenario/scenario.hh"

namespace skein {

// The epochs in which no synthetic packet is born. Flows go on through them, so later births are those of a
// run with no gap. Any thread may call it.
//
// A gap is added during a hold, as a change is to the timeline. It needs a hold of its own: while the workers
// stand still the edge follows the clock, and settles the very epochs whose births are to be skipped.
class BirthGaps {
 public:
  explicit BirthGaps(const Scenario& scenario) : epoch_(scenario.time.epoch) {
    for (const BirthGap gap : scenario.birth_gaps) add(gap);
  }

  // Keeps births from being settled from the epoch that is returned, which starts at `time` or later.
  RunTime hold(RunTime time) {
    const std::lock_guard lock{mutex_};
    return held_from_ = std::max(up_to_epoch(time), settled_until_.load());
  }
  // It may begin before the `lost` hosts' satellites are taken over. The others count their births meanwhile.
  void add(BirthGap gap, HostSet lost = 0) {
    const std::lock_guard lock{mutex_};
    ensure(gap.from >= settled_until_.load(), "a gap touches no birth that is settled");
    gaps_.push_back({up_to_epoch(gap.from), up_to_epoch(gap.until)});
    lost_.push_back(lost);
    end_ = std::max(end_.load(), gaps_.back().until);
  }
  void release() {
    const std::lock_guard lock{mutex_};
    held_from_ = kNever;
  }

  // Fixes which births before that time are skipped. False during a hold of any.
  bool settle(RunTime until) {
    if (until <= settled_until_.load()) return true;
    const std::lock_guard lock{mutex_};
    if (until > held_from_) return false;
    settled_until_ = std::max(settled_until_.load(), up_to_epoch(until));
    return true;
  }
  // For a time that is settled.
  bool cover(RunTime time) const {
    if (time >= end_.load()) return false;
    const std::lock_guard lock{mutex_};
    return std::ranges::any_of(gaps_, [&](BirthGap gap) { return gap.covers(time); });
  }
  // Likewise. None outside a gap.
  HostSet lost_at(RunTime time) const {
    if (time >= end_.load()) return 0;
    const std::lock_guard lock{mutex_};
    HostSet lost = 0;
    for (size_t at = 0; at < gaps_.size(); ++at) lost |= gaps_[at].covers(time) ? lost_[at] : 0;
    return lost;
  }

  void count_skipped(uint64_t births) { skipped_.fetch_add(births, std::memory_order_relaxed); }
  uint64_t skipped() const { return skipped_.load(std::memory_order_relaxed); }

 private:
  RunTime up_to_epoch(RunTime time) const {
    return RunTime{(time.time_since_epoch() + epoch_ - Nanos{1}) / epoch_ * epoch_};
  }

  const Nanos epoch_;
  mutable std::mutex mutex_;
  std::vector<BirthGap> gaps_;
  std::vector<HostSet> lost_;  // For each gap.
  RunTime held_from_ = kNever;
  std::atomic<RunTime> settled_until_{};
  std::atomic<RunTime> end_{};  // Of them all.
  std::atomic<uint64_t> skipped_{0};
};

}  // namespace skein
