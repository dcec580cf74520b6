#include "tools/sweep/run_queue.hh"

#include <algorithm>
#include <utility>

namespace skein {
namespace {

constexpr Nanos kShortestRest = std::chrono::milliseconds{500};
constexpr int kMostDoublings = 6, kRestPerWaste = 10;

}  // namespace

bool RunQueue::has_hosts(Moment now) const {
  return std::ranges::any_of(allocations_,
                             [&](const Health& each) { return !each.absent_since || each.may_return(now); });
}

bool RunQueue::is_over(Moment now) const { return under_way_ == 0 && (waiting_.empty() || !has_hosts(now)); }

std::optional<size_t> RunQueue::take(size_t allocation, Moment now) {
  if (waiting_.empty() || now < allocations_[allocation].rests_until || !has_hosts(now)) return std::nullopt;
  const size_t run = waiting_.front();
  waiting_.pop_front();
  ++under_way_;
  allocations_[allocation].took_at = now;
  return run;
}

void RunQueue::count_hosts(size_t allocation, size_t answering) {
  rolls_[allocation] = {answering, std::max(answering, rolls_[allocation].most)};
  if (answering == 0) return;
  allocations_[allocation].has_answered = true;
  allocations_[allocation].absent_since.reset();
}

void RunQueue::finish(size_t allocation) {
  has_started_any_ = true;
  --under_way_;
  allocations_[allocation] = {.has_answered = true};
}

bool RunQueue::find_absent(size_t allocation, size_t run, Moment now, bool are_coming) {
  --under_way_;
  waiting_.push_front(run);
  Health& health = allocations_[allocation];
  health.rests_until = now + kShortestRest;
  const bool is_news = !health.absent_since;
  if (is_news || are_coming) health.absent_since = now;
  health.has_answered |= are_coming;
  return is_news;
}

bool RunQueue::fail(size_t allocation, size_t run, Failure failure, Moment now) {
  --under_way_;
  const bool had_started = failure == Failure::kInRun || failure == Failure::kHostLost;
  has_started_any_ |= had_started;
  Health& health = allocations_[allocation];
  const int earlier = health.failures;
  const Moment since = had_started ? now : health.failing_since.value_or(now);
  const Nanos wasted = had_started ? Nanos{0} : now - health.took_at;
  health = {.has_answered = true, .failures = earlier + 1, .failing_since = since};
  // A host may be away, or cut off from the rest, in or beyond this allocation.
  const bool is_outage = rolls_[allocation].latest < rolls_[allocation].most ||
                         (failure == Failure::kAtStart && has_started_any_);
  const bool may_mend = is_outage && !had_started && now - since < kLongestAbsence;
  const bool others_may_do_better = std::ranges::any_of(
      allocations_, [&](const Health& each) { return each.is_well() || each.may_return(now); });
  const bool gets_other_hosts = failure == Failure::kAtStart && std::cmp_less(earlier, regroupings_);
  if (others_may_do_better || (may_mend && !gets_other_hosts))
    health.rests_until = now + kShortestRest * (1 << std::min(earlier, kMostDoublings));
  // A host that is cut off is slow to fail, and keeps a run from the others meanwhile.
  if (others_may_do_better)
    health.rests_until =
        std::max(health.rests_until, now + std::min(kRestPerWaste * wasted, kLongestAbsence));
  // Hosts that fail at everything say nothing about this run.
  if (!may_mend && !gets_other_hosts && (earlier == 0 || !others_may_do_better))
    (failure == Failure::kHostLost ? spoiled_ : failed_).push_back(run);
  if (std::ranges::count(failed_, run) >= kTries || std::ranges::count(spoiled_, run) >= kLosses)
    return false;
  waiting_.push_back(run);
  return true;
}

}  // namespace skein
