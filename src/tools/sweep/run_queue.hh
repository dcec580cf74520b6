#pragma once

#include <chrono>
#include <deque>
#include <optional>
#include <vector>

#include "base/time.hh"

namespace skein {

// Decides which of a sweep's runs each allocation does next, and what a failure costs. A failure may be the
// run's fault or its hosts', so the run is tried again, and the hosts rest while others may do better.
// It is given the time and does no I/O.
class RunQueue {
 public:
  using Moment = std::chrono::steady_clock::time_point;

  static constexpr int kTries = 3;
  // The loss of a host is seldom the run's fault. But one that kills its hosts must not go on for ever.
  static constexpr int kLosses = 20;
  // How long a sweep waits for hosts that have answered before, or have worked. It allows for a reboot.
  static constexpr Nanos kLongestAbsence = std::chrono::minutes{3};

  enum class Failure : uint8_t {
    kHostLost,  // The run had started, and a cluster's host died in it or went out of reach.
    kInRun,     // It had started, and failed in another way.
    kAtStart,   // A cluster's hosts could not start it.
    kRefused,   // Its settings are at fault, or this machine is.
  };

  // An allocation that cannot start a run gets other hosts, and after so many `regroupings` has been without
  // each.
  RunQueue(std::deque<size_t> runs, size_t allocations, size_t regroupings = 0)
      : waiting_(std::move(runs)),
        allocations_(allocations),
        rolls_(allocations),
        regroupings_(regroupings) {}

  void add_allocation() {
    allocations_.emplace_back();
    rolls_.emplace_back();
  }

  // Nothing is left to do, or no host to do it.
  bool is_over(Moment now) const;
  // Nothing if no run is waiting or the allocation is resting. One of the last three calls must follow.
  std::optional<size_t> take(size_t allocation, Moment now);

  // So many of its hosts answer.
  void count_hosts(size_t allocation, size_t answering);

  // A run that has ended is to be done once more, after those that are waiting.
  void repeat(size_t run) { waiting_.push_back(run); }

  void finish(size_t allocation);
  // Too few hosts were up, so the run was not tried. True if they have only now gone. Hosts that `are_coming`
  // answer, and are waited for as long as they do.
  bool find_absent(size_t allocation, size_t run, Moment now, bool are_coming = false);
  // True if the run will be tried again.
  bool fail(size_t allocation, size_t run, Failure failure, Moment now);

 private:
  struct Health {
    bool has_answered = false;
    int failures = 0;  // In a row.
    std::optional<Moment> absent_since, failing_since;
    Moment rests_until{}, took_at{};

    bool is_well() const { return failures == 0 && !absent_since; }
    bool may_return(Moment now) const {
      return has_answered && absent_since && now - *absent_since < kLongestAbsence;
    }
  };

  struct Roll {
    size_t latest = 0, most = 0;  // Hosts that answered.
  };

  bool has_hosts(Moment now) const;

  std::deque<size_t> waiting_;
  std::vector<size_t> failed_, spoiled_;  // A run is in one of them once for each try that counted.
  std::vector<Health> allocations_;
  std::vector<Roll> rolls_;
  size_t regroupings_;
  bool has_started_any_ = false;
  size_t under_way_ = 0;  // Each may still come back to `waiting_`.
};

}  // namespace skein
