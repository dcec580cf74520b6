#include "dataplane/scheduler/scheduler.hh"

#include <hwy/cache_control.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "dataplane/scheduler/window.hh"

namespace skein {

using namespace std::chrono_literals;

namespace {

// A turn that takes longer has been stalled, which is no reason to change the crew.
constexpr Nanos kLongestTurn = 300us;

// Offline, a slab is taken from another thread only once it could have run for this long. One that is merely
// between two windows would run no sooner elsewhere, and would leave its cache behind. In a lull its
// thread sleeps, so it is taken at once.
constexpr Nanos kLeftAlone = 20us;

// For a microsecond or two. A thread that looks for work without a break slows its SMT sibling.
void leave_core_to_sibling() {
  constexpr int kPauses = 100;
  for (int pause = 0; pause < kPauses; ++pause) hwy::Pause();
}

}  // namespace

SchedulerThread::SchedulerThread(const Setup& setup, Groundwork& groundwork)
    : setup_(setup), groundwork_(groundwork), slabs_(setup.slabs.size()), left_since_(slabs_.size()) {
  for (size_t slab = 0; slab < slabs_.size(); ++slab) {
    if (slab * setup.plan.workers / slabs_.size() == setup.number) setup.slabs[slab]->give_to(setup.number);
    look_at_slab(slab);
  }
}

void SchedulerThread::run(std::span<Task* const> tasks, const std::atomic<bool>& finishing) {
  tasks_ = tasks;
  tasks_waiting_since_.resize(tasks.size());
  first_sights_.resize(tasks.size());
  is_anothers_task_.resize(tasks.size());
  absences_.start(setup_.plan.shares_cores());
  epoch_waits_.watch_this_thread();
  Nanos blocked{0};
  auto start = std::chrono::steady_clock::now();
  while (!finishing.load(std::memory_order_relaxed)) {
    bool had_work = false;
    const Sight sight = look();
    if ((is_in_lull_ && setup_.number != 0) || groundwork_.has_lent_core() ||
        crew_.is_off_duty(setup_.number)) {
      sleep_for(1ms);  // Other threads take its slabs.
    } else if (work(sight)) {
      had_work = true;
      fruitless_tries_ = 0;
    } else {
      rest(sight);
    }
    // If it lost its core in the middle of a window, every other thread would soon wait for that.
    if (setup_.plan.gives_way(setup_.number)) std::this_thread::yield();
    const auto end = std::chrono::steady_clock::now();
    const Nanos blocked_before = std::exchange(blocked, link_state_time());
    const Nanos taken =
        end - std::exchange(start, end) - std::exchange(slept_, 0ns) - (blocked - blocked_before);
    if (had_work) busy_time_.store(busy_time() + taken, std::memory_order_relaxed);
    if (std::exchange(served_task_, false)) {
      task_time_.store(task_time() + taken, std::memory_order_relaxed);
      crew_.add_work(std::min(taken, kLongestTurn), sight.now);
    } else if (had_work && setup_.clock != nullptr) {
      crew_.add_other_work(std::min(taken, kLongestTurn), sight.now);
    }
    absences_.note(end, taken, had_work);
  }
}

// One that joins the crew or stands by lets its slabs fall due, and the others then take them.
void SchedulerThread::take_role() {
  const bool ran_windows = runs_windows();
  nap_ = crew_.nap();
  is_in_crew_ = crew_.has(setup_.number);
  stands_by_ = crew_.stands_by(setup_.number);
  if (runs_windows() == ran_windows) return;
  for (size_t slab = 0; slab < slabs_.size(); ++slab) look_at_slab(slab);
}

// A send runs an endpoint's network stack, which costs more on a core that has not run it lately, and pushes
// a slab out of that core's cache. So tasks are left to the crew, while it keeps up.
bool SchedulerThread::must_look_at_tasks(RunTime now) {
  // Empty windows cost far less than the frames that they would send, so tasks wait until no window can run.
  constexpr Nanos kLongestStride = 10ms;
  if (is_in_lull_) return now >= rested_at_ + kLongestStride;
  if (!runs_windows()) return true;
  if (tasks_done_at_ < now - kLeftToOwner)
    tasks_done_at_ = setup_.tasks_done.at.load(std::memory_order_relaxed);
  return tasks_done_at_ < now - kLeftToOwner;
}

// Within the crew too, a task is left to the thread whose cache holds it, until that falls behind. The wait
// counts from when it is seen, since work from outside would seem to have waited all through the last turn.
void SchedulerThread::look_at_tasks(RunTime now) {
  constexpr Nanos kFullLookEvery = 20us;
  const bool looks_at_all = !is_in_crew_ || now >= next_full_look_;
  if (looks_at_all) next_full_look_ = now + kFullLookEvery;
  for (size_t task = 0; task < tasks_.size(); ++task) {
    RunTime& since = tasks_waiting_since_[task] = kNever;
    if (!looks_at_all && is_anothers_task_[task] != 0) continue;
    const unsigned owner = tasks_[task]->owner();
    is_anothers_task_[task] = is_in_crew_ && owner != setup_.number && crew_.has(owner) ? 1 : 0;
    since = tasks_[task]->waiting_since(now);
    if (since == kNever) continue;
    if (is_anothers_task_[task] != 0) {
      if (first_sights_[task].since != since) first_sights_[task] = {since, now};
      since = first_sights_[task].at + kLeftToIdle + tasks_[task]->cost_of_moving();
    }
    if (own_due_ <= low_watermark_) since += tasks_[task]->patience();
    if (stands_by_) since += kLeftToOwner + nap_;
  }
}

void SchedulerThread::note_tasks_done(RunTime now) {
  constexpr Nanos kNoteEvery = 10us;
  if (now < tasks_done_at_ + kNoteEvery) return;
  tasks_done_at_ = now;
  setup_.tasks_done.at.store(now, std::memory_order_relaxed);
}

void SchedulerThread::look_at_slab(size_t slab) {
  const Task& task = *setup_.slabs[slab];
  SlabSight seen{task.due(), runs_windows() && task.owner() == setup_.number, task.is_held()};
  if (setup_.clock == nullptr && !seen.is_own && !is_in_lull_) {
    const auto now = std::chrono::steady_clock::now();
    if (seen.is_taken || seen.due != slabs_[slab].due || seen.due > low_watermark_) left_since_[slab] = now;
    seen.is_taken |= now - left_since_[slab] < kLeftAlone;
  }
  slabs_[slab] = seen;
}

// Reading what another thread writes slows them both, so it reads only what could change its choice.
Sight SchedulerThread::look() {
  take_role();
  RunTime hindmost = kNever;
  own_due_ = kNever;
  for (size_t slab = 0; slab < slabs_.size(); ++slab) {
    if (slabs_[slab].is_own) look_at_slab(slab);
    if (slabs_[slab].is_own) own_due_ = std::min(own_due_, slabs_[slab].due);
    hindmost = std::min(hindmost, slabs_[slab].due);
  }
  const RunTime next_due = own_due_ == kNever ? hindmost : own_due_;
  groundwork_.keep_up(next_due - kWindow);
  is_in_lull_ = setup_.clock == nullptr && groundwork_.is_in_lull(next_due);

  // Offline, it is always time for the next window. A thread with no slab may take any that has been left.
  const bool roams = own_due_ == kNever && runs_windows();
  const RunTime now = setup_.clock != nullptr ? setup_.clock->now()
                      : roams                 ? std::ranges::max(slabs_, {}, &SlabSight::due).due
                                              : next_due;
  // That time goes back when it takes a slab that is behind, and tasks would then always seem to have waited.
  Sight sight{.now = now,
              .last_window = std::min(last_window_, now),
              .left_to_owner = setup_.clock != nullptr ? kLeftToOwner + nap_ : 0ns,
              .slabs = std::span{slabs_}.first(runs_windows() ? slabs_.size() : 0)};
  if (low_watermark_ < sight.now) low_watermark_ = groundwork_.low_watermark(sight.now);
  sight.horizon = std::min(sight.now, low_watermark_);
  if (own_due_ > sight.horizon) {
    const RunTime overdue = sight.overdue();
    for (size_t slab = 0; slab < slabs_.size(); ++slab) {
      if (slabs_[slab].due <= overdue) look_at_slab(slab);
    }
  }
  if (setup_.clock == nullptr || own_due_ < sight.now - kLateAfter) sight.warm_slab = last_slab_;
  if (must_look_at_tasks(sight.now)) {
    look_at_tasks(sight.now);
    sight.tasks = tasks_waiting_since_;
  }
  return sight;
}

bool SchedulerThread::work(const Sight& sight) {
  const std::optional<Choice> choice = choose(sight);
  if (!choice && is_in_crew_) {
    note_tasks_done(sight.now);
    // A piece of drawing would keep a real packet waiting. But a worker's core was not one to spare.
    return setup_.number < setup_.plan.workers && groundwork_.work_ahead();
  }
  if (!choice) return !stands_by_ && groundwork_.work_ahead();
  if (choice->kind == Choice::Kind::kTask) {
    served_task_ = tasks_[choice->index]->try_turn(sight.now, setup_.number);
    is_anothers_task_[choice->index] = 0;
    return true;
  }
  // Offline no window is late, so it is better to work ahead than to take a slab from its cache.
  if (setup_.clock == nullptr && !slabs_[choice->index].is_own && groundwork_.work_ahead()) return true;
  return run_window(choice->index, sight.horizon) || groundwork_.work_ahead();
}

// False if the window needs work that should have been done ahead, or the host is fenced.
bool SchedulerThread::run_window(size_t slab, RunTime horizon) {
  const RunTime due = slabs_[slab].due;
  setup_.slabs[slab]->try_turn(horizon, setup_.number);
  look_at_slab(slab);
  last_slab_ = slab;
  last_window_ = setup_.clock != nullptr ? setup_.clock->now() : horizon;
  return slabs_[slab].due > due || slabs_[slab].is_taken;
}

// A nap leaves the core to the kernel's network stack and to applications. A thread wakes early for the tasks
// that it ran last, and polls through their last moments.
void SchedulerThread::rest(const Sight& sight) {
  constexpr Nanos kWakeAhead = 20us, kBeforeTheStart = 10ms;
  const RunTime now = sight.now;
  if (setup_.clock == nullptr) {
    for (Task* const task : tasks_) {
      if (is_in_lull_ || task->patience() == 0ns || task->waiting_since(now) != kNever)
        task->try_turn(now, setup_.number);
    }
    rested_at_ = now;
    return setup_.plan.dozes ? sleep_for(kLateAfter / 2) : wait_for_others();
  }
  if (now < RunTime{-2 * kBeforeTheStart}) return sleep_for(kBeforeTheStart);
  if (stands_by_) return sleep_for(kLateAfter / 2);
  if (nap_ == 0ns && sight.tasks.empty()) return leave_core_to_sibling();
  // A WaitMeter would take a much longer sleep for a stall of this host.
  if (nap_ > 0ns && is_at_standstill(sight)) return sleep_for(kLateAfter / 2);
  if (nap_ == 0ns || own_due_ <= now) return wait_for_others();

  RunTime wake = now + nap_ - (now.time_since_epoch() % nap_ + nap_) % nap_;
  for (const Task* const task : tasks_) {
    if (task->owner() == setup_.number) wake = std::min(wake, std::max(task->due(), now) - kWakeAhead);
  }
  wake <= now ? hwy::Pause() : sleep_for(wake - now);
}

// As when a peer is silent. The threads that are looking for a way to that peer then need the cores.
bool SchedulerThread::is_at_standstill(const Sight& sight) {
  constexpr Nanos kStandstill = 200ms;
  if (std::exchange(horizon_at_rest_, sight.horizon) != sight.horizon) held_since_ = sight.now;
  return sight.now - held_since_ > kStandstill;
}

void SchedulerThread::wait_for_others() {
  constexpr unsigned kYields = 100;
  constexpr Nanos kBlocked = 20us;
  if (nap_ == 0ns) return hwy::Pause();
  if (++fruitless_tries_ < kYields) return std::this_thread::yield();
  sleep_for(kBlocked);
}

void SchedulerThread::sleep_for(Nanos span) {
  slept_ += span;
  std::this_thread::sleep_for(span);
}

}  // namespace skein
