#pragma once

#include <atomic>

#include "base/time.hh"
#include "dataplane/scheduler/thread_plan.hh"

namespace skein {

// How a host's threads are getting on with its tasks. They share one.
struct TasksDone {
  alignas(64) std::atomic<RunTime> at{RunTime::min()};  // When one of the crew last found no work.
  alignas(64) std::atomic<unsigned> lent_workers{0};
  alignas(64) std::atomic<Nanos::rep> task_work{0}, other_work{0};  // Since `reviewed_at`.
  std::atomic<double> in_others{0};  // The threads that other work has kept busy of late.
  std::atomic<RunTime> reviewed_at{RunTime{}};
  std::atomic<RunTime> needed_at{RunTime{}};  // When the crew was last not too large.
};

// Which of a host's polling threads serve its tasks, and leave windows to the others: the plan's io_threads,
// and as many of its last workers as the tasks' measured work needs. Nothing can foresee what applications
// will send. Each thread has its own, and none waits for another.
class TaskCrew {
 public:
  static constexpr Nanos kReviewEvery = std::chrono::milliseconds{5};
  // A worker's slabs cost their new threads a cache, so it is not given back for a short pause.
  static constexpr Nanos kKeptFor = std::chrono::milliseconds{500};

  TaskCrew(const ThreadPlan& plan, TasksDone& done) : plan_(plan), done_(done) {}

  // One that naps is no quicker for being idle, so such threads have no crew.
  bool has(unsigned thread) const noexcept {
    return plan_.nap == Nanos{0} && thread < plan_.threads() &&
           thread + done_.lent_workers.load(std::memory_order_relaxed) >= plan_.workers;
  }
  // This thread has spent so much more in tasks' turns.
  void add_work(Nanos work, RunTime now) noexcept;
  // Or on windows and births.
  void add_other_work(Nanos work, RunTime now) noexcept;

 private:
  void tell(RunTime now) noexcept;
  void review(double in_tasks, double in_others, RunTime now) const noexcept;

  const ThreadPlan& plan_;
  TasksDone& done_;
  Nanos untold_work_{0}, untold_other_work_{0};
  RunTime next_telling_{};
};

}  // namespace skein
