#pragma once

#include <atomic>

#include "base/time.hh"
#include "dataplane/scheduler/thread_plan.hh"

namespace skein {

// How a host's threads are getting on with its tasks. They share one.
struct TasksDone {
  alignas(64) std::atomic<RunTime> at{RunTime::min()};  // When one of the crew last found no work.
  alignas(64) std::atomic<unsigned> wanted{0};  // Threads for tasks. Past the io_threads, workers are lent.
  std::atomic<unsigned> helpers{0};             // In a front: further threads, after those, that run windows.
  std::atomic<bool> is_busy{false};             // They have lately been worth a thread.
  alignas(64) std::atomic<Nanos::rep> task_work{0}, other_work{0};  // Since `reviewed_at`.
  std::atomic<double> in_others{0};  // The threads that other work has kept busy of late.
  std::atomic<double> in_tasks{0};   // And the tasks.
  // In a front, from its FeedOutlook: by what factor that work is about to grow, and whether the background
  // has no core to spare.
  std::atomic<double> growth{1};
  std::atomic<bool> is_short_of_lead{false};
  std::atomic<RunTime> reviewed_at{RunTime{}};
  std::atomic<RunTime> busy_at{RunTime{}};
  std::atomic<RunTime> needed_at{RunTime{}};  // When the crew was last not too large.
  std::atomic<RunTime> helped_at{RunTime{}};  // The same for the helpers.
};

// Nothing can foresee what applications will send, so tasks get as many threads as their measured work needs:
// first the plan's io_threads, and then its last workers. If they poll, they are the crew, and leave windows
// to the others. Each thread has its own, and none waits for another.
class TaskCrew {
 public:
  static constexpr Nanos kReviewEvery = std::chrono::milliseconds{5};
  static constexpr Nanos kOthersMeanOver = std::chrono::milliseconds{100};
  // A worker's slabs cost their new threads a cache, so it is not given back for a short pause.
  static constexpr Nanos kKeptFor = std::chrono::milliseconds{500};

  TaskCrew(const ThreadPlan& plan, TasksDone& done) : plan_(plan), done_(done) {}

  // How long a thread with nothing to do sleeps at most. With 0 it polls.
  Nanos nap() const noexcept {
    return plan_.polls_if_busy && done_.is_busy.load(std::memory_order_relaxed) ? Nanos{0} : plan_.nap;
  }
  // One that naps is no quicker for being idle, so such threads have no crew.
  bool has(unsigned thread) const noexcept {
    return nap() == Nanos{0} && thread < std::min(plan_.threads(), plan_.workers + for_tasks()) &&
           (thread >= plan_.workers || thread + wanted() >= plan_.threads());
  }
  // One of the io_threads that is not needed now. It sleeps, and takes only tasks that others have left
  // waiting.
  bool stands_by(unsigned thread) const noexcept { return thread >= plan_.workers + in_use(); }
  // One that stands by on a worker's core takes no task, since it could lose the core in the middle of one.
  bool is_off_duty(unsigned thread) const noexcept {
    return thread + plan_.lent_cores >= plan_.threads() && stands_by(thread);
  }
  // For the front's crew: how many of the background's cores it has now.
  unsigned borrowed_cores() const noexcept {
    const unsigned used = in_use();
    return used - std::min(used, plan_.io_threads - plan_.lent_cores);
  }
  // This thread has spent so much more in tasks' turns.
  void add_work(Nanos work, RunTime now) noexcept;
  // Or on windows and births.
  void add_other_work(Nanos work, RunTime now) noexcept;

 private:
  unsigned wanted() const noexcept { return done_.wanted.load(std::memory_order_relaxed); }
  // The first io_thread always serves them, if it has a core of its own.
  unsigned least_for_tasks() const noexcept { return plan_.io_threads > plan_.lent_cores ? 1 : 0; }
  unsigned for_tasks() const noexcept { return std::max(wanted(), least_for_tasks()); }
  // Of the io_threads.
  unsigned in_use() const noexcept {
    return std::min(for_tasks() + done_.helpers.load(std::memory_order_relaxed), plan_.io_threads);
  }
  void tell(RunTime now) noexcept;
  void review(double in_tasks, double in_others, RunTime now) const noexcept;

  const ThreadPlan& plan_;
  TasksDone& done_;
  Nanos untold_work_{0}, untold_other_work_{0};
  RunTime next_telling_{};
};

}  // namespace skein
