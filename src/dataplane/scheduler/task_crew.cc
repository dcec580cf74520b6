#include "dataplane/scheduler/task_crew.hh"

#include <cmath>
#include <utility>

namespace skein {
namespace {

constexpr Nanos kTellEvery = std::chrono::microseconds{500};
// Less work than this is cheaper to spread over the workers than to give a core.
constexpr double kWorthAThread = 0.5;
// Real packets come in bursts, and wait longer the busier their threads are.
constexpr double kMostBusy = 0.75;
constexpr unsigned kWorkersToLendOne = 4;

// A flood of real packets leaves half of the threads to windows.
unsigned most_lent(const ThreadPlan& plan) {
  if (plan.workers < kWorkersToLendOne) return 0;
  return std::max(plan.threads() / 2, plan.io_threads) - plan.io_threads;
}

}  // namespace

void TaskCrew::add_work(Nanos work, RunTime now) noexcept {
  if (now < RunTime{}) return;
  untold_work_ += work;
  if (now < next_telling_) return;
  next_telling_ = now + kTellEvery;
  done_.work += std::exchange(untold_work_, Nanos{0}).count();
  RunTime since = done_.reviewed_at;
  if (now < since + kReviewEvery || !done_.reviewed_at.compare_exchange_strong(since, now)) return;
  review(to_seconds(Nanos{done_.work.exchange(0)}) / to_seconds(now - since), now);
}

void TaskCrew::review(double busy_threads, RunTime now) const noexcept {
  const double wanted = busy_threads < kWorthAThread ? 0 : std::ceil(busy_threads / kMostBusy);
  const auto needed =
      static_cast<unsigned>(std::clamp<double>(wanted - plan_.io_threads, 0, most_lent(plan_)));
  const unsigned lent = done_.lent_workers;
  if (needed < lent && now < done_.needed_at.load() + kKeptFor) return;
  done_.needed_at = now;
  if (needed != lent) done_.lent_workers = needed < lent ? lent - 1 : needed;
}

}  // namespace skein
