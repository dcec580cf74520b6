#include "dataplane/engine/scheduler.hh"

#include <hwy/cache_control.h>

#include <algorithm>
#include <thread>

namespace skein {

using namespace std::chrono_literals;

SchedulerThread::SchedulerThread(const EngineSetup& setup, Timeline& timeline, BirthSupply& births,
                                 Ledger& ledger, const std::vector<std::unique_ptr<Worker>>& workers,
                                 unsigned number)
    : setup_(setup),
      births_(births),
      ledger_(ledger),
      workers_(workers),
      number_(number),
      own_(number < workers.size() ? workers[number].get() : nullptr),
      cursor_(timeline),
      scratch_(own_ != nullptr ? births.make_scratch() : GeneratorScratch{}) {}

void SchedulerThread::prepare() {
  while (own_ != nullptr && draw_births()) {
  }
}

void SchedulerThread::run(std::span<Task* const> tasks, Border* border, const std::atomic<bool>& finishing) {
  tasks_ = tasks;
  border_ = border;
  if (!setup_.is_offline() && setup_.threads.rest != Rest::kSpin) shorten_time_slice();
  while (!finishing.load(std::memory_order_relaxed)) {
    cursor_.move_to(workers_[number_ % workers_.size()]->due() - kWindow);
    const auto start = std::chrono::steady_clock::now();
    setup_.is_offline() ? run_offline() : run_in_real_time();
    if (!std::exchange(has_rested_, false))
      busy_time_ = busy_time() + (std::chrono::steady_clock::now() - start);
  }
}

// The threads take turns at the tasks, and all do them while they wait.
void SchedulerThread::run_offline() {
  const RunTime due = own_->due();
  const bool has_run = own_->take_turn();
  if (!has_run || due.time_since_epoch() / kWindow % workers_.size() == number_) {
    for (Task* const task : tasks_) task->try_turn(due);
  }
  if (has_run || draw_births()) {
    fruitless_tries_ = 0;
  } else {
    wait_for_others();
  }
}

void SchedulerThread::run_in_real_time() {
  // A thread leaves the tasks to one that has less to do, but for no longer than this.
  constexpr Nanos kNeglected = 120us;
  // Every worker waits for one that is behind, so that one leaves them for longer.
  constexpr Nanos kLongNeglected = 500us;
  // One that dozes is no help: across a short link, a peer cannot wait that long for a frame.
  const bool has_help =
      own_ != nullptr && setup_.threads.io_threads > 0 && setup_.threads.rest != Rest::kDoze;
  const bool has_ready_help = has_help && setup_.threads.rest == Rest::kSpin;
  const Nanos left_for = has_help ? kNeglected : 0ns;
  const RunTime now = setup_.clock->now();
  const RunTime due = own_ != nullptr ? own_->due() : kNever;
  if (due <= now && own_->take_turn()) {
    fruitless_tries_ = 0;
    const RunTime after = setup_.clock->now();
    if (own_->due() > after) {
      serve_tasks(after, left_for);
    } else if (!has_ready_help) {
      serve_tasks(after, kNeglected);
    }
    return;
  }
  if (border_ != nullptr && due <= now - PeerIntake::kPatience) border_->wait_no_longer(now);
  if (serve_tasks(now, has_ready_help && due <= now ? kLongNeglected : left_for)) return;
  if (cover_for_others(now) || (own_ != nullptr && may_draw(due) && draw_births())) {
    fruitless_tries_ = 0;
  } else {
    rest(now, due);
  }
}

// Each thread starts at another task. Returns whether it took any turn.
bool SchedulerThread::serve_tasks(RunTime now, Nanos left_for) {
  bool has_worked = false;
  size_t at = tasks_.size() * (number_ % 4) / 4;
  for (size_t left = tasks_.size(); left > 0; --left, at = at + 1 == tasks_.size() ? 0 : at + 1) {
    Task& task = *tasks_[at];
    if (!(left_for == 0ns ? task.has_work(now) : task.is_neglected(now, left_for)) || !task.try_turn(now))
      continue;
    has_worked = true;
    now = setup_.clock->now();
  }
  return has_worked;
}

// An epoch's first turn is its longest, and at a slot's start every worker waits for the last. A task in the
// way would add to that, so none is begun near one unless a worker is waiting for it.
bool SchedulerThread::may_draw(RunTime due) const {
  constexpr Nanos kBefore = 250us, kAfter = 250us, kShortEpoch = 10ms;
  const Nanos epoch = setup_.network.scenario().time.epoch;
  if (epoch < kShortEpoch || !births_.is_ready(number_)) return true;
  return (due.time_since_epoch() + kBefore) % epoch > kBefore + kAfter;
}

bool SchedulerThread::draw_births() {
  const uint64_t waits = cursor_.waits();
  const bool drew = births_.work(cursor_, scratch_);
  if (cursor_.waits() != waits) ledger_.count_births_wait();
  return drew;
}

bool SchedulerThread::cover_for_others(RunTime now) {
  // Longer than drawing births keeps a thread away, and short enough to leave most of kLateAfter.
  constexpr Nanos kOverdue = 300us;
  constexpr Nanos kRoundEvery = 50us;
  if (now < next_round_) return false;
  for (size_t step = 1; step <= workers_.size(); ++step) {
    Worker& other = *workers_[(number_ + step) % workers_.size()];
    if (&other != own_ && other.due() + kOverdue < now && other.take_turn()) return true;
  }
  next_round_ = now + kRoundEvery;
  return false;
}

// A nap is short enough for a virtual processor to stay awake, and leaves the core to the kernel's network
// stack and to applications. Only the last thread wakes for the tasks, and it spins for their last moments.
void SchedulerThread::rest(RunTime now, RunTime due) {
  constexpr Nanos kWakeAhead = 20us, kBetweenPolls = 40us, kBeforeTheStart = 10ms;
  const ThreadPlan& plan = setup_.threads;
  has_rested_ = true;
  if (now < RunTime{-2 * kBeforeTheStart}) return std::this_thread::sleep_for(kBeforeTheStart);
  if (due <= now) return wait_for_others();
  if (plan.rest == Rest::kSpin) return hwy::Pause();

  // A light load runs two windows at each waking. That is well inside a link's delay.
  RunTime wake = plan.rest == Rest::kDoze ? now + 2 * kWindow
                 : own_ != nullptr        ? std::min(due, now + kWindow)
                                          : now + kBetweenPolls;
  if (number_ + 1 == plan.threads()) {
    for (const Task* const task : tasks_) wake = std::min(wake, std::max(task->due(), now) - kWakeAhead);
  }
  if (wake <= now) return hwy::Pause();
  std::this_thread::sleep_for(wake - now);
}

void SchedulerThread::wait_for_others() {
  constexpr unsigned kYields = 100;
  has_rested_ = true;
  if (setup_.threads.rest == Rest::kSpin) return hwy::Pause();
  if (++fruitless_tries_ < kYields) return std::this_thread::yield();
  std::this_thread::sleep_for(20us);
}

}  // namespace skein
