#include "dataplane/engine/ledger.hh"

#include <algorithm>

namespace skein {

void Ledger::offer(unsigned worker, const Totals& totals) {
  if (const std::unique_lock lock{pages_[worker].mutex, std::try_to_lock}) pages_[worker].totals = totals;
}

void Ledger::publish(unsigned worker, const Totals& totals) {
  const std::lock_guard lock{pages_[worker].mutex};
  pages_[worker].totals = totals;
}

void Ledger::checkpoint(unsigned worker, RunTime time, const Totals& totals) {
  const std::lock_guard lock{pages_[worker].mutex};
  pages_[worker].checkpoints.push_back({time, totals});
}

void Ledger::apply(unsigned worker, const Epoch& epoch, RunTime now, bool waited, bool is_after_end) {
  if (waited) waited_ = true;
  uint32_t number = index_of(epoch.id);
  pages_[worker].epochs_applied = number + 1;
  const auto has_applied = [&](const Page& page) { return page.epochs_applied > number; };
  if (!std::all_of(pages_.begin(), pages_.end(), has_applied)) return;
  if (!epochs_recorded_.compare_exchange_strong(number, number + 1)) return;
  // A skipping clock gives the epoch's start, which a host that was behind has passed already.
  last_applied_ = std::max(last_applied_, now);
  const Slot& slot = *epoch.slot;
  const bool starts_slot = epoch.start == slot.start;
  recorder_.write(AppliedEpoch{epoch.id, epoch.start, last_applied_, epoch.digest, waited_.exchange(false),
                               starts_slot ? slot.handovers : 0, starts_slot ? slot.cross_host_handovers : 0,
                               is_after_end, slot.unplaced});
}

Totals Ledger::totals() const {
  Totals sum;
  for (const Page& page : pages_) {
    const std::lock_guard lock{page.mutex};
    sum += page.totals;
  }
  return sum;
}

std::vector<Checkpoint> Ledger::take_checkpoints(size_t most) {
  size_t complete = most;
  for (const Page& page : pages_) {
    const std::lock_guard lock{page.mutex};
    complete = std::min(complete, page.checkpoints.size());
  }
  std::vector<Checkpoint> sums(complete);
  for (Checkpoint& sum : sums) {
    for (Page& page : pages_) {
      const std::lock_guard lock{page.mutex};
      sum.time = page.checkpoints.front().time;
      sum.totals += page.checkpoints.front().totals;
      page.checkpoints.pop_front();
    }
  }
  return sums;
}

}  // namespace skein
