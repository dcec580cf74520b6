#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "model/topology/slot.hh"
#include "record/watched_bucket.hh"

namespace skein {

// The watched buckets of one host, by their two ends. A watch ends with its slot, but a slot that starts only
// for a move is none of the model's. There it goes on with the bucket's next worker or host.
class WatchStore {
 public:
  using Watched = std::map<std::pair<NodeId, NodeId>, WatchedBucket>;

  explicit WatchStore(unsigned workers) : of_worker_(workers) {}

  Watched& of_worker(unsigned worker) { return of_worker_[worker].watched; }
  // All that the workers had as `slot` began. Call it once they have finished the slot before. Each must do
  // so before it touches its own, and from then on none may change what this returns.
  Watched& passed_into(const Slot& slot) {
    const std::lock_guard lock{mutex_};
    if (std::exchange(passed_at_, slot.start) == slot.start) return passed_;
    passed_.clear();
    for (const auto& [watched] : of_worker_) passed_.insert(watched.begin(), watched.end());
    return passed_;
  }

 private:
  struct alignas(64) Own {
    Watched watched;
  };

  std::vector<Own> of_worker_;
  std::mutex mutex_;
  RunTime passed_at_{};
  Watched passed_;
};

}  // namespace skein
