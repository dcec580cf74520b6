#include "dataplane/scheduler/task_crew.hh"

#include <algorithm>
#include <cmath>
#include <utility>

namespace skein {
namespace {

constexpr Nanos kTellEvery = std::chrono::microseconds{500};
// Less work than this is cheaper to spread over the workers than to give a core.
constexpr double kWorthAThread = 0.5;
// Real packets come in bursts, and wait longer the busier their threads are.
constexpr double kMostBusy = 0.75;
// A core that would otherwise be idle is taken sooner.
constexpr double kMostBusyWithSpares = 0.4;
constexpr unsigned kWorkersToLendOne = 4;

// A flood of real packets leaves half of the threads to windows.
unsigned most_lent(const ThreadPlan& plan) {
  if (plan.workers < kWorkersToLendOne) return 0;
  return std::max(plan.threads() / 2, plan.io_threads) - plan.io_threads;
}

// Both loads are in threads. None is lent if that would leave the other workers busier than the crew is now.
unsigned workers_to_lend(const ThreadPlan& plan, double in_tasks, double in_others) {
  if (in_tasks < kWorthAThread) return 0;
  unsigned lent = 0;
  while (lent < most_lent(plan) &&
         in_tasks > (plan.io_threads + lent) * std::max(kMostBusy, in_others / (plan.workers - lent - 1)))
    ++lent;
  return lent;
}

// Threads that nap have no crew, so they all share all the work.
unsigned threads_wanted(const ThreadPlan& plan, bool polls, double in_tasks, double in_others) {
  const double wanted =
      std::ceil((polls ? in_tasks : in_tasks + in_others) / kMostBusyWithSpares) - (polls ? 0 : plan.workers);
  const double idle_cores = plan.io_threads - plan.lent_cores;
  const double with_lent = std::min<double>(std::ceil(in_tasks / kMostBusy), plan.io_threads);
  return static_cast<unsigned>(
             std::max(std::clamp(wanted, 0.0, idle_cores), plan.lent_cores > 0 ? with_lent : 0)) +
         (polls ? workers_to_lend(plan, in_tasks, in_others) : 0);
}

// A slot's start can double a front's work, so it takes the cores that the background can spare.
unsigned helpers_wanted(const ThreadPlan& plan, unsigned for_tasks, double in_tasks, double in_others,
                        bool is_short_of_lead) {
  constexpr double kMostBusyWhenShort = 0.85;
  if (plan.fronts_slabs <= plan.workers) return 0;
  const auto needed_at = [&](double most_busy) { return std::ceil(in_others / most_busy) - plan.workers; };
  const double spare_cores =
      static_cast<double>(plan.io_threads - (is_short_of_lead ? plan.lent_cores : 0)) - for_tasks;
  // If there are too few for both, windows and tasks share the threads by their work.
  const double share =
      std::round(plan.threads() * in_others / std::max(in_others + in_tasks, 1.0)) - plan.workers;
  const double needed = std::min(needed_at(kMostBusyWhenShort),
                                 std::max(share, static_cast<double>(plan.io_threads) - for_tasks));
  const double wanted = std::max(std::min(needed_at(kMostBusyWithSpares), spare_cores), needed);
  return static_cast<unsigned>(
      std::clamp<double>(wanted, 0, std::min(plan.fronts_slabs - plan.workers, plan.io_threads)));
}

// It rises at once, and falls by one when it has been too high for `kept_for`.
void follow(std::atomic<unsigned>& count, std::atomic<RunTime>& needed_at, unsigned needed, Nanos kept_for,
            RunTime now) {
  const unsigned had = count;
  if (needed < had && now < needed_at.load() + kept_for) return;
  needed_at = now;
  if (needed != had) count = needed < had ? had - 1 : needed;
}

}  // namespace

void TaskCrew::add_work(Nanos work, RunTime now) noexcept {
  if (now < RunTime{}) return;
  untold_work_ += work;
  tell(now);
}

void TaskCrew::add_other_work(Nanos work, RunTime now) noexcept {
  if (now < RunTime{}) return;
  untold_other_work_ += work;
  tell(now);
}

void TaskCrew::tell(RunTime now) noexcept {
  if (now < next_telling_) return;
  next_telling_ = now + kTellEvery;
  done_.task_work += std::exchange(untold_work_, Nanos{0}).count();
  done_.other_work += std::exchange(untold_other_work_, Nanos{0}).count();
  RunTime since = done_.reviewed_at;
  if (now < since + kReviewEvery || !done_.reviewed_at.compare_exchange_strong(since, now)) return;
  const auto threads_busy = [&](std::atomic<Nanos::rep>& work) {
    return to_seconds(Nanos{work.exchange(0)}) / to_seconds(now - since);
  };
  // Births are drawn in bursts, and a lull between two frees no worker.
  const double weight = std::min(to_seconds(now - since) / to_seconds(kOthersMeanOver), 1.0);
  done_.in_others = std::lerp(done_.in_others.load(), threads_busy(done_.other_work), weight);
  const double in_tasks = threads_busy(done_.task_work);
  done_.in_tasks = std::lerp(done_.in_tasks.load(), in_tasks, weight);
  review(in_tasks, done_.in_others, now);
}

void TaskCrew::review(double in_tasks, double in_others, RunTime now) const noexcept {
  if (in_tasks >= kWorthAThread) done_.busy_at = now;
  const bool is_busy = in_tasks >= kWorthAThread || (done_.is_busy && now < done_.busy_at.load() + kKeptFor);
  if (is_busy != done_.is_busy) done_.is_busy = is_busy;
  const bool polls = nap() == Nanos{0};
  const bool is_short = done_.is_short_of_lead;
  const Nanos kept_for = is_short && borrowed_cores() > 0 ? kKeptFor / 10 : kKeptFor;
  // A burst then gets no core of the background's.
  if (is_short && plan_.lent_cores > 0) in_tasks = std::min(in_tasks, done_.in_tasks.load());
  const unsigned for_tasks = threads_wanted(plan_, polls, in_tasks, in_others);
  const unsigned helpers = polls ? helpers_wanted(plan_, std::max(for_tasks, least_for_tasks()), in_tasks,
                                                  in_others * done_.growth, is_short)
                                 : 0;
  follow(done_.helpers, done_.helped_at, helpers, kept_for, now);
  follow(done_.wanted, done_.needed_at, for_tasks, kept_for, now);
  if (helpers > 0 && wanted() + helpers > plan_.io_threads) done_.wanted = plan_.io_threads - helpers;
}

}  // namespace skein
