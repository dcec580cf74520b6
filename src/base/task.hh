#pragma once

#include <algorithm>
#include <atomic>
#include <climits>
#include <thread>

#include "base/time.hh"

namespace skein {

// A short piece of recurring work that any of the scheduler's threads may do, one at a time. It is held only
// during a turn, so a thread that stalls between turns holds up nothing. Nothing wakes a thread for it: they
// look at every task several times a millisecond.
class Task {
 public:
  explicit Task(RunTime due = kNever) : due_(due) {}
  virtual ~Task() = default;

  // Any thread may call the rest.

  // When it must next have a turn, to the microsecond. It may be kNever.
  RunTime due() const noexcept { return due_.load(std::memory_order_relaxed); }
  // Since when it has had work, or kNever if it has none or is held. Work from outside counts from its last
  // turn.
  RunTime waiting_since(RunTime now) const noexcept {
    if (is_held()) return kNever;
    if (due() <= now) return std::max(due(), last_turn());
    return is_called(now) ? last_turn() : kNever;
  }
  // How much longer than other tasks it is left to threads that have no window to run.
  virtual Nanos patience() const noexcept { return Nanos{0}; }
  // Likewise, to the thread of the crew that ran it last.
  virtual Nanos cost_of_moving() const noexcept { return Nanos{0}; }
  bool is_held() const noexcept { return is_held_.load(std::memory_order_relaxed); }
  // A turn has thrown, and there will be no other.
  bool is_broken() const noexcept { return is_broken_; }
  // The scheduler's thread that ran it last.
  unsigned owner() const noexcept { return owner_.load(std::memory_order_relaxed); }
  void give_to(unsigned thread) noexcept { owner_.store(thread, std::memory_order_relaxed); }

  // False if another thread has it.
  bool try_turn(RunTime now) { return try_turn(now, owner()); }
  bool try_turn(RunTime now, unsigned thread) {
    if (!try_hold()) return false;
    give_to(thread);
    last_turn_.store(now, std::memory_order_relaxed);
    try {
      due_.store(turn(now), std::memory_order_relaxed);
    } catch (...) {
      is_broken_ = true;  // It stays held, so that no turn starts from what this one left.
      throw;
    }
    is_held_.store(false, std::memory_order_release);
    return true;
  }

 protected:
  // When its last turn began.
  RunTime last_turn() const noexcept { return last_turn_.load(std::memory_order_relaxed); }

  // Whether work has come from outside, or may have. Any thread calls it, without holding the task.
  virtual bool is_called(RunTime now) const noexcept = 0;
  // Returns due(). `now` may be a little before the previous turn's. Offline, it is a worker's progress.
  virtual RunTime turn(RunTime now) = 0;

  // Waits for the end of any turn, and lets no other begin.
  void retire() noexcept {
    while (!is_retired_ && !is_broken() && !try_hold()) std::this_thread::yield();
    is_retired_ = true;
  }

 private:
  bool try_hold() noexcept { return !is_held() && !is_held_.exchange(true, std::memory_order_acquire); }

  alignas(64) std::atomic<bool> is_held_{false};
  std::atomic<bool> is_broken_{false};
  bool is_retired_ = false;
  std::atomic<unsigned> owner_{UINT_MAX};
  std::atomic<RunTime> due_, last_turn_{RunTime::min()};
};

}  // namespace skein
