#pragma once

#include <span>
#include <vector>

#include "base/run_clock.hh"
#include "base/task.hh"
#include "dataplane/scheduler/absence_meter.hh"
#include "dataplane/scheduler/choice.hh"
#include "dataplane/scheduler/task_crew.hh"
#include "dataplane/scheduler/thread_plan.hh"
#include "model/timeline/epoch_waits.hh"

namespace skein {

// What a scheduler's thread needs of the engine, besides slabs and tasks.
class Groundwork {
 public:
  // No packet that is due before this is still to be handed over.
  virtual RunTime low_watermark(RunTime now) = 0;
  // Does a short piece of work that is not yet needed. False if there is none.
  virtual bool work_ahead() = 0;
  // Some slab has run every window before `time`.
  virtual void keep_up(RunTime time) = 0;
  // Offline: whether windows are nearly empty at `time`, so that one thread runs them faster than several.
  virtual bool is_in_lull(RunTime time) = 0;
  // Whether the edge of a run with a lead has this thread's core for now.
  virtual bool has_lent_core() { return false; }

 protected:
  ~Groundwork() = default;
};

// One of the threads that do all of a host's time-critical work. Each does what choose()
// says, or else works ahead, or else rests. A slab is a task whose turn is one window, and is due at that
// window's end. It belongs to the thread that ran it last, so slabs drift away from a core that has slowed.
class SchedulerThread {
 public:
  struct Setup {
    const ThreadPlan& plan;
    const RunClock* clock = nullptr;  // Null offline.
    std::span<Task* const> slabs;
    TasksDone& tasks_done;
    unsigned number = 0;
  };

  SchedulerThread(const Setup& setup, Groundwork& groundwork);

  // Returns once `finishing` is set.
  void run(std::span<Task* const> tasks, const std::atomic<bool>& finishing);
  // Any thread. How long it has had work so far, even while it waited for its core.
  Nanos busy_time() const { return busy_time_.load(std::memory_order_relaxed); }
  Nanos task_time() const { return task_time_.load(std::memory_order_relaxed); }  // A part of that.
  // Any thread. How long it has been blocked on link state, which is no work.
  Nanos link_state_time() const { return epoch_waits_.total(); }
  // Any thread.
  ThreadTimes times() const { return absences_.times(); }

 private:
  // When this thread first saw a task waiting `since`.
  struct FirstSight {
    RunTime since = kNever, at{};
  };

  Sight look();
  void take_role();
  bool runs_windows() const { return !is_in_crew_ && !stands_by_; }
  bool must_look_at_tasks(RunTime now);
  void look_at_tasks(RunTime now);
  void note_tasks_done(RunTime now);
  void look_at_slab(size_t slab);
  bool work(const Sight& sight);
  bool run_window(size_t slab, RunTime horizon);
  void rest(const Sight& sight);
  bool is_at_standstill(const Sight& sight);
  void wait_for_others();
  void sleep_for(Nanos span);

  const Setup setup_;
  Groundwork& groundwork_;
  TaskCrew crew_{setup_.plan, setup_.tasks_done};
  std::span<Task* const> tasks_;
  // A slab's due time only rises, so an old sight of it is never too late.
  std::vector<SlabSight> slabs_;
  std::vector<std::chrono::steady_clock::time_point> left_since_;  // Offline, for each of those.
  std::vector<RunTime> tasks_waiting_since_;
  std::vector<uint8_t> is_anothers_task_;  // Another of the crew ran it last.
  std::vector<FirstSight> first_sights_;   // Of those.
  RunTime next_full_look_ = RunTime::min();
  Nanos nap_ = crew_.nap();
  bool is_in_crew_ = false, stands_by_ = false;
  bool served_task_ = false;  // In this round of its loop.
  RunTime own_due_{}, low_watermark_{}, last_window_{};
  RunTime tasks_done_at_ = RunTime::min();  // As last read or written.
  std::optional<size_t> last_slab_;
  RunTime horizon_at_rest_ = kNever, held_since_{};
  unsigned fruitless_tries_ = 0;
  bool is_in_lull_ = false;
  RunTime rested_at_{};  // Offline, when it last gave every task a turn.
  Nanos slept_{0};       // By choice, in this round of its loop.
  AbsenceMeter absences_;
  alignas(64) std::atomic<Nanos> busy_time_{};
  std::atomic<Nanos> task_time_{};
  EpochWaits epoch_waits_;
};

}  // namespace skein
