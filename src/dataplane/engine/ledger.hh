#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "dataplane/exchange/watermarks.hh"
#include "model/topology/epoch.hh"
#include "record/recorder.hh"

namespace skein {

// Adds up what a host's workers have counted, for other threads to read.
class Ledger {
 public:
  Ledger(unsigned workers, Recorder& recorder)
      : pages_(workers), reported_(workers, RunTime{}), recorder_(recorder) {}

  // Each worker calls these for itself. `offer` gives up rather than wait for a reader.
  void offer(unsigned worker, const Totals& totals);
  void publish(unsigned worker, const Totals& totals);
  void checkpoint(unsigned worker, RunTime time, const Totals& totals);
  // The last worker to apply an epoch records it.
  void apply(unsigned worker, const Epoch& epoch, RunTime now, bool waited, bool is_after_end);

  // Says that the worker's totals are those of `time`, or would be if offer() had not given up.
  void report(unsigned worker, RunTime time) { reported_[worker].raise_to(time); }
  RunTime reported() const { return reported_.least(); }

  // A thread that draws births may wait for an epoch in a worker's place.
  void count_births_wait() { ++births_waits_; }
  uint64_t births_waits() const { return births_waits_.load(std::memory_order_relaxed); }

  Totals totals() const;
  std::vector<Checkpoint> take_checkpoints(size_t most = SIZE_MAX);

 private:
  struct Page {
    alignas(64) mutable std::mutex mutex;
    Totals totals;
    std::deque<Checkpoint> checkpoints;
    alignas(64) std::atomic<uint32_t> epochs_applied{0};
  };

  std::vector<Page> pages_;
  Marks reported_;
  Recorder& recorder_;
  std::atomic<uint32_t> epochs_recorded_{0};
  // Needs no lock: no epoch is recorded until the worker that recorded the last has applied it too.
  RunTime last_applied_ = RunTime::min();
  std::atomic<uint64_t> births_waits_{0};
  std::atomic<bool> waited_{false};
};

}  // namespace skein
